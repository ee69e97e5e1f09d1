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


@pytest.mark.parametrize("tape_id, tape_name", [(1, "L0-000001"), (4, "L1-000001")])
def test_repack_reads_the_copy_with_the_earliest_deadline(catalog, tape_id, tape_name):
    archive_files(catalog, [(1, 4), (1, 4)])
    catalog.delete("/0")
    catalog.maintain()
    catalog.repack_tape(tape_name)
    catalog.maintain()
    assert catalog.query("SELECT tape_id FROM recall_jobs") == [(tape_id,)]
