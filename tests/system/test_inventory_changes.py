"""The defaults of an inventory with several machines, and edits to it."""

import os

import pytest

from harness import run_fta, wait_until
from test_launcher import INVENTORY_HOST


def start_host(directory, index, *arguments, **options):
    return run_fta("cluster", "up", "--inventory", directory / "inventory.toml", "--host", f"host{index}", *arguments,
                   **options)


@pytest.fixture
def hosts(make_cluster, tmp_path):
    (tmp_path / "inventory.toml").write_text('secrets_directory = "secrets"\n' + "".join(
        INVENTORY_HOST.format(index=index, address=f"127.87.{os.getpid() % 250}.{index + 1}", port=7400)
        for index in range(3)))
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    hosts = [make_cluster(tmp_path / f"host{index}") for index in range(3)]
    for index in range(3):
        start_host(tmp_path, index, *["--wait"] * (index == 2))
    return hosts


def test_several_machines_get_two_backups_by_default(hosts):
    assert [host.get_node_names("backup") for host in hosts] == [["host0-backup"], ["host1-backup"], []]
    for index in range(2):
        directory = hosts[index].get_data_directory(f"host{index}-backup")
        wait_until(lambda: list(directory.glob("chain-*/base-*/backup_manifest"))
                   and list(directory.glob("chain-*/wal/0*")))


def test_removing_an_entry_shifts_no_port_or_pool(hosts, tmp_path):
    def get_assignments():
        config = hosts[1].config["cluster"]
        return ({node["name"]: node["port"] for node in config["nodes"] if node["role"] != "backup"}
                | {library["name"]: library["pool"] for library in config["libraries"]})

    expected = get_assignments()
    inventory = tmp_path / "inventory.toml"
    header, *entries = inventory.read_text().split("[[hosts]]")
    entry_without_buffer = entries[1].replace('{role = "buffer"}, ', "")
    hosts[1].down()
    for new_entries, key in [(entries[1:], 'library host1-library: pool = "pool-1"'),
                             ([entries[0], entry_without_buffer, entries[2]], "node host1-tape: port = 7407")]:
        inventory.write_text("[[hosts]]".join([header, *new_entries]))
        result = start_host(tmp_path, 1, check=False)
        assert get_assignments().items() <= expected.items()
        assert result.returncode != 0 and key in result.stderr

    entries[1] = entry_without_buffer.replace('"scheduler"', '"scheduler", port = 7406').replace(
        '"tape"', '"tape", port = 7407')
    inventory.write_text("[[hosts]]".join([header, *entries]))
    start_host(tmp_path, 1, "--wait")
    del expected["host1-buffer"]
    assert get_assignments() == expected
