"""Catalog members that stop making progress, and properties of PostgreSQL, Patroni and etcd that they rely on."""

import contextlib
import itertools
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2
import pytest

from catalog_harness import (MEMBERS, OBSERVATION_S, list_pids, pause_replication, run_with_patroni_etcd_client,
                             signal_processes, start_catalog)
from harness import wait_until


def corrupt_control_file(catalog, name):
    """Returns a function that repairs it."""
    path = catalog.get_data_directory(name) / "postgresql/global/pg_control"
    content = path.read_bytes()
    path.write_bytes(content[:100] + bytes(byte ^ 255 for byte in content[100:110]) + content[110:])
    return lambda: path.write_bytes(content)


def start_blocked_clone(catalog, name, primary):
    """pg_basebackup first waits for a checkpoint."""
    catalog.kill(name)
    catalog.replace_disk(name, "empty")
    signal_processes(catalog, [primary], "checkpointer", signal.SIGSTOP)
    catalog.start(name)
    wait_until(lambda: list_pids(catalog, primary, "sending backup"), description="the clone's start")


def test_member_that_cannot_start_does_not_block_the_election_and_is_rebuilt(catalog):
    catalog.check_recovery()
    name = catalog.get_roles()[2]
    catalog.kill_all()
    corrupt_control_file(catalog, name)
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def test_member_that_cannot_start_blocks_the_election_if_only_it_has_a_commit(catalog):
    catalog.age_disks("old")
    catalog.kill(catalog.get_roles()[2])
    catalog.insert_rows(1)
    primary, synchronous, _ = catalog.get_roles()
    catalog.kill_all()
    catalog.replace_disk(primary, "old")
    repair_control_file = corrupt_control_file(catalog, synchronous)
    catalog.start(*MEMBERS)
    wait_until(lambda: any(f"{synchronous} has more WAL" in node["detail"]
                           for node in catalog.get_nodes("catalog", True)))
    catalog.check_no_primary()
    repair_control_file()
    catalog.check_recovery()


@pytest.mark.parametrize("lost_file", ["pg_xact", "table"])
def test_member_that_has_lost_a_file_is_rebuilt_before_it_leads(catalog, lost_file):
    """WAL replay would create the file again, filled with zeros, and report no error."""
    primary, _, name = catalog.get_roles()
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
    catalog.make_synchronous_standby(name)
    catalog.kill(primary)
    assert catalog.wait_for_leader("catalog", excluded_name=primary) == name
    catalog.check_rows()


def test_clone_whose_source_goes_silent_is_repeated_from_the_next_primary(catalog):
    primary, _, other = catalog.get_roles()
    start_blocked_clone(catalog, other, primary)
    catalog.pause(primary)
    catalog.insert_rows(1, catalog.wait_for_leader("catalog", excluded_name=primary))
    catalog.resume(primary)
    catalog.check_recovery()


def test_last_primary_leads_again_with_one_member_down_and_one_not_caught_up(catalog):
    primary, synchronous, other = catalog.get_roles()
    start_blocked_clone(catalog, other, primary)
    catalog.kill(synchronous)
    signal_processes(catalog, [primary], "bin/patroni", signal.SIGKILL)
    wait_until(lambda: "Patroni has exited" in catalog.read_log(primary))
    catalog.check_rows()
    catalog.start(synchronous)
    catalog.check_recovery()


@pytest.mark.parametrize("title", ["bin/patroni", "fta: startup", "postgres -D"])
def test_failover_completes_although_a_process_of_each_standby_hangs(catalog, title):
    primary, *standbys = catalog.get_roles()
    signal_processes(catalog, standbys, title, signal.SIGSTOP)
    catalog.insert_rows(5, primary)
    catalog.kill(primary)
    catalog.check_rows()
    catalog.start(primary)
    catalog.check_recovery()


def test_deposed_primary_whose_patroni_hangs_is_restarted_although_it_writes(catalog):
    primary = catalog.wait_for_leader("catalog")
    connection = catalog.connect_to_catalog()
    signal_processes(catalog, [primary], "bin/patroni", signal.SIGSTOP)

    def is_disconnected():
        with contextlib.suppress(psycopg2.OperationalError):
            connection.cursor().execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, '', '')")
        return connection.closed
    wait_until(is_disconnected, description="the restart")
    catalog.check_recovery()


# The log line of Patroni, PostgreSQL or the supervisor with which each step of a recovery begins.
RECOVERY_STEPS = ["Demoting self", "database system was interrupted", "running pg_rewind", "trying to bootstrap",
                  "starting backup recovery", "fetching timeline history", "approved the promotion",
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
                if step == "trying to bootstrap":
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


def test_backward_clock_step_causes_no_failover(make_cluster):
    offset_path = (directory := make_cluster().directory) / "clock-offset"
    offset_path.write_text("0")
    (python_path := directory / "python").write_text(f"""#!{sys.executable}
import pathlib, runpy, sys, time
get_real_time = time.time
time.time = lambda: get_real_time() + int(pathlib.Path("{offset_path}").read_text() or 0)
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
""")
    for path in (directory, python_path):
        path.chmod(0o755)
    catalog = start_catalog(make_cluster().directory, python_program=python_path)
    connection = catalog.connect_to_catalog()
    offset_path.write_text("-3600")
    time.sleep(OBSERVATION_S)
    connection.cursor().execute("INSERT INTO public.probe VALUES (-1)")
    assert not connection.notices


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


def test_members_join_an_etcd_cluster_that_has_compacted_its_log(catalog):
    """After 16,000 entries, a new member receives a snapshot instead of the log."""
    run_with_patroni_etcd_client(catalog, """
from concurrent.futures import ThreadPoolExecutor
def write_keys(client):
    for _ in range(500):
        client.put("/test/key", "value")
list(ThreadPoolExecutor(32).map(write_keys, [connect("test", "writer")._client for _ in range(32)]))
""")
    for name in reversed(catalog.get_roles()):
        catalog.kill(name)
        catalog.start(name)
        catalog.check_recovery()


def test_former_primary_waits_for_a_standby_although_its_checkpointer_is_busy(catalog):
    """Commits wait only if the checkpointer has seen a non-empty synchronous_standby_names."""
    candidate = catalog.wait_for_leader("catalog")
    catalog.pause(candidate)
    primary = catalog.wait_for_leader("catalog", excluded_name=candidate)
    catalog.resume(candidate)
    catalog.check_recovery()
    third = catalog.make_synchronous_standby(candidate)
    catalog.check_recovery()

    checkpointer_pid, = signal_processes(catalog, [candidate], "checkpointer", signal.SIGSTOP)
    startup_pid, = signal_processes(catalog, [third], "fta: startup", signal.SIGSTOP)  # It cannot follow the candidate.
    catalog.kill(primary)
    wait_until(lambda: catalog.query_catalog("SELECT NOT pg_is_in_recovery()", name=candidate)[0][0])
    with ThreadPoolExecutor() as executor:
        insert = executor.submit(catalog.try_insert, candidate)
        time.sleep(2)
        is_answered = insert.done()
        for pid in (checkpointer_pid, startup_pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    assert not is_answered and insert.result()
