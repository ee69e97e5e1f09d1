"""`fta stage` and `fta release` report the real state of pins after moves and node failures."""

import pytest

from harness import wait_until
from test_cli import run_as_user
from test_cli_outcomes import count_pins, write_files

pytestmark = pytest.mark.settings(catalog_members=1)


def test_release_follows_a_file_to_the_requested_path_of_another(cluster):
    write_files(cluster, "/logs", "1", "2")
    request_id, = cluster.run_fta_json("stage", "/logs")["request_ids"]
    cluster.run_fta("mv", "/logs/2", "/logs/3")
    cluster.run_fta("mv", "/logs/1", "/logs/2")
    assert cluster.run_fta_json("release", "--request", request_id, "/logs") == {"file_count": 2}
    assert count_pins(cluster, request_id) == 0


def take_pinned_file_offline(cluster):
    """Returns the id of the request that pins /file."""
    cluster.evict(write_files(cluster, "", "file"))
    request_id, = cluster.run_fta_json("stage", "/file")["request_ids"]
    node_names = [name for name, in cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id)")]
    cluster.kill(*cluster.get_node_names("tape"))
    cluster.kill(*node_names)
    wait_until(lambda: cluster.get_locality("/file") == "TAPE")
    return request_id


def test_stage_is_retryable_while_a_pinned_file_is_offline(cluster):
    request_id = take_pinned_file_offline(cluster)
    result = cluster.run_fta("stage", "--request", request_id, check=False)
    assert result.returncode == 75 and "it is pinned" in result.stderr, result.stderr


def test_get_without_the_stage_scope_is_retryable_while_a_pinned_file_is_offline(cluster, tmp_path):
    token = cluster.create_token("reader", "storage.read:/")
    take_pinned_file_offline(cluster)
    result = run_as_user(cluster, token, "get", "/file", tmp_path, "--timeout", 5, check=False)
    assert result.returncode == 75 and "is pinned" in result.stderr, result.stderr


def test_get_without_the_stage_scope_is_retryable_while_an_unarchived_file_is_offline(cluster, tmp_path):
    token = cluster.create_token("reader", "storage.read:/")
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/file", b"content")
    cluster.kill(*[name for name, in cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id)")])
    wait_until(lambda: cluster.get_locality("/file") == "UNAVAILABLE")
    result = run_as_user(cluster, token, "get", "/file", tmp_path, "--timeout", 5, check=False)
    assert result.returncode == 75 and "storage.stage" not in result.stderr, result.stderr


def test_path_outside_the_stage_scope_fails_permanently_and_alone(cluster, tmp_path):
    token = cluster.create_token("reader", "storage.read:/", "storage.stage:/own")
    cluster.evict(write_files(cluster, "/own", "file") + write_files(cluster, "/other", "file"))
    for command in (["get", "-r", "/", tmp_path / "first"], ["stage", "/"]):
        result = run_as_user(cluster, token, *command, check=False)
        assert result.returncode == 1 and "/other/file" in result.stderr and "/own" not in result.stderr, result.stderr
    assert (tmp_path / "first/own/file").read_bytes() == b"content"


@pytest.mark.parametrize("has_other_pin", [False, True])
def test_stage_fails_for_a_path_whose_pinned_file_was_replaced(cluster, has_other_pin):
    write_files(cluster, "/data", "kept", "replaced")
    request_id, = cluster.run_fta_json("stage", "/data")["request_ids"]
    write_files(cluster, "/data", "replaced")
    if has_other_pin:
        token = cluster.create_token("other", "storage.read:/", "storage.stage:/")
        run_as_user(cluster, token, "stage", "/data/replaced")
    result = cluster.run_fta("stage", "--request", request_id, check=False)
    assert result.returncode == 1 and "/data/replaced" in result.stderr and "/data/kept" not in result.stderr
