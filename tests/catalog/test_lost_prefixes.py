"""What a reclaim may discard of a tape that has a lost or disputed file."""

import pytest

from test_disputes import set_disputes
from test_full_pool import archive_files, get_tape
from test_suffix_repack import delete_file, start_suffix_repack


def test_dead_bytes_after_the_last_lost_file_are_reclaimed(catalog):
    file_ids = [catalog.put(f"/{index}") for index in range(4)]
    catalog.archive()
    catalog.evict_all()
    for index in (0, 2, 3):
        delete_file(catalog, f"/{index}")
    deleted_at_s = get_tape(catalog, 1)["oldest_delete_at_s"]
    catalog.query("UPDATE segments SET is_damaged = true")
    start_suffix_repack(catalog)
    tape = get_tape(catalog, 1)
    assert (tape["end_position"], tape["last_file_id"], tape["is_full"]) == (410, file_ids[1], True)
    catalog.query("SELECT start_sweep(1)")
    catalog.maintain()
    assert get_tape(catalog, 1)["lost_bytes"] == tape["live_bytes"]  # The leader starts no repack before the erase.
    catalog.unmount(catalog.mount(1, "erase"))
    start_suffix_repack(catalog)
    tape = get_tape(catalog, 1)
    assert (tape["generation"], tape["end_position"], tape["oldest_delete_at_s"]) == (2, 410, deleted_at_s)
    delete_file(catalog, "/1")
    assert get_tape(catalog, 1)["is_scratch"]


def test_dead_bytes_after_a_disputed_file_can_hold_its_current_copy(catalog):
    file_ids = archive_files(catalog, [(1, 4), (1, 4), (1, 4)])
    delete_file(catalog, "/1")
    end_position = get_tape(catalog, 1)["end_position"]
    # A stale page has the position of the copy before its rewrite to the same tape.
    catalog.query("UPDATE segments SET position = 1, length = 9 WHERE file_id = %s AND copy_number = 1", file_ids[2])
    set_disputes(catalog, file_ids[2:])
    start_suffix_repack(catalog)
    assert get_tape(catalog, 1)["end_position"] == end_position


def start_requested_repack(catalog):
    catalog.require("repack_tapes", names=["L0-000001"])
    start_suffix_repack(catalog)


def check_tail_is_erased(catalog, end_position):
    tape = get_tape(catalog, 1)
    assert (tape["end_position"], tape["is_repacking"], tape["is_full"]) == (end_position, False, True)
    assert tape["lost_bytes"] == tape["live_bytes"]  # The leader starts no repack before the erase.
    catalog.unmount(catalog.mount(1, "erase"))
    start_suffix_repack(catalog)
    tape = get_tape(catalog, 1)
    assert (tape["dead_bytes"], tape["tail_since_s"], tape["is_repacking"]) == (0, None, True)
    delete_file(catalog, "/0")
    assert get_tape(catalog, 1)["is_scratch"]


@pytest.mark.parametrize("is_truncated", [False, True])
def test_requested_repack_with_only_lost_files_left_yields_to_the_erase(catalog, is_truncated):
    archive_files(catalog, [(1, 4), (1, 4)])
    delete_file(catalog, "/1")
    if is_truncated:
        start_suffix_repack(catalog)
        assert get_tape(catalog, 1)["end_position"] == 210
    catalog.query("UPDATE segments SET is_damaged = true")
    start_requested_repack(catalog)
    check_tail_is_erased(catalog, 210)


def test_unrecorded_tail_after_a_lost_file_is_erased(catalog):
    archive_files(catalog, [(1, 4)])
    catalog.require("report_tape_tail", tape_id=1, generation=1, end_of_data=300)
    catalog.query("UPDATE segments SET is_damaged = true")
    start_requested_repack(catalog)
    check_tail_is_erased(catalog, 210)
