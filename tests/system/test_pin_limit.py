"""A user who releases nothing stays within its limit, and leaves space for the recalls of others."""

import os
import time

import pytest

from harness import wait_until

USER_LIMIT_BYTES = 0.9 * 3 * 37_000_000  # The recall share of a node is 37% of its capacity.


# The drives are slow, so that recalls are still queued when the user reaches its limit.
@pytest.mark.settings(catalog_members=1, buffer_capacity_bytes="100MB", drives=2, drive_rate_bytes_per_s="12MB")
@pytest.mark.parametrize("file_count, file_bytes, expected_pin_count", [(35, 4_000_000, 24), (14, 10_000_000, 8)])
def test_greedy_user_does_not_starve_another(cluster, file_count, file_bytes, expected_pin_count):
    def list_completed_paths():
        return [file["path"] for file in cluster.get_stage_status(request_id)["files"] if file["state"] == "COMPLETED"]

    def has_stopped_mounting():
        sql = "SELECT last_value FROM mounts_mount_id_seq"
        last_mount = cluster.query_catalog(sql)
        time.sleep(3)
        return cluster.query_catalog(sql) == last_mount and not cluster.query_catalog("TABLE mounts")

    content = os.urandom(file_bytes)
    paths = [f"/greedy/{index}" for index in range(file_count)]
    for path in paths + ["/other"]:
        wait_until(lambda: cluster.put(path, content).ok)
    cluster.evict(paths + ["/other"])
    greedy_token, other_token = (cluster.create_token(name, "storage.stage:/") for name in ("greedy", "other"))
    request_id = cluster.stage(paths, token=greedy_token)
    wait_until(lambda: len(list_completed_paths()) >= expected_pin_count)
    wait_until(has_stopped_mounting)

    other_request_id = cluster.stage(["/other"], token=other_token)
    cluster.wait_until_staged(other_request_id, timeout_s=30)
    assert cluster.read_file("/other") == content
    assert len(list_completed_paths()) == expected_pin_count <= USER_LIMIT_BYTES / file_bytes

    cluster.release(other_request_id, ["/other"], token=other_token)
    wait_until(lambda: cluster.release(request_id, completed_paths := list_completed_paths(), token=greedy_token)
               or len(completed_paths) == file_count)
    cluster.check_audit(is_deep=False)
