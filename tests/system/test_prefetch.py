"""The work that a real cluster saves: mounts by prefetching, and writes of files that are deleted in their batch."""

import time

import pytest

from harness import wait_until


@pytest.mark.settings(mount_s=0.5, unmount_s=0.5, full_locate_s=5, drive_rate_bytes_per_s="1MB")
def test_the_second_request_for_a_dataset_brings_its_other_files_to_disk(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = {f"/{dataset}/{index}": f"{dataset} {index}".encode()
                for dataset in ("hot", "cold") for index in range(4)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    drive_names = {drive["library"]: drive["name"] for drive in cluster.run_fta_json("drive", "ls")}
    cluster.run_fta("drive", "up", *drive_names.values())  # One tape of each library gets all files.
    cluster.evict(list(contents))
    for path in ("/cold/0", "/hot/1", "/hot/2"):
        time.sleep(1)  # Closer requests count as one.
        cluster.recall([path])
    cluster.wait_for_locality(["/hot/0", "/hot/3"], ["DISK_AND_TAPE"])
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM mounts UNION ALL SELECT 1 FROM replica_notices") == [])
    assert [cluster.read_file(path) for path in ("/hot/0", "/hot/3")] == [b"hot 0", b"hot 3"]
    assert [cluster.get_locality(f"/cold/{index}") for index in (1, 2, 3)] == ["TAPE"] * 3
    cluster.check_audit()


@pytest.mark.settings(drives=2, tape_servers=2, drive_rate_bytes_per_s=20_000, flush_s=0.3, archive_deadline_s=90)
def test_a_mount_skips_the_files_of_its_batch_that_are_deleted(cluster):
    cluster.run_fta("drive", "down", "--all")
    for index in range(40):
        cluster.write_file(f"/run/{index}", bytes(20_000))
    cluster.write_file("/kept", b"data")
    cluster.run_fta("drive", "up", "--all")
    wait_until(lambda: cluster.query_catalog("SELECT count(mount_id) FROM archive_jobs")[0][0] >= 60)
    assert cluster.delete("/run", headers={"Depth": "infinity"}).status_code == 204
    cluster.evict(["/kept"])
    assert cluster.query_catalog("SELECT max(end_position) FROM tapes")[0][0] < 25 * 20_000
    assert cluster.recall(["/kept"]) == {"/kept": b"data"}
    cluster.check_audit()
