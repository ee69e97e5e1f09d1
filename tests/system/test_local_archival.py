"""With local_archive_wait_s, a file that has no replica next to a drive still reaches its tapes."""

import time

import pytest

from harness import wait_until

WAIT_S = 3


@pytest.mark.settings(local_archive_wait_s=WAIT_S)
def test_a_remote_file_is_archived_after_the_wait(cluster):
    started_at_s = time.monotonic()
    cluster.write_file("/file", b"content")  # Each node and library of a local cluster has its own failure domain.
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM files WHERE is_archived"), description="archival")
    assert time.monotonic() - started_at_s >= WAIT_S
    cluster.check_audit()
