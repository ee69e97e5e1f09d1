"""R8: a library, buffer or backup disk that is not mounted is not an empty one."""

import contextlib
import os
import shutil

import pytest
import requests

import harness
import known_bugs
from harness import run_fta, wait_until
from test_launcher import INVENTORY_HOST
from test_tape_recovery import (check_recall_from_first_library, check_repair, get_copies, get_server_names,
                                get_tape_path, write_evicted_files, write_files)

pytestmark = pytest.mark.settings(catalog_members=1, library_scan_interval_s=0.05, scrub_pause_s=0.1)
LIBRARIES = ["library-0", "library-1"]
BUFFER_NODES = ["buffer-0", "buffer-1", "buffer-2"]


@contextlib.contextmanager
def unmount(parent_directory, *names, has_mount_point=False):
    """As with a real mount, whatever was written to the paths meanwhile disappears at the end."""
    paths = [parent_directory / name for name in names]
    for path in paths:
        path.rename(path.with_suffix(".unmounted"))
        if has_mount_point:
            path.mkdir()
    try:
        yield
    finally:
        for path in paths:
            shutil.rmtree(path, ignore_errors=True)
            path.with_suffix(".unmounted").rename(path)


def swap_disks(cluster, first_name, second_name):
    for source, destination in [(first_name, "swap"), (second_name, first_name), ("swap", second_name)]:
        (cluster.directory / source).rename(cluster.directory / destination)


def get_disk_alarms(cluster):
    return {alarm["source"]: alarm["message"] for alarm in cluster.run_fta_json("status")["alarms"]
            if alarm["message"].startswith("the disk is unavailable")}


def wait_for_disk_alarms(cluster, *names):
    wait_until(lambda: get_disk_alarms(cluster).keys() == set(names), 20, f"disk alarms of exactly {names}")


def replace_disk(cluster, name, **options):
    return cluster.run_fta("cluster", "replace-disk", name, **options)


def remove_identities(cluster):
    """Stops the cluster, and leaves its disks as version 0.1.0 did."""
    cluster.query_catalog("DELETE FROM disks")
    cluster.down()
    for path in [*cluster.directory.glob("*/*-disk.json"), *cluster.directory.glob("secrets/*.disk-used")]:
        path.unlink()


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_file_written_without_any_library_survives_their_return(cluster, has_mount_point):
    contents = write_evicted_files(cluster, "/early")
    cluster.down()
    with unmount(cluster.directory, *LIBRARIES, has_mount_point=has_mount_point):
        contents |= write_files(cluster.up(), "/late")
        wait_until(lambda: get_disk_alarms(cluster) or cluster.get_locality("/late/0") != "DISK")
        assert cluster.get_locality("/late/0") == "DISK"
        assert "fta cluster replace-disk library-1" in get_disk_alarms(cluster)["library-1"]
        assert cluster.get_node("tape-0", True)["detail"] == get_disk_alarms(cluster)["library-0"]
        assert [path.exists() for path in cluster.library_directories] == [has_mount_point] * 2
        assert not list(cluster.directory.glob("library-?/*"))
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents
    wait_for_disk_alarms(cluster)
    cluster.check_audit()


@pytest.mark.parametrize("is_running", [False, True])
def test_unmounted_library_is_not_rewritten(cluster, is_running):
    contents = write_evicted_files(cluster)
    copies = [get_copies(cluster, path) for path in contents]
    if not is_running:
        cluster.kill(*get_server_names(cluster, 0))
    with unmount(cluster.directory, "library-0", has_mount_point=True):
        assert cluster.up().recall(list(contents)) == contents
        assert [get_copies(cluster, path) for path in contents] == copies
        wait_for_disk_alarms(cluster, "library-0")
        late_contents = write_files(cluster, "/late")
    check_recall_from_first_library(cluster, contents | late_contents)
    assert [get_copies(cluster, path) for path in contents] == copies


def test_batch_in_flight_during_an_unmount_reaches_the_real_disk(cluster):
    with contextlib.ExitStack() as stack:
        with cluster.arm_fault_point("mount.before_load", "pause", "tape") as point:
            contents = write_files(cluster, "/data")
            point.wait_until_reached()
            stack.enter_context(unmount(cluster.directory, *LIBRARIES, has_mount_point=True))
        wait_until(lambda: len(get_disk_alarms(cluster)) == 2 or list(cluster.directory.glob("library-?/*")))
        assert not list(cluster.directory.glob("library-?/*"))
    check_recall_from_first_library(cluster, contents)


def lose_and_return_libraries(cluster, contents):
    """Leaves the cluster stopped, with its drives down and `contents` recorded as lost."""
    cluster.down()
    with unmount(cluster.directory, *LIBRARIES):
        for name in LIBRARIES:
            replace_disk(cluster, name)
        cluster.up().wait_for_locality(list(contents), ["LOST"])
        wait_until(lambda: cluster.query_catalog("SELECT 1 FROM segments WHERE has_wrong_data"))
        cluster.run_fta("drive", "down", "--all")
        cluster.down()
    for name in LIBRARIES:
        replace_disk(cluster, name)


def test_files_are_no_longer_lost_once_their_replaced_libraries_return(cluster):
    contents = write_evicted_files(cluster)
    lose_and_return_libraries(cluster, contents)
    cluster.up().wait_for_locality(list(contents), ["UNAVAILABLE"])
    cluster.run_fta("drive", "up", "--all")
    check_repair(cluster, contents)
    assert cluster.recall(list(contents)) == contents


@known_bugs.expect_failure("X218: the intact files of a tape that returns only in part stay LOST until its sweep")
def test_intact_file_is_no_longer_lost_once_a_part_of_its_tape_returns(cluster):
    contents = write_evicted_files(cluster, file_count=12, size=10_000)  # More files than drives, so some share a tape.
    copies = sorted((copy, path) for path in contents for copy in get_copies(cluster, path))
    last_positions = {copy.tape: copy.position for copy, _ in copies}
    intact_paths = [path for copy, path in copies if copy.position < last_positions[copy.tape]]
    assert intact_paths
    lose_and_return_libraries(cluster, contents)
    for tape, position in last_positions.items():
        os.truncate(get_tape_path(cluster, tape), position)
    cluster.up("--wait").wait_for_locality(intact_paths, ["LOST", "UNAVAILABLE"])
    with known_bugs.check_promise():
        cluster.wait_for_locality(intact_paths, ["UNAVAILABLE"], timeout_s=5)


@pytest.mark.parametrize("repeats_after_admission", [False, True])
def test_replaced_library_is_rewritten_and_its_previous_disk_is_refused(cluster, repeats_after_admission):
    contents = write_evicted_files(cluster, "/early")
    previous_disk = cluster.library_directories[0].rename(cluster.directory / "previous")
    wait_for_disk_alarms(cluster, "library-0")
    for _ in range(2):
        replace_disk(cluster, "library-0")
    contents |= write_evicted_files(cluster, "/late")
    check_repair(cluster, contents)
    if repeats_after_admission:
        replace_disk(cluster, "library-0")  # It stays pending.
    copies = [get_copies(cluster, path) for path in contents]
    with unmount(cluster.directory, "library-0"):
        previous_disk.rename(cluster.library_directories[0])
        wait_until(lambda: "but the catalog records" in get_disk_alarms(cluster).get("library-0", ""))
    check_recall_from_first_library(cluster, contents)
    assert [get_copies(cluster, path) for path in contents] == copies


@pytest.mark.settings(buffer_nodes=4)
@pytest.mark.parametrize("names", [LIBRARIES, BUFFER_NODES[1:], ["library-0", "buffer-1"]], ids="+".join)
def test_swapped_disks_are_left_untouched(cluster, names):
    contents = write_evicted_files(cluster)
    copies = [get_copies(cluster, path) for path in contents]
    cluster.down()
    swap_disks(cluster, *names)
    assert get_disk_alarms(cluster.up()).keys() == set(names)
    for name in names:
        result = replace_disk(cluster, name, check=False)
        assert result.returncode == 1 and "belongs to" in result.stderr
    swap_disks(cluster, *names)
    assert cluster.up().recall(list(contents)) == contents
    assert [get_copies(cluster, path) for path in contents] == copies
    cluster.check_audit()


def test_library_of_another_cluster_does_not_halt_this_one(cluster, make_cluster):
    other = make_cluster().up(**harness.DEFAULT_SETTINGS, catalog_members=1)
    write_evicted_files(other)
    other.down()
    contents = write_evicted_files(cluster)
    with unmount(cluster.directory, "library-0"):
        other.library_directories[0].rename(cluster.library_directories[0])
        wait_until(lambda: other.config["cluster"]["cluster_id"] in get_disk_alarms(cluster).get("library-0", ""))
        assert cluster.recall(list(contents)) == contents


def test_replicas_on_unmounted_disks_are_unavailable_and_not_lost(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.run_fta("node", "drain", "buffer-0")  # Otherwise the node whose lease ends last can copy the file there.
    cluster.kill("buffer-0")
    wait_until(lambda: cluster.put("/file", b"content", endpoint=1).ok)
    cluster.up()
    with unmount(cluster.directory, "buffer-1", "buffer-2", has_mount_point=True):
        wait_until(lambda: cluster.get_locality("/file") != "DISK")
        assert cluster.get_locality("/file") == "UNAVAILABLE"
        wait_for_disk_alarms(cluster, "buffer-1", "buffer-2")
        cluster.run_fta("node", "undrain", "buffer-0")
        assert "a write needs 2 of the buffer nodes" in cluster.run_fta("cluster", "up", check=False).stderr
        assert not list(cluster.directory.glob("buffer-[12]/*"))
    assert cluster.up().read_file("/file") == b"content"
    cluster.check_audit()


@pytest.mark.settings(backup_nodes=2)
def test_backup_node_starts_no_chain_on_a_mount_point(cluster):
    cluster.up("--wait")
    with unmount(cluster.directory, "backup-1", has_mount_point=True):
        wait_for_disk_alarms(cluster, "backup-1")
        cluster.write_file("/during", b"content")
        cluster.down()
        with unmount(cluster.directory, "backup-0"):
            assert "a write needs 1 of the backup nodes" in cluster.run_fta("cluster", "up", check=False).stderr
        cluster.up().kill("backup-0")
        assert not list(cluster.directory.glob("backup-1/*"))
    cluster.write_file("/after", b"content")  # Only backup-1 can confirm it.


def test_corrupt_identity_is_replaced_while_the_cluster_is_down_and_the_data_stays(cluster):
    contents = write_evicted_files(cluster)
    copies = [get_copies(cluster, path) for path in contents]
    cluster.down()
    (cluster.library_directories[0] / "library-disk.json").write_text("{")
    assert "identity file" in get_disk_alarms(cluster.up())["library-0"]
    cluster.down()
    assert "library-0, library-1" in replace_disk(cluster, "library-9", check=False).stderr
    assert "Nothing changed" in replace_disk(cluster, "tape-0").stdout
    replace_disk(cluster, "library-0")
    check_recall_from_first_library(cluster.up(), contents)
    assert [get_copies(cluster, path) for path in contents] == copies


@pytest.mark.settings(backup_nodes=2)
def test_upgrade_adopts_real_disks_but_no_mount_point(cluster):
    contents = write_evicted_files(cluster.up("--wait"))
    copies = [get_copies(cluster, path) for path in contents]
    remove_identities(cluster)
    names = ["library-0", "buffer-1", "backup-1"]
    with unmount(cluster.directory, *names, has_mount_point=True):
        wait_for_disk_alarms(cluster.up(), *names)
        assert cluster.recall(list(contents)) == contents
    wait_for_disk_alarms(cluster.up("--wait"))
    check_recall_from_first_library(cluster, contents)
    assert [get_copies(cluster, path) for path in contents] == copies


@pytest.mark.settings(tape_copies=1)
def test_upgrade_does_not_give_an_unused_library_the_disk_of_another(cluster):
    contents = write_evicted_files(cluster, file_count=1)
    remove_identities(cluster)
    swap_disks(cluster, *LIBRARIES)
    assert get_disk_alarms(cluster.up()).keys() == set(LIBRARIES)
    swap_disks(cluster, *LIBRARIES)
    assert cluster.recall(list(contents)) == contents


def test_inventory_without_any_cluster_directory_does_not_become_an_empty_archive(make_cluster, tmp_path):
    names = [f"host{index}" for index in range(3)]
    (tmp_path / "inventory.toml").write_text('secrets_directory = "secrets"\n' + "".join(
        INVENTORY_HOST.format(index=index, address=f"127.88.{os.getpid() % 250}.{index + 1}", port=7400)
        for index in range(3)))
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    hosts = [make_cluster(tmp_path / name) for name in names]

    @contextlib.contextmanager
    def run_hosts():
        try:
            for name in names:
                run_fta("cluster", "up", "--inventory", tmp_path / "inventory.toml", "--host", name)
            yield
        finally:
            for host in hosts:
                host.down()

    def get_file_status():
        with contextlib.suppress(requests.ConnectionError):
            return hosts[0].get("/file").status_code

    with run_hosts():
        wait_until(get_file_status)
        wait_until(lambda: hosts[0].put("/file", b"content").ok)
    with unmount(tmp_path, *names), run_hosts():
        wait_until(lambda: "has had a catalog" in hosts[0].get_node("host0-catalog", True)["detail"])
        assert get_file_status() is None
    (tmp_path / "secrets/catalog-members.jsonl").unlink()  # The members now create a catalog.
    with unmount(tmp_path, *names), run_hosts():
        wait_until(lambda: get_file_status() or "replace-disk" in hosts[0].get_node("host0-buffer", True)["detail"])
        assert get_file_status() is None
    with run_hosts():
        wait_until(lambda: get_file_status() == 200)
