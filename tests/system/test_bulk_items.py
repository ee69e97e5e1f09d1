"""In every bulk call, over HTTP and on the command line, a bad item fails alone."""

import os

import pytest

from harness import check_problem, get_json, run_fta, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)
MALFORMED_PATHS = ["", "/" + "x" * 5000, "/" + "x" * 256, "/x" * 65, "/nul\0", "/line\n", '\x01"/x"', "relative", "/.."]


@pytest.fixture
def path(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/file", b"content")
    return f"{directory}/file"


def post_json(cluster, operation, body, **options):
    return cluster.request("POST", f"/api/v1/{operation}", json=body, **options)


def count_pins(cluster, request_id):
    return cluster.query_catalog("SELECT count(pin_expires_at_s) FROM stage_files WHERE request_id = %s",
                                 request_id)[0][0]


@pytest.mark.parametrize("item, reported_path", [({"path": text}, text) for text in MALFORMED_PATHS] + [
    ({"path": "/a", "diskLifetime": lifetime}, "/a") for lifetime in ("1h", "\0", "x" + "é" * 40, 60)
] + [({"path": 7}, "7"), ({"path": None}, "null"), ({}, "{}"), ("/a", "/a")], ids=lambda value: repr(value)[:50])
def test_bad_stage_item_fails_alone(shared_cluster, path, item, reported_path):
    request_id = get_json(post_json(shared_cluster, "stage", {"files": [item, {"path": path}, item]}), 201)["requestId"]
    status = wait_until(lambda: "completedAt" in (status := shared_cluster.get_stage_status(request_id)) and status)
    assert sorted((entry["state"], entry["path"], bool(entry.get("error"))) for entry in status["files"]) == [
        ("COMPLETED", path, False), ("FAILED", reported_path, True)]
    assert post_json(shared_cluster, f"stage/{request_id}/cancel", {"paths": [reported_path, path]}).ok
    assert count_pins(shared_cluster, request_id) == 0


def test_bad_repeat_of_a_stage_item_leaves_the_valid_one(shared_cluster, path):
    items = [{"path": path, "diskLifetime": "1h"}, {"path": path}]
    for files in (items, items[::-1]):
        response = post_json(shared_cluster, "stage", {"files": files})
        shared_cluster.wait_until_staged(get_json(response, 201)["requestId"])


@pytest.mark.parametrize("operation", ["archiveinfo", "release", "delete"])
def test_bad_path_of_a_list_fails_alone(shared_cluster, directory, path, operation):
    token = shared_cluster.create_token("user", f"storage.stage:{directory}", f"storage.modify:{directory}")
    request_id = shared_cluster.stage([path], token=token)
    shared_cluster.wait_until_staged(request_id)
    outcome = get_json(post_json(shared_cluster, f"release/{request_id}" if operation == "release" else operation,
                                 {"paths": [*MALFORMED_PATHS, 7, path, "/outside"]}, token=token))
    entries = outcome if operation == "archiveinfo" else outcome["failed"]
    assert [entry["path"] for entry in entries if entry.get("error")] == [*MALFORMED_PATHS, "7", "/outside"]
    assert shared_cluster.get(path).status_code == (404 if operation == "delete" else 200)
    wait_until(lambda: count_pins(shared_cluster, request_id) == (operation == "archiveinfo"))


def test_protected_file_fails_alone(shared_cluster, directory, path):
    protected_path = f"{directory}/protected/file"
    shared_cluster.write_file(protected_path, b"content")
    shared_cluster.run_fta("protect", f"{directory}/protected")
    check_problem(shared_cluster.post_paths("/api/v1/delete", [protected_path]), 403, "protected")
    for _ in range(2):
        outcome = get_json(shared_cluster.post_paths("/api/v1/delete", ["", protected_path, path, "/missing"],
                                                     headers={"Idempotency-Key": directory}))
        assert (outcome["deleted_count"], outcome["not_found"]) == (1, ["/missing"])
        assert [(entry["path"], entry["code"]) for entry in outcome["failed"]] == [
            ("", "invalid_argument"), (protected_path, "protected_directory")]
    assert shared_cluster.read_file(protected_path) == b"content"


@pytest.mark.parametrize("bad_path, is_listed", [("{}/missing", False), ("/outside", False), ("/outside", True),
                                                 ("relative", True)])
def test_commands_process_the_other_paths(shared_cluster, directory, path, bad_path, is_listed):
    def run_command(command):
        result = run_fta(command, *arguments, input=f"{bad_path}\n{path}\n", check=False,
                         env=os.environ | {"BEARER_TOKEN": token, "FTA_ENDPOINT": shared_cluster.endpoints[0]})
        assert result.returncode == 1 and bad_path in result.stderr, result
    token = shared_cluster.create_token("user", f"storage.stage:{directory}", f"storage.modify:{directory}")
    bad_path = bad_path.format(directory)
    arguments = ["--from-file", "-"] if is_listed else [bad_path, path]
    shared_cluster.evict([path])
    run_command("stage")
    assert shared_cluster.get_locality(path) == "DISK_AND_TAPE"
    run_command("release")
    shared_cluster.wait_for_locality([path], ["TAPE"])
    run_command("rm")
    # A delete is permanent, so rm refuses a malformed list.
    assert shared_cluster.request("HEAD", path).status_code == (200 if bad_path == "relative" else 404)


def test_put_stores_the_other_entries_of_a_tree(shared_cluster, directory, tmp_path):
    (tmp_path / "file").write_bytes(b"content")
    (tmp_path / "control\x01").write_bytes(b"content")
    (tmp_path / "empty").mkdir()
    (tmp_path / "dangling").symlink_to("missing")
    os.mkfifo(tmp_path / "pipe")
    result = shared_cluster.run_fta("put", "-r", tmp_path, directory, check=False)
    assert result.returncode == 1
    assert all(text in result.stderr for text in ("control", "dangling", "pipe", "3 of 4 files failed")), result.stderr
    assert shared_cluster.run_fta("ls", directory).stdout.split() == ["empty/", "file"]


def test_get_writes_the_other_directories_of_a_tree(shared_cluster, directory, path, tmp_path):
    shared_cluster.write_file(f"{directory}/taken/file", b"content")
    (tmp_path / "taken").write_bytes(b"local")
    result = shared_cluster.run_fta("get", "-r", directory, tmp_path, check=False)
    assert result.returncode == 1 and "taken" in result.stderr
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == {"file": b"content", "taken": b"local"}


def test_unknown_request_id_fails_alone(shared_cluster, path):
    request_id = shared_cluster.stage([path])
    result = shared_cluster.run_fta("queue", "cancel", "unknown", request_id, check=False)
    assert result.returncode == 1 and "unknown" in result.stderr
    check_problem(shared_cluster.get(f"/api/v1/stage/{request_id}"), 404)


def test_unknown_drive_name_fails_alone(shared_cluster):
    name = shared_cluster.run_fta_json("drive", "ls")[0]["name"]
    result = shared_cluster.run_fta("drive", "down", "unknown", name, check=False)
    assert result.returncode == 1 and 'no drive named "unknown"' in result.stderr
    assert [drive["name"] for drive in shared_cluster.run_fta_json("drive", "ls") if drive["state"] != "up"] == [name]
    shared_cluster.run_fta("drive", "up", name)


def test_bad_names_in_a_long_list_take_few_catalog_calls(cluster):
    def count_calls():
        return cluster.query_catalog("SELECT count(*) FROM request_outcomes")[0][0]

    names = cluster.run_fta_json("tape", "add", "--library=library-0", "--count=1000")
    previous_count = count_calls()
    outcome = get_json(cluster.request("POST", "/api/admin/retire_tapes",
                                       json={"names": [*names[:300], "first", *names[300:], "second"]}))
    assert (outcome["item_count"], [item["name"] for item in outcome["failed"]]) == (1000, ["first", "second"])
    assert {tape["name"] for tape in cluster.run_fta_json("tape", "ls") if tape["state"] == "retired"} == set(names)
    assert count_calls() - previous_count < 100
