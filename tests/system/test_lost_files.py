"""A lost file is counted, raises an alarm and can be listed."""

import os

import pytest

import known_bugs
from harness import wait_until
from test_tape_recovery import (count_tapes_containing, flip_bit, get_copies, get_tape_column, get_tape_path,
                                write_evicted_files)

pytestmark = pytest.mark.settings(catalog_members=1)


def write_lost_and_intact_files(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/lost", os.urandom(100_000))
    for name in cluster.get_node_names("buffer"):
        for replica_path in cluster.get_data_directory(name).glob("replicas/*/*"):
            with replica_path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(64), 50_000)
    cluster.write_file("/intact", b"content")
    wait_until(lambda: not cluster.get("/lost").ok and cluster.get_locality("/lost") == "LOST")


def test_single_member_that_records_a_lost_file_leads_after_a_restart(cluster):
    write_lost_and_intact_files(cluster)
    cluster.down()
    cluster.up()
    assert cluster.read_file("/intact") == b"content"
    assert cluster.get_locality("/lost") == "LOST"


def test_file_whose_replicas_are_corrupt_before_it_reaches_tape(cluster):
    write_lost_and_intact_files(cluster)
    status = cluster.run_fta_json("status")
    assert status["tape"]["lost_file_count"] == 1
    assert any("`fta lost`" in alarm["message"] for alarm in status["alarms"])
    assert [(file["path"], file["size"]) for file in cluster.run_fta_json("lost")] == [("/lost", 100_000)]
    assert "/lost" in cluster.run_fta("lost").stdout

    cluster.write_file("/lost", b"replacement")
    assert cluster.run_fta_json("lost") == []
    wait_until(lambda: cluster.run_fta_json("status")["tape"]["lost_file_count"] == 0)


@pytest.mark.settings(tape_copies=1, libraries=1, tape_servers=1, drives=1, reclaim_deadline_s=10)
@pytest.mark.parametrize("is_repack_requested", [False, True])
def test_deleted_file_after_a_lost_file_is_erased(cluster, is_repack_requested):
    contents = write_evicted_files(cluster, file_count=4)
    first_path, lost_path, deleted_path, live_path = sorted(contents, key=lambda path: get_copies(cluster, path))
    copy = get_copies(cluster, lost_path)[0]
    assert get_copies(cluster, live_path)[0].tape == copy.tape
    flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    cluster.stage([lost_path])
    cluster.wait_for_locality([lost_path], ["LOST"])
    cluster.run_fta("rm", first_path, deleted_path)
    if is_repack_requested:
        cluster.run_fta("tape", "repack", copy.tape)
    wait_until(lambda: count_tapes_containing(cluster, contents[deleted_path]) == 0, description="the erase")
    flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    assert cluster.recall([lost_path, live_path]) == {path: contents[path] for path in (lost_path, live_path)}


@pytest.mark.settings(tape_copies=1, libraries=1, tape_servers=1, drives=1, reclaim_deadline_s=10)
@pytest.mark.parametrize("is_loss_known", [True, False])
def test_deleted_file_after_a_lost_file_without_its_trailer_is_erased(cluster, is_loss_known):
    contents = write_evicted_files(cluster, file_count=3)
    first_path, lost_path, deleted_path = sorted(contents, key=lambda path: get_copies(cluster, path))
    first_copies = get_copies(cluster, first_path)
    copy = get_copies(cluster, lost_path)[0]
    assert first_copies[0].tape == get_copies(cluster, deleted_path)[0].tape == copy.tape
    positions = [copy.position + offset for offset in (copy.length // 2, copy.length - 1)]
    for position in positions:
        flip_bit(cluster, copy.tape, position)
    if is_loss_known:
        cluster.stage([lost_path])
        cluster.wait_for_locality([lost_path], ["LOST"])
    cluster.run_fta("rm", deleted_path)
    wait_until(lambda: count_tapes_containing(cluster, contents[deleted_path]) == 0, 20, "the erase")
    wait_until(lambda: cluster.run_fta_json("status", check=False)["reclaim"]["oldest_delete_age_s"] is None)
    assert get_copies(cluster, first_path) == first_copies
    for position in positions:
        flip_bit(cluster, copy.tape, position)
    assert cluster.recall([first_path, lost_path]) == {path: contents[path] for path in (first_path, lost_path)}


@known_bugs.expect_failure("X82: an unreadable trailer that counts as a loss of its tape keeps the tail after it")
@pytest.mark.settings(tape_copies=1, libraries=1, tape_servers=1, drives=1, reclaim_deadline_s=10)
@pytest.mark.parametrize("is_memory_restored", [False, True], ids=["blank_memory", "recorded_loss"])
def test_deleted_file_after_a_reported_trailer_is_erased(cluster, is_memory_restored):
    """With its memory restored, the tape is like one whose trailer an earlier version has reported."""
    contents = write_evicted_files(cluster, file_count=2)
    lost_path, deleted_path = sorted(contents, key=lambda path: get_copies(cluster, path))
    copy = get_copies(cluster, lost_path)[0]
    assert get_copies(cluster, deleted_path)[0].tape == copy.tape
    for offset in (copy.length // 2, copy.length - 1):
        flip_bit(cluster, copy.tape, copy.position + offset)
    servers = cluster.get_node_names("tape")
    memory_path = get_tape_path(cluster, copy.tape).with_suffix(".memory")
    cluster.kill(*servers)
    memory = memory_path.read_bytes()
    memory_path.unlink()
    cluster.start(*servers)
    cluster.run_fta("rm", deleted_path)  # The erase is the first mount. A read would rewrite the memory.
    wait_until(lambda: get_tape_column(cluster, copy.tape, "has_salvageable_data"), 30, "the trailer's report")
    if is_memory_restored:
        cluster.kill(*servers)
        memory_path.write_bytes(memory)
        cluster.start(*servers)
    with known_bugs.check_promise():
        wait_until(lambda: count_tapes_containing(cluster, contents[deleted_path]) == 0, 10, "the erase")
