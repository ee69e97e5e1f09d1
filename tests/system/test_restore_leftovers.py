"""The files that the documented restore leaves on the members neither block nor override it."""

import json
import re
import shutil

import pytest

from backup_harness import restore_catalog
from catalog_harness import MEMBERS
from harness import wait_until
from inventory_harness import FULL_HOST, Inventory

DATA_HOST = FULL_HOST.replace('{role = "catalog"}, ', "")
MEMBER_HOST = 'nodes = [{role = "catalog"}]'


@pytest.mark.parametrize("restored_index, name, is_restored_first", [
    (0, "host0-catalog", True), (0, "host0-catalog", False), (2, "replacement2", False)])
def test_restored_member_forgets_members_that_were_lost_with_their_machines(make_cluster, restored_index, name,
                                                                            is_restored_first):
    inventory = Inventory(make_cluster, 103, backup_nodes=1, start_timeout_s=60)
    inventory.entries = {0: FULL_HOST, 1: DATA_HOST, 2: MEMBER_HOST, 3: MEMBER_HOST}
    inventory.write_file()
    for index in inventory.entries:
        inventory.start_host(index)
    # start_timeout_s is the limit after the restore. The first clones and base backup get twice that, the default.
    result = inventory.start_host(3, "--wait", check=False)
    assert result.returncode == 0 or "not ready after" in result.stderr, result.stderr
    inventory.start_host(3, "--wait")
    host = inventory.hosts[0]
    host.write_file("/file", b"content")
    for index in (2, 3):
        inventory.hosts[index].down()
        shutil.rmtree(inventory.hosts[index].directory)
        inventory.entries[index] = MEMBER_HOST.replace("}", f', name = "replacement{index}"}}')
    host.kill("host0-catalog")
    shutil.rmtree(host.get_data_directory("host0-catalog") / "postgresql")
    inventory.write_file()
    for index in () if is_restored_first else (2, 3):
        inventory.start_host(index)
        inventory.hosts[index].down()
    restored_host = inventory.hosts[restored_index]
    restored_host.run_fta("cluster", "restore-catalog", name, "--from",
                          inventory.hosts[1].get_data_directory("host1-backup"))
    if not is_restored_first:
        inventory.start_host(3)  # Before the restored member.
    inventory.start_hosts()
    assert host.read_file("/file") == b"content"


def test_replacement_machine_with_the_lost_members_name_waits_for_the_restore(make_cluster):
    inventory = Inventory(make_cluster, 103, backup_nodes=1)
    inventory.entries = {0: 'nodes = [{role = "catalog"}, {role = "scheduler"}]', 1: DATA_HOST, 2: DATA_HOST}
    inventory.start_hosts()
    inventory.hosts[1].write_file("/file", b"content")
    for index in (2, 1, 0):
        inventory.hosts[index].down()
    host = inventory.hosts[0]
    shutil.rmtree(host.directory)
    inventory.start_host(0)
    detail = wait_until(lambda: re.search("^primary$|restore-catalog", host.get_node("host0-catalog", True)["detail"]))
    assert detail[0] != "primary"
    host.down()
    [backup_directory] = inventory.directory.glob("host*/host*-backup")
    host.run_fta("cluster", "restore-catalog", "host0-catalog", "--from", backup_directory)
    inventory.start_hosts()
    assert inventory.hosts[1].read_file("/file") == b"content"


def test_replacement_of_an_unreachable_catalog_creates_no_second_one(make_cluster):
    inventory = Inventory(make_cluster, 103, backup_nodes=0)
    inventory.entries = {0: DATA_HOST, 1: DATA_HOST, 2: MEMBER_HOST}
    inventory.start_hosts()
    inventory.hosts[2].down()
    inventory.entries[3] = inventory.entries.pop(2)
    inventory.write_file()
    for _ in range(2):  # The second time, no running node shows that there is a catalog.
        inventory.start_host(3)
        wait_until(lambda: "restore-catalog" in inventory.hosts[3].get_node("host3-catalog", True)["detail"])
        for index in inventory.entries:
            inventory.hosts[index].down()
    assert not list(inventory.hosts[3].directory.glob("*/postgresql*"))


@pytest.mark.settings(backup_nodes=1, start_timeout_s=60)
@pytest.mark.parametrize("has_fallback", [False, True])
def test_interrupted_rewind_of_another_member_does_not_affect_a_restore(cluster, has_fallback):
    cluster.up("--wait").write_file("/file", b"content")
    cluster.run_fta("cluster", "switchover", "catalog-0")
    cluster.up("--wait").kill(*set(cluster.get_node_names()) - {"backup-0", *MEMBERS}, "backup-0")
    cluster.query_catalog("CREATE TABLE public.later ()")
    [[timeline, lsn]] = cluster.query_catalog(
        "SELECT max(timeline), (pg_current_wal_flush_lsn() - '0/0')::bigint FROM terms")
    cluster.down()
    directory = cluster.get_data_directory("catalog-0")
    (directory / "postgresql.changing").touch()
    (directory / "abandoned-position.json").write_text(json.dumps({"timeline": timeline, "lsn": lsn}))
    if has_fallback:
        (directory / "postgresql").rename(directory / "postgresql.fallback")
    for name in MEMBERS:
        shutil.rmtree(cluster.get_data_directory(name) / "postgresql", ignore_errors=True)
    restore_catalog(cluster, cluster.get_data_directory("backup-0"))
    assert cluster.up().read_file("/file") == b"content"
    assert cluster.query_catalog("SELECT to_regclass('public.later')") == [(None,)]
    assert len(list(directory.glob("postgresql.superseded-*/PG_VERSION"))) == has_fallback
