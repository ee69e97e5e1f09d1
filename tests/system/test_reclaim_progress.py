"""Reclaim continues, whatever an operator has requested and whatever other work is stuck (P3, D4, D5)."""

import random
import re

import pytest

import known_bugs
from harness import wait_until
from test_pin_placement import get_gauges
from test_reclaim_deadline import check_reclaim, write_archived_files
from test_tape_recovery import flip_bit, get_copies, get_tape_column, set_library_up

ONE_POOL = {"tape_copies": 1, "libraries": 1, "tape_servers": 1, "drives": 1, "catalog_members": 1}
SMALL_NODES = {"buffer_capacity_bytes": "1MB", "reclaim_deadline_s": 10, "catalog_members": 1}
TIMEOUT_S = 40
# Of each of the two pools. With two, a repack that has no buffer space sends its files from drive to drive.
DRIVE_COUNTS = pytest.mark.parametrize("drive_count", [
    pytest.param(2, id="two_drives", marks=pytest.mark.settings(drives=4)),
    pytest.param(1, id="one_drive", marks=[pytest.mark.settings(drives=2), known_bugs.expect_failure(
        "X81: with one drive, a file is not repacked while no buffer node can hold it")])])


def list_used_tapes(cluster):
    return [name for name, in cluster.query_catalog("SELECT name FROM tapes WHERE live_file_count > 0")]


def write_single_copy_files(cluster, size):
    cluster.run_fta("class", "define", "single", "pool-0")
    cluster.write_file("/data/empty", b"")
    cluster.run_fta("class", "set", "/data", "single")
    return write_archived_files(cluster, "/data", [size] * 2)


def check_rewritten_files(cluster, contents):
    """Requires that the rewrites made no replica. Then drains the buffer, and recalls `contents`."""
    assert {cluster.get_locality(path) for path in contents} == {"TAPE"}
    cluster.run_fta("drive", "up", "--all")
    for path, content in contents.items():
        assert cluster.recall([path]) == {path: content}
    cluster.check_audit()


def check_repacks_finish(cluster, names, contents):
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM tapes WHERE name = ANY (%s) AND generation = 1", names),
               TIMEOUT_S, "the repacks")
    wait_until(lambda: cluster.run_fta_json("status", check=False)["reclaim"]["repacking_tape_count"] == 0)
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents


@pytest.mark.settings(**ONE_POOL, tapes=4, tape_capacity_bytes=450_000)
def test_repack_of_several_tapes_needs_one_spare_tape(cluster):
    # Each tape has one file of each dataset, and rewrites are grouped by dataset.
    contents = {f"/{dataset}/{tape}": random.randbytes(100_000) for tape in range(3) for dataset in range(4)}
    for path, content in contents.items():
        cluster.write_file(path, content)
        cluster.wait_until_archived([path])
    names = list_used_tapes(cluster)
    assert len(names) == 3
    cluster.run_fta("tape", "repack", *names)
    check_repacks_finish(cluster, names, contents)


@pytest.mark.settings(**ONE_POOL, tapes=4, tape_capacity_bytes=450_000)
def test_alarm_names_the_command_that_frees_a_deadlocked_pool(cluster):
    contents = write_archived_files(cluster, "/data", [100_000] * 12)
    names = list_used_tapes(cluster)
    # What unlimited repacks have left: every tape is repacking, and none takes writes.
    cluster.query_catalog("UPDATE tapes SET is_disabled = true WHERE is_scratch")
    cluster.query_catalog("SELECT start_repack(tape_id) FROM tapes")
    command = wait_until(lambda: re.search("run `fta (.*?)`", cluster.run_fta("status", check=False).stdout),
                         TIMEOUT_S, "an alarm with a command")
    cluster.run_fta(*command[1].split())
    check_repacks_finish(cluster, names, contents)


@pytest.mark.settings(buffer_capacity_bytes="1MB", reclaim_deadline_s=10, catalog_members=1)
def test_migration_toward_a_library_that_is_down_does_not_stop_reclaim(cluster):
    for index in range(2):
        cluster.run_fta("class", "define", f"class-{index}", f"pool-{index}")
    cluster.run_fta("class", "set", "/", "class-0")
    migrated = write_archived_files(cluster, "/migrated", [300_000] * 5)
    contents = write_archived_files(cluster, "/data", [300_000] * 2)
    set_library_up(cluster, 1, False)
    cluster.run_fta("class", "migrate", "/migrated", "class-1", "--no-wait")
    wait_until(lambda: cluster.run_fta_json("status", check=False)["classes"]["migrating_files"] == 5)
    wait_until(lambda: len(cluster.query_catalog("TABLE recall_jobs")) <= 2)  # The repack space holds three files.
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)

    set_library_up(cluster, 1, True)
    cluster.run_fta("class", "migrate", "/migrated", "class-1", "--timeout", f"{TIMEOUT_S}s")
    assert {get_copies(cluster, path)[0].tape.rsplit("-", 1)[0] for path in migrated} == {"library-1"}


@pytest.mark.settings(**ONE_POOL, tapes=2, tape_capacity_bytes=410_000, buffer_capacity_bytes="1MB",
                      buffer_nodes=2, reclaim_deadline_s=10)
def test_full_buffer_leaves_space_to_repack_large_files(cluster):
    contents = write_archived_files(cluster, "/data", [200_000] * 2)
    wait_until(lambda: cluster.list_alarm_sources("no scratch tape"))
    cluster.write_file("/unarchived", bytes(50_000))
    wait_until(lambda: max(get_gauges(cluster, "ingest_available_bytes")) < 850_000, description="the headroom")
    cluster.fill_buffer(bytes(50_000))
    cluster.run_fta("drive", "up", "--all")
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2)
def test_buffer_that_fills_while_a_library_is_down_leaves_space_to_repack(cluster):
    contents = write_single_copy_files(cluster, 200_000)
    set_library_up(cluster, 1, False)
    cluster.write_file("/unarchived", bytes(50_000))
    wait_until(lambda: max(get_gauges(cluster, "ingest_available_bytes")) < 850_000, description="the headroom")
    assert not all(cluster.put(f"/filler/{index}", bytes(50_000)).ok for index in range(20))
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)


@pytest.mark.settings(**SMALL_NODES)
@pytest.mark.parametrize("size", [pytest.param(200_000, marks=pytest.mark.settings(buffer_nodes=2)),
                                  pytest.param(500_000, marks=pytest.mark.settings(buffer_nodes=3))])
def test_buffer_that_fills_without_a_leader_leaves_space_to_repack(cluster, size):
    contents = write_single_copy_files(cluster, size)
    for index, endpoint in enumerate(cluster.endpoints):  # Each node learns `size` from a replica of its own.
        cluster.write_file(f"/data/local-{index}", bytes(size), endpoint=endpoint)
        cluster.evict([f"/data/local-{index}"])
    schedulers = cluster.get_node_names("scheduler")
    cluster.kill(*schedulers)
    cluster.fill_buffer(bytes(50_000))
    cluster.start(*schedulers)
    set_library_up(cluster, 0, True)
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2)
def test_restarted_nodes_get_the_headroom_while_there_is_nothing_to_reclaim(cluster):
    write_single_copy_files(cluster, 200_000)
    cluster.run_fta("drive", "down", "--all")
    names = cluster.get_node_names("buffer")
    cluster.kill(*names)
    cluster.start(*names)
    cluster.wait_until_healthy(*names)
    wait_until(lambda: cluster.put("/unarchived", bytes(50_000)).ok)
    wait_until(lambda: get_gauges(cluster, "ingest_available_bytes") == [680_000] * 2, TIMEOUT_S, "the headroom")


@pytest.mark.settings(**ONE_POOL, tapes=2, tape_capacity_bytes=1_010_000, buffer_capacity_bytes="1MB",
                      buffer_nodes=2, reclaim_deadline_s=10)
def test_full_buffer_leaves_space_to_repack_files_of_half_a_node(cluster):
    contents = write_archived_files(cluster, "/data", [500_000] * 2)
    cluster.write_file("/unarchived", bytes(50_000))
    wait_until(lambda: min(get_gauges(cluster, "ingest_available_bytes")) == 380_000, description="the headroom")
    cluster.fill_buffer(bytes(50_000))
    cluster.run_fta("drive", "up", "--all")
    check_reclaim(cluster, contents, ["/data/0"], 10)


def pin_recall_share(cluster):
    """Pins 650 kB of the 740 kB that two nodes of 1 MB have for recalls. Returns the request's id and paths."""
    paths = list(write_archived_files(cluster, "/pinned", [50_000] * 13))
    request_id = cluster.stage(paths)
    cluster.wait_until_staged(request_id)
    wait_until(lambda: sum(gauges := get_gauges(cluster, "recall_bytes")) == 650_000 and max(gauges) <= 370_000)
    return request_id, paths


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2, drives=2)
def test_recall_that_lacks_space_does_not_delay_the_rewrite_of_its_file(cluster):
    contents = write_archived_files(cluster, "/data", [200_000])
    other_tape = get_copies(cluster, "/data/0")[1].tape
    cluster.run_fta("tape", "disable", other_tape)  # The second copy of the next file goes to a tape without deletes.
    contents |= write_archived_files(cluster, "/damaged", [200_000])
    copy = get_copies(cluster, "/damaged/0")[0]
    assert copy.tape == get_copies(cluster, "/data/0")[0].tape
    pin_recall_share(cluster)
    cluster.wait_until_staged(cluster.stage(["/pinned/0"]))  # The next request is not the first pin of its owner.
    cluster.run_fta("tape", "enable", other_tape)
    flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    cluster.stage(["/damaged/0"])
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)
    assert [copy.is_healthy for copy in get_copies(cluster, "/damaged/0")] == [True, True]


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2)
@DRIVE_COUNTS
def test_large_unarchived_file_leaves_space_to_repack(cluster, drive_count):
    contents = write_single_copy_files(cluster, 500_000)
    assert len(list_used_tapes(cluster)) == 1
    set_library_up(cluster, 1, False)
    cluster.write_file("/unarchived", bytes(600_000))
    with known_bugs.check_promise():
        check_reclaim(cluster, contents, ["/data/0"], 10)
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2)
@DRIVE_COUNTS
def test_pins_and_unarchived_files_leave_space_to_repack(cluster, drive_count):
    contents = write_single_copy_files(cluster, 200_000)
    assert len(list_used_tapes(cluster)) == 1
    request_id, pinned_paths = pin_recall_share(cluster)
    assert len(cluster.fill_buffer(bytes(50_000))) >= 11  # With at least 280 kB of pins, no node has 200 kB left.
    set_library_up(cluster, 0, True)
    with known_bugs.check_promise():
        check_reclaim(cluster, contents, ["/data/0"], 10)
    cluster.release(request_id, pinned_paths)
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(**SMALL_NODES, buffer_nodes=2)
@DRIVE_COUNTS
def test_buffer_that_fills_without_any_drive_leaves_space_to_repack_files_of_half_a_node(cluster, drive_count):
    contents = write_single_copy_files(cluster, 500_000)
    assert len(list_used_tapes(cluster)) == 1
    cluster.fill_buffer(bytes(50_000))
    set_library_up(cluster, 0, True)
    with known_bugs.check_promise():
        check_reclaim(cluster, contents, ["/data/0"], 10)
    check_rewritten_files(cluster, contents)


@known_bugs.expect_failure("X12: a pool with no space for any repack waits for `fta tape add`")
@pytest.mark.settings(**ONE_POOL, tapes=1, tape_capacity_bytes=450_000, reclaim_deadline_s=10)
def test_pool_with_only_unused_tape_ends_is_reclaimed(cluster):
    contents = write_archived_files(cluster, "/data", [100_000] * 4)
    with known_bugs.check_promise():
        check_reclaim(cluster, contents, ["/data/0"], 10)


@pytest.mark.parametrize("has_spare_tape", [True, pytest.param(False, marks=known_bugs.expect_failure(
    "X12: without a spare tape, sole copies behind an unreadable label wait for `fta tape add`"))])
@pytest.mark.settings(**ONE_POOL, tapes=1, tape_capacity_bytes="2MB", buffer_capacity_bytes="1MB",
                      reclaim_deadline_s=10)
def test_full_pool_reclaims_a_tape_with_sole_copies_and_an_unreadable_label(cluster, has_spare_tape):
    if has_spare_tape:
        cluster.run_fta("tape", "add", "--library", "library-0", "--count", "1")
    contents = write_archived_files(cluster, "/data", [300_000] * 6)
    cluster.write_file("/unarchived", bytes(300_000))
    (tape,) = list_used_tapes(cluster)
    wait_until(lambda: get_tape_column(cluster, tape, "is_full"))
    flip_bit(cluster, tape, 20)
    cluster.query_catalog("UPDATE tapes SET verified_at_s = 0")
    wait_until(lambda: get_tape_column(cluster, tape, "has_salvageable_data"), description="the report of the label")
    with known_bugs.check_promise():
        check_reclaim(cluster, contents, ["/data/5"], 10)


@pytest.mark.settings(**ONE_POOL, tapes=2, tape_capacity_bytes=400_000, reclaim_deadline_s=10)
def test_large_file_leaves_the_last_large_tape_to_repack_and_delays_no_small_file(cluster):
    cluster.run_fta("tape", "add", "--library", "library-0", "--count", "20", "--capacity", "100kB")
    contents = write_archived_files(cluster, "/data", [120_000] * 3)
    cluster.write_file("/large", bytes(300_000))
    wait_until(lambda: cluster.list_alarm_sources("no tape for new files"))
    check_reclaim(cluster, contents, ["/data/0"], TIMEOUT_S)
    cluster.write_file("/small", bytes(1000))
    cluster.wait_until_archived(["/small"], TIMEOUT_S)
