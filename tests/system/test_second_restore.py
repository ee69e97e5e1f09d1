"""A scheduler that has joined a stale catalog halts the complete one only if data can have changed in the stale one."""

import json
import shutil

import pytest

from harness import wait_until
from test_older_catalog import restore_backup

pytestmark = pytest.mark.settings(catalog_members=1, backup_nodes=1)


def start_replaced_node(cluster, name):
    """Returns the path of its new node.json."""
    path = cluster.get_data_directory(name) / "node.json"
    path.unlink(missing_ok=True)
    cluster.start(name)
    wait_until(path.exists, description=f"the start of {name}")
    return path


def wait_for_halt(cluster, name):
    cluster.start(name)
    wait_until(lambda: "older than" in cluster.read_log(name), description=f"the halt of {name}")


@pytest.mark.parametrize("ending", ["halt", "stop", "commit"])
def test_complete_backup_after_a_stale_one(cluster, ending):
    backup = cluster.get_data_directory("backup-0")
    cluster.up("--wait").down()
    stale_backup = shutil.copytree(backup, cluster.directory / "stale-backup")
    assert cluster.up().request("MKCOL", "/complete").status_code == 201  # A replica would halt the stale catalog.
    cluster.down()
    complete_backup = backup.rename(cluster.directory / "complete-backup")
    stale_backup.rename(backup)
    restore_backup(cluster)
    cluster.start("backup-0")
    state_path = start_replaced_node(cluster, "scheduler-0")
    if ending == "halt":
        wait_for_halt(cluster, "buffer-0")
        wait_until(lambda: not cluster.get_node("scheduler-0", True)["pid"], description="the halt of scheduler-0")
    elif ending == "commit":
        gateway_state_path = start_replaced_node(cluster, "buffer-0")
        cluster.wait_until_healthy("buffer-0")
        assert cluster.request("MKCOL", "/stale", endpoint=0).status_code == 201
        term_id = json.loads(gateway_state_path.read_text())["position"]["term_id"]
        wait_until(lambda: json.loads(state_path.read_text())["position"]["term_id"] == term_id)
    cluster.down()
    shutil.rmtree(backup)
    complete_backup.rename(backup)
    restore_backup(cluster)
    if ending == "commit":
        wait_for_halt(cluster, "scheduler-0")
    else:
        assert cluster.up().request("PROPFIND", "/complete", headers={"Depth": "0"}).status_code == 207
