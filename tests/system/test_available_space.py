"""The space that the status offers to uploads is space that they can get."""

import pytest

from harness import check_problem, wait_until


@pytest.mark.settings(catalog_members=1)
def test_space_of_a_single_failure_domain_is_not_available(cluster):
    def get_available_bytes():
        return cluster.run_fta_json("status")["buffer"]["ingest_available_bytes"]
    wait_until(lambda: get_available_bytes() > 2e9)
    cluster.run_fta("node", "drain", "buffer-1", "buffer-2")
    wait_until(lambda: not cluster.put("/file", b"content").ok)
    check_problem(cluster.put("/file", b"content"), 507, "failure domains")
    assert get_available_bytes() == 0
