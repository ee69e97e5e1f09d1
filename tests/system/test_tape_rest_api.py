"""The WLCG Tape REST API of docs/api.md, on a running cluster."""

import pytest

from harness import check_problem, get_json, wait_until


def post_stage(cluster, files, **options):
    return cluster.request("POST", "/api/v1/stage/", json={"files": files}, **options)


def get_states(cluster, request_id, **options):
    return {entry["path"]: entry["state"] for entry in cluster.get_stage_status(request_id, **options)["files"]}


def write_archived_file(cluster, path):
    cluster.write_file(path, b"content")
    cluster.wait_until_archived([path])
    return path


def test_discovery_needs_no_token_and_names_the_host_that_was_asked(shared_cluster):
    for headers, base in [({}, shared_cluster.endpoints[0]), ({"Host": "archive.test:80"}, "http://archive.test:80")]:
        document = get_json(shared_cluster.get("/.well-known/wlcg-tape-rest-api", token="", headers=headers))
        assert document["sitename"] and document["endpoints"] == [{"uri": base + "/api/v1", "version": "v1"}]


def test_stage_request_life_cycle(cluster):
    paths = [write_archived_file(cluster, f"/{name}") for name in ("kept", "cancelled")]
    cluster.evict(paths)
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/unarchived", b"content")
    cluster.release("none", ["/unarchived"])
    assert cluster.get_locality("/unarchived") == "DISK"

    response = post_stage(cluster, [{"path": path} for path in paths])
    request_id = get_json(response, 201)["requestId"]
    api_path = f"/api/v1/stage/{request_id}"
    assert response.headers["Location"] == cluster.endpoints[0] + api_path
    check_problem(cluster.post_paths(api_path + "/cancel", ["/kept", "/unarchived"]), 400, "/unarchived")
    assert cluster.post_paths(api_path + "/cancel", ["/cancelled"]).status_code == 200
    assert get_states(cluster, request_id, endpoint=1) == {"/kept": "SUBMITTED", "/cancelled": "CANCELLED"}
    assert "completedAt" not in cluster.get_stage_status(request_id)

    cluster.run_fta("drive", "up", "--all")
    cluster.wait_for_locality(["/kept"], ["DISK_AND_TAPE"])
    status = cluster.get_stage_status(request_id)
    assert status["id"] == request_id and status["createdAt"] <= status["startedAt"] <= status["completedAt"]
    assert get_states(cluster, request_id) == {"/kept": "COMPLETED", "/cancelled": "CANCELLED"}
    assert cluster.get_locality("/cancelled") == "TAPE"
    assert cluster.delete(api_path).status_code == 200
    for response in (cluster.get(api_path), cluster.delete(api_path), cluster.post_paths(api_path + "/cancel", [])):
        check_problem(response, 404)


def test_each_entry_gets_its_own_answer_under_its_own_spelling(shared_cluster, directory):
    for name in ("a b", "100%", "a%20b", "a+b"):
        write_archived_file(shared_cluster, f"{directory}/{name}")
    shared_cluster.write_file(f"{directory}/empty", b"")
    shared_cluster.write_file(f"{directory}-other/file", b"x")
    valid_paths = [f"{directory}/{name}" for name in ("/a%20b", "a b", "a%20b", "100%", "a%2520b", "a+b")]
    invalid_paths = [directory, f"{directory}/missing", f"{directory}/../x", "relative", f"{directory}-other/file"]
    paths = valid_paths + invalid_paths + [f"{directory}/empty"]
    token = shared_cluster.create_token("analyst", f"storage.stage:{directory}")

    entries = get_json(shared_cluster.request("POST", "/api/v1/archiveinfo/", json={"paths": paths}, token=token))
    assert [(entry["path"], entry.get("locality"), "error" in entry) for entry in entries] == (
        [(path, "DISK_AND_TAPE", False) for path in valid_paths] + [(path, None, True) for path in invalid_paths]
        + [(paths[-1], "NONE", False)])
    response = post_stage(shared_cluster, [{"path": path} for path in paths * 2], token=token)
    request_id = get_json(response, 201)["requestId"]
    status = wait_until(lambda: "completedAt" in (status := shared_cluster.get_stage_status(request_id)) and status)
    assert sorted((entry["path"], entry["state"], "error" in entry) for entry in status["files"]) == sorted(
        (path, "COMPLETED", False) if path in valid_paths else (path, "FAILED", True) for path in paths)
    assert shared_cluster.request("POST", f"/api/v1/stage/{request_id}/cancel", json={"paths": paths}, token=token).ok


def test_request_belongs_to_its_creator_and_its_scope(shared_cluster, directory):
    path = write_archived_file(shared_cluster, f"{directory}/file")
    owner, other = (shared_cluster.create_token(name, f"storage.stage:{directory}") for name in ("owner", "other"))
    reader = shared_cluster.create_token("owner", "storage.read:/")
    request_id = shared_cluster.stage([path], token=owner)
    for token in (other, reader):
        check_problem(shared_cluster.get(f"/api/v1/stage/{request_id}", token=token), 403)
        check_problem(shared_cluster.delete(f"/api/v1/stage/{request_id}", token=token), 403)
        for api_path in (f"/api/v1/stage/{request_id}/cancel", f"/api/v1/release/{request_id}"):
            check_problem(shared_cluster.post_paths(api_path, [path], token=token), 403)
    check_problem(post_stage(shared_cluster, [{"path": path}], token=reader), 403)
    check_problem(post_stage(shared_cluster, [{"path": "/outside"}], token=owner), 403)
    check_problem(shared_cluster.post_paths("/api/v1/release/none", ["/outside"], token=owner), 403)
    shared_cluster.wait_until_staged(request_id, token=owner)


def test_release_evicts_only_without_the_pins_of_others(shared_cluster, directory):
    path = write_archived_file(shared_cluster, f"{directory}/file")
    token = shared_cluster.create_token("analyst", "storage.stage:/")
    request_ids = [shared_cluster.stage([path], token=token), shared_cluster.stage([path])]
    for request_id in request_ids:
        shared_cluster.wait_until_staged(request_id)
    shared_cluster.release("gfal2-placeholder-id", [path])
    assert shared_cluster.get_locality(path) == "DISK_AND_TAPE"
    shared_cluster.release(request_ids[0], [path], token=token)
    assert shared_cluster.get_locality(path) == "DISK_AND_TAPE"
    shared_cluster.release("gfal2-placeholder-id", [path])
    shared_cluster.wait_for_locality([path], ["TAPE"])


def test_pin_expires_after_disk_lifetime(shared_cluster, directory):
    path = write_archived_file(shared_cluster, f"{directory}/file")
    token = shared_cluster.create_token("analyst", "storage.stage:/")
    response = post_stage(shared_cluster, [{"path": path, "diskLifetime": "PT1S"}], token=token)
    shared_cluster.wait_until_staged(get_json(response, 201)["requestId"])
    wait_until(lambda: shared_cluster.release("none", [path]) or shared_cluster.get_locality(path) == "TAPE")


def test_large_request_is_complete_and_its_repeat_is_the_same_request(shared_cluster, directory):
    paths = [f"{directory}/{index}" for index in range(25_000)]
    write_archived_file(shared_cluster, paths[-1])
    request_id, repeat_id = (shared_cluster.stage(paths, headers={"Idempotency-Key": directory}) for _ in range(2))
    assert repeat_id == request_id
    expected_states = {**dict.fromkeys(paths, "FAILED"), paths[-1]: "COMPLETED"}
    wait_until(lambda: get_states(shared_cluster, request_id) == expected_states)
    assert [entry["path"] for entry in shared_cluster.get_archive_info(paths) if "locality" in entry] == paths[-1:]
    assert shared_cluster.delete(f"/api/v1/stage/{request_id}").status_code == 200
    check_problem(shared_cluster.get(f"/api/v1/stage/{request_id}"), 404)


@pytest.mark.parametrize("operation, body, cause", [
    ("stage", b"", "JSON"), ("stage", b'{"files": [', "JSON"), ("stage", b"[]", "object"), ("stage", b"{}", "files"),
    ("stage", b'{"files": [{"path": 7}]}', "path: expected a string"), ("stage", b'{"files": [{}]}', "files[0]"),
    ("stage", b'{"files": [{"path": "/a\\u0000"}]}', "control"),
    ("stage", b'{"files": [{"path": "a"}]}', "start with /"),
    ("stage", b'{"files": [{"path": "/a", "diskLifetime": "1h"}]}', "ISO 8601"),
    ("archiveinfo", b'{"paths": "/a"}', "array"), ("archiveinfo", b'{"paths": ["\xff"]}', "JSON"),
    ("release/none", b"{}", "paths"), ("delete", b'{"files": ["/a"]}', "paths"), ("delete", b"[" * 1000, "JSON"),
])
def test_malformed_body_is_refused(shared_cluster, operation, body, cause):
    check_problem(shared_cluster.request("POST", f"/api/v1/{operation}", data=body), 400, cause)
