"""`up` reports every edit of a machine's nodes and libraries, and applies none beside running nodes."""

import pytest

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
