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
