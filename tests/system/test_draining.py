"""`drained` means that the node's disk can be wiped, also with uploads in progress."""

import concurrent.futures

import pytest

from harness import get_json

CONTENT = b"content"
pytestmark = pytest.mark.settings(buffer_nodes=4)


def look_up_node(cluster, name):
    nodes = get_json(cluster.request("POST", "/api/admin/list_nodes", json={}))["nodes"]
    return next(node for node in nodes if node["name"] == name)


@pytest.mark.parametrize("fault_point", ["write.before_begin", "write.after_begin"])
def test_node_that_was_drained_gets_no_replica(cluster, fault_point):
    cluster.run_fta("drive", "down", "--all")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with cluster.arm_fault_point(fault_point, "pause", "buffer") as point:
            upload = pool.submit(cluster.write_file, "/file", CONTENT, endpoint=0)
            name = point.wait_until_reached()
            cluster.run_fta("node", "drain", name)
            node = look_up_node(cluster, name)
        upload.result()
    node_ids = [node_id for node_id, in cluster.query_catalog("SELECT node_id FROM public.replicas")]
    assert len(node_ids) == 2
    assert node["is_drained"] == (node["node_id"] not in node_ids)
