"""A primary whose probes commit, while its clients get no answers or its timers have stopped."""

import contextlib
import os
import pathlib
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import harness
from catalog_harness import signal_processes
from harness import wait_until
from test_catalog_server import WRAP_DISPATCH, list_backend_pids

sys.path.append(str(pathlib.Path(__file__).parents[1] / "checker"))
import fake_clocks  # noqa: E402

SLOW_BACKUP_POSITION = """
ALTER FUNCTION fta.get_backup_position RENAME TO get_wrapped_position;
CREATE FUNCTION fta.get_backup_position(names jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_sleep(0.2);
  RETURN fta.get_wrapped_position(names);
END $$"""


@pytest.mark.skipif(not fake_clocks.FAKETIME_LIBRARIES, reason="needs libfaketime")
def test_primary_ends_lock_waits_and_vacuums_after_its_clock_steps_back(make_cluster):
    def set_clock_offset(offset_s):
        (path := cluster.directory / "clock-offset.new").write_text(f"{offset_s:+d}\n")
        path.rename(path.with_suffix(""))

    def wait_for_vacuum(table):
        cluster.query_catalog(f"CREATE TABLE public.{table} AS SELECT generate_series(1, 10000)")
        cluster.query_catalog(f"DELETE FROM public.{table}")
        wait_until(lambda: cluster.query_catalog(f"SELECT pg_relation_size('public.{table}')") == [(0,)], 30,
                   f"the vacuum of {table}")

    cluster = make_cluster()
    cluster.directory.chmod(0o755)
    bin_directory = make_cluster().directory / "bin"
    bin_directory.parent.chmod(0o755)
    fake_clocks.install_fake_clocks(bin_directory, harness.BIN_DIRECTORY)
    # A signal handler that interrupts these calls of the library gets the real clock, as does a process that it forks.
    library = bin_directory / "libfaketime.so"
    library.write_bytes(library.read_bytes().replace(b"select", b"unused").replace(b"epoll_wait", b"epoll_none"))
    try:
        cluster.up(**harness.DEFAULT_SETTINGS, postgresql_bin_directory=str(bin_directory))
        primary = cluster.wait_for_leader("catalog")
        wait_for_vacuum("before_step")
        with ThreadPoolExecutor() as executor, contextlib.closing(cluster.connect_to_catalog()) as holder:
            holder.cursor().execute("SELECT pg_advisory_lock(99, 99)")
            lock_wait = executor.submit(cluster.query_catalog,
                                        "SET lock_timeout = '10s'; SELECT pg_advisory_lock(99, 99)")
            wait_until(lambda: cluster.query_catalog("SELECT 1 FROM pg_locks WHERE classid = 99 AND NOT granted"))
            set_clock_offset(-3600)
            assert lock_wait.exception(30)
        assert cluster.query_catalog("SELECT fta.get_time()")[0][0] < time.time() - 3000
        time.sleep(5)  # For a worker that had started before the step.
        cluster.write_file("/file", b"content")
        cluster.evict(["/file"])
        assert cluster.recall(["/file"]) == {"/file": b"content"}
        wait_for_vacuum("after_step")
        assert cluster.wait_for_leader("catalog") == primary
    finally:
        cluster.down()
        fake_clocks.remove_shared_memory(bin_directory)


@pytest.mark.settings(catalog_wait_s=5)
def test_primary_resigns_if_a_backend_hangs_with_a_lock(cluster):
    cluster.query_catalog(WRAP_DISPATCH.format(
        "PERFORM pg_advisory_xact_lock(99, 99), pg_sleep(2) WHERE requests::text ~ '/locked'"))
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.request, "MKCOL", "/locked-first")
        [pid] = wait_until(lambda: list_backend_pids(cluster, None, "wait_event = 'PgSleep'"))
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: cluster.request("MKCOL", "/locked-second").status_code in (201, 405), 90)


@pytest.mark.settings(catalog_wait_s=5)
def test_abandoned_transaction_is_rolled_back_without_a_failover(cluster):
    primary = cluster.wait_for_leader("catalog")
    cluster.query_catalog(WRAP_DISPATCH.format("PERFORM pg_sleep(600) WHERE requests::text ~ '/slow'"))
    assert cluster.request("MKCOL", "/slow").status_code == 503
    pids = list_backend_pids(cluster, primary)
    wait_until(lambda: not list_backend_pids(cluster, primary, "wait_event = 'PgSleep'"), 60)
    assert pids & list_backend_pids(cluster, primary)


@pytest.mark.settings(catalog_wait_s=5)
def test_primary_resigns_if_the_nodes_reach_only_the_standbys(cluster):
    primary = cluster.wait_for_leader("catalog")
    with harness.FaultPoint("catalog_server.close_connection", "error", [cluster.get_node(primary)]):
        assert cluster.request("HEAD", "/").status_code == 503
        wait_until(lambda: cluster.request("HEAD", "/").status_code == 200, 60)
        assert cluster.wait_for_leader("catalog") != primary


@pytest.mark.settings(catalog_members=1, backup_nodes=1, catalog_wait_s=5)
def test_backup_node_replaces_a_stream_that_hangs(cluster):
    cluster.up("--wait")
    signal_processes(cluster, ["backup-0"], "pg_receivewal", signal.SIGSTOP)
    assert cluster.request("HEAD", "/").status_code == 503
    wait_until(lambda: cluster.request("HEAD", "/").status_code == 200, 60)
    assert "no backup node has received" in cluster.read_log("catalog-0")


@pytest.mark.settings(catalog_members=1, backup_nodes=1, catalog_wait_s=2)
def test_answers_resume_under_load_after_they_have_waited_for_the_backup_in_vain(cluster):
    def request_status():
        while not stop_event.is_set():
            cluster.get("/api/admin/status")

    cluster.up("--wait").query_catalog(SLOW_BACKUP_POSITION)
    stop_event = threading.Event()
    with ThreadPoolExecutor(60) as executor:
        try:
            for _ in range(60):
                executor.submit(request_status)
            cluster.pause("backup-0")
            time.sleep(5)
            cluster.resume("backup-0")
            wait_until(lambda: cluster.request("HEAD", "/").status_code == 200, 30)
        finally:
            stop_event.set()
