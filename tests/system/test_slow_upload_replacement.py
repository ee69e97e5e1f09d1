"""An upload outlives the failure of its peer, however slowly its client sends."""

import os
import time

import pytest

from harness import wait_until
from test_buffer_recovery import list_replica_files

IDLE_TIMEOUT_S = 3


@pytest.mark.settings(catalog_members=1, idle_timeout_s=IDLE_TIMEOUT_S)
def test_idle_timeout_of_the_replacement_does_not_exclude_its_node(cluster):
    def generate_body():
        yield content[:1_000_000]
        [peer] = wait_until(lambda: [name for name in ("buffer-1", "buffer-2") if list_replica_files(cluster, name)])
        cluster.kill(peer)
        # No block reaches the survivor's file during these two idle timeouts, so the new replica receives nothing.
        for offset in range(1_000_000, 4_000_000, 50_000):
            yield content[offset:offset + 50_000]
            time.sleep(IDLE_TIMEOUT_S / 30)
        yield content[4_000_000:]

    content = os.urandom(6_000_000)
    cluster.write_file("/slow", generate_body(), endpoint=0)
    assert "retrying to replace a replica" in cluster.read_log("buffer-0")
    cluster.kill("buffer-0")
    assert cluster.read_file("/slow") == content
