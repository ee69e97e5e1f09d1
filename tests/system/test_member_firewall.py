"""A firewall drops the other members' new connections to the primary's PostgreSQL, while one member is down."""

import ctypes
import json
import os
import shutil
import subprocess
import time

import pytest

from catalog_harness import start_catalog, stop_wal_sender
from harness import wait_until

CLONE_NEWNET = 0x40000000
SUPERVISOR_PORT_OFFSET = 4
PING_FAILURE_S = 4  # A ping fails within 3 s.
RESIGNATION_S = 15  # After that, an unreachable primary waits 10 s more.


@pytest.fixture
def network_namespace():
    """Moves this thread, and so the processes that it starts, into a network namespace of its own."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as previous_namespace:
        if not shutil.which("nft") or libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("a firewall needs root, network namespaces and nftables")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(previous_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def catalog(network_namespace, make_cluster):
    """The primary is catalog-0, and catalog-2 is down. The firewall recognizes the primary's sockets by their user."""
    catalog = start_catalog(make_cluster().directory)
    catalog.kill("catalog-0")
    subprocess.run(["chown", "-R", "nobody", catalog.get_data_directory("catalog-0")], check=True)
    config = catalog.config
    config["settings"]["catalog_user"] = "nobody"
    (catalog.directory / "ftad.json").write_text(json.dumps(config))
    catalog.start("catalog-0")
    catalog.make_primary("catalog-0")
    catalog.wait_until_redundant()
    catalog.kill("catalog-2")
    return catalog


def drop_packets(catalog, port_offset=0, condition="tcp flags & (syn | ack) == syn"):
    port, = (node["port"] for node in catalog.config["cluster"]["nodes"] if node["name"] == "catalog-0")
    user_id = os.stat(catalog.get_data_directory("catalog-1")).st_uid
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
        "table ip test {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skuid {user_id} tcp dport {port + port_offset} {condition} drop\n}}\n}}\n"))


def test_unreachable_primary_keeps_committing_if_the_others_are_no_majority(catalog):
    timeline = catalog.get_timeline()
    drop_packets(catalog)
    time.sleep(RESIGNATION_S)
    catalog.check_rows()
    assert catalog.get_timeline() == timeline


def test_unreachable_member_with_the_most_wal_supplies_it_through_its_supervisor(catalog):
    drop_packets(catalog)
    stop_wal_sender(catalog, "catalog-1")
    catalog.get_member("catalog-0").query("INSERT INTO public.probe VALUES (-1)")
    catalog.wait_for_leader("catalog", excluded_name="catalog-0")
    catalog.check_rows()
    assert -1 in catalog.read_ids()


def test_member_with_the_most_wal_that_only_connects_outwards_does_not_stop_commits(catalog):
    drop_packets(catalog)
    drop_packets(catalog, SUPERVISOR_PORT_OFFSET, "")
    stop_wal_sender(catalog, "catalog-1")
    catalog.get_member("catalog-0").query("INSERT INTO public.probe VALUES (-1)")
    wait_until(lambda: "copying the WAL files" in catalog.read_log("catalog-1"), description="the election")
    catalog.wait_for_leader("catalog", excluded_name="catalog-0")
    catalog.check_rows()
    assert -1 in catalog.read_ids()


def test_switchover_waits_for_a_new_ping_of_a_member_that_was_unreachable(catalog):
    catalog.run_fta("cluster", "switchover", "catalog-1")
    wait_until(lambda: catalog.get_node("catalog-0", True)["detail"] == "standby")
    drop_packets(catalog)
    time.sleep(PING_FAILURE_S)
    subprocess.run(["nft", "delete", "table", "ip", "test"], check=True)
    catalog.run_fta("cluster", "switchover", "catalog-0")
