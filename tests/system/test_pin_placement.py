"""Pins of cached files leave each node the floors of the other classes."""

import re

import pytest

from harness import wait_until
from test_buffer_recovery import check_contents, write_files

pytestmark = pytest.mark.settings(catalog_members=1, buffer_capacity_bytes="20MB")
INGEST_FLOOR_BYTES = 12_000_000
FILE_BYTES = 1_000_000


def get_gauges(cluster, name):
    return [float(re.search(rf"^fta_buffer_node_{name} (\S+)", cluster.get("/metrics", endpoint=url).text, re.M)[1])
            for url in cluster.endpoints]


@pytest.mark.parametrize("needs_copies", [False, True], ids=["spare_replicas", "new_replicas"])
def test_pins_of_cached_files_leave_the_ingest_floor(cluster, needs_copies):
    if needs_copies:
        cluster.kill("buffer-2")
    contents = {}
    for index in range(2):
        contents |= write_files(cluster, f"/{index}", 9, size=FILE_BYTES, endpoint=0)
        cluster.wait_until_archived(list(contents))
    cluster.up()
    cluster.run_fta("drive", "down", "--all")
    cluster.wait_until_staged(cluster.stage(list(contents)))
    wait_until(lambda: sum(get_gauges(cluster, "recall_bytes")) == len(contents) * FILE_BYTES
               and min(get_gauges(cluster, "ingest_available_bytes")) >= INGEST_FLOOR_BYTES, 30, "the ingest floors")

    assert len(cluster.fill_buffer(bytes(FILE_BYTES))) >= INGEST_FLOOR_BYTES // FILE_BYTES
    check_contents(cluster, contents)
    cluster.check_audit()
