"""The path between one tape server and the buffer nodes drops large packets, so it passes probes but no data."""

import os
import subprocess

import pytest

import test_member_firewall
from harness import wait_until
from test_tape_progress import ONE_LIBRARY

network_namespace = test_member_firewall.network_namespace
GROUP_ID = 54321  # Identifies the server's sockets.


def drop_large_packets(cluster):
    ports = ", ".join(url.rpartition(":")[2] for url in cluster.endpoints)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
        "table ip test {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {GROUP_ID} tcp dport {{ {ports} }} ct mark set 1\n"
        "ct mark 1 meta length > 4000 drop\n}\n}\n"))


@pytest.mark.settings(**ONE_LIBRARY | {"drives": 4, "idle_timeout_s": 3})
@pytest.mark.parametrize("work", ["recall", "archive"])
def test_server_whose_transfers_stall_gives_up_its_work(network_namespace, cluster, work):
    content = os.urandom(1_000_000)
    cluster.kill("tape-0")
    cluster.run_fta("cluster", "start", "tape-0", group=GROUP_ID)
    cluster.run_fta("drive", "down", "tape-1-drive-0", "tape-1-drive-1")
    cluster.write_file("/old", content)
    cluster.evict(["/old"])
    drop_large_packets(cluster)
    with cluster.arm_fault_point(f"{work}.{'before_read' if work == 'recall' else 'after_claim'}", "pause",
                                 "tape") as point:
        if work == "recall":
            cluster.stage(["/old"])
        else:
            cluster.write_file("/new", content)
        assert point.wait_until_reached() == "tape-0"
        cluster.run_fta("drive", "up", "--all")
    wait_until(lambda: cluster.list_alarm_sources("its drives pause") == {"tape-0"}, description="the alarm")
    cluster.wait_for_locality(["/old" if work == "recall" else "/new"], ["DISK_AND_TAPE"])
    wait_until(lambda: {drive["state"] for drive in cluster.run_fta_json("drive", "ls")} == {"up"})
