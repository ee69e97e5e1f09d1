"""Accepting an older catalog loses the newer names, but no older file whose bytes exist."""

import os
import shutil
import signal

import pytest

from backup_harness import wait_for_all_backups
from harness import wait_until
from test_disk_identity import unmount

pytestmark = pytest.mark.settings(catalog_members=1, backup_nodes=1, backup_is_synchronous=False,
                                  delete_grace_fraction=0)


def write_files(cluster, directory, count=4):
    contents = {f"{directory}/{index}": os.urandom(20_000) for index in range(count)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    return contents


def end_backup(cluster):
    wait_for_all_backups(cluster.up("--wait"))
    cluster.kill("backup-0")


def restore_backup(cluster, directory=None):
    cluster.down()
    shutil.rmtree(cluster.get_data_directory("catalog-0") / "postgresql")
    cluster.run_fta("cluster", "restore-catalog", "catalog-0", "--from",
                    directory or cluster.get_data_directory("backup-0"))
    cluster.up("--catalog-only")


def accept_backup(cluster, directory=None):
    restore_backup(cluster, directory)
    for _ in range(2):  # As after an interruption.
        cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up()


def enable_tapes(cluster):
    """The acceptance keeps the tapes disabled with which a test has steered the lost writes."""
    cluster.run_fta("tape", "enable", *(tape["name"] for tape in cluster.run_fta_json("tape", "ls")))


def list_tapes(cluster, content):
    return {path.stem for path in cluster.directory.glob("library-*/*.tape") if content in path.read_bytes()}


def check_files(cluster, contents):
    """New files must overwrite none of `contents`."""
    later = write_files(cluster, "/later")
    cluster.evict(list(later))
    assert {cluster.get_locality(path) for path in contents} <= {"TAPE", "DISK_AND_TAPE"}
    assert cluster.recall([*contents, *later]) == contents | later
    cluster.check_audit()


@pytest.mark.settings(reclaim_deadline_s=6)
def test_files_before_a_later_truncation_stay(cluster):
    cluster.evict(list(contents := write_files(cluster, "/older")))
    [(last_path, last_content)] = write_files(cluster, "/last", 1).items()
    cluster.evict([last_path])
    end_backup(cluster)
    assert cluster.delete(last_path).status_code == 204
    wait_until(lambda: not list_tapes(cluster, last_content), description="the reclaim")
    cluster.evict(list(newer := write_files(cluster, "/newer")))
    accept_backup(cluster)
    assert cluster.get("/newer/0").status_code == 404
    assert any(newer["/newer/0"] in path.read_bytes() for path in cluster.directory.glob("library-*/unrecorded/*/*"))
    cluster.wait_for_locality([last_path], ["LOST"])
    assert cluster.delete(last_path).status_code == 204
    check_files(cluster, contents)


@pytest.mark.parametrize("has_new_tapes", [False, True])
def test_files_that_were_archived_and_evicted_later_stay(cluster, has_new_tapes):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/older")
    end_backup(cluster)
    if has_new_tapes:
        added = [name for library in ("library-0", "library-1")
                 for name in cluster.run_fta_json("tape", "add", "--library", library, "--count=6")[1:]]
        cluster.run_fta("tape", "disable", *{tape["name"] for tape in cluster.run_fta_json("tape", "ls")} - set(added))
    cluster.run_fta("drive", "up", "--all")
    cluster.evict([*contents, *write_files(cluster, "/newer")])
    wait_until(lambda: not list(cluster.directory.glob("buffer-*/replicas/*/*")), description="the unlinks")
    accept_backup(cluster)
    enable_tapes(cluster)
    cluster.run_fta("drive", "up", "--all")
    check_files(cluster, contents)


def test_files_that_were_repacked_later_stay(cluster):
    cluster.evict(list(contents := write_files(cluster, "/older")))
    end_backup(cluster)
    tapes = list_tapes(cluster, contents["/older/0"])
    cluster.run_fta("tape", "retire", *tapes)
    wait_until(lambda: not tapes & list_tapes(cluster, contents["/older/0"]), description="the erasure")
    cluster.evict(list(contents))
    accept_backup(cluster)
    check_files(cluster, contents)


@pytest.mark.settings(tape_copies=1)
@pytest.mark.parametrize("is_library_recorded", [True, False])
def test_files_that_were_migrated_to_another_pool_later_stay(cluster, is_library_recorded):
    cluster.run_fta("tape", "disable", *(tape["name"] for tape in cluster.run_fta_json("tape", "ls")
                                         if tape["library"] == "library-1"))
    cluster.run_fta("pool", "create", "new")
    cluster.run_fta("tape", "add", "--library=library-1", "--pool=new", "--count=3")
    cluster.run_fta("class", "define", "new", "new")
    cluster.evict(list(contents := write_files(cluster, "/older")))
    end_backup(cluster)
    tapes = list_tapes(cluster, contents["/older/0"])
    cluster.run_fta("class", "migrate", "/older", "new")
    cluster.run_fta("tape", "retire", *tapes)
    wait_until(lambda: not tapes & list_tapes(cluster, contents["/older/0"]), description="the erasure")
    cluster.evict(list(contents))
    restore_backup(cluster)
    if not is_library_recorded:  # As if the inventory had got it after the backup.
        cluster.query_catalog("UPDATE libraries SET name = 'former' WHERE name = 'library-1';"
                              "DELETE FROM tapes WHERE starts_with(name, 'library-1')")
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up().wait_until_archived(list(contents))
    check_files(cluster, contents)


def test_file_whose_replicas_were_all_replaced_later_stays(cluster):
    def list_replica_nodes():
        return sorted(path.parents[2].name for path in cluster.directory.glob("buffer-*/replicas/*/*"))

    def list_replica_ids():
        return set(cluster.query_catalog("SELECT replica_id FROM replicas"))

    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/older", 1)
    end_backup(cluster)
    for name in list_replica_nodes():
        previous_ids = list_replica_ids()
        cluster.kill(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.run_fta("cluster", "replace-disk", name)
        cluster.start(name)
        wait_until(lambda: list_replica_ids() - previous_ids, description="the repair")
    restore_backup(cluster)
    for name in cluster.get_node_names("buffer"):
        cluster.run_fta("cluster", "replace-disk", name)
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up().run_fta("drive", "up", "--all")
    cluster.wait_until_archived(list(contents))
    check_files(cluster, contents)


def test_acceptance_passes_a_buffer_node_that_had_not_created_all_its_directories(cluster):
    contents = write_files(cluster, "/older", 1)
    end_backup(cluster)
    restore_backup(cluster)
    next(path for path in cluster.directory.glob("buffer-2/replicas/??") if not any(path.iterdir())).rmdir()
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up().wait_until_archived(list(contents))
    check_files(cluster, contents)


def test_acceptance_ends_the_halt_if_a_newer_cartridge_has_only_its_memory(cluster):
    cluster.evict(list(contents := write_files(cluster, "/older", 1)))
    end_backup(cluster)
    older_tapes = sorted(list_tapes(cluster, contents["/older/0"]))
    cluster.run_fta("tape", "disable", older_tapes[0])  # One library starts a new tape, and the other appends.
    cluster.wait_until_archived(list(newer := write_files(cluster, "/newer", 1)))
    restore_backup(cluster)
    for name in list_tapes(cluster, newer["/newer/0"]):  # As after an interruption that follows the move.
        next(cluster.directory.glob(f"library-*/{name}.tape")).unlink()
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    enable_tapes(cluster.up())
    cluster.wait_until_archived(list(contents))
    check_files(cluster, contents)


@pytest.mark.settings(delete_grace_fraction=0.5)
def test_tapes_in_their_grace_period_stay(cluster, tmp_path):
    cluster.evict(list(contents := write_files(cluster, "/older", 1)))
    tapes = list_tapes(cluster, contents["/older/0"])
    assert cluster.delete("/older/0").status_code == 204
    wait_until(lambda: cluster.query_catalog("SELECT bool_and(is_scratch) FROM tapes")[0][0], description="the reclaim")
    end_backup(cluster)
    accept_backup(cluster)
    assert list_tapes(cluster, contents["/older/0"]) == tapes
    delete, = cluster.run_fta_json("deletes")
    cluster.run_fta("deleted-files", delete["delete_id"], "--extract", tmp_path)
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == list(contents.values())


def test_acceptance_needs_every_disk_that_the_catalog_records(cluster):
    end_backup(cluster)
    restore_backup(cluster)
    for path in cluster.directory.glob("secrets/*.disk-used"):
        path.unlink()
    for name in ("buffer-1", "library-1"):
        with unmount(cluster.directory, name, has_mount_point=True):
            result = cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog", check=False)
        assert result.returncode != 0 and f"{name} has no" in result.stderr


@pytest.mark.settings(tape_copies=1, libraries=1)
def test_acceptance_refuses_a_disk_that_has_been_replaced(cluster):
    library_directory, = cluster.library_directories
    cluster.down()
    previous_directory = library_directory.rename(cluster.directory / "previous")
    cluster.run_fta("cluster", "replace-disk", "library-0")
    cluster.up().evict(list(contents := write_files(cluster, "/older", 1)))
    end_backup(cluster)
    restore_backup(cluster)
    with unmount(cluster.directory, "library-0", has_mount_point=False):
        previous_directory.rename(library_directory)
        result = cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog", check=False)
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    check_files(cluster.up(), contents)
    assert result.returncode != 0 and "the catalog records" in result.stderr and "replace-disk" in result.stderr


@pytest.mark.settings(heartbeat_interval_s=5, lease_timeout_s=30)
def test_node_that_crashes_just_after_a_delete_halts_a_catalog_without_it(cluster):
    cluster.evict(list(write_files(cluster, "/older", 1)))
    end_backup(cluster)
    pids = [node["pid"] for node in cluster.get_nodes() if node["pid"]]
    assert cluster.delete("/older/0").status_code == 204
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    restore_backup(cluster)
    assert "older than" in cluster.run_fta("cluster", "up", check=False).stderr
