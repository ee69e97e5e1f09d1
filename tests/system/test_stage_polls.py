"""A gateway's cached answer to a stage poll equals one that is read in full."""

import pytest

from harness import check_problem

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.mark.parametrize("absent_count, component_count", [(1000, 1), (15_000, 8)], ids=["cached", "partly-cached"])
def test_each_poll_shows_every_acknowledged_change(cluster, absent_count, component_count):
    paths = [f"/file-{index}" for index in range(6)]
    for path in paths:
        cluster.write_file(path, b"content")
    cluster.evict(paths)
    cluster.run_fta("drive", "down", "--all")
    expected = {f"/{'x' * 250}" * component_count + f"/{index}": "FAILED" for index in range(absent_count)}
    expected |= dict.fromkeys(paths, "SUBMITTED")
    request_id = cluster.stage(list(expected))
    api_path = f"/api/v1/stage/{request_id}"
    for path in paths:
        status = cluster.get_stage_status(request_id)
        assert sorted((file["path"], file["state"]) for file in status["files"]) == sorted(expected.items())
        assert "completedAt" not in status
        assert cluster.post_paths(api_path + "/cancel", [path]).ok
        expected[path] = "CANCELLED"
    status = cluster.get_stage_status(request_id)
    assert "completedAt" in status
    assert status == cluster.get_stage_status(request_id, endpoint=cluster.endpoints[1])

    check_problem(cluster.get(api_path, token=cluster.create_token("other", "storage.stage:/")), 403)
    assert cluster.delete(api_path, endpoint=cluster.endpoints[1]).ok
    check_problem(cluster.get(api_path), 404)
