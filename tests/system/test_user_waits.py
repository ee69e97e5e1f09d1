"""What users see while they wait, and the drain of pinned files. Another client writes and reads throughout."""

import concurrent.futures
import itertools
import json
import os
import re
import threading
from xml.etree import ElementTree

import pytest

from harness import run_fta, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.fixture(autouse=True)
def apply_load(cluster):
    def write_and_read():
        for index in itertools.count():
            cluster.write_file(f"/load/{index}", b"load")
            assert cluster.read_file(f"/load/{index}") == b"load"
            if stop.wait(0.2):
                return

    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(write_and_read)
        yield
        stop.set()
        future.result()


def run_as_user(cluster, token, *arguments, **options):
    environment = {**os.environ, "FTA_ENDPOINT": cluster.endpoints[0], "BEARER_TOKEN": token}
    return run_fta(*arguments, env=environment, **options)


@pytest.mark.settings(buffer_capacity_bytes="100MB")
def test_stage_beyond_the_pin_limit_names_its_reason_and_leaves_get_working(cluster, tmp_path):
    def list_requests(user_token):
        return json.loads(run_as_user(cluster, user_token, "requests", "--json").stdout)

    def reports_pin_limit():
        result = run_as_user(cluster, token, "stage", "--request", request_id, "--timeout", "3", check=False)
        return re.search(r"waiting for \d+ files \([\d.]+ MB\); /data/large/\d+: .*release files", result.stderr)

    content = os.urandom(4_000_000)
    paths = [f"/data/large/{index}" for index in range(35)]
    for path in paths + ["/data/single"]:
        wait_until(lambda: cluster.put(path, content).ok)
    cluster.evict(paths + ["/data/single"])
    token = cluster.create_token("analyst", "storage.stage:/data", "storage.read:/data")
    request_id = cluster.stage(paths, token=token)
    wait_until(reports_pin_limit)

    run_as_user(cluster, token, "get", "/data/single", tmp_path / "single", "--timeout", "60")
    assert (tmp_path / "single").read_bytes() == content

    [row] = list_requests(token)
    assert row["request_id"] == request_id and row["waiting_count"] > 0
    assert row["waiting_bytes"] + row["pinned_bytes"] == len(paths) * len(content)
    path = next(file["path"] for file in cluster.get_stage_status(request_id)["files"] if file["state"] != "COMPLETED")
    assert json.loads(run_as_user(cluster, token, "explain", path, "--json").stdout)[0]["job"] in ("recall", "pin")

    operator_token = cluster.create_token("operator", "fta.admin")
    assert json.loads(run_as_user(cluster, operator_token, "explain", path, "--json").stdout)

    other_token = cluster.create_token("other", "storage.stage:/other")
    assert list_requests(other_token) == []
    assert cluster.request("POST", "/api/files/requests", token=other_token, json={"user": "analyst"}).json() == []
    assert cluster.request("POST", "/api/files/explain", token=other_token, json={"path": path}).status_code == 403


@pytest.mark.settings(drive_rate_bytes_per_s="500kB")
def test_get_shows_bytes_and_an_estimate(cluster, tmp_path):
    cluster.write_file("/slow", os.urandom(3_000_000))
    cluster.evict(["/slow"])
    assert re.search(r"waiting for 1 file \(3.00 MB\), about [\d.]+ s left; /slow: .*tape ",
                     cluster.run_fta("get", "/slow", tmp_path / "slow").stderr)


def test_drain_moves_pinned_files_without_a_drive(cluster):
    def get_state():
        return next(node["state"] for node in cluster.run_fta_json("node", "ls") if node["name"] == node_name)

    paths = [f"/pinned/{index}" for index in range(12)]
    for path in paths:
        cluster.write_file(path, path.encode())
    cluster.evict(paths)
    cluster.wait_until_staged(cluster.stage(paths))
    [[node_name]] = cluster.query_catalog(
        "SELECT name FROM stage_files JOIN replicas USING (file_id) JOIN nodes USING (node_id) LIMIT 1")
    for tape in {copy["tape"] for path in paths for copy in cluster.run_fta_json("stat", path)["tape_copies"]}:
        cluster.run_fta("tape", "disable", tape)
    cluster.run_fta("node", "drain", node_name)
    wait_until(lambda: get_state() == "drained")
    assert [row["pinned_count"] for row in cluster.run_fta_json("queue", "requests")] == [len(paths)]
    assert [cluster.read_file(path) for path in paths] == [path.encode() for path in paths]


def test_recursive_listing_by_locality_and_quota_properties(cluster):
    def list_paths(*options):
        return cluster.run_fta("ls", "-R", *options, "/tree").stdout.split()

    for path in ("/tree/a", "/tree/sub/b", "/tree/sub/c"):
        cluster.write_file(path, bytes(100_000))
    cluster.wait_until_archived(["/tree/a", "/tree/sub/c"])
    cluster.evict(["/tree/sub/b"])
    assert list_paths() == ["/tree/a", "/tree/sub/", "/tree/sub/b", "/tree/sub/c"]
    assert list_paths("--locality", "tape") == ["/tree/sub/b"]
    assert list_paths("--locality", "DISK,DISK_AND_TAPE") == ["/tree/a", "/tree/sub/c"]

    # Rucio sends no body, and reads the properties of the first response.
    properties = ElementTree.fromstring(cluster.request("PROPFIND", "/tree", headers={"Depth": "0"}).content)[0][1][0]
    assert 300_000 <= int(properties.find("{DAV:}quota-used-bytes").text) < 310_000
    capacity_bytes = sum(tape["capacity_bytes"] for tape in cluster.run_fta_json("tape", "ls")) / 2
    assert 0.9 * capacity_bytes < int(properties.find("{DAV:}quota-available-bytes").text) < capacity_bytes - 300_000
