"""`up` reports every edit of a machine's nodes and libraries, and applies only finished moves beside running nodes."""

import os
import shutil
import subprocess

import pytest

from harness import wait_until
from inventory_harness import FULL_HOST, Inventory
from test_launcher import list_process_states


@pytest.fixture
def inventory(make_cluster):
    """Only host0 runs, which needs no catalog."""
    inventory = Inventory(make_cluster, 102, backup_nodes=0)
    inventory.write_file()
    inventory.start_host(0)
    return inventory


@pytest.mark.parametrize("original, replacement, change", [
    ("{tapes", '{directory = "new-disk", tapes', "directory of host0-library"),
    ("{tapes", '{name = "new-disk", tapes', "the removal of host0-library"),
    ('"buffer"', '"buffer", data_directory = "new-disk"', "data_directory of host0-buffer")])
def test_crashed_node_restarts_on_its_previous_disk(inventory, original, replacement, change):
    host = inventory.hosts[0]
    inventory.entries[0] = FULL_HOST.replace(original, replacement)
    inventory.write_file()
    host.kill("host0-tape", "host0-buffer")
    for _ in range(2):
        result = inventory.start_host(0, check=False)
        assert "new-disk" not in str(host.description)
        assert result.returncode == 1 and change in result.stderr
        assert all(node["pid"] for node in host.get_nodes(is_current=True))
    host.down()
    inventory.start_host(0)
    assert "new-disk" in str(host.description)


def test_renamed_node_stays_known_until_it_is_stopped(inventory):
    host = inventory.hosts[0]
    inventory.entries[0] = FULL_HOST.replace('"scheduler"', '"scheduler", name = "renamed"')
    inventory.write_file()
    results = [inventory.start_host(0, check=False) for _ in range(2)]
    host.down()
    assert list_process_states(host.directory) == {}
    for result in results:
        assert "the removal of host0-scheduler" in result.stderr and "the addition of renamed" in result.stderr
    inventory.start_host(0)
    assert host.get_node_names("scheduler") == ["renamed"]


def test_only_a_new_cluster_needs_the_default_pools(inventory):
    inventory.entries[1] = FULL_HOST.replace("{tapes", '{name = "new-library", pool = "new", tapes')
    inventory.write_file()
    assert "no library with a tape server is in pool-1" in inventory.start_host(1, check=False).stderr
    inventory.start_host(0)


@pytest.mark.parametrize("is_copy_outdated", [False, True])
def test_stopped_nodes_move_only_to_a_complete_copy(make_cluster, is_copy_outdated):
    inventory = Inventory(make_cluster, 102, backup_nodes=0, tape_copies=1)
    inventory.entries = {0: FULL_HOST, 1: 'nodes = [{role = "buffer"}]'}
    inventory.start_hosts()
    host = inventory.hosts[0]
    host.kill("host0-tape", "host0-buffer")
    for name in ("library", "buffer"):
        shutil.copytree(host.directory / f"host0-{name}", host.directory / f"new-{name}")
    if is_copy_outdated:
        inventory.start_host(0, "--wait")
        host.write_file("/file", b"content")
        host.wait_until_archived(["/file"])
        host.kill("host0-tape", "host0-buffer")
    inventory.entries[0] = (FULL_HOST.replace("{tapes", '{directory = "new-library", tapes')
                            .replace('"buffer"', '"buffer", data_directory = "new-buffer"'))
    inventory.write_file()
    result = inventory.start_host(0, "--wait", check=False)
    prefix = "host0" if is_copy_outdated else "new"
    assert [os.path.basename(os.readlink(f"/proc/{host.get_node(name, True)['pid']}/cwd"))
            for name in ("host0-tape", "host0-buffer")] == [f"{prefix}-library", f"{prefix}-buffer"]
    assert result.returncode == is_copy_outdated


def copy_directory(source, destination):
    subprocess.run(["cp", "-aT", source, destination], check=True)


def test_copy_of_a_running_machines_directory_is_not_started(inventory):
    host, copy = inventory.hosts[0], inventory.hosts[3]
    names = host.get_node_names()
    host.pause(*names)
    copy_directory(host.directory, copy.directory)
    host.resume(*names)
    inventory.path.write_text(inventory.path.read_text().replace('directory = "host0"', 'directory = "host3"'))
    result = inventory.start_host(0, check=False)
    assert result.returncode == 1 and f"fta cluster down --dir {host.directory}" in result.stderr
    assert str(copy.directory) not in str(copy.description)
    host.down()
    shutil.rmtree(copy.directory)
    copy_directory(host.directory, copy.directory)
    inventory.start_host(0)
    assert all(node["pid"] for node in copy.get_nodes(is_current=True))


@pytest.mark.parametrize("name, entry, error", [
    ("host3-tape", 'nodes = [{role = "tape", drives = 1}]\nlibraries = [{tapes = 10}]', "Address already in use"),
    ("host3-backup", 'nodes = [{role = "backup", data_directory = "../backup"}]', "is using the data directory")],
    ids=["tape", "backup"])
def test_node_on_a_former_directory_does_not_fence_the_running_one(make_cluster, name, entry, error):
    """The former directory has no record of the move, so only the node's port or its lock shows that it runs."""
    def read_incarnation():
        return inventory.hosts[0].query_catalog(f"SELECT incarnation FROM nodes WHERE name = '{name}'")

    inventory = Inventory(make_cluster, 196, backup_nodes=int("backup" in name), backup_is_synchronous="false")
    inventory.entries[3] = entry
    inventory.start_hosts()
    former, current = inventory.hosts[3:]
    former.down()
    copy_directory(former.directory, current.directory)
    current_path = inventory.path.with_name("current.toml")
    current_path.write_text(inventory.path.read_text().replace('directory = "host3"', 'directory = "host4"'))
    inventory.start_host(3, "--wait", path=current_path)
    wait_until(lambda: "joined cluster" in current.read_log(name).removeprefix(former.read_log(name)))
    incarnation = read_incarnation()
    inventory.start_host(3, check=False)
    wait_until(lambda: not former.get_node(name, True)["pid"] or read_incarnation() != incarnation,
               description="the exit or the registration of the second process")
    assert read_incarnation() == incarnation
    assert error in former.read_log(name)


def test_wrong_host_name_does_not_fence_the_running_scheduler(make_cluster):
    """The second listen_address stands for 0.0.0.0 on another machine."""
    inventory = Inventory(make_cluster, 196, backup_nodes=0, tape_copies=1)
    inventory.entries = {0: FULL_HOST, 1: 'nodes = [{role = "buffer"}]', 2: 'nodes = [{role = "scheduler"}]'}
    inventory.start_hosts()
    query = "SELECT incarnation FROM nodes WHERE name = 'host2-scheduler'"
    incarnation = inventory.hosts[0].query_catalog(query)
    inventory.path.write_text(inventory.path.read_text().replace(
        'directory = "host2"', f'directory = "host3"\nlisten_address = "{inventory.addresses[3]}"'))
    inventory.start_host(2, check=False)
    wait_until(lambda: not inventory.hosts[3].get_node("host2-scheduler", True)["pid"]
               or inventory.hosts[0].query_catalog(query) != incarnation)
    assert inventory.hosts[0].query_catalog(query) == incarnation
    assert "is already running" in inventory.hosts[3].read_log("host2-scheduler")
