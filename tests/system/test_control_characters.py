"""A new path cannot have a C1 control character, and a stored one that has it stays usable."""

import json
import urllib.parse

import pytest

from harness import check_problem

NAME = "/csi\u009b"


@pytest.mark.settings(catalog_members=1, third_party_copy_hosts="127.0.0.1")
def test_c1_control_is_refused_only_in_new_paths(cluster):
    def move(source, destination):
        return cluster.request("MOVE", source, headers={"Destination": urllib.parse.quote(destination)})

    cluster.write_file("/no-break\u00a0space/file", b"content")
    for response in [cluster.put(NAME, b"content"), cluster.request("MKCOL", NAME), move("/no-break\u00a0space", NAME),
                     cluster.request("COPY", NAME, headers={"Source": cluster.endpoints[1] + "/healthz"})]:
        check_problem(response, 400, "control character")
    # Earlier releases stored such names.
    cluster.query_catalog("SELECT call_operation('move_entry', %s)", json.dumps([
        {"identity": {"user": "admin", "key": "key", "is_client_key": False}, "source": "/no-break\u00a0space",
         "destination": NAME, "may_replace": False}]))
    assert cluster.read_file(f"{NAME}/file") == b"content"
    assert cluster.get_locality(f"{NAME}/file")
    assert move(f"{NAME}/file", "/file").ok and cluster.delete(NAME).ok
