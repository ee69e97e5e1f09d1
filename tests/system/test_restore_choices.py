"""A restore uses the intact copies and the confirmed history, whatever else the backups and the members hold."""

import shutil

import pytest

from backup_harness import destroy_catalog, restore_catalog, wait_for_all_backups
from catalog_harness import MEMBERS, Catalog
from harness import wait_until


def get_backup_directories(cluster):
    return [cluster.get_data_directory(name) for name in cluster.up("--wait").get_node_names("backup")]


def clear_block(path, text):
    """Writes zeros to the 4 KiB block in which `text` first occurs."""
    with path.open("r+b") as file:
        file.seek(file.read().index(text) // 4096 * 4096)
        file.write(bytes(4096))


@pytest.mark.settings(backup_nodes=1)
def test_backup_node_halts_a_catalog_that_lacks_wal_that_it_has_confirmed(cluster):
    [backup] = get_backup_directories(cluster)
    wait_until((backup / "node.json").exists)
    catalog = Catalog(cluster.directory)
    _, survivor, _ = catalog.get_roles()
    saved_state = (backup / "node.json").read_bytes()
    catalog.wait_for_replay(survivor)
    cluster.kill(survivor)
    cluster.write_file("/file", b"content")
    cluster.down()
    (backup / "node.json").write_bytes(saved_state)  # As after a crash just before its next update.
    for name in set(MEMBERS) - {survivor}:
        shutil.rmtree(cluster.get_data_directory(name))

    stream_count = cluster.read_log("backup-0").count("receiving the WAL")
    cluster.up("--catalog-only").start("backup-0")
    wait_until(lambda: "older than" in (log := cluster.read_log("backup-0"))
               or log.count("receiving the WAL") > stream_count)
    assert cluster.read_log("backup-0").count("receiving the WAL") == stream_count
    destroy_catalog(cluster)
    restore_catalog(cluster, backup)
    assert cluster.up().read_file("/file") == b"content"


@pytest.mark.settings(backup_nodes=2)
def test_restore_refuses_backups_that_have_confirmed_different_histories(cluster):
    current, stale = get_backup_directories(cluster)
    cluster.kill("backup-1")
    cluster.write_file("/file", b"content")
    cluster.down()
    destroy_catalog(cluster)
    restore_catalog(cluster, stale)
    join_count = cluster.read_log("backup-1").count("joined cluster")
    cluster.up("--catalog-only").start("backup-1")
    wait_until(lambda: cluster.read_log("backup-1").count("joined cluster") > join_count)
    cluster.down()
    destroy_catalog(cluster)

    result = restore_catalog(cluster, current, stale, check=False)
    assert result.returncode != 0 and all(str(text) in result.stderr for text in ("histories", current, stale))
    restore_catalog(cluster, current)
    shutil.rmtree(stale)
    cluster.run_fta("cluster", "replace-disk", "backup-1")
    assert cluster.up().read_file("/file") == b"content"


@pytest.mark.settings(backup_nodes=2)
def test_restore_combines_wal_copies_that_are_each_damaged(cluster):
    backups = get_backup_directories(cluster)
    paths = [f"/acknowledged-{index:02}" for index in range(30)]
    for path in paths:
        cluster.write_file(path, path.encode())
    wait_for_all_backups(cluster)
    cluster.down()
    destroy_catalog(cluster)
    for backup, text in zip(backups, [b"acknowledged-05", b"acknowledged-20"]):
        for path in backup.glob("chain-*/**/0000*"):
            if text in path.read_bytes():
                clear_block(path, text)
    assert "gap in the segment" in restore_catalog(cluster, backups[0], check=False).stderr
    restore_catalog(cluster, *backups)
    cluster.up()
    assert [cluster.read_file(path).decode() for path in paths] == paths


@pytest.mark.settings(backup_nodes=2)
def test_restore_skips_a_damaged_base_backup_and_uses_its_wal(cluster):
    backups = get_backup_directories(cluster)
    cluster.kill("backup-0")
    shutil.rmtree(backups[0])
    cluster.run_fta("cluster", "replace-disk", "backup-0")  # Its next base backup is the newest.
    cluster.up("--wait").kill("backup-1")
    cluster.write_file("/file", b"content")
    cluster.down()
    destroy_catalog(cluster)
    [base] = backups[0].glob("chain-*/base-*")
    (base / "PG_VERSION").write_text("51\n")
    assert str(base) in restore_catalog(cluster, *backups).stderr
    assert cluster.up().read_file("/file") == b"content"


@pytest.mark.settings(backup_nodes=1)
def test_restore_fills_a_cluster_directory_that_has_moved(cluster, make_cluster):
    cluster.up("--wait").write_file("/file", b"content")
    cluster.down()
    destroy_catalog(cluster)
    moved = make_cluster()
    cluster.directory.rename(moved.directory)
    restore_catalog(moved, moved.directory / "backup-0")
    assert not cluster.directory.exists()
    assert "has moved" in moved.run_fta("cluster", "start", "catalog-1", check=False).stderr
    assert moved.up().read_file("/file") == b"content"
