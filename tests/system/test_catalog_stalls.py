"""Catalog members that stop making progress, and properties of PostgreSQL that they rely on."""

import contextlib
import itertools
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2
import pytest

from catalog_harness import MEMBERS, OBSERVATION_S, list_pids, pause_replication, signal_processes, start_catalog
from harness import wait_until
from test_page_guard import install_wrapper


def corrupt_control_file(catalog, name):
    path = catalog.get_data_directory(name) / "postgresql/global/pg_control"
    content = path.read_bytes()
    path.write_bytes(content[:100] + bytes(byte ^ 255 for byte in content[100:110]) + content[110:])


def start_blocked_clone(catalog, name, primary):
    """pg_basebackup first waits for a checkpoint."""
    catalog.kill(name)
    catalog.replace_disk(name, "empty")
    signal_processes(catalog, [primary], "checkpointer", signal.SIGSTOP)
    catalog.start(name)
    wait_until(lambda: list_pids(catalog, primary, "sending backup"), description="the clone's start")


def test_process_title_of_a_wal_sender_contains_its_whole_lsn(catalog):
    """The supervisor reads PostgreSQL's progress from the process titles."""
    primary = catalog.wait_for_leader("catalog")

    def has_current_lsn_in_title():
        (lsn,), = catalog.query_catalog("SELECT pg_current_wal_flush_lsn()")
        return list_pids(catalog, primary, f" streaming {lsn}")
    wait_until(has_current_lsn_in_title, description="a process title with the primary's LSN")


def test_member_that_cannot_start_does_not_block_the_election_and_is_rebuilt(catalog):
    catalog.check_recovery()
    name = catalog.get_roles()[2]
    catalog.kill_all()
    corrupt_control_file(catalog, name)
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def test_member_that_cannot_start_is_rebuilt_although_the_primary_keeps_changing(catalog):
    *others, name = catalog.get_roles()
    catalog.write_checkpoints(name)
    catalog.kill(name)
    catalog.get_member(name).locate_commit_bit(0).page.truncate_file()
    catalog.start(name)

    def is_discarded_after_switchover():
        others.reverse()
        catalog.run_fta("cluster", "switchover", others[0], check=False)
        return "discarding the data" in catalog.read_log(name)
    wait_until(is_discarded_after_switchover, 60, interval_s=3)
    catalog.check_recovery()


def test_member_whose_starts_fail_slowly_is_rebuilt_after_few_of_them(make_cluster):
    """Each start takes 5 s. Like a wait for the disk, the I/O of cp keeps the stall detector from counting them."""
    bin_directory = install_wrapper(make_cluster().directory, """
        [ "$1" = -D ] && [ -e "$2/fails" ] || exec "$server" "$@"
        echo slow start >&2
        for second in 1 2 3 4 5; do head -c $$ /dev/zero; sleep 1; done | cp /dev/stdin /dev/null
        exit 1""")
    catalog = start_catalog(make_cluster().directory, postgresql_bin_directory=bin_directory)
    name = catalog.get_roles()[2]
    catalog.kill(name)
    (catalog.get_data_directory(name) / "postgresql/fails").touch()
    catalog.start(name)

    def is_discarded():
        log = catalog.read_log(name)
        assert log.count("slow start") < 10
        return "discarding the data" in log
    wait_until(is_discarded, 120)
    catalog.check_recovery()


def test_member_that_cannot_start_supplies_its_wal_if_only_it_has_a_commit(catalog):
    catalog.age_disks("old")
    catalog.kill(catalog.get_roles()[2])
    catalog.insert_rows(1)
    primary, standby, _ = catalog.get_roles()
    catalog.kill_all()
    catalog.replace_disk(primary, "old")
    corrupt_control_file(catalog, standby)
    catalog.start(*MEMBERS)
    catalog.check_recovery()


@pytest.mark.parametrize("lost_file", ["pg_xact", "table"])
def test_member_that_has_lost_a_file_is_rebuilt_before_it_leads(catalog, lost_file):
    """WAL replay would create the file again, filled with zeros, and report no error."""
    name = catalog.get_roles()[2]
    catalog.query_catalog("ALTER TABLE public.probe SET (autovacuum_enabled = off)")
    catalog.query_as_superuser("VACUUM FREEZE")  # The server can then open without pg_xact.
    catalog.insert_rows(300)  # More than a page. Nothing reads them, so only pg_xact records their commits.
    catalog.write_checkpoints(name)
    catalog.insert_rows(1)
    catalog.wait_for_replay(name)
    (table_path,), = catalog.query_catalog("SELECT pg_relation_filepath('public.probe')")
    catalog.kill(name)
    data_directory = catalog.get_data_directory(name) / "postgresql"
    (data_directory / (table_path if lost_file == "table" else "pg_xact/0000")).unlink()
    catalog.start(name)
    catalog.make_primary(name)
    catalog.check_rows()


def test_clone_whose_source_goes_silent_is_repeated_from_the_next_primary(make_cluster):
    """Of three members, one would remain that may vote."""
    catalog = start_catalog(make_cluster().directory, catalog_members=5)
    primary, other, *_ = catalog.get_roles()
    start_blocked_clone(catalog, other, primary)
    catalog.pause(primary)
    catalog.insert_rows(1, catalog.wait_for_leader("catalog", excluded_name=primary))
    catalog.resume(primary)
    catalog.check_recovery()


def test_primary_waits_for_a_clone_while_the_other_standby_is_down(catalog):
    primary, standby, other = catalog.get_roles()
    timeline = catalog.get_timeline()
    start_blocked_clone(catalog, other, primary)
    catalog.kill(standby)
    time.sleep(OBSERVATION_S)
    catalog.resume(primary)
    catalog.check_rows()
    assert catalog.get_timeline() == timeline
    catalog.start(standby)
    catalog.check_recovery()


@pytest.mark.parametrize("title", ["checkpointer", "fta: startup", "postgres -D"])
def test_failover_completes_although_a_process_of_each_standby_hangs(catalog, title):
    primary, *standbys = catalog.get_roles()
    signal_processes(catalog, standbys, title, signal.SIGSTOP)
    catalog.insert_rows(5, primary)
    catalog.kill(primary)
    catalog.check_rows()
    catalog.start(primary)
    catalog.check_recovery()


def test_deposed_primary_whose_supervisor_hung_is_restarted_although_it_writes(catalog):
    primary = catalog.wait_for_leader("catalog")
    connection = catalog.connect_to_catalog()
    signal_processes(catalog, [primary], "run-catalog-member", signal.SIGSTOP)
    catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.resume(primary)

    def is_disconnected():
        with contextlib.suppress(psycopg2.OperationalError):
            connection.cursor().execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, '', '')")
        return connection.closed
    wait_until(is_disconnected, description="the restart")
    catalog.check_recovery()


# The log line of PostgreSQL or the supervisor with which each step of a recovery begins.
RECOVERY_STEPS = ["this member is candidate", "database system was interrupted", "rewinding to", "cloning",
                  "starting backup recovery", "fetching timeline history", "promoting from",
                  "selected new timeline"]


def wait_for_step(catalog, step, log_lengths):
    """Returns the member that has begun `step`, or None if this recovery does not include it."""
    deadline_s = time.monotonic() + 2 * OBSERVATION_S
    while time.monotonic() < deadline_s:
        for name in MEMBERS:
            with open(catalog.directory / f"logs/{name}.log", errors="replace") as log:
                log.seek(log_lengths[name])
                if step in log.read():
                    return name
        time.sleep(0.002)
    return None


def test_sigkill_in_each_step_of_a_recovery_loses_no_commit(catalog):
    generator = random.Random(int(os.environ.get("FTA_SEED", 1)))
    steps = itertools.cycle(generator.sample(RECOVERY_STEPS, len(RECOVERY_STEPS)))
    with catalog.write_continuously():
        for step in itertools.islice(steps, int(os.environ.get("FTA_FAULT_COUNT", len(RECOVERY_STEPS)))):
            log_lengths = {name: (catalog.directory / f"logs/{name}.log").stat().st_size for name in MEMBERS}
            former_primary = catalog.wait_for_leader("catalog")
            with ThreadPoolExecutor() as executor:
                arrival = executor.submit(wait_for_step, catalog, step, log_lengths)
                if step == "cloning":
                    catalog.kill(former_primary)
                    catalog.replace_disk(former_primary, "empty")
                    catalog.start(former_primary)
                else:
                    catalog.pause(former_primary)
                    wait([arrival], timeout=8)
                    catalog.resume(former_primary)
            name = arrival.result() or former_primary
            time.sleep(generator.choice([0, 0.1, 0.5]) * generator.random())
            others = [other for other in MEMBERS if other != name]
            victims = generator.choice([[name], others, MEMBERS, [generator.choice(others)]])
            print(f"{step}: reached by {arrival.result()}; killing {victims}")
            catalog.kill(*victims)
            time.sleep(generator.choice([0, 7]) * generator.random())
            catalog.start(*victims)
            start_s = time.monotonic()
            catalog.insert_rows(1)
            commit_s = time.monotonic() - start_s
            catalog.wait_until_redundant()
            print(f"  commit after {commit_s:.1f} s, redundant after {time.monotonic() - start_s:.1f} s")
    catalog.check_recovery(may_demote=True)


@pytest.mark.settings(catalog_parameters="client_min_messages=error")
def test_cancelled_commit_is_not_acknowledged(cluster):
    """PostgreSQL reports success for it, with only a warning."""
    def cancel_commits():
        return cluster.query_catalog("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
    cluster.write_file("/f", b"content")
    with ThreadPoolExecutor() as executor, pause_replication(cluster):
        response = executor.submit(cluster.request, "DELETE", "/f")
        for _ in range(15):
            time.sleep(0.1)
            wait_until(cancel_commits)
        assert not response.done()
    assert response.result().ok


def test_former_primary_waits_for_a_standby_although_its_checkpointer_is_busy(catalog):
    """Commits wait only if the checkpointer has seen a non-empty synchronous_standby_names."""
    candidate = catalog.wait_for_leader("catalog")
    catalog.pause(candidate)
    primary = catalog.wait_for_leader("catalog", excluded_name=candidate)
    catalog.resume(candidate)
    catalog.check_recovery()
    third, = set(MEMBERS) - {primary, candidate}

    checkpointer_pid, = signal_processes(catalog, [candidate], "checkpointer", signal.SIGSTOP)
    # It can vote, but cannot start a WAL receiver to follow the candidate.
    postmaster_pid, = signal_processes(catalog, [third], "postgres -D", signal.SIGSTOP)
    signal_processes(catalog, [third], "walreceiver", signal.SIGTERM)
    catalog.insert_rows(1, primary)
    catalog.kill(primary)
    wait_until(lambda: catalog.query_catalog("SELECT NOT pg_is_in_recovery()", name=candidate)[0][0])
    with ThreadPoolExecutor() as executor:
        insert = executor.submit(catalog.try_insert, candidate)
        time.sleep(2)
        is_answered = insert.done()
        for pid in (checkpointer_pid, postmaster_pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    assert not is_answered and insert.result()
