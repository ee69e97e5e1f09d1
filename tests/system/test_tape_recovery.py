"""Damaged tapes, failing drives and stale tape servers cost time, but no data."""

import collections
import random
import shutil
import time

import pytest

from harness import wait_until

TapeCopy = collections.namedtuple("TapeCopy", "tape position length is_healthy")
RECLAIM_OBSERVATION_S = 3  # Several runs of the reclaim task.


def write_files(cluster, directory, file_count=3, size=300_000):
    contents = {f"{directory}/{index}": random.randbytes(size + index) for index in range(file_count)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    return contents


def write_evicted_files(cluster, directory="/data", **options):
    contents = write_files(cluster, directory, **options)
    cluster.evict(list(contents))
    wait_until_no_mount(cluster)
    return contents


def wait_until_no_mount(cluster):
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM mounts"), description="the end of all mounts")


def get_copies(cluster, path):
    return [TapeCopy(*row) for row in cluster.query_catalog(
        "SELECT tape_name, position, length, is_healthy FROM tape_copies WHERE get_path(file_id) = %s "
        "ORDER BY copy_number", path)]


def get_tape_column(cluster, tape, column):
    return cluster.query_catalog(f"SELECT {column} FROM tapes WHERE name = %s", tape)[0][0]


def get_tape_path(cluster, tape):
    return next(path for directory in cluster.library_directories for path in directory.glob(f"{tape}.tape"))


def get_server_names(cluster, library_index):
    config = cluster.config["cluster"]
    library = config["libraries"][library_index]["name"]
    return [node["name"] for node in config["nodes"] if node["role"] == "tape" and node["library"] == library]


def flip_bit(cluster, tape, position):
    with get_tape_path(cluster, tape).open("r+b") as tape_file:
        tape_file.seek(position)
        byte = tape_file.read(1)[0]
        tape_file.seek(position)
        tape_file.write(bytes([byte ^ 1]))


def count_tapes_containing(cluster, content):
    return sum(content[:1000] in path.read_bytes()
               for directory in cluster.library_directories for path in directory.glob("*.tape"))


def set_library_up(cluster, library_index, is_up):
    servers = get_server_names(cluster, library_index)
    drives = [drive["name"] for drive in cluster.run_fta_json("drive", "ls") if drive["node"] in servers]
    cluster.run_fta("drive", "up" if is_up else "down", *drives)


def replace_first_library(cluster, source_directory):
    servers = get_server_names(cluster, 0)
    cluster.kill(*servers)
    shutil.rmtree(cluster.library_directories[0])
    shutil.copytree(source_directory, cluster.library_directories[0])
    if not any(source_directory.iterdir()):
        cluster.run_fta("cluster", "replace-disk", "library-0")
    cluster.start(*servers)
    cluster.wait_until_healthy(*servers)


def check_recall_from_first_library(cluster, contents):
    """Proves that the first copies are readable, by leaving no drive for the second ones."""
    cluster.evict(list(contents))
    set_library_up(cluster, 1, False)
    assert cluster.recall(list(contents)) == contents
    set_library_up(cluster, 1, True)


def check_repair(cluster, contents):
    """Waits until the tapes hold two healthy copies of every file again."""
    def is_repaired():
        return (not cluster.run_fta_json("audit", "--deep", check=False)["violations"]
                and all([copy.is_healthy for copy in get_copies(cluster, path)] == [True, True] for path in contents))
    wait_until(is_repaired, description="the repair of all tape copies", interval_s=0.3)
    check_recall_from_first_library(cluster, contents)
    cluster.check_audit()


def stage_until_damage_is_found(cluster, path):
    """Returns a stage request whose job went to the first copy, because the second one's tape was disabled."""
    second_tape = get_copies(cluster, path)[1].tape
    cluster.run_fta("tape", "disable", second_tape)
    request_id = cluster.stage([path])
    wait_until(lambda: not get_copies(cluster, path)[0].is_healthy, description=f"the detection of damage to {path}")
    cluster.run_fta("tape", "enable", second_tape)
    return request_id


@pytest.mark.parametrize("damage", ["header", "data", "trailer", "truncation", "removal"])
def test_recall_detects_damage_and_uses_the_other_copy(cluster, damage):
    contents = write_evicted_files(cluster)
    path = "/data/1"
    copy = get_copies(cluster, path)[0]
    if damage == "truncation":
        with get_tape_path(cluster, copy.tape).open("r+b") as tape_file:
            tape_file.truncate(copy.position + copy.length // 2)
    elif damage == "removal":
        get_tape_path(cluster, copy.tape).unlink()
    else:
        offset = {"header": 8, "data": copy.length // 2, "trailer": copy.length - 10}[damage]
        flip_bit(cluster, copy.tape, copy.position + offset)
    violations = cluster.run_fta_json("audit", "--deep", check=False)["violations"]
    assert {violation["subject"] for violation in violations} == {copy.tape}

    request_id = stage_until_damage_is_found(cluster, path)
    cluster.wait_until_staged(request_id)
    assert cluster.read_file(path) == contents[path]
    cluster.release(request_id, [path])
    check_repair(cluster, contents)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_library_catches_up_after_losing_its_disk(cluster, tmp_path, disk):
    library_directory = cluster.library_directories[0]
    contents = write_evicted_files(cluster, "/early")
    shutil.copytree(library_directory, tmp_path / "old")
    (tmp_path / "empty").mkdir()
    contents |= write_evicted_files(cluster, "/late")

    replace_first_library(cluster, tmp_path / disk)
    check_repair(cluster, contents)


@pytest.mark.settings(tapes=2, library_scan_interval_s=1)
def test_only_tape_of_a_pool_is_repaired_in_place_and_again_after_an_old_disk(cluster, tmp_path):
    contents = write_evicted_files(cluster)
    shutil.copytree(cluster.library_directories[0], tmp_path / "old")
    first_copy, second_copy, _ = sorted(get_copies(cluster, path)[0] for path in contents)
    with get_tape_path(cluster, first_copy.tape).open("r+b") as tape_file:
        tape_file.truncate(second_copy.position + 1000)
    wait_until(lambda: get_tape_column(cluster, first_copy.tape, "generation") == 2, description="the truncation")
    check_repair(cluster, contents)

    # The old tape has the recorded length, and can have the same last trailer.
    wait_until_no_mount(cluster)
    replace_first_library(cluster, tmp_path / "old")
    wait_until(lambda: get_tape_column(cluster, first_copy.tape, "generation") == 3, description="the next truncation")
    check_repair(cluster, contents)
    assert get_tape_column(cluster, first_copy.tape, "truncated_lengths") == [second_copy.position] * 2
    assert first_copy in [get_copies(cluster, path)[0] for path in contents]


@pytest.mark.settings(tapes=6, drives=4, tape_capacity_bytes="10MB", reclaim_deadline_s=20, library_scan_interval_s=1)
def test_repack_finishes_after_a_repair_has_divided_the_reserve(cluster):
    contents = {}
    for index, size in enumerate([5000] + 3 * [3_300_000] + 5 * [1_990_000]):
        contents |= write_evicted_files(cluster, f"/{index}", file_count=1, size=size)
    copy = get_copies(cluster, "/6/0")[0]
    set_library_up(cluster, 1, False)  # With no source, the lost copies stay on their tape, and go to the spare.
    with get_tape_path(cluster, copy.tape).open("r+b") as tape_file:
        tape_file.truncate(copy.position + 1000)
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM recall_jobs"), description="the sweep of the lost tape")
    set_library_up(cluster, 1, True)
    wait_until(lambda: get_tape_column(cluster, copy.tape, "generation") > 1, description="the truncation")

    deleted_content = contents.pop("/0/0")
    assert cluster.delete("/0/0").status_code == 204
    wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 0, description="the reclaim")
    check_repair(cluster, contents)


@pytest.mark.settings(reclaim_deadline_s=10)
@pytest.mark.parametrize("origin", ["generation", "tail"])
def test_deleted_file_that_an_old_disk_brings_back_is_erased_again(cluster, tmp_path, origin):
    (content,) = write_evicted_files(cluster, file_count=1).values()
    shutil.copytree(cluster.library_directories[0], tmp_path / "old")
    tape_path = tmp_path / "old" / get_tape_path(cluster, get_copies(cluster, "/data/0")[0].tape).name
    if origin == "generation":
        assert cluster.delete("/data/0").status_code == 204
        wait_until(lambda: count_tapes_containing(cluster, content) == 0, description="the first erasure")
        wait_until_no_mount(cluster)
    else:
        tape_path.write_bytes(tape_path.read_bytes() + (content := random.randbytes(1000)))
    replace_first_library(cluster, tmp_path / "old")
    wait_until(lambda: count_tapes_containing(cluster, content) == 0, description="the erasure")
    cluster.check_audit()


@pytest.mark.settings(tape_verify_interval_s=2)
@pytest.mark.parametrize("damage", ["label", "data"])
def test_scrubber_repairs_damage_before_any_recall(cluster, damage):
    contents = write_evicted_files(cluster)
    copy = get_copies(cluster, "/data/1")[0]
    flip_bit(cluster, copy.tape, 20 if damage == "label" else copy.position + 1000)
    wait_until(lambda: get_copies(cluster, "/data/1")[0][:2] != copy[:2], description="the rewrite of the copy")
    check_repair(cluster, contents)


@pytest.mark.parametrize("faults", [["mount_error"], ["read_error", "write_error"], ["corrupt_read"]], ids="+".join)
def test_failing_drive_blocks_no_work_and_damages_no_record(cluster, faults):
    contents = write_evicted_files(cluster)
    copies = {path: get_copies(cluster, path) for path in contents}
    drives = [drive for drive in cluster.run_fta_json("drive", "ls") if drive["node"] in get_server_names(cluster, 0)]
    failing_drive, healthy_drive = sorted(drives, key=lambda drive: drive["tape"] == copies["/data/0"][0].tape)
    for fault in faults:
        cluster.arm_fault_point(f"drive.{fault}.{failing_drive['name']}", "error", "tape")

    set_library_up(cluster, 1, False)
    cluster.run_fta("drive", "down", healthy_drive["name"])
    request_id = cluster.stage(list(contents))
    new_contents = write_files(cluster, "/new")
    wait_until(lambda: cluster.query_catalog("SELECT name FROM drives WHERE is_faulty") == [(failing_drive["name"],)],
               description="the suspension of the drive")
    cluster.run_fta("drive", "up", "--all")

    cluster.wait_until_staged(request_id)
    assert {path: cluster.read_file(path) for path in contents} == contents
    assert {path: get_copies(cluster, path) for path in contents} == copies
    check_recall_from_first_library(cluster, new_contents)
    cluster.check_audit()


def test_server_paused_before_taking_the_cartridge_overwrites_nothing(cluster):
    stale_server, successor = get_server_names(cluster, 0)
    cluster.run_fta("drive", "down", f"{successor}-drive-0")
    with cluster.arm_fault_point("mount.before_load", "pause", node_names=[stale_server]) as before_load:
        contents = write_files(cluster, "/data")
        before_load.wait_until_reached()
        [(tape,)] = cluster.query_catalog(
            "SELECT tapes.name FROM mounts JOIN tapes USING (tape_id) JOIN nodes USING (node_id) WHERE nodes.name = %s",
            stale_server)
        cluster.pause(stale_server)
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(list(contents))
    assert get_copies(cluster, "/data/0")[0].tape == tape
    cluster.kill(successor)  # Releases the cartridge, so that only the catalog stands in the stale server's way.
    tape_content = get_tape_path(cluster, tape).read_bytes()

    after_load = cluster.arm_fault_point("mount.after_load", "error", node_names=[stale_server])
    cluster.resume(stale_server)
    after_load.wait_until_reached()
    contents |= write_evicted_files(cluster, "/later")
    assert get_tape_path(cluster, tape).read_bytes().startswith(tape_content)
    check_recall_from_first_library(cluster, contents)


def test_server_paused_with_the_cartridge_blocks_no_archiving(cluster):
    servers = get_server_names(cluster, 0)
    contents = write_evicted_files(cluster, "/early")
    with cluster.arm_fault_point("archive.before_record", "pause", node_names=servers) as before_record:
        contents |= write_files(cluster, "/late")
        stale_server = before_record.wait_until_reached()
        cluster.pause(stale_server)
    cluster.wait_until_archived(list(contents))
    cluster.resume(stale_server)
    check_recall_from_first_library(cluster, contents)
    cluster.check_audit()


def test_tape_is_not_reclaimed_under_an_unrecorded_batch(cluster):
    write_evicted_files(cluster, "/deleted", file_count=1)
    tape = get_copies(cluster, "/deleted/0")[0].tape
    generation = get_tape_column(cluster, tape, "generation")
    with cluster.arm_fault_point("archive.before_record", "pause", node_names=get_server_names(cluster, 0)) as point:
        contents = write_files(cluster, "/kept", file_count=1)
        point.wait_until_reached()
        assert cluster.delete("/deleted/0").status_code == 204
        wait_until(lambda: get_tape_column(cluster, tape, "live_file_count") == 0, description="the purge")
        time.sleep(RECLAIM_OBSERVATION_S)
        assert get_tape_column(cluster, tape, "generation") == generation
    cluster.wait_until_archived(list(contents))
    assert get_copies(cluster, "/kept/0")[0].tape == tape
    check_recall_from_first_library(cluster, contents)
    cluster.check_audit()


@pytest.mark.settings(reclaim_deadline_s=20)
def test_delete_during_a_repack_swap_stays_deleted_and_is_reclaimed(cluster):
    contents = write_evicted_files(cluster, file_count=2)
    tape = get_copies(cluster, "/data/0")[0].tape
    deleted_content = contents.pop("/data/0")
    with cluster.arm_fault_point("archive.before_record", "pause", "tape"):
        cluster.run_fta("tape", "repack", tape)
        wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 3, description="the unrecorded rewrite")
        assert cluster.delete("/data/0").status_code == 204
        wait_until(lambda: get_tape_column(cluster, tape, "live_file_count") == 1, description="the purge")
    wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 0, description="the erasure of all copies")
    assert cluster.get("/data/0").status_code == 404
    check_recall_from_first_library(cluster, contents)
    cluster.check_audit()


def test_writer_backs_up_over_a_file_whose_source_fails(cluster):
    with cluster.arm_fault_point("archive.after_block", "pause", "tape") as after_block:
        contents = write_files(cluster, "/large", file_count=1, size=150_000_000)  # Beyond the read-ahead.
        wait_until(lambda: len(after_block.get_reached_nodes()) == 2, description="a partial file on both tapes")
        servers = after_block.get_reached_nodes()  # Others can pause on a small file that they have read in full.
        contents |= write_files(cluster, "/small")
        buffer_nodes = cluster.get_node_names("buffer")
        cluster.kill(*buffer_nodes)
    wait_until(lambda: all("deferring archive job" in cluster.read_log(server) for server in servers),
               description="the failure of the source")
    cluster.start(*buffer_nodes)
    cluster.wait_until_healthy(*buffer_nodes)
    check_recall_from_first_library(cluster, contents)
    tape_bytes = sum(path.stat().st_size for path in cluster.library_directories[0].glob("*.tape"))
    assert tape_bytes < sum(map(len, contents.values())) + 10_000
    cluster.check_audit()


def test_catalog_behind_the_cartridge_halts_without_overwriting(cluster):
    write_evicted_files(cluster, file_count=1)
    tape = get_copies(cluster, "/data/0")[0].tape
    tape_content = get_tape_path(cluster, tape).read_bytes()
    cluster.query_catalog("UPDATE tapes SET end_position = 0, last_file_id = NULL WHERE name = %s", tape)
    cluster.write_file("/trigger", b"content")
    wait_until(lambda: any("the catalog is older than tape" in cluster.read_log(server)
                           for server in get_server_names(cluster, 0)), description="the halt")
    wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes("tape", is_current=True)),
               description="the exit of all tape servers")
    assert get_tape_path(cluster, tape).read_bytes() == tape_content


def test_deep_audit_covers_every_tape_with_one_server_down(cluster):
    write_evicted_files(cluster, "/first", file_count=1)
    first_tape = get_copies(cluster, "/first/0")[0].tape
    cluster.run_fta("tape", "disable", first_tape)
    write_evicted_files(cluster, "/second", file_count=1)
    copies = [get_copies(cluster, path)[0] for path in ("/first/0", "/second/0")]
    for copy in copies:
        flip_bit(cluster, copy.tape, copy.position + 1000)
    cluster.kill(get_server_names(cluster, 0)[0])
    violations = cluster.run_fta_json("audit", "--deep", check=False)["violations"]
    assert sorted(violation["subject"] for violation in violations) == sorted(copy.tape for copy in copies)


def test_write_mount_survives_a_catalog_failover(cluster):
    with cluster.arm_fault_point("archive.before_record", "pause", "tape") as before_record:
        contents = write_files(cluster, "/data", file_count=1)
        wait_until(lambda: len(before_record.get_reached_nodes()) == 2, description="an unrecorded batch on both tapes")
        cluster.kill(cluster.wait_for_leader("catalog"))
    cluster.wait_until_archived(list(contents))
    check_recall_from_first_library(cluster, contents)
    assert not any("failed: mount_id" in cluster.read_log(name) for name in cluster.get_node_names("tape"))


def test_drive_that_is_down_gives_up_its_cartridge(cluster):
    contents = write_evicted_files(cluster)
    tape = get_copies(cluster, "/data/0")[0].tape
    [holder] = [drive["name"] for drive in cluster.run_fta_json("drive", "ls") if drive["tape"] == tape]
    cluster.run_fta("drive", "down", holder)
    set_library_up(cluster, 1, False)
    assert cluster.recall(list(contents)) == contents


def test_stage_request_fails_if_no_tape_loads_and_succeeds_when_repeated(cluster):
    contents = write_evicted_files(cluster, file_count=1)
    servers = cluster.get_node_names("tape")
    cluster.kill(*servers)  # Leaves no tape loaded.
    with cluster.arm_fault_point("drive.mount_error", "error", "tape"):
        cluster.up()
        request_id = cluster.stage(list(contents))
        error = wait_until(lambda: cluster.get_stage_status(request_id)["files"][0].get("error"))
    assert "can be retried" in error
    assert cluster.recall(list(contents)) == contents
