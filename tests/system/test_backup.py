"""The catalog's backup, its restore, and the end of a halt."""

import os
import pathlib
import shutil
import signal

import pytest
import requests

from backup_harness import Workload, destroy_catalog, restore_catalog
from catalog_harness import MEMBERS, signal_processes
from harness import wait_until


@pytest.mark.settings(backup_nodes=1, backup_interval_s=8)
def test_restore_after_the_loss_of_all_members_keeps_every_acknowledged_change(cluster):
    backup_directory = cluster.get_data_directory("backup-0")
    with Workload(cluster) as workload:
        workload.wait_for_progress()
        wait_until(lambda: list(backup_directory.glob("chain-*/base-*1/backup_manifest")), description="a second base")
        cluster.kill(cluster.wait_for_leader("catalog"))
        workload.wait_for_progress()
        # The backup is behind the catalog when the members are lost.
        cluster.pause("backup-0")
        with pytest.raises(requests.Timeout):
            cluster.put("/unacknowledged", b"content", timeout=2)
        cluster.kill("backup-0")
        destroy_catalog(cluster)
        restore_catalog(cluster, backup_directory)
        cluster.up()
        workload.wait_for_progress()
    workload.check_acknowledged_changes()


@pytest.mark.settings(backup_nodes=2)
def test_backup_node_that_cannot_continue_its_wal_starts_a_new_chain(cluster):
    backup_directory = cluster.get_data_directory("backup-1")
    wait_until(lambda: list(backup_directory.glob("chain-*/base-*")), description="the first chain")
    cluster.kill("backup-1")
    cluster.write_file("/absent", b"absent")
    segment = max(backup_directory.glob("chain-*/wal/*.partial"))
    segment.rename(segment.with_name(segment.name[:8] + "0000000100000000.partial"))  # No server has this segment.
    cluster.start("backup-1")
    cluster.kill("backup-0")
    cluster.write_file("/present", b"present")
    assert len(list(backup_directory.glob("chain-*/wal"))) == 2
    wait_until(lambda: list(backup_directory.glob("chain-*1/base-*")), description="the new chain's base backup")
    cluster.kill("backup-1")
    destroy_catalog(cluster)
    restore_catalog(cluster, backup_directory)
    cluster.up()
    assert [cluster.read_file("/absent"), cluster.read_file("/present")] == [b"absent", b"present"]


@pytest.mark.settings(backup_nodes=1)
def test_first_base_backup_moves_from_a_paused_primary_to_the_next(cluster):
    backup_directory = cluster.get_data_directory("backup-0")
    cluster.kill("backup-0")
    shutil.rmtree(backup_directory)
    cluster.run_fta("cluster", "replace-disk", "backup-0")
    primary = cluster.wait_for_leader("catalog")
    signal_processes(cluster, [primary], "checkpointer", signal.SIGSTOP)  # A base backup starts with a checkpoint.
    cluster.start("backup-0")
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM pg_stat_progress_basebackup"), description="a base backup")
    cluster.pause(primary)
    wait_until(lambda: list(backup_directory.glob("chain-*/base-*")), description="a base from the next primary")
    cluster.write_file("/file", b"content")
    cluster.kill("backup-0")
    destroy_catalog(cluster)
    restore_catalog(cluster, backup_directory)
    assert cluster.up().read_file("/file") == b"content"


@pytest.mark.settings(backup_nodes=1)
@pytest.mark.parametrize("name", ["backup-0", "buffer-0"])
def test_running_node_halts_an_empty_catalog(cluster, name):
    cluster.write_file("/file", b"content")
    cluster.kill(*set(cluster.get_node_names()) - {name, *MEMBERS})
    destroy_catalog(cluster)
    cluster.start(*MEMBERS)
    wait_until(lambda: not cluster.get_node(name, True)["pid"], description=f"the halt of {name}")
    assert "older than" in cluster.read_log(name)
    assert len(list(cluster.get_data_directory("backup-0").glob("chain-*"))) == 1


@pytest.mark.settings(backup_nodes=1)
def test_older_backup_halts_until_it_is_accepted(cluster, tmp_path):
    content = os.urandom(50_000)
    cluster.up("--wait").write_file("/before", b"before")  # Plain `up` can return before the first base backup.
    cluster.evict(["/before"])
    cluster.down()
    shutil.copytree(cluster.get_data_directory("backup-0"), tmp_path / "older")
    cluster.up().write_file("/after", content)
    cluster.wait_until_archived(["/after"])
    [[lost_incarnation]] = cluster.query_catalog("SELECT max(incarnation) FROM public.incarnations")
    assert "down" in cluster.run_fta("cluster", "restore-catalog", "catalog-1", "--from", tmp_path, check=False).stderr
    cluster.down()
    destroy_catalog(cluster)
    restore_catalog(cluster, tmp_path / "older")

    for _ in range(2):
        cluster.up("--catalog-only")
        assert "older than" in cluster.run_fta("cluster", "up", check=False).stderr
        assert "older than" in cluster.run_fta("cluster", "clear-halt").stdout
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog", "--dry-run")
    assert not list(cluster.directory.glob("*/unrecorded"))
    report = cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog").stdout
    kept_paths = [path for path in cluster.directory.glob("*/unrecorded/*/*") if content[:100] in path.read_bytes()]
    assert sum(path.suffix == ".tape" for path in kept_paths) == 2 and len(kept_paths) > 2
    assert all(pathlib.Path(path).name in report for path in kept_paths)

    cluster.up().write_file("/new", b"new")
    assert cluster.query_catalog("SELECT min(incarnation) FROM public.nodes")[0][0] > lost_incarnation
    assert cluster.get("/after").status_code == 404
    cluster.evict(["/new"])
    assert cluster.recall(["/before", "/new"]) == {"/before": b"before", "/new": b"new"}
    cluster.check_audit()
