"""A repeat under one Idempotency-Key gets the first outcome, and confirms nothing else."""

import zlib

import pytest

from harness import check_problem, get_json, wait_until


def test_operator_call_is_executed_once(shared_cluster, directory):
    def set_protected(is_protected, **options):
        get_json(shared_cluster.request("POST", "/api/admin/set_directory_protected",
                                        json={"path": directory, "is_protected": is_protected}, **options))

    shared_cluster.write_file(f"{directory}/file", b"content")
    set_protected(False, headers={"Idempotency-Key": directory})
    set_protected(True)
    set_protected(False, headers={"Idempotency-Key": directory}, endpoint=1)
    check_problem(shared_cluster.delete(f"{directory}/file"), 403, "protected")


def test_stage_release_and_delete_are_executed_once(shared_cluster, directory):
    cluster, key = shared_cluster, {"Idempotency-Key": directory}
    cluster.write_file(directory, b"content")
    cluster.release("none", [directory], headers=key)
    request_id = cluster.stage([directory], headers=key)
    cluster.wait_until_staged(request_id)
    cluster.release("none", [directory], headers=key)
    assert [request["pinned_count"] for request in cluster.run_fta_json("requests")
            if request["request_id"] == request_id] == [1]
    for _ in range(2):
        get_json(cluster.delete(f"/api/v1/stage/{request_id}", headers=key))
    assert cluster.stage([directory], headers=key) == request_id
    check_problem(cluster.get(f"/api/v1/stage/{request_id}"), 404)


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("suffix", [bytes([1, 0, 1]), b"longer", b""], ids=["same_adler32", "longer", "shorter"])
def test_key_does_not_confirm_other_content(shared_cluster, directory, suffix, is_chunked):
    def put_content(content):
        return shared_cluster.put(directory, iter([content]) if is_chunked else content,
                                  headers={"Idempotency-Key": directory})

    first = b"data" + bytes([0, 2, 0])
    assert zlib.adler32(first) == zlib.adler32(b"data" + bytes([1, 0, 1]))
    assert put_content(first).status_code == 201
    check_problem(put_content(b"data" + suffix), 400, "Idempotency-Key")
    assert put_content(first).status_code == 201
    assert shared_cluster.read_file(directory) == first


@pytest.mark.parametrize("method, condition", [
    ("PUT", {"If-None-Match": "*"}), ("MOVE", {"Overwrite": "F"}), ("DELETE", {"Depth": "infinity"})])
def test_key_covers_the_conditions(shared_cluster, directory, method, condition):
    for name in ("source", "destination"):
        shared_cluster.write_file(f"{directory}/{name}", b"content")
    headers = {"Idempotency-Key": directory, "Destination": f"{directory}/destination"}
    assert shared_cluster.request(method, f"{directory}/source", headers=headers).ok
    response = shared_cluster.request(method, f"{directory}/source", headers=headers | condition)
    check_problem(response, 400, "Idempotency-Key")


def test_stage_repeat_adds_its_spelling_and_lifetime(shared_cluster, directory):
    shared_cluster.write_file(directory, b"content")
    for path, lifetime in [(directory, "PT10M"), ("/" + directory, "PT10H")]:
        request_id = get_json(shared_cluster.request(
            "POST", "/api/v1/stage", json={"files": [{"path": path, "diskLifetime": lifetime}]},
            headers={"Idempotency-Key": directory}), 201)["requestId"]
        shared_cluster.wait_until_staged(request_id)
    assert {file["path"] for file in shared_cluster.get_stage_status(request_id)["files"]} == {directory, path}
    assert shared_cluster.query_catalog(
        "SELECT pin_expires_at_s > 36000 FROM public.stage_files WHERE request_id = %s", request_id) == [(True,)]


def test_stage_repeat_with_a_longer_lifetime_renews_an_expired_pin(shared_cluster, directory):
    def stage_file(path, lifetime):
        request_id = get_json(shared_cluster.request(
            "POST", "/api/v1/stage", json={"files": [{"path": path, "diskLifetime": lifetime}]},
            headers={"Idempotency-Key": directory}), 201)["requestId"]
        shared_cluster.wait_until_staged(request_id)
        return request_id

    def count_pins():
        return shared_cluster.query_catalog(
            "SELECT count(pin_expires_at_s) FROM public.stage_files WHERE request_id = %s", request_id)[0][0]

    shared_cluster.write_file(directory, b"content")
    request_id = stage_file(directory, "PT1S")
    wait_until(lambda: count_pins() == 0)
    assert stage_file(directory, "PT1S") == request_id and count_pins() == 0  # An exact repeat changes nothing.
    assert stage_file("/" + directory, "PT10H") == request_id and count_pins() == 1
    files = shared_cluster.get_stage_status(request_id)["files"]
    assert {file["path"] for file in files} == {directory, "/" + directory}
