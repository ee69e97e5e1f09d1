"""The catalog's part in keeping the reclaim deadline."""

import pytest

from test_full_pool import archive_files


@pytest.mark.parametrize("spare_bytes, expected_job_counts", [(100_000, [1, 1]), (420, [1, 0]), (410, [1, 1])])
def test_repairs_leave_space_for_one_repack_if_any_fits(catalog, spare_bytes, expected_job_counts):
    file_ids = archive_files(catalog, [(1, 4), (1, 4), (2, 5), (2, 5)])
    catalog.query("UPDATE tapes SET is_full = true WHERE tape_id < 3")
    catalog.query("UPDATE tapes SET capacity_bytes = %s WHERE tape_id = 3", spare_bytes)  # Tapes 1 and 2 hold 420.
    for file_id in file_ids[::2]:
        catalog.query("UPDATE segments SET is_damaged = true WHERE file_id = %s AND copy_number = 1", file_id)
        catalog.publish(file_id)
    mount = catalog.mount(3, "write", is_repack=True)
    assert [len(catalog.claim(mount, max_file_count=1)["jobs"]) for _ in range(2)] == expected_job_counts


def test_foreign_scratch_tape_is_no_space_for_repairs(catalog):
    file_ids = archive_files(catalog, [(1, 4), (1, 4)])
    catalog.query("SELECT start_repack(1)")
    catalog.query("UPDATE tapes SET capacity_bytes = 500 WHERE tape_id = 2")  # Tape 1 holds 420.
    catalog.require("report_foreign_cartridge", tape_id=3, generation=1, is_foreign=True)
    assert catalog.get_value("SELECT get_repair_space(1, %s, 1::smallint, 200)", file_ids[0]) == 80


def test_foreign_scratch_tape_is_no_space_for_new_files(catalog):
    for tape_id in (1, 2, 3):
        catalog.require("report_foreign_cartridge", tape_id=tape_id, generation=1, is_foreign=True)
    catalog.put("/f")
    assert catalog.get_value("SELECT get_max_free_bytes(1)") == 0
    assert catalog.require("explain_file", path="/f")[0]["code"] == "no_tape"
    catalog.require("report_foreign_cartridge", tape_id=3, generation=1, is_foreign=False)
    assert catalog.get_value("SELECT array_agg(state ORDER BY tape_id) FROM tape_states WHERE pool_id = 1") == [
        "lost", "lost", "scratch"]


@pytest.mark.parametrize("tape_id, tape_name", [(1, "L0-000001"), (4, "L1-000001")])
def test_repack_reads_the_copy_with_the_earliest_deadline(catalog, tape_id, tape_name):
    archive_files(catalog, [(1, 4), (1, 4)])
    catalog.delete("/0")
    catalog.maintain()
    catalog.repack_tape(tape_name)
    catalog.maintain()
    assert catalog.query("SELECT tape_id FROM recall_jobs") == [(tape_id,)]
