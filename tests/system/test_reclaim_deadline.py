"""Deleted data leaves the tapes within reclaim_deadline_s (P3), also when tape or buffer space is short."""

import random
import time

import pytest

from harness import wait_until
from test_tape_recovery import count_tapes_containing, flip_bit, get_copies, wait_until_no_mount


def write_archived_files(cluster, directory, sizes):
    """Writes one file at a time, so that the tapes fill in order and a small buffer has space."""
    contents = {f"{directory}/{index}": random.randbytes(size) for index, size in enumerate(sizes)}
    for path, content in contents.items():
        wait_until(lambda: cluster.put(path, content).ok, description=f"PUT {path}")
        cluster.wait_until_archived([path])
    cluster.evict(list(contents))
    wait_until_no_mount(cluster)
    return contents


def check_reclaim(cluster, contents, deleted_paths, deadline_s):
    """Deletes the paths, also from `contents`, and requires their bytes to leave the tapes within `deadline_s`."""
    def is_reclaimed():
        return cluster.run_fta_json("status", check=False)["reclaim"].get("oldest_delete_age_s") is None

    deadline_at_s = time.monotonic() + deadline_s
    for path in deleted_paths:
        assert cluster.delete(path).status_code == 204
    wait_until(is_reclaimed, deadline_at_s - time.monotonic(), "the reclaim of the deleted files", 0.5)
    assert [count_tapes_containing(cluster, contents.pop(path)) for path in deleted_paths] == [0] * len(deleted_paths)


@pytest.mark.settings(tapes=10, tape_capacity_bytes=1_050_000, reclaim_deadline_s=60, catalog_members=1)
def test_repairs_leave_a_full_pool_able_to_reclaim(cluster):
    contents = write_archived_files(cluster, "/data", [100_000] * 40)
    damaged_paths = ["/data/0", "/data/10"]
    assert len({get_copies(cluster, f"/data/{index}")[0].tape for index in (0, 10, 20, 30)}) == 4
    for path in damaged_paths:
        copy = get_copies(cluster, path)[0]
        flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    # A recall could choose the intact copies, so verification finds the damage.
    cluster.query_catalog("UPDATE tapes SET verified_at_s = 0 WHERE NOT is_scratch")
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM tapes WHERE verified_at_s = 0 AND NOT is_scratch"))
    assert cluster.recall(damaged_paths) == {path: contents[path] for path in damaged_paths}
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM damaged_segments"), description="both repairs")

    check_reclaim(cluster, contents, ["/data/25"], 60)
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents
    cluster.check_audit()


@pytest.mark.settings(tapes=10, tape_capacity_bytes=1_050_000, buffer_capacity_bytes="1MB", recall_floor_fraction=0.25,
                      reclaim_deadline_s=90, catalog_members=1)
def test_full_pool_reclaims_while_deferred_repairs_hold_the_repack_space(cluster):
    def damage_first_copy(path):
        copy = get_copies(cluster, path)[0]
        cluster.query_catalog("UPDATE segments SET is_damaged = true WHERE position = %s "
                              "AND tape_id = (SELECT tape_id FROM tapes WHERE name = %s)", copy.position, copy.tape)
        cluster.query_catalog("SELECT reconcile_files(ARRAY(SELECT file_id FROM damaged_segments))")

    contents = write_archived_files(cluster, "/data", [100_000] * 40)
    with cluster.arm_fault_point("repack.before_sweep", "pause", role="scheduler"):
        damage_first_copy("/data/0")  # Its repair uses the spare tape, which the repack of its own tape must restore.
        wait_until(lambda: cluster.query_catalog("SELECT 1 FROM tapes WHERE is_repacking"))
        for index in (10, 20, 30):  # The repack space holds one file on each of the three nodes.
            damage_first_copy(f"/data/{index}")
        wait_until(lambda: len(cluster.query_catalog("SELECT 1 FROM archive_jobs WHERE retry_at_s IS NOT NULL")) == 3,
                   description="three deferred repairs")
    check_reclaim(cluster, contents, ["/data/35"], 90)
    cluster.check_audit()


@pytest.mark.settings(reclaim_deadline_s=20, catalog_members=1)
def test_repack_leaves_the_files_before_the_deleted_one_in_place(cluster):
    contents = write_archived_files(cluster, "/data", [100_000] * 6)
    for deleted_index, expected_indexes in ((3, [0, 1, 2]), (1, [0, 4, 5])):
        copies = {path: get_copies(cluster, path) for path in contents}
        check_reclaim(cluster, contents, [f"/data/{deleted_index}"], 20)
        unmoved_paths = [path for path in contents if get_copies(cluster, path) == copies[path]]
        assert unmoved_paths == [f"/data/{index}" for index in expected_indexes]
    cluster.evict(list(contents))
    contents |= write_archived_files(cluster, "/later", [100_000] * 2)
    assert cluster.recall(list(contents)) == contents
    cluster.check_audit()


@pytest.mark.settings(buffer_capacity_bytes="8MB", tape_capacity_bytes="20MB", reclaim_deadline_s=90, catalog_members=1)
def test_deadline_holds_with_files_that_nearly_fill_the_repack_space(cluster):
    generator = random.Random(1)
    contents = write_archived_files(cluster, "/data", [generator.randint(1_400_000, 3_000_000) for _ in range(100)])
    check_reclaim(cluster, contents, list(contents)[::8], 90)
    cluster.check_audit()


@pytest.mark.settings(buffer_capacity_bytes="10MB", reclaim_deadline_s=30, catalog_members=1)
def test_deadline_holds_while_a_user_over_its_pin_limit_waits_for_files_of_the_tape(cluster):
    contents = write_archived_files(cluster, "/data", [500_000] * 40)
    cluster.stage(list(contents)[1:])
    wait_until(lambda: cluster.run_fta_json("status", check=False)["buffer"]["pinned_files"] >= 15)
    wait_until_no_mount(cluster)
    assert cluster.query_catalog("SELECT 1 FROM recall_jobs WHERE user_name <> ''")
    check_reclaim(cluster, contents, ["/data/0"], 30)


@pytest.mark.settings(buffer_capacity_bytes="10MB", drive_rate_bytes_per_s="500kB/s", reclaim_deadline_s=5,
                      catalog_members=1)
def test_impossible_deadline_raises_the_alarm_and_holds_buffer_space_back_from_ingest(cluster):
    def get_status():
        return cluster.run_fta_json("status", check=False)

    def get_ingest_available_bytes():
        return get_status()["buffer"]["ingest_available_bytes"]

    write_archived_files(cluster, "/data", [1000, 3_000_000])
    idle_bytes = 18_900_000  # The capacity less the floor of recall and the headroom of repack.
    wait_until(lambda: get_ingest_available_bytes() == idle_bytes)
    with cluster.arm_fault_point("recall.before_read", "pause", role="tape"):
        assert cluster.delete("/data/0").status_code == 204
        wait_until(lambda: any("its predicted finish is in" in alarm["message"] for alarm in get_status()["alarms"]))
        wait_until(lambda: get_ingest_available_bytes() == 18_000_000, description="the ingest floor")
    wait_until(lambda: not get_status()["alarms"] and get_ingest_available_bytes() == idle_bytes)


@pytest.mark.settings(tapes=24, tape_capacity_bytes="8MB", buffer_capacity_bytes="10MB", reclaim_deadline_s=30,
                      catalog_members=1)
def test_deadline_holds_without_wake_ups_when_a_full_pool_repacks_one_tape_at_a_time(cluster):
    contents = {f"/data/{index}": random.randbytes(500_000) for index in range(150)}  # Ten tapes of each pool's 12.
    for path, content in contents.items():
        wait_until(lambda: cluster.put(path, content).ok, description=f"PUT {path}")
    cluster.evict(list(contents))
    with cluster.arm_fault_point("catalog.drop_wake_up", "error"):
        check_reclaim(cluster, contents, list(contents)[::8], 30)
    cluster.check_audit()
