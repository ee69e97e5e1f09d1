"""A request with two readings destroys nothing."""

import json

import pytest

from harness import get_json
from test_integrity_fields import put_fields


@pytest.mark.parametrize("name, value, expected_status", [
    ("If-None-Match", "*", 412), ("Content-Range", "bytes 0-2/7", 400)])
def test_empty_header_line_does_not_hide_the_next(shared_cluster, directory, name, value, expected_status):
    shared_cluster.write_file(directory, b"content")
    assert put_fields(shared_cluster, directory, b"new", [(name, ""), (name, value)])[0] == expected_status
    assert shared_cluster.read_file(directory) == b"content"


@pytest.mark.parametrize("keys", [["", "key"], ["first", "second"], [""], ["k" * 256]])
def test_operator_call_refuses_an_unusable_idempotency_key(shared_cluster, directory, keys):
    shared_cluster.write_file(f"{directory}/file", b"")
    status, problem = put_fields(shared_cluster, "/api/admin/set_directory_protected",
                                 json.dumps({"path": directory, "is_protected": True}).encode(),
                                 [("Idempotency-Key", key) for key in keys], method="POST")
    assert status == 400 and "Idempotency-Key" in problem
    assert shared_cluster.delete(f"{directory}/file").ok


def test_bulk_delete_refuses_a_path_that_is_literal_and_encoded(shared_cluster, directory):
    def list_names():
        return [name for name in names if shared_cluster.request("HEAD", f"{directory}/{name}").ok]

    names = ["a b", "a%20b", "a%2520b", "c d"]
    for name in names:
        shared_cluster.write_file(f"{directory}/{name}", b"content")
    paths = [f"{directory}/{name}" for name in ("a%20b", "c%20d", "absent")]
    outcome = get_json(shared_cluster.request("POST", "/api/v1/delete", json={"paths": paths}))
    assert list_names() == ["a b", "a%20b", "a%2520b"]
    assert (outcome["deleted_count"], outcome["not_found"]) == (1, paths[2:])
    failure, = outcome["failed"]
    assert failure["path"] == paths[0] and "ambiguous" in failure["error"]
    shared_cluster.run_fta("rm", "--from-file", "-", input=paths[0])
    assert list_names() == ["a b", "a%2520b"]
