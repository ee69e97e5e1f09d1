"""A repack whose files fit in no buffer node sends them from drive to drive (P1, P3)."""

import pytest

import known_bugs
from harness import wait_until
from test_reclaim_deadline import write_archived_files
from test_reclaim_progress import TIMEOUT_S, check_rewritten_files, list_used_tapes, write_single_copy_files
from test_tape_recovery import (count_tapes_containing, flip_bit, get_copies, get_tape_column, set_library_up,
                                wait_until_no_mount)

pytestmark = pytest.mark.settings(buffer_capacity_bytes="2MB", buffer_nodes=2, reclaim_deadline_s=10, catalog_members=1)
FILE_BYTES = 1_000_000


def fill_buffer_nodes(cluster):
    """Leaves each node less than FILE_BYTES, until library 1 is up again."""
    set_library_up(cluster, 1, False)
    cluster.write_file("/unarchived", bytes(1_200_000))


def wait_until_reclaimed(cluster, content):
    wait_until(lambda: count_tapes_containing(cluster, content) == 0, TIMEOUT_S, "the erase")


@pytest.mark.settings(drives=4, tape_servers=2)
def test_only_the_copies_on_the_repacked_tape_are_streamed(cluster):
    contents = write_archived_files(cluster, "/data", [FILE_BYTES] * 4)
    fill_buffer_nodes(cluster)
    old_copies = {path: get_copies(cluster, path) for path in contents}
    cluster.run_fta("rm", "/data/0")
    deleted_content = contents.pop("/data/0")
    wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 1, TIMEOUT_S, "the erase in library 0")
    for path in contents:
        assert get_copies(cluster, path)[1] == old_copies[path][1]
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(tape_servers=4, drives=4)
@pytest.mark.parametrize("fault_point", ["stream.after_block", "archive.after_block"], ids=["reader", "writer"])
def test_stream_between_two_servers_is_repeated_after_a_crash(cluster, fault_point):
    contents = write_single_copy_files(cluster, FILE_BYTES)
    assert len(list_used_tapes(cluster)) == 1
    fill_buffer_nodes(cluster)
    wait_until(lambda: get_copies(cluster, "/unarchived"))
    with cluster.arm_fault_point(fault_point, "pause", role="tape") as pause:
        cluster.run_fta("rm", "/data/0")
        server = pause.wait_until_reached()
        cluster.kill(server)
    cluster.start(server)
    wait_until_reclaimed(cluster, contents.pop("/data/0"))
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(drives=4, tape_servers=2)
def test_stream_of_a_corrupt_segment_records_no_copy_and_keeps_the_segment(cluster):
    contents = write_single_copy_files(cluster, FILE_BYTES)
    (copy,) = get_copies(cluster, "/data/1")
    flip_bit(cluster, copy.tape, copy.position + copy.length - 100)
    fill_buffer_nodes(cluster)
    cluster.run_fta("rm", "/data/0")
    cluster.wait_for_locality(["/data/1"], ["LOST"], TIMEOUT_S)
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM archive_jobs JOIN lost_files USING (file_id)"))
    wait_until_no_mount(cluster)
    assert [(found.tape, found.position) for found in get_copies(cluster, "/data/1")] == [(copy.tape, copy.position)]
    flip_bit(cluster, copy.tape, copy.position + copy.length - 100)
    cluster.run_fta("drive", "up", "--all")
    assert cluster.recall(["/data/1"]) == {"/data/1": contents["/data/1"]}


@pytest.mark.settings(tape_copies=3, libraries=3, tape_servers=3, drives=6)
def test_copy_is_streamed_although_its_recall_job_is_in_a_pool_with_one_drive(cluster):
    cluster.run_fta("class", "define", "double", "pool-0", "pool-1")
    cluster.write_file("/data/empty", b"")
    cluster.run_fta("class", "set", "/data", "double")
    contents = write_archived_files(cluster, "/data", [FILE_BYTES] * 2)
    for library_index in (0, 2):
        set_library_up(cluster, library_index, False)
    cluster.write_file("/unarchived", bytes(1_200_000))
    cluster.run_fta("drive", "down", "tape-1-drive-0")
    cluster.run_fta("rm", "/data/0")
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM recall_jobs JOIN tapes USING (tape_id) WHERE name = %s",
                                             get_copies(cluster, "/data/1")[1].tape), TIMEOUT_S, "the recall job")
    set_library_up(cluster, 0, True)
    deleted_content = contents.pop("/data/0")
    wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 1, TIMEOUT_S, "the erase in library 0")
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(tape_servers=4, drives=4, idle_timeout_s=300)
def test_write_mount_ends_when_the_server_of_its_stream_is_paused(cluster):
    contents = write_single_copy_files(cluster, FILE_BYTES)
    fill_buffer_nodes(cluster)
    wait_until(lambda: get_copies(cluster, "/unarchived"))
    with cluster.arm_fault_point("stream.after_block", "pause", role="tape") as pause:
        cluster.run_fta("rm", "/data/0")
        server = pause.wait_until_reached()
        cluster.pause(server)
        wait_until_no_mount(cluster)
        wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM archive_jobs WHERE is_repack"))
        cluster.kill(server)
    cluster.start(server)
    wait_until_reclaimed(cluster, contents.pop("/data/0"))
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(tape_copies=3, libraries=3, tape_servers=3, drives=6)
def test_tape_with_nothing_to_send_leaves_the_stream_to_another(cluster):
    cluster.run_fta("class", "define", "double", "pool-0", "pool-1")
    cluster.write_file("/double/empty", b"")
    cluster.run_fta("class", "set", "/double", "double")
    write_archived_files(cluster, "/double", [FILE_BYTES] * 2)
    copy, other_copy = get_copies(cluster, "/double/1")
    cluster.run_fta("tape", "disable", copy.tape)
    contents = write_single_copy_files(cluster, FILE_BYTES)
    flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    set_library_up(cluster, 2, False)
    cluster.write_file("/unarchived", bytes(1_200_000))
    wait_until(lambda: len(get_copies(cluster, "/unarchived")) == 2)
    cluster.run_fta("drive", "down", "tape-1-drive-0")
    cluster.run_fta("tape", "enable", copy.tape)
    cluster.run_fta("rm", "/double/0")
    wait_until(lambda: (copy.tape, False) in [(found.tape, found.is_healthy)
                                              for found in get_copies(cluster, "/double/1")],
               TIMEOUT_S, "the report of the damage")
    wait_until(lambda: get_tape_column(cluster, other_copy.tape, "is_repacking"))
    cluster.run_fta("rm", "/data/0")
    wait_until_reclaimed(cluster, contents["/data/0"])


@pytest.mark.settings(tape_copies=3, libraries=3, tape_servers=3, drives=6)
@pytest.mark.parametrize("is_damaged", [False, pytest.param(True, marks=known_bugs.expect_failure(
    "X81: a damaged copy is not replaced from another tape while no buffer node can hold its file"))])
def test_file_with_a_copy_on_another_tape_is_repacked_without_buffer_space(cluster, is_damaged):
    cluster.run_fta("class", "define", "double", "pool-0", "pool-1")
    cluster.write_file("/data/empty", b"")
    cluster.run_fta("class", "set", "/data", "double")
    contents = write_archived_files(cluster, "/data", [FILE_BYTES] * 2)
    copy = get_copies(cluster, "/data/1")[0]
    assert get_copies(cluster, "/data/0")[0].tape == copy.tape
    if is_damaged:
        flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    set_library_up(cluster, 2, False)
    cluster.write_file("/unarchived", bytes(1_200_000))
    cluster.run_fta("rm", "/data/0")
    deleted_content = contents.pop("/data/0")
    wait_until(lambda: count_tapes_containing(cluster, deleted_content) < 2, TIMEOUT_S, "the first erase")
    with known_bugs.check_promise():
        wait_until(lambda: count_tapes_containing(cluster, deleted_content) == 0, 10 if is_damaged else TIMEOUT_S,
                   "the second erase")
    check_rewritten_files(cluster, contents)


@pytest.mark.settings(libraries=4, tape_servers=4, drives=4, tapes=32)
@pytest.mark.parametrize("has_recall", [False, pytest.param(True, marks=known_bugs.expect_failure(
    "X81: a library's only drive serves every recall before a stream, even after the reclaim deadline"))])
def test_only_drive_of_a_library_starts_with_an_overdue_stream(cluster, has_recall):
    for library_index in (2, 3):  # The second libraries of the two pools.
        set_library_up(cluster, library_index, False)
    write_single_copy_files(cluster, FILE_BYTES)
    (tape,) = list_used_tapes(cluster)
    cluster.run_fta("tape", "disable", tape)
    write_archived_files(cluster, "/data/small", [1000])
    fill_buffer_nodes(cluster)
    wait_until(lambda: get_copies(cluster, "/unarchived"))
    wait_until_no_mount(cluster)
    set_library_up(cluster, 0, False)
    set_library_up(cluster, 2, True)
    cluster.run_fta("tape", "enable", tape)
    cluster.run_fta("rm", "/data/0")
    if has_recall:
        cluster.stage(["/data/small/0"])
    wait_until(lambda: (cluster.run_fta_json("status", check=False)["reclaim"]["oldest_delete_age_s"] or 0) > 10)
    with cluster.arm_fault_point("mount.after_load", "pause", role="tape"):
        set_library_up(cluster, 0, True)
        mounts = wait_until(lambda: cluster.query_catalog("SELECT is_repack FROM mounts WHERE kind = 'read'"))
    with known_bugs.check_promise():
        assert mounts == [(True,)]
