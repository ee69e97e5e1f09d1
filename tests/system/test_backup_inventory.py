"""The backup nodes that count are those of the inventory, on every member."""

import shutil

import pytest
import requests

from backup_harness import block_base_backups, wait_for_base_backup_start
from harness import wait_until
from inventory_harness import FULL_HOST, Inventory

BACKUP_HOST = 'nodes = [{role = "backup"}]'


@pytest.fixture
def inventory(make_cluster):
    return Inventory(make_cluster, 101)


def check_no_acknowledgement(host):
    with pytest.raises(requests.Timeout):
        host.put("/unacknowledged", b"content", timeout=2)


def list_counted_nodes(inventory):
    return sorted(name for name, in inventory.hosts[0].query_catalog("SELECT name FROM fta.counted_backup_nodes"))


def publish_backup_nodes(inventory, *indexes):
    inventory.entries = dict.fromkeys(range(3), FULL_HOST) | dict.fromkeys(indexes, BACKUP_HOST)
    inventory.write_file()
    expected_rows = [(f"host{index}-backup",) for index in indexes]
    wait_until(lambda: inventory.start_host(0) and expected_rows == inventory.hosts[0].query_catalog(
        "SELECT name FROM fta.listed_backup_nodes ORDER BY name"))


def start_two_backup_hosts(inventory):
    """Returns host 0, once host3-backup and host4-backup have a base backup."""
    inventory.entries |= {3: BACKUP_HOST, 4: BACKUP_HOST}
    inventory.start_hosts()
    inventory.start_host(3, "--wait")  # Only this waits for its base backup.
    return inventory.hosts[0]


def break_chain(inventory, index):
    """Stops the host, whose backup node then keeps its base backup but needs a new chain. Returns its directory."""
    inventory.hosts[index].down()
    directory = inventory.hosts[index].get_data_directory(f"host{index}-backup")
    for path in directory.glob("chain-*/wal/*"):
        path.unlink()
    return directory


def find_primary_index(inventory):
    return wait_until(lambda: [index for index in range(3)
                               if inventory.hosts[index].get_node(f"host{index}-catalog", True)["is_leader"]])[0]


def block_primary_base_backups(inventory):
    return block_base_backups(inventory.hosts[find_primary_index(inventory)])


def test_only_backup_node_is_synchronous_and_can_be_added_to_a_running_cluster(inventory):
    inventory.settings["backup_nodes"] = 0
    inventory.start_hosts()
    inventory.settings["backup_nodes"] = 1
    inventory.write_file()
    inventory.start_host(0, "--wait")
    inventory.hosts[0].kill("host0-backup")
    check_no_acknowledgement(inventory.hosts[0])


def test_added_backup_nodes_count_after_a_failover_to_a_member_with_the_former_inventory(inventory):
    inventory.settings["backup_nodes"] = 0
    inventory.start_hosts()
    former_path = shutil.copy2(inventory.path, inventory.directory / "former.toml")
    inventory.entries[3] = BACKUP_HOST
    inventory.write_file()
    inventory.start_host(3, "--wait")
    inventory.hosts[3].down()
    check_no_acknowledgement(inventory.hosts[0])
    index = next(index for index in range(3)
                 if not inventory.hosts[index].get_node(f"host{index}-catalog", True)["is_leader"])
    inventory.hosts[index].run_fta("cluster", "switchover", f"host{index}-catalog")
    inventory.start_host(index, path=former_path)
    check_no_acknowledgement(inventory.hosts[0])

    former_path.touch()  # It is now the most recently modified inventory.
    inventory.start_host(index, "--wait", path=former_path)
    inventory.hosts[0].write_file("/file", b"content")


def test_host_that_has_missed_the_last_edit_does_not_override_it(inventory):
    inventory.settings["backup_nodes"] = 1
    inventory.start_hosts()
    inventory.settings["backup_nodes"] = 0
    inventory.write_file()
    outdated_path = shutil.copy2(inventory.path, inventory.directory / "outdated.toml")
    inventory.start_host(0)
    inventory.settings["backup_nodes"] = 1
    inventory.write_file()
    inventory.start_host(0, "--wait")
    inventory.start_host(2, path=outdated_path)
    inventory.hosts[0].kill("host0-backup")
    check_no_acknowledgement(inventory.hosts[0])


def test_backup_node_of_a_dropped_host_confirms_nothing(inventory):
    inventory.entries |= {3: BACKUP_HOST, 4: BACKUP_HOST}
    inventory.start_hosts()
    del inventory.entries[4]
    inventory.start_hosts()
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    assert inventory.hosts[4].get_node("host4-backup", True)["pid"]
    inventory.hosts[3].down()
    check_no_acknowledgement(inventory.hosts[0])
    inventory.start_host(3, "--wait")
    wait_until(lambda: inventory.hosts[0].list_alarm_sources("does not list this backup node") == {"host4-backup"})


def test_up_stops_a_backup_node_that_another_host_has_taken_over(inventory):
    def list_streams():
        return inventory.hosts[0].query_catalog(
            "SELECT slot_name FROM pg_replication_slots WHERE active AND slot_name ~ '^fta_backup_' ORDER BY 1")

    inventory.start_hosts()
    inventory.start_host(0, "--wait")  # Only this waits for its base backup.
    inventory.entries[3] = 'nodes = [{role = "buffer"}]'
    inventory.start_hosts()
    wait_until(lambda: list_streams() == [("fta_backup_host0_backup",), ("fta_backup_host3_backup",)], 20)


def test_dropped_backup_node_counts_until_a_listed_one_has_a_base_backup(inventory):
    inventory.settings["backup_nodes"] = 1
    inventory.start_hosts()
    host = inventory.hosts[0]
    inventory.entries[3] = 'nodes = [{role = "buffer"}]'  # It takes over the only backup node.
    inventory.write_file()
    inventory.start_host(0)
    host.write_file("/file", b"content")
    assert host.get_node_names("backup") == ["host0-backup"]
    host.run_fta("cluster", "pause", "host0-backup")
    check_no_acknowledgement(host)
    host.run_fta("cluster", "resume", "host0-backup")
    inventory.start_host(3, "--wait")
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    inventory.hosts[3].kill("host3-backup")
    check_no_acknowledgement(host)
    inventory.start_host(0)
    assert host.get_node_names("backup") == []


def test_inventory_with_more_backup_nodes_than_it_provides_starts(inventory):
    inventory.settings["backup_nodes"] = 2
    inventory.entries[3] = BACKUP_HOST
    inventory.write_file()
    assert "provides only 1" in inventory.start_host(3).stderr


def test_backup_node_count_can_be_overridden_and_is_never_reduced_silently(inventory):
    inventory.settings["backup_nodes"] = 0
    inventory.write_file()
    inventory.start_host(0, "--set=backup_nodes=1")
    assert inventory.hosts[0].get_node_names("backup") == ["host0-backup"]
    inventory.entries[3] = BACKUP_HOST
    inventory.write_file()
    assert "provides only 1" in inventory.start_host(1, "--set=backup_nodes=2", check=False).stderr


def test_backup_node_that_has_never_started_raises_an_alarm(inventory):
    inventory.entries[3] = BACKUP_HOST
    inventory.write_file()
    for index in range(3):
        inventory.start_host(index)
    host = inventory.hosts[0]
    host.wait_until_healthy("host0-buffer")
    assert host.list_alarm_sources("has not started") == {"host3-backup"}
    assert 'fta_cluster_backup_age_seconds{node="host3-backup"} +Inf' in host.get("/metrics/cluster").text
    inventory.start_host(3)
    wait_until(lambda: not host.list_alarm_sources("has not started"))


def test_backup_nodes_follow_a_member_to_its_new_address(inventory):
    inventory.entries = {0: FULL_HOST, 1: FULL_HOST, 2: 'nodes = [{role = "catalog"}]'}
    inventory.start_hosts()
    inventory.hosts[2].down()
    inventory.addresses[2] = inventory.addresses[4]
    inventory.write_file()
    inventory.start_host(2, "--wait")
    inventory.hosts[2].run_fta("cluster", "switchover", "host2-catalog")
    inventory.hosts[0].write_file("/file", b"content")


def test_base_backup_from_before_a_node_was_dropped_does_not_replace_the_current_one(inventory):
    def move_backup_node(index):
        inventory.entries = {0: FULL_HOST, 1: FULL_HOST, 2: FULL_HOST, index: BACKUP_HOST}
        inventory.write_file()
        inventory.start_host(0)

    inventory.entries[3] = BACKUP_HOST
    inventory.start_hosts()
    host = inventory.hosts[0]
    move_backup_node(4)
    inventory.start_host(4, "--wait")
    wait_until(lambda: list_counted_nodes(inventory) == ["host4-backup"])
    inventory.hosts[3].down()
    move_backup_node(3)
    assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
    host.write_file("/file", b"content")
    inventory.start_host(3, "--wait")
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    host.write_file("/second", b"content")


def test_returning_backup_node_that_has_not_run_does_not_replace_the_current_one_after_two_edits(inventory):
    start_two_backup_hosts(inventory)
    inventory.hosts[3].down()
    for indexes in ([4], [3, 4], [3]):
        publish_backup_nodes(inventory, *indexes)
    assert "host4-backup" in list_counted_nodes(inventory)
    inventory.hosts[0].write_file("/file", b"content")
    inventory.start_host(3, "--wait")
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])


def test_dropped_backup_node_counts_while_the_listed_one_streams_into_a_chain_without_a_base_backup(inventory):
    host = start_two_backup_hosts(inventory)
    directory = break_chain(inventory, 3)
    with block_primary_base_backups(inventory):
        inventory.start_host(3)
        wait_until(lambda: host.query_catalog(
            "SELECT 1 FROM pg_replication_slots WHERE active AND slot_name = 'fta_backup_host3_backup'"))
        publish_backup_nodes(inventory, 3)
        host.write_file("/file", b"content")
        assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    assert len(list(directory.glob("chain-*/base-*"))) == 2


def test_dropped_backup_node_counts_until_the_listed_one_has_its_commits(inventory):
    host = start_two_backup_hosts(inventory)
    inventory.hosts[3].run_fta("cluster", "pause", "host3-backup")  # Its slot stays active.
    host.write_file("/before", b"content")
    publish_backup_nodes(inventory, 3)
    assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
    host.write_file("/after", b"content")
    inventory.hosts[3].run_fta("cluster", "resume", "host3-backup")
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])


def test_dropped_backup_node_without_a_base_backup_counts_if_it_has_confirmed_commits(inventory):
    inventory.entries[3] = BACKUP_HOST
    inventory.start_hosts()
    host = inventory.hosts[0]
    host.write_file("/before", b"content")
    with block_primary_base_backups(inventory):
        publish_backup_nodes(inventory, 3, 4)
        inventory.start_host(4)
        inventory.hosts[3].down()
        host.write_file("/linked", b"content")  # Only the linked chain of host4-backup has it.
        publish_backup_nodes(inventory, 3)
        assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
        inventory.start_host(3)
        wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])


def test_new_chain_is_not_linked_to_a_backup_node_that_no_longer_counts(inventory):
    host = start_two_backup_hosts(inventory)
    publish_backup_nodes(inventory, 3)
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    break_chain(inventory, 3)
    with block_primary_base_backups(inventory):
        inventory.start_host(3)
        wait_for_base_backup_start(host)
        check_no_acknowledgement(host)
    host.write_file("/file", b"content")


def check_restore_from_host3(inventory, paths):
    wait_until(lambda: list_counted_nodes(inventory) == ["host3-backup"])
    for host in inventory.hosts:
        host.down()
    for index in range(3):
        shutil.rmtree(inventory.hosts[index].get_data_directory(f"host{index}-catalog") / "postgresql")
    inventory.hosts[0].run_fta("cluster", "restore-catalog", "host0-catalog", "--from",
                               inventory.hosts[3].get_data_directory("host3-backup"))
    inventory.start_hosts()
    assert [inventory.hosts[0].read_file(path) for path in paths] == [b"content"] * len(paths)


def test_dropped_backup_node_counts_if_the_listed_one_crashes_before_it_renames_its_base_backup(inventory):
    host = start_two_backup_hosts(inventory)
    directory = break_chain(inventory, 3)
    [first_chain] = directory.glob("chain-*")
    with block_primary_base_backups(inventory):
        inventory.start_host(3)
        [chain] = wait_until(lambda: set(directory.glob("chain-*[0-9]")) - {first_chain})
        [completion] = first_chain.glob("completed-base-*")
        obstacle = chain / completion.name  # The step before the rename writes this file.
        obstacle.mkdir()
        publish_backup_nodes(inventory, 3)
    wait_until(lambda: f"{chain.name}/{obstacle.name}" in inventory.hosts[3].read_log("host3-backup"))
    inventory.hosts[3].kill("host3-backup")
    assert not list(chain.glob("base-*"))
    host.write_file("/file", b"content")
    assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
    obstacle.rmdir()
    inventory.start_host(3)
    check_restore_from_host3(inventory, ["/file"])


def test_failover_during_the_release_of_a_dropped_backup_node_loses_no_commit(inventory):
    start_two_backup_hosts(inventory)
    index = find_primary_index(inventory)
    host = inventory.hosts[index]
    host.query_catalog("""
        CREATE FUNCTION public.delay_release() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
          IF pg_postmaster_start_time() = TG_ARGV[0]::timestamptz THEN PERFORM pg_sleep(600); END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER delay_release AFTER UPDATE ON public.backup_inventory FOR EACH ROW
        WHEN (OLD.former_node_names <> '{}' AND NEW.former_node_names = '{}') EXECUTE FUNCTION public.delay_release(%s)
        """, host.query_catalog("SELECT pg_postmaster_start_time()::text")[0][0])
    inventory.hosts[3].down()
    host.write_file("/before", b"content")
    publish_backup_nodes(inventory, 3)
    inventory.start_host(3)
    wait_until(lambda: host.query_catalog(
        "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'release_former' "
        "AND backend_xid IS NOT NULL"))
    inventory.hosts[3].kill("host3-backup")
    host.kill(f"host{index}-catalog")
    find_primary_index(inventory)
    inventory.start_host(index)
    host.write_file("/after", b"content")
    assert list_counted_nodes(inventory) == ["host3-backup", "host4-backup"]
    inventory.start_host(3)
    check_restore_from_host3(inventory, ["/before", "/after"])
