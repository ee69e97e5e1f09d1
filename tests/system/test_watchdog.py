"""A node that stops making progress logs its stacks and exits. One that only waits does not."""

import json
import os
import re
import socket
import time
import urllib.parse

import pytest

import known_bugs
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


@known_bugs.expect_failure("X19: the watchdog omits the threads of requests and drives")
def test_stalled_drive_thread_is_reported(cluster):
    names = cluster.get_node_names("tape")
    with cluster.arm_fault_point("archive.before_flush", "pause", "tape") as point:
        cluster.write_file("/file", b"content")
        point.wait_until_reached()
        with known_bugs.check_promise():
            wait_until(lambda: any("stack of threads" in cluster.read_log(name) for name in names),
                       2 * WATCHDOG_TIMEOUT_S)
