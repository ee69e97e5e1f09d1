"""Leases, reports and wake-ups in the catalog server's memory."""

import contextlib
import os
import signal
import time

import pytest

from harness import wait_until


def list_expiry_messages(cluster):
    return [line for name in cluster.get_node_names() for line in cluster.read_log(name).splitlines()
            if "expiring node" in line]


@contextlib.contextmanager
def pause_together(cluster, names):
    """Stops the main processes at once. `fta cluster pause` can take longer than a lease for all of them."""
    pids = [cluster.get_node(name)["pid"] for name in names]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def get_mount_count(cluster):
    return cluster.run_fta_json("status")["tape"]["mount_count"]


def archive_and_wait_until_idle(cluster, path):
    cluster.write_file(path, b"data")
    cluster.wait_until_archived([path])
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM mounts UNION SELECT 1 FROM replica_notices"))


@pytest.mark.settings(buffer_nodes=10, tape_servers=10, drives=10, catalog_members=1)
def test_idle_nodes_cause_no_transactions(cluster):
    def get_transaction_id():
        return cluster.query_catalog("SELECT txid_current()")[0][0]

    archive_and_wait_until_idle(cluster, "/file")
    started_at_s, first_id = time.monotonic(), get_transaction_id()
    time.sleep(6)
    # The leader's slow polls take about 13 a second. One for each heartbeat would add 44.
    assert (get_transaction_id() - first_id) / (time.monotonic() - started_at_s) < 30


def test_life_cycle_and_takeover_need_no_wake_up(cluster):
    with cluster.arm_fault_point("catalog.drop_wake_up", "error") as point:
        cluster.write_file("/file", b"data")
        cluster.evict(["/file"])
        cluster.kill(cluster.wait_for_leader("scheduler"))
        assert cluster.recall(["/file"]) == {"/file": b"data"}
        assert cluster.delete("/file").status_code == 204
        wait_until(lambda: cluster.run_fta_json("status")["buffer"]["used_bytes"] == 0)
        wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM tapes WHERE NOT is_scratch"))
        assert {name.split("-")[0] for name in point.get_reached_nodes()} == {"buffer", "tape", "scheduler"}


@pytest.mark.parametrize("stops_tape_servers", [False, True])
def test_counters_survive_a_failover(cluster, stops_tape_servers):
    archive_and_wait_until_idle(cluster, "/file")
    wait_until(lambda: get_mount_count(cluster) == 2)
    servers = cluster.get_node_names("tape")
    if stops_tape_servers:
        cluster.kill(*servers)
        wait_until(lambda: len(list_expiry_messages(cluster)) >= len(servers))
    cluster.kill(cluster.wait_for_leader("catalog"))
    assert get_mount_count(cluster) == 2
    cluster.kill(*servers)
    cluster.start(*servers)
    cluster.wait_until_healthy(*servers)
    assert get_mount_count(cluster) == 2


@pytest.mark.settings(catalog_members=1)
@pytest.mark.parametrize("pauses_catalog", [False, True])
def test_silence_of_all_nodes_expires_only_the_dead_one(cluster, pauses_catalog):
    names = [node["name"] for node in cluster.get_nodes() if (node["role"] == "catalog") == pauses_catalog]
    with pause_together(cluster, names):
        cluster.kill("tape-0")
        time.sleep(7)  # Over twice lease_timeout_s.
    wait_until(lambda: list_expiry_messages(cluster))
    archive_and_wait_until_idle(cluster, "/file")
    assert all("tape-0" in message for message in list_expiry_messages(cluster))
