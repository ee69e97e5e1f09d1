"""A node that stops making progress logs its stacks and exits. One that only waits does not."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import socket
import time
import urllib.parse

import pytest
import requests

from harness import wait_until

pytestmark = pytest.mark.settings(stall_timeout_s=2, catalog_wait_s=3, lease_timeout_s=3, catalog_members=1)
WATCHDOG_TIMEOUT_S = 8


def test_stalled_node_logs_all_stacks_and_exits(cluster):
    thread_count = len(os.listdir(f"/proc/{cluster.get_node('buffer-0')['pid']}/task"))
    fault_directory = cluster.get_data_directory("buffer-0") / "faults"
    fault_directory.mkdir(exist_ok=True)
    os.mkfifo(fault_directory / "membership.before_refresh")  # The thread that opens it blocks in the kernel.
    wait_until(lambda: not cluster.get_node("buffer-0", is_current=True)["pid"], description="the node's exit")

    messages = [json.loads(line)["message"] for line in cluster.read_log("buffer-0").splitlines()]
    (thread_id,) = re.findall(r"the refresh of the node list on thread (\d+) has made no progress", "\n".join(messages))
    stacks = {stack_thread_id: message for message in messages if message.startswith("stack of threads")
              for stack_thread_id in re.findall(r"\d+", message.splitlines()[0])}
    assert "fta::reach_fault_point" in stacks[thread_id]
    assert sum("ftad+0x" in stack for stack in stacks.values()) > thread_count / 2  # Connection threads can have ended.
    assert any(" main\n" in stack for stack in stacks.values())


def test_pause_slow_client_and_catalog_outage_stop_no_node(cluster):
    names = [node["name"] for node in cluster.get_nodes() if node["role"] != "catalog"]
    address = urllib.parse.urlsplit(cluster.endpoints[0])
    with socket.create_connection((address.hostname, address.port)) as slow_client:
        slow_client.sendall(f"PUT /slow HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: 2\r\n"
                            f"Authorization: Bearer {cluster.admin_token}\r\n\r\na".encode())
        time.sleep(WATCHDOG_TIMEOUT_S + 3)
        slow_client.sendall(b"b")
        assert slow_client.recv(100).startswith(b"HTTP/1.1 201")
    cluster.pause("catalog-0")
    time.sleep(WATCHDOG_TIMEOUT_S + 3)
    cluster.pause(*names)  # Their watched threads are inside catalog calls.
    time.sleep(WATCHDOG_TIMEOUT_S + 3)
    cluster.resume("catalog-0", *names)
    wait_until(lambda: cluster.get("/slow").content == b"ab")
    assert not [name for name in names if "has made no progress" in cluster.read_log(name)]
    assert all(node["pid"] for node in cluster.get_nodes(is_current=True))


def list_stalled_nodes(cluster):
    return [node["name"] for node in cluster.get_nodes() if "stack of threads" in cluster.read_log(node["name"])]


@pytest.mark.parametrize("point_name", ["archive.before_flush", "archive.after_claim", "archive.before_record"])
def test_stalled_drive_thread_is_reported(cluster, point_name):
    with cluster.arm_fault_point(point_name, "pause", "tape") as point:
        cluster.write_file("/file", b"content")
        name = point.wait_until_reached()
        wait_until(lambda: name in list_stalled_nodes(cluster), 2 * WATCHDOG_TIMEOUT_S)


def test_recall_leaves_a_server_whose_delivery_stalls(cluster):
    cluster.write_file("/file", b"content")
    cluster.evict(["/file"])
    cluster.run_fta("drive", "down", *(drive["name"] for drive in cluster.run_fta_json("drive", "ls")
                                       if drive["node"] != "tape-0"))
    with cluster.arm_fault_point("recall.after_read", "pause", node_names=["tape-0"]) as point:
        request_id = cluster.stage(["/file"])
        point.wait_until_reached()
        cluster.run_fta("drive", "up", "--all")
        wait_until(lambda: list_stalled_nodes(cluster) == ["tape-0"], 2 * WATCHDOG_TIMEOUT_S)
        cluster.wait_until_staged(request_id)


def test_stalled_request_thread_is_reported(cluster):
    with cluster.arm_fault_point("write.before_commit", "pause", node_names=["buffer-0"]):
        with pytest.raises(requests.ConnectionError):
            cluster.put("/file", b"content", endpoint=0, timeout=4 * WATCHDOG_TIMEOUT_S)
    assert list_stalled_nodes(cluster) == ["buffer-0"]
    assert "this node exits: a request on thread" in cluster.read_log("buffer-0")


@pytest.mark.settings(idle_timeout_s=15, buffer_nodes=2)
@pytest.mark.parametrize("method, point_name", [("put", "disk.sync_error"), ("get", "disk.read_error")])
def test_request_in_a_hung_disk_loses_its_connection_and_has_no_effect(cluster, method, point_name):
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/file", b"old", endpoint=1)
    with cluster.arm_fault_point(point_name, "pause", node_names=["buffer-0"]):
        with pytest.raises(requests.ConnectionError, match="Connection aborted"):
            getattr(cluster, method)("/file", *[b"new"] * (method == "put"), endpoint=0, timeout=45)
    access_log = cluster.directory / "logs/access/buffer-0.jsonl"
    wait_until(lambda: access_log.exists() and '"/file"' in access_log.read_text(), description="the request's end")
    assert cluster.read_file("/file") == b"old"
    assert not list_stalled_nodes(cluster)


@pytest.mark.settings(idle_timeout_s=15, buffer_nodes=2)
def test_hung_read_of_a_partial_replica_stops_no_node(cluster):
    (cluster.get_data_directory("buffer-0") / "replicas/01/1-1.partial").write_bytes(bytes(1_000_000))
    request = {"replica_id": 1, "file": {"file_id": 1}, "length": 1000, "is_partial": True, "accepts_frames": True}
    options = {"endpoint": 0, "headers": {"FTA-Replica-Request": json.dumps(request)}, "timeout": 45,
               "token": cluster.create_token("peer", "fta.internal")}
    with cluster.arm_fault_point("disk.read_error", "pause", node_names=["buffer-0"]):
        with pytest.raises(requests.ConnectionError, match="Connection aborted"):
            cluster.get("/api/internal/replica", **options)
        assert not list_stalled_nodes(cluster)
        wait_until(lambda: cluster.list_alarm_sources("the buffer disk hangs") == {"buffer-0"})


def is_file_open(pid, path):
    for descriptor_path in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It has just been closed.
            if descriptor_path.samefile(path):
                return True
    return False


@pytest.mark.settings(idle_timeout_s=15, buffer_nodes=2)
def test_hung_open_for_direct_reads_stops_no_node(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/file", bytes(10_000_000))  # A read of this size opens the replica again, with O_DIRECT.
    path, = cluster.get_data_directory("buffer-0").glob("replicas/??/*")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with cluster.arm_fault_point("disk.read_error", "pause", node_names=["buffer-0"]):  # Before the footer is read.
            response = executor.submit(cluster.get, "/file", endpoint=0, timeout=45)
            wait_until(lambda: is_file_open(cluster.get_node("buffer-0")["pid"], path))
            path.unlink()
            os.mkfifo(path)
        with pytest.raises(requests.ConnectionError, match="Connection aborted"):
            response.result()
    assert not list_stalled_nodes(cluster)
    wait_until(lambda: cluster.list_alarm_sources("the buffer disk hangs") == {"buffer-0"})
    cluster.kill("buffer-0")  # Its thread is still inside the open.


@pytest.mark.settings(mount_s=WATCHDOG_TIMEOUT_S + 3)
def test_long_mount_and_slow_reader_stop_no_node(cluster):
    cluster.write_file("/file", content := os.urandom(30_000_000))  # Exceeds the socket buffers.
    with cluster.get("/file", stream=True) as response:
        cluster.wait_until_archived(["/file"])
        assert response.content == content
    assert not list_stalled_nodes(cluster)


@pytest.mark.settings(peer_timeout_s=60, buffer_nodes=2)
@pytest.mark.parametrize("point_name", ["archive.after_block", "recall.before_read"])
def test_drive_that_waits_for_paused_buffer_nodes_stops_no_node(cluster, point_name):
    with cluster.arm_fault_point(point_name, "pause", "tape") as point:
        cluster.write_file("/file", content := os.urandom(100_000_000))  # Exceeds the drive's read-ahead.
        if point_name.startswith("recall"):
            cluster.evict(["/file"])
            cluster.stage(["/file"])
        point.wait_until_reached()
        cluster.pause("buffer-0", "buffer-1")
    time.sleep(WATCHDOG_TIMEOUT_S + 3)
    cluster.resume("buffer-0", "buffer-1")
    cluster.wait_until_archived(["/file"])
    wait_until(lambda: cluster.get("/file").content == content)
    assert not list_stalled_nodes(cluster)
