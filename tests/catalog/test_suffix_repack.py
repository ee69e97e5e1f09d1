"""A repack that moves only the files after a tape's first dead byte, and then truncates the tape."""

import pytest

from test_full_pool import get_tape, list_copy_tapes

# The tapes hold five files, at the positions 10, 210, 410, 610 and 810.
THIRD_POSITION = 410


@pytest.fixture
def file_ids(catalog):
    file_ids = [catalog.put(f"/{index}") for index in range(5)]
    catalog.archive()
    return file_ids


def delete_file(catalog, path):
    catalog.delete(path)
    catalog.maintain()


def start_suffix_repack(catalog):
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[], repack_tape_ids=[1],
                    suffix_repack_tape_ids=[1])
    catalog.maintain()


def rewrite_files(catalog):
    catalog.archive([2], is_repack=True)
    catalog.maintain()


def list_first_tapes(catalog, indexes):
    return [int(list_copy_tapes(catalog, f"/{index}")[0][-1]) for index in indexes]


def test_only_the_files_after_the_first_dead_byte_are_read_and_moved(catalog, file_ids):
    catalog.evict_all()
    delete_file(catalog, "/2")
    start_suffix_repack(catalog)
    assert catalog.query("SELECT file_id FROM recall_jobs ORDER BY 1") == [(file_id,) for file_id in file_ids[3:]]
    for file_id in file_ids[3:]:
        assert get_tape(catalog, 1)["generation"] == 1
        catalog.publish(file_id)
        rewrite_files(catalog)
    tape = get_tape(catalog, 1)
    assert (tape["generation"], tape["end_position"], tape["last_file_id"]) == (2, THIRD_POSITION, file_ids[1])
    assert not tape["is_repacking"] and tape["tail_since_s"]
    assert list_first_tapes(catalog, (0, 1, 3, 4)) == [1, 1, 2, 2]


@pytest.mark.parametrize("kind", ["erase", "write"])
def test_dead_bytes_count_until_the_tail_is_erased(catalog, file_ids, kind):
    delete_file(catalog, "/4")
    deleted_at_s = get_tape(catalog, 1)["oldest_delete_at_s"]
    start_suffix_repack(catalog)
    catalog.query("SELECT remove_mounts(ARRAY[%s])", catalog.mount(1, kind)["mount_id"])
    tape = get_tape(catalog, 1)
    assert (tape["generation"], tape["dead_bytes"], tape["oldest_delete_at_s"]) == (2, 100, deleted_at_s)
    mount = catalog.mount(1, kind)
    if kind == "write":
        catalog.put("/5")
        catalog.require("record_segments", **catalog.write_jobs(mount))
    else:
        catalog.unmount(mount)
    tape = get_tape(catalog, 1)
    assert (tape["dead_bytes"], tape["oldest_delete_at_s"], tape["first_dead_position"]) == (0, None, None)


def test_write_mount_that_ends_during_the_repack_does_not_finish_it(catalog, file_ids):
    mount = catalog.mount(1, "write")
    catalog.put("/5")
    batch = catalog.write_jobs(mount)
    delete_file(catalog, "/4")
    start_suffix_repack(catalog)
    catalog.require("record_segments", **batch)
    catalog.unmount(mount)
    catalog.maintain()
    tape = get_tape(catalog, 1)
    assert (tape["generation"], tape["dead_bytes"], tape["is_repacking"]) == (1, 100, True)
    rewrite_files(catalog)
    assert list_first_tapes(catalog, (3, 5)) == [1, 2] and get_tape(catalog, 1)["generation"] == 2


@pytest.mark.parametrize("is_truncated", [False, True])
def test_delete_in_the_prefix_keeps_its_own_age_for_the_next_repack(catalog, file_ids, is_truncated):
    delete_file(catalog, "/3")
    start_suffix_repack(catalog)
    if is_truncated:
        rewrite_files(catalog)
    first_deleted_at_s = get_tape(catalog, 1)["oldest_delete_at_s"]
    delete_file(catalog, "/1")
    rewrite_files(catalog)
    catalog.unmount(catalog.mount(1, "erase"))
    tape = get_tape(catalog, 1)
    assert tape["first_dead_position"] == 210 and 100 <= tape["dead_bytes"] <= 200
    assert tape["oldest_delete_at_s"] > first_deleted_at_s
    start_suffix_repack(catalog)
    rewrite_files(catalog)
    assert list_first_tapes(catalog, (0, 2, 4)) == [1, 2, 2] and get_tape(catalog, 1)["end_position"] == 210


def test_file_that_is_deleted_before_its_record_is_in_the_suffix(catalog, file_ids):
    mount = catalog.mount(1, "write")
    for path in ("/5", "/6"):
        catalog.put(path)
    batch = catalog.write_jobs(mount)
    delete_file(catalog, "/5")
    catalog.require("record_segments", **batch)
    catalog.unmount(mount)
    start_suffix_repack(catalog)
    rewrite_files(catalog)
    assert list_first_tapes(catalog, (4, 6)) == [1, 2] and get_tape(catalog, 1)["last_file_id"] == file_ids[4]


def test_operator_extends_the_repack_to_the_whole_tape(catalog, file_ids):
    delete_file(catalog, "/2")
    start_suffix_repack(catalog)
    catalog.repack_tape("L0-000001")
    catalog.maintain()
    rewrite_files(catalog)
    assert get_tape(catalog, 1)["is_scratch"]


def test_loss_extends_the_repack_to_the_whole_tape(catalog, file_ids):
    delete_file(catalog, "/2")
    start_suffix_repack(catalog)
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=300)
    catalog.maintain()
    rewrite_files(catalog)
    assert get_tape(catalog, 1)["is_scratch"]


def test_tape_is_not_truncated_if_a_segment_row_is_missing(catalog, file_ids):
    delete_file(catalog, "/3")
    start_suffix_repack(catalog)
    catalog.query("CREATE TEMPORARY TABLE hidden AS SELECT * FROM segments WHERE tape_id = 1 AND position = 810")
    catalog.query("DELETE FROM segments WHERE tape_id = 1 AND position = 810")
    catalog.maintain()
    tape = get_tape(catalog, 1)
    assert tape["is_disputed"] and tape["generation"] == 1
    catalog.query("INSERT INTO segments TABLE hidden")


@pytest.mark.parametrize("lead_s, expected_path", [(20, "/a/2"), (40, "/b/1")])
def test_repack_mount_stays_with_its_last_dataset_under_a_backlog(catalog, lead_s, expected_path):
    times_s = {catalog.put(path): time_s for path, time_s in (("/a/1", 0), ("/b/1", 1), ("/a/2", 1 + lead_s))}
    catalog.archive()
    catalog.repack_tape("L0-000001")
    catalog.maintain()
    for file_id, time_s in times_s.items():
        catalog.query("UPDATE archive_jobs SET created_at_s = %s WHERE file_id = %s", time_s, file_id)
    mount = catalog.mount(2, "write", is_repack=True)
    claims = [catalog.claim(mount, max_file_count=1, max_bypass_s=10) for _ in range(2)]
    assert [claim["jobs"][0]["path"] for claim in claims] == ["/a/1", expected_path]
