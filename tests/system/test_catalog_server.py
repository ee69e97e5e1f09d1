"""The catalog server: its pool, its batches, its admission and its authentication."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import harness
from harness import wait_until
from page_damage import load_member

BACKEND_COUNT = 20

# Runs a statement before each transaction.
WRAP_DISPATCH = """
ALTER FUNCTION fta.execute_batch RENAME TO execute_wrapped_batch;
CREATE FUNCTION fta.execute_batch(name text, requests jsonb, flag boolean) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  {};
  RETURN fta.execute_wrapped_batch(name, requests, flag);
END $$"""


def list_backend_pids(cluster, name, condition="true"):
    return {pid for pid, in cluster.query_catalog(
        f"SELECT pid FROM pg_stat_activity WHERE usename = 'fta' AND application_name ~ '^fta:' AND {condition}",
        name=name)}


@contextlib.contextmanager
def block_calls(cluster, condition):
    """Makes the transactions that meet `condition` wait for a lock."""
    with contextlib.closing(cluster.connect_to_catalog()) as connection:
        connection.cursor().execute("SELECT pg_advisory_lock(99, 99)")
        connection.cursor().execute(WRAP_DISPATCH.format(
            f"PERFORM pg_advisory_xact_lock_shared(99, 99) WHERE {condition}"))
        yield


def wait_for_blocked_call(cluster):
    wait_until(lambda: list_backend_pids(cluster, None, "wait_event = 'advisory'"), description="a blocked call")


def test_promoted_standby_serves_from_the_backends_that_it_had(cluster):
    primary = cluster.wait_for_leader("catalog")
    standbys = set(cluster.get_node_names("catalog")) - {primary}
    wait_until(lambda: all(len(list_backend_pids(cluster, name)) == BACKEND_COUNT for name in standbys), 30)
    pids = {name: list_backend_pids(cluster, name) for name in standbys}
    cluster.pause(primary)
    cluster.write_file("/file", b"content")
    successor = cluster.wait_for_leader("catalog", primary)
    assert list_backend_pids(cluster, successor) == pids[successor]


def test_term_ends_where_the_history_left_its_timeline(cluster):
    cluster.kill(cluster.wait_for_leader("catalog"))
    cluster.write_file("/file", b"content")
    assert cluster.query_catalog("SELECT max(end_lsn) <= pg_last_wal_replay_lsn() FROM terms") == [(True,)]


def test_bulk_writes_are_throttled_while_the_standbys_have_not_replayed(cluster):
    primary = cluster.wait_for_leader("catalog")
    for name in set(cluster.get_node_names("catalog")) - {primary}:
        load_member(cluster.directory, name).query("SELECT pg_wal_replay_pause()")
    cluster.query_catalog("SELECT pg_logical_emit_message(true, 'test', repeat('x', 10000000))")
    start_s = time.monotonic()
    request_count = 0
    while (elapsed_s := time.monotonic() - start_s) < 4:
        assert cluster.post_paths("/api/v1/delete", ["/absent"]).ok
        request_count += elapsed_s > 2
    assert 1 <= request_count <= 9


@pytest.mark.settings(catalog_members=1, buffer_nodes=12)
def test_calls_of_different_nodes_share_a_transaction(cluster):
    cluster.query_catalog(WRAP_DISPATCH.format("PERFORM pg_sleep(1) WHERE name = 'commit_upload'"))
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(lambda index: cluster.write_file(f"/{index}", b"content", endpoint=index), range(12)))
    assert cluster.query_catalog("SELECT count(DISTINCT xmin::text) FROM entries WHERE NOT is_directory")[0][0] <= 6


@pytest.mark.settings(catalog_members=1)
def test_call_that_waits_for_a_lock_does_not_hold_up_its_batch(cluster):
    def get_status(path):
        return cluster.request("HEAD", path, endpoint=0, timeout=25 if path == "/locked" else 10).status_code
    for path in ("/locked", "/free"):
        cluster.write_file(path, b"content")
    with ThreadPoolExecutor(60) as executor:
        with block_calls(cluster, "requests::text ~ '/locked'"):
            pairs = [[executor.submit(get_status, path) for path in ("/locked", "/free")] for _ in range(30)]
            assert [free.result() for _, free in pairs] == 30 * [200]
            assert not any(locked.done() for locked, _ in pairs)
        assert [locked.result() for locked, _ in pairs] == 30 * [200]


@pytest.mark.settings(catalog_members=1)
def test_stalled_calls_of_one_user_leave_backends_for_another(cluster):
    token = cluster.create_token("heavy", "storage.modify:/")
    with ThreadPoolExecutor(60) as executor:
        with block_calls(cluster, "requests::text ~ 'heavy'"):
            responses = [executor.submit(cluster.request, "MKCOL", f"/{index}", token=token) for index in range(60)]
            wait_for_blocked_call(cluster)
            time.sleep(2)  # For the others to arrive.
            assert cluster.request("MKCOL", "/other", timeout=10).status_code == 201
            cluster.write_file("/other/file", b"content", timeout=10)
        assert [response.result().status_code for response in responses] == 60 * [201]


@pytest.mark.settings(catalog_members=1)
def test_node_with_another_password_is_not_served(cluster, tmp_path):
    config = cluster.config
    config["cluster"]["catalog_password"] = "other"
    (tmp_path / "ftad.json").write_text(json.dumps(config))
    cluster.kill("scheduler-1")
    incarnations = cluster.query_catalog("SELECT max(incarnation) FROM nodes")
    command = [harness.BIN_DIRECTORY / "ftad", "--config", tmp_path / "ftad.json", "--node", "scheduler-1"]
    with (tmp_path / "log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            wait_until(lambda: "does not know catalog_password" in cluster.read_log("catalog-0"), 20)
        finally:
            process.kill()
    assert cluster.query_catalog("SELECT max(incarnation) FROM nodes") == incarnations
