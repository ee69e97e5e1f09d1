"""A process that has outlasted every catalog member of its configuration still finds the catalog."""

import shutil

import pytest

from harness import wait_until
from inventory_harness import Inventory
from test_disk_identity import unmount

MEMBER_HOST = 'nodes = [{role = "catalog"}]'
DATA_HOST = ('nodes = [{role = "buffer"}, {role = "scheduler"}, {role = "tape", drives = 1}, {role = "backup"}]\n'
             "libraries = [{tapes = 10}]")


@pytest.fixture
def inventory(make_cluster):
    inventory = Inventory(make_cluster, 128, host_count=7, tape_copies=1)
    inventory.entries = {0: DATA_HOST, 1: 'nodes = [{role = "buffer"}]'} | dict.fromkeys((2, 3, 4), MEMBER_HOST)
    inventory.start_hosts()
    inventory.hosts[2].run_fta("cluster", "switchover", "host2-catalog")
    return inventory


def replace_standbys(inventory):
    for former_index, new_index in ((3, 5), (4, 6)):
        inventory.entries[new_index] = inventory.entries.pop(former_index)
        inventory.write_file()
        inventory.start_host(new_index, "--update-members", "--catalog-only")
        inventory.hosts[former_index].down()


def test_backup_node_streams_from_a_member_that_was_added_after_its_start(inventory):
    replace_standbys(inventory)
    inventory.hosts[2].kill("host2-catalog")
    inventory.hosts[0].write_file("/file", b"content")


def test_node_joins_after_it_has_waited_for_its_disk_during_the_replacements(inventory):
    host = inventory.hosts[1]
    with unmount(host.directory, "host1-buffer"):
        wait_until(lambda: "the disk is unavailable" in host.read_log("host1-buffer"))
        replace_standbys(inventory)
        inventory.start_host(1)
        inventory.hosts[2].kill("host2-catalog")
    host.wait_until_healthy("host1-buffer")


def test_nodes_restart_after_every_member_of_their_inventory_is_gone(inventory):
    hosts = inventory.hosts[:2]
    previous_path = shutil.copy(inventory.path, inventory.path.with_name("previous.toml"))
    replace_standbys(inventory)
    inventory.hosts[5].run_fta("cluster", "switchover", "host5-catalog")
    inventory.hosts[2].kill("host2-catalog")
    hosts[0].write_file("/before", b"content")
    for index, host in enumerate(hosts):
        wait_until(lambda: any(inventory.addresses[6] in path.read_text()
                               for path in host.directory.glob(".catalog-addresses/*.json")), description="the cache")
        host.down()
        inventory.start_host(index, path=previous_path)
    hosts[0].wait_until_healthy("host0-buffer", "host0-scheduler", "host0-tape")
    hosts[1].wait_until_healthy("host1-buffer")
    hosts[0].write_file("/after", b"content")  # It needs both buffer nodes and the backup node.

    inventory.start_host(1)
    assert not (hosts[1].directory / ".catalog-addresses").exists()
