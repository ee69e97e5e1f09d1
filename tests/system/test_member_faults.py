"""Faults of one catalog member that its open connections do not show, or that keep its PostgreSQL from starting."""

import os
import shutil
import signal
import subprocess
import time

import pytest

import known_bugs
from catalog_harness import MEMBERS, OBSERVATION_S, signal_processes, stop_wal_sender
from harness import wait_until
from test_catalog_stalls import corrupt_control_file, start_blocked_clone
from test_member_wal_loss import count_server_starts

HANG_TIMEOUT_S = 90  # The supervisor needs 25 samples, at least a second apart.


@pytest.mark.parametrize("role_index", [0, 1], ids=["primary", "standby"])
def test_server_that_rejects_new_connections_is_restarted(catalog, role_index):
    """A smart shutdown waits for the supervisor's connections."""
    name = catalog.get_roles()[role_index]
    start_count = count_server_starts(catalog, name)
    signal_processes(catalog, [name], "postgres -D", signal.SIGTERM)
    wait_until(lambda: count_server_starts(catalog, name) > start_count, description="the restart of PostgreSQL")
    catalog.check_recovery()


def test_primary_to_which_no_member_can_connect_resigns(catalog):
    primary = catalog.wait_for_leader("catalog")
    signal_processes(catalog, [primary], "postgres -D", signal.SIGSTOP)
    catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.check_recovery()


def test_member_is_cloned_although_the_checkpointer_of_the_primary_hangs(catalog):
    primary, standby, _ = catalog.get_roles()
    start_blocked_clone(catalog, standby, primary)
    wait_until(lambda: catalog.get_node(standby, True)["detail"] == "standby", HANG_TIMEOUT_S, "the clone's end")
    catalog.check_recovery()


def test_standby_whose_wal_sender_hangs_rejoins_with_its_copy(catalog):
    primary, standby, _ = catalog.get_roles()
    start_count = count_server_starts(catalog, primary)
    stop_wal_sender(catalog, standby)

    def is_discarded():
        return "discarding the data" in catalog.read_log(standby)
    wait_until(lambda: is_discarded() or count_server_starts(catalog, primary) > start_count, HANG_TIMEOUT_S)
    assert not is_discarded()
    catalog.check_recovery()


def test_member_without_wal_does_not_block_a_cold_start(catalog):
    name = catalog.get_roles()[2]
    catalog.kill_all()
    for path in catalog.get_data_directory(name).glob("postgresql/pg_wal/" + "?" * 24):
        os.truncate(path, 0)
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def test_member_that_cannot_start_is_rebuilt_although_its_supervisor_keeps_restarting(catalog):
    name = catalog.get_roles()[2]
    catalog.kill(name)
    corrupt_control_file(catalog, name)

    def count_failed_starts():
        return catalog.read_log(name).count("incorrect checksum in control file")

    def is_discarded():
        return "discarding the data" in catalog.read_log(name)
    while not is_discarded():
        failed_start_count = count_failed_starts()
        assert failed_start_count < 50
        catalog.start(name)
        wait_until(lambda: is_discarded() or count_failed_starts() >= failed_start_count + 6)
        catalog.kill(name)
    catalog.start(name)
    catalog.check_recovery()


@pytest.fixture
def small_disk_member(catalog):
    """A standby whose directory is a file system of its own."""
    name = catalog.get_roles()[2]
    directory = catalog.get_data_directory(name)
    catalog.kill(name)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256M", "tmpfs", directory]).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        catalog.start(name)
        catalog.wait_until_redundant()
        yield name
    finally:
        catalog.kill(name)
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(directory, free_bytes):
    path = directory / "filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M", "iflag=count_bytes", "status=none",
                    f"count={shutil.disk_usage(directory).free - free_bytes}"])
    return path


def test_primary_with_a_full_disk_resigns(catalog, small_disk_member):
    catalog.make_primary(small_disk_member)
    catalog.query_as_superuser("CHECKPOINT", name=small_disk_member)
    fill_disk(catalog.get_data_directory(small_disk_member), 8 << 20)
    catalog.wait_for_leader("catalog", excluded_name=small_disk_member)
    catalog.check_rows()


def test_server_that_has_failed_on_a_full_disk_stays_down_until_there_is_space(catalog, small_disk_member):
    def count_start_attempts():
        return catalog.read_log(small_disk_member).count("starting PostgreSQL")
    attempt_count = count_start_attempts()
    filler_path = fill_disk(catalog.get_data_directory(small_disk_member), 1 << 20)
    catalog.query_catalog("SELECT pg_logical_emit_message(true, '', repeat('x', %s))", 8 << 20)
    wait_until(lambda: "PostgreSQL has exited" in catalog.read_log(small_disk_member))
    os.truncate(filler_path, filler_path.stat().st_size - (1 << 20))  # Enough to start, but not for the WAL.
    time.sleep(OBSERVATION_S / 3)
    assert count_start_attempts() == attempt_count
    wait_until(lambda: "its disk is full" in catalog.get_node(small_disk_member, True)["detail"])
    filler_path.unlink()
    catalog.check_recovery()


@known_bugs.expect_failure("X15: with three members, commits stop if one restarts while another is down")
def test_three_members_commit_while_one_restarts_and_another_is_down(catalog):
    _, down, restarted = catalog.get_roles()
    catalog.kill(down, restarted)
    catalog.start(restarted)

    def get_settled_detail():
        detail = catalog.get_node(restarted, True)["detail"]
        return detail if detail == "standby" or "1 have answered" in detail else None
    wait_until(get_settled_detail)
    with known_bugs.check_promise():
        wait_until(lambda: get_settled_detail() == "standby", OBSERVATION_S, "a commit that the member replays")
