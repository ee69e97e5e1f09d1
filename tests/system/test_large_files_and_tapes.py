"""A file or a tape that is much larger than the others."""

import random

import pytest

import known_bugs
from harness import wait_until
from test_reclaim_deadline import check_reclaim, write_archived_files
from test_tape_recovery import wait_until_no_mount

pytestmark = pytest.mark.settings(catalog_members=1, tape_copies=1, libraries=1, tape_servers=1, drives=1)


@pytest.mark.settings(buffer_capacity_bytes="10MB")  # The recall share of each of the three nodes is 3.7 MB.
def test_recall_of_a_large_file_does_not_wait_for_the_pins_of_another_user(cluster):
    sizes = {"/large": 3_000_000} | {f"/small/{index}": 400_000 for index in range(22)}
    for path, size in sizes.items():
        wait_until(lambda: cluster.put(path, bytes(size)).ok)
    cluster.evict(list(sizes))
    token = cluster.create_token("greedy", "storage.stage:/")
    cluster.wait_until_staged(cluster.stage(list(sizes)[1:], token=token))
    request_id = cluster.stage(["/large"])
    cluster.wait_until_staged(request_id)
    assert cluster.read_file("/large") == bytes(sizes["/large"])


@known_bugs.expect_failure("X138: a large tape that is added to a full pool of small ones is not used")
@pytest.mark.settings(tapes=3, tape_capacity_bytes="4MB")
def test_large_tape_takes_the_files_of_a_full_pool(cluster):
    paths = [f"/{index}" for index in range(6)]
    for path in paths:
        cluster.write_file(path, bytes(3_000_000))
    wait_until(lambda: cluster.list_alarm_sources("has no scratch tape"))
    cluster.run_fta("tape", "add", "--library", "library-0", "--count", "1", "--capacity", "200MB")
    with known_bugs.check_promise():
        cluster.wait_until_archived(paths, 8)


@pytest.mark.settings(tapes=3, tape_capacity_bytes="400kB", reclaim_deadline_s=10)
def test_pool_with_one_large_tape_archives_only_what_it_can_reclaim(cluster):
    add_large_tape = ["tape", "add", "--library", "library-0", "--count", "1", "--capacity", "20MB"]
    cluster.run_fta(*add_large_tape)
    contents = {f"/{index}": random.randbytes(300_000) for index in range(6)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.wait_until_archived(list(contents)[:3])
    wait_until_no_mount(cluster)
    check_reclaim(cluster, contents, ["/0"], 40)
    wait_until(lambda: cluster.list_alarm_sources("add a second tape of 20000000 bytes"))
    cluster.run_fta(*add_large_tape)
    cluster.wait_until_archived(list(contents))
    check_reclaim(cluster, contents, ["/4"], 40)


@pytest.mark.settings(tapes=1, tape_capacity_bytes="2MB", reclaim_deadline_s=10)
def test_pool_of_two_unequal_tapes_takes_new_files_after_a_repack(cluster):
    cluster.run_fta("tape", "add", "--library", "library-0", "--count", "1", "--capacity", "2200kB")
    contents = write_archived_files(cluster, "/old", [100_000] * 2)
    check_reclaim(cluster, contents, ["/old/0"], 40)
    contents |= write_archived_files(cluster, "/new", [100_000])
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents


@pytest.mark.settings(tapes=1, tape_capacity_bytes="2MB", reclaim_deadline_s=10)
@pytest.mark.parametrize("second_capacity", ["2MB", "2200kB"])
def test_pool_of_two_reclaimed_tapes_takes_new_files(cluster, second_capacity):
    cluster.run_fta("tape", "add", "--library", "library-0", "--count", "1", "--capacity", second_capacity)
    contents = write_archived_files(cluster, "/old", [100_000] * 2)
    for path in list(contents):
        check_reclaim(cluster, contents, [path], 40)
    contents = write_archived_files(cluster, "/new", [100_000])
    assert cluster.recall(list(contents)) == contents
