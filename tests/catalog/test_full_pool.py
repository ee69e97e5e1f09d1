"""Repair and repack in a pool that has no space but its reserve."""

import pytest


def get_tape(catalog, tape_id):
    return catalog.require("list_tapes", library="", tape_id=tape_id, limit=1)[0]


def report_loss(catalog, tape_id, **options):
    catalog.require("report_tape_loss", tape_id=tape_id, generation=1, intact_length=0, **options)


def list_copy_tapes(catalog, path):
    return [copy["tape"] for copy in catalog.look_up(path)["tape_copies"]]


def archive_files(catalog, tape_pairs):
    file_ids = []
    for index, tape_ids in enumerate(tape_pairs):
        file_ids.append(catalog.put(f"/{index}"))
        catalog.archive(tape_ids)
    catalog.evict_all()
    return file_ids


def test_rewrite_of_a_file_that_lacks_its_other_copy_is_a_repack_job(catalog):
    catalog.put("/a")
    catalog.archive([1])
    catalog.repack_tape("L0-000001")
    catalog.maintain()
    catalog.archive([2], is_repack=True)
    assert list_copy_tapes(catalog, "/a") == ["L0-000002"]


def test_lost_tape_takes_its_own_copies_if_the_pool_has_no_scratch_tape(catalog):
    file_ids = archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1)
    catalog.maintain()
    assert get_tape(catalog, 1)["is_scratch"] and list_copy_tapes(catalog, "/0") == ["L1-000001"]
    assert get_tape(catalog, 1)["detached_bytes"] == 100
    assert catalog.require("check_invariants")["violations"] is None

    catalog.publish(file_ids[0])
    assert catalog.evict_all() == ["repack"]
    catalog.archive([1], is_repack=True)
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
    assert get_tape(catalog, 1)["detached_bytes"] == 0


def test_stage_fails_if_every_copy_is_detached_and_the_replicas_are_lost(catalog):
    archive_files(catalog, [(2, 5), (3, 6)])
    catalog.put("/a")
    catalog.archive()
    report_loss(catalog, 1)
    report_loss(catalog, 4)
    catalog.maintain()
    catalog.query("DELETE FROM replicas")
    assert catalog.look_up("/a")["locality"] == "lost"
    assert catalog.get_stage_states(catalog.stage("/a")) == {"/a": "failed"}
    catalog.delete("/a")


def test_delete_ends_the_reservation_for_a_detached_copy(catalog):
    archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1)
    catalog.maintain()
    catalog.delete("/0")
    catalog.maintain()
    assert get_tape(catalog, 1)["detached_bytes"] == 0


def test_lost_copy_stays_while_the_pool_has_a_scratch_tape(catalog):
    archive_files(catalog, [(1, 4), (2, 5)])
    report_loss(catalog, 1)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]


def test_lost_copy_stays_if_it_is_the_last_source_of_its_file(catalog):
    archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1)
    report_loss(catalog, 4)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
    catalog.delete("/0")


def test_lost_copy_stays_if_the_other_is_on_a_disabled_tape(catalog):
    archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    catalog.query("UPDATE tapes SET is_disabled = true WHERE tape_id = 4")
    report_loss(catalog, 1)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]


def test_salvageable_copy_stays_until_its_file_is_on_disk(catalog):
    file_ids = archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1, has_salvageable_data=True)
    catalog.maintain()
    assert not get_tape(catalog, 1)["is_scratch"]
    catalog.publish(file_ids[0])
    catalog.query("SELECT start_sweep(1)")
    catalog.maintain()
    assert get_tape(catalog, 1)["is_scratch"]


def test_salvageable_copy_leaves_its_tape_when_the_last_other_tape_fills(catalog):
    archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1, has_salvageable_data=True)
    for tape_id in (2, 3):
        catalog.maintain()
        assert not get_tape(catalog, 1)["is_scratch"]
        catalog.unmount(catalog.mount(tape_id, "write"), is_tape_full=True)
    catalog.maintain()
    catalog.confirm_read_backs()
    assert get_tape(catalog, 1)["is_scratch"] and list_copy_tapes(catalog, "/0") == ["L1-000001"]


def test_last_salvageable_copy_stays_until_its_file_has_two_replicas(catalog):
    file_ids = archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    report_loss(catalog, 1, has_salvageable_data=True)
    report_loss(catalog, 4, has_salvageable_data=True)
    catalog.query("UPDATE tapes SET is_full = true")
    catalog.maintain()
    for node_index in range(2):
        assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
        catalog.publish(file_ids[0], node_index)
        catalog.query("SELECT start_sweep(1), start_sweep(4)")
        catalog.maintain()
    assert get_tape(catalog, 1)["is_scratch"] and get_tape(catalog, 4)["is_scratch"]


@pytest.mark.parametrize("deleted_paths, dead_bytes", [([], 0), (["/0"], 100)])
def test_short_tape_keeps_its_intact_prefix_and_takes_its_own_lost_copies(catalog, deleted_paths, dead_bytes):
    file_ids = [catalog.put(f"/{index}") for index in range(4)]
    catalog.archive()
    catalog.evict_all()
    for path in deleted_paths:
        catalog.delete(path)
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=500)
    catalog.maintain()
    tape = get_tape(catalog, 1)
    assert (tape["generation"], tape["truncated_lengths"], tape["end_position"]) == (2, [410], 410)
    assert (tape["intact_length"], tape["is_full"], tape["is_repacking"]) == (None, False, False)
    assert (tape["last_file_id"], tape["detached_bytes"]) == (file_ids[1], 200)
    assert dead_bytes <= tape["dead_bytes"] <= 2 * dead_bytes and tape["tail_since_s"] and tape["oldest_delete_at_s"]
    assert catalog.query("SELECT file_id FROM recall_jobs ORDER BY 1") == [(file_id,) for file_id in file_ids[2:]]

    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=0)
    for file_id in file_ids[2:]:
        catalog.publish(file_id)
    catalog.archive([1], is_repack=True)
    assert list_copy_tapes(catalog, "/3") == ["L0-000001", "L1-000001"]
    tape = get_tape(catalog, 1)
    assert (tape["intact_length"], tape["detached_bytes"]) == (None, 0)
    assert bool(tape["oldest_delete_at_s"]) == bool(deleted_paths)


def test_short_tape_is_not_truncated_while_it_is_mounted_or_has_a_file_with_no_other_source(catalog):
    for path in ("/0", "/1"):
        catalog.put(path)
    catalog.archive()
    catalog.evict_all()
    for tape_id in (1, 4):
        catalog.require("report_tape_loss", tape_id=tape_id, generation=1, intact_length=300)
    catalog.maintain()
    assert [get_tape(catalog, tape_id)["generation"] for tape_id in (1, 4)] == [1, 1]
    catalog.mount(1, "read")
    catalog.delete("/1")
    catalog.maintain()
    assert [get_tape(catalog, tape_id)["generation"] for tape_id in (1, 4)] == [1, 2]


@pytest.mark.parametrize("capacity_bytes, expected_paths", [(313, ["/0"]), (314, ["/0", "/1"])])
def test_rewrite_of_a_damaged_copy_leaves_the_space_of_a_running_repack(catalog, capacity_bytes, expected_paths):
    file_ids = archive_files(catalog, [(1, 4), (2, 5)])
    # The repack needs 210 bytes, and the claim charges the damaged copy 104.
    catalog.query("UPDATE tapes SET is_full = tape_id < 3, capacity_bytes = %s WHERE tape_id <= 3", capacity_bytes)
    catalog.query("UPDATE segments SET is_damaged = true WHERE tape_id = 2")
    catalog.repack_tape("L0-000001")
    for file_id in reversed(file_ids):
        catalog.publish(file_id)
    jobs = catalog.claim(catalog.mount(3, "write", is_repack=True))["jobs"]
    assert sorted(job["path"] for job in jobs) == expected_paths


@pytest.mark.parametrize("event", ["completion", "truncation", "reclaim"])
def test_verify_position_lasts_until_it_is_reset(catalog, event):
    def end_verify_mount(**outcome):
        catalog.require("end_mount", mount_id=catalog.mount(1, "verify")["mount_id"], status={}, is_tape_full=False,
                        is_tail_erased=False, error="", retry_delay_s=0, **outcome)

    for path in ("/0", "/1"):
        catalog.put(path)
    catalog.archive()
    end_verify_mount(is_verified=False, verify_position=210)
    end_verify_mount(is_verified=False, verify_position=0)
    assert get_tape(catalog, 1)["verify_position"] == 210
    if event == "completion":
        end_verify_mount(is_verified=True, verify_position=410)
    elif event == "truncation":
        catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=300)
    else:
        catalog.delete("/0")
        catalog.delete("/1")
    catalog.maintain()
    assert get_tape(catalog, 1)["verify_position"] == 0
