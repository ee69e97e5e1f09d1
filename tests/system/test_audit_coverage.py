"""The audit covers every library, or says that it could not."""

import os

from harness import wait_until
from inventory_harness import Inventory


def test_library_with_the_name_of_a_buffer_node_is_audited(make_cluster):
    inventory = Inventory(make_cluster, 127, backup_nodes=0)
    inventory.entries = {
        0: 'nodes = [{role = "catalog"}, {role = "buffer", name = "host0", data_directory = "buffer"}, '
           '{role = "scheduler"}, {role = "tape", drives = 1}]\n'
           'libraries = [{name = "host0", directory = "tapes", tapes = 10}]',
        1: 'nodes = [{role = "buffer"}, {role = "tape", drives = 1}]\nlibraries = [{tapes = 10}]'}
    inventory.start_hosts()
    cluster = inventory.hosts[0]
    cluster.write_file("/file", os.urandom(100_000))
    cluster.wait_until_archived(["/file"])
    cluster.run_fta("drive", "down", "--all")
    wait_until(lambda: cluster.run_fta_json("status")["drives"]["busy_count"] == 0)
    for pattern in ("tapes/*.tape", "buffer/replicas/*/*"):
        [path] = [path for path in cluster.directory.glob(pattern) if path.stat().st_size >= 100_000]
        with path.open("r+b") as file:
            file.seek(50_000)
            file.write(bytes(100))
    outcome = cluster.run_fta_json("audit", "--deep", check=False)
    assert outcome["is_complete"] and len(outcome["violations"]) == 2, outcome


def test_library_without_servers_is_reported_until_its_tapes_are_removed(make_cluster):
    tape_host = 'nodes = [{role = "tape", drives = 1}%s]\nlibraries = [{tapes = 10, pool = "pool-%d"}]'
    inventory = Inventory(make_cluster, 126, backup_nodes=0)
    inventory.entries = {0: tape_host % (', {role = "catalog"}, {role = "buffer"}, {role = "scheduler"}', 0),
                         1: tape_host % (', {role = "buffer"}', 1), 2: tape_host % ("", 0)}
    inventory.start_hosts()
    cluster = inventory.hosts[0]
    drives = [drive["name"] for drive in cluster.run_fta_json("drive", "ls") if drive["node"] == "host0-tape"]
    cluster.run_fta("drive", "down", *drives)
    cluster.write_file("/file", b"content")
    cluster.evict(["/file"])
    cluster.run_fta("drive", "up", *drives)
    for index in (2, 1, 0):
        inventory.hosts[index].down()
    del inventory.entries[2]
    inventory.start_hosts()
    wait_until(lambda: cluster.run_fta("node", "remove", "host2-tape", check=False).returncode == 0)
    audit = cluster.run_fta("audit", "--deep", check=False)
    assert audit.returncode == 75 and "host2-library" in audit.stdout + audit.stderr
    assert cluster.list_alarm_sources("and no drive") == {"host2-library"}

    tapes = [tape["name"] for tape in cluster.run_fta_json("tape", "ls", "--library", "host2-library")]
    cluster.run_fta("tape", "disable", *tapes)
    cluster.run_fta("tape", "retire", *tapes)
    wait_until(lambda: {tape["state"] for tape in cluster.run_fta_json("tape", "ls", *tapes)} == {"retired"})
    cluster.run_fta("tape", "remove", *tapes)
    assert not cluster.list_alarm_sources("and no drive")
    cluster.wait_until_archived(["/file"])
    cluster.check_audit()
