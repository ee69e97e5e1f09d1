"""Status 0 means that all that was asked for was done, to the files that were meant."""

import os
import subprocess

import pytest

from harness import BIN_DIRECTORY, check_problem, get_json, run_fta, wait_until
from http_relay import call_once_at, run_relay
from test_cli import list_names, run_as_user

pytestmark = pytest.mark.settings(catalog_members=1)


def write_files(cluster, directory, *names):
    paths = [f"{directory}/{name}" for name in names]
    for path in paths:
        cluster.write_file(path, b"content")
    return paths


def count_pins(cluster, request_id):
    return sum(row["pinned_count"] for row in cluster.run_fta_json("requests") if row["request_id"] == request_id)


def build_command(cluster, *arguments):
    return [BIN_DIRECTORY / "fta", *arguments, "--dir", cluster.directory]


def test_remove_reads_standard_input_from_its_offset(shared_cluster, directory, tmp_path):
    paths = write_files(shared_cluster, directory, "kept", "deleted")
    (tmp_path / "list").write_text("\n".join(paths))
    with open(tmp_path / "list", "rb", buffering=0) as stream:
        stream.readline()
        shared_cluster.run_fta("rm", "--from-file", "-", stdin=stream)
    assert list_names(shared_cluster, directory) == ["kept"]


def test_partly_removed_request_is_not_reported_as_complete(shared_cluster, directory):
    request_id = shared_cluster.stage(write_files(shared_cluster, directory, "a", "b"))
    shared_cluster.wait_until_staged(request_id)
    get_json(shared_cluster.request("POST", "/api/admin/delete_stage_request",
                                    json={"request_id": request_id, "limit": 1}))
    check_problem(shared_cluster.get(f"/api/v1/stage/{request_id}"), 404)
    assert shared_cluster.run_fta("stage", "--request", request_id, check=False).returncode == 1
    shared_cluster.run_fta("release", "--request", request_id)
    assert count_pins(shared_cluster, request_id) == 0


def test_stage_fails_for_a_file_that_left_the_disk_again(shared_cluster, directory):
    def evict_staged_file(_):
        wait_until(lambda: shared_cluster.get_locality(path) == "DISK_AND_TAPE")
        shared_cluster.evict([path])

    path, = write_files(shared_cluster, directory, "file")
    shared_cluster.evict([path])
    with run_relay(shared_cluster, after_response=call_once_at("POST", "/stage", evict_staged_file)) as run_relayed:
        result = run_relayed("stage", path)
    assert result.returncode == 1 and "no longer on disk" in result.stderr


@pytest.mark.parametrize("command", ["get", "stage", "ls", "du"])
def test_directory_that_moves_during_the_listing_is_reported(shared_cluster, directory, tmp_path, command):
    write_files(shared_cluster, directory, "old/file")
    arguments = {"get": ["-r", directory, tmp_path], "ls": ["-R", directory]}.get(command, [directory])
    hook = call_once_at("POST", "/usage" if command == "du" else "/list",
                        lambda _: shared_cluster.run_fta("mv", f"{directory}/old", f"{directory}/new"))
    with run_relay(shared_cluster, after_response=hook) as run_relayed:
        result = run_relayed(command, *arguments)
    assert result.returncode == 75 and f"{directory}/old was deleted or moved" in result.stderr


def test_get_downloads_a_file_that_an_empty_one_replaced(shared_cluster, directory, tmp_path):
    path, = write_files(shared_cluster, directory, "file")
    shared_cluster.evict([path])
    (tmp_path / "file").write_bytes(b"unrelated")
    hook = call_once_at("POST", "/stage", lambda _: shared_cluster.write_file(path, b""))
    with run_relay(shared_cluster, hook) as run_relayed:
        assert run_relayed("get", path, tmp_path).returncode == 0
    assert {entry.name: entry.read_bytes() for entry in tmp_path.iterdir()} == {"file": b""}


def test_get_without_stage_scope_downloads_what_is_on_disk(shared_cluster, directory, tmp_path):
    paths = write_files(shared_cluster, directory, "offline", "online")
    shared_cluster.evict(paths[:1])
    token = shared_cluster.create_token("reader", "storage.read:/")
    result = run_as_user(shared_cluster, token, "get", "-r", directory, tmp_path, check=False)
    assert result.returncode == 1 and paths[0] in result.stderr and os.listdir(tmp_path) == ["online"]


def test_get_ends_the_request_of_a_killed_run(cluster, tmp_path):
    cluster.evict(write_files(cluster, "/data", "file"))
    cluster.kill(*cluster.get_node_names("tape"))
    with subprocess.Popen(build_command(cluster, "get", "-r", "/data", tmp_path), stderr=subprocess.PIPE) as process:
        first_line = process.stderr.readline()
        process.kill()
    assert b"recalling" in first_line
    cluster.up().run_fta("get", "-r", "/data", tmp_path)
    assert cluster.run_fta_json("requests") == [] and os.listdir(tmp_path) == ["file"]


def test_no_file_takes_the_descriptor_of_a_closed_stream(shared_cluster, tmp_path):
    os.mkfifo(tmp_path / "list")
    command = build_command(shared_cluster, "rm", "--from-file", tmp_path / "list")
    with subprocess.Popen(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *command]) as process:
        with open(tmp_path / "list", "w"):
            targets = [os.path.realpath(f"/proc/{process.pid}/fd/{descriptor}") for descriptor in range(3)]
    assert targets == [os.devnull] * 3


def test_output_on_a_full_disk_gives_status_1(shared_cluster, directory, tmp_path):
    write_files(shared_cluster, directory, "other")
    (tmp_path / "a").symlink_to("missing")
    (tmp_path / "b").write_bytes(b"content")
    with open("/dev/full", "w") as output:
        put = subprocess.run(build_command(shared_cluster, "put", "-r", "-j1", tmp_path, directory), stderr=output)
        stage = subprocess.run(build_command(shared_cluster, "stage", "--no-wait", directory), stdout=output)
    assert (put.returncode, stage.returncode) == (1, 1)
    assert shared_cluster.read_file(f"{directory}/b") == b"content"


def test_release_reports_listed_paths_that_are_no_files(shared_cluster, directory):
    paths = [*write_files(shared_cluster, directory, "file"), directory, f"{directory}/missing"]
    result = shared_cluster.run_fta("release", "--from-file", "-", input="\n".join(paths), check=False)
    assert (result.returncode, result.stdout) == (1, "Released 1 file\n")


def test_release_follows_a_moved_file(shared_cluster, directory):
    staged, _ = write_files(shared_cluster, directory, "old/staged", "old/other")
    request_id, = shared_cluster.run_fta_json("stage", staged)["request_ids"]
    shared_cluster.run_fta("mv", f"{directory}/old", f"{directory}/new")
    assert shared_cluster.run_fta_json("release", "--request", request_id, directory) == {"file_count": 1}
    assert count_pins(shared_cluster, request_id) == 0
    assert shared_cluster.run_fta("release", "--request", request_id, f"{directory}/new/other", check=False).returncode


def test_empty_list_name_ends_no_request(shared_cluster, directory):
    request_id, = shared_cluster.run_fta_json("stage", *write_files(shared_cluster, directory, "file"))["request_ids"]
    assert shared_cluster.run_fta("release", "--request", request_id, "--from-file", "", check=False).returncode == 2
    assert count_pins(shared_cluster, request_id) == 1


def test_release_under_an_ended_request_keeps_other_pins(shared_cluster, directory):
    paths = write_files(shared_cluster, directory, "file")
    (ended_id,), (other_id,) = (shared_cluster.run_fta_json("stage", *paths)["request_ids"] for _ in range(2))
    shared_cluster.run_fta("release", "--request", ended_id)
    response = shared_cluster.post_paths(f"/api/v1/release/{ended_id}", paths)
    assert count_pins(shared_cluster, other_id) == 1
    assert [item["code"] for item in get_json(response)["failed"]] == ["not_found"]
    assert shared_cluster.run_fta("release", "--request", ended_id, directory, check=False).returncode == 1


def test_release_under_a_mistyped_request_id_keeps_other_pins(shared_cluster, directory):
    paths = write_files(shared_cluster, directory, "file")
    (request_id,), (other_id,) = (shared_cluster.run_fta_json("stage", *paths)["request_ids"] for _ in range(2))
    for mistyped_id in (request_id[:-1], request_id + "\r"):
        result = shared_cluster.run_fta("release", "--request", mistyped_id, *paths, check=False)
        assert result.returncode != 0 and "32 hexadecimal digits" in result.stderr
    shared_cluster.release(request_id.upper(), paths)
    assert count_pins(shared_cluster, other_id) == 1
    assert count_pins(shared_cluster, request_id) == 0


def test_audit_leaves_a_paused_gateway(cluster):
    cluster.pause("buffer-0")
    environment = {"FTA_ENDPOINT": cluster.endpoints[0], "BEARER_TOKEN": cluster.admin_token}
    assert run_fta("audit", "--timeout", "1s", env=environment, check=False, timeout_s=30).returncode == 75


def test_get_writes_through_a_link_and_keeps_the_mode(shared_cluster, directory, tmp_path):
    path, = write_files(shared_cluster, directory, "file")
    (tmp_path / "target").touch(0o600)
    (tmp_path / "link").symlink_to("target")
    shared_cluster.run_fta("get", path, tmp_path / "link")
    assert (tmp_path / "link").is_symlink() and (tmp_path / "target").read_bytes() == b"content"
    assert (tmp_path / "target").stat().st_mode & 0o777 == 0o600


def test_stage_ends_for_a_request_with_two_spellings(shared_cluster, directory):
    write_files(shared_cluster, directory, "a b")
    body = {"files": [{"path": f"{directory}/{name}"} for name in ("a b", "a%20b")]}
    request_id = get_json(shared_cluster.request("POST", "/api/v1/stage", json=body), 201)["requestId"]
    shared_cluster.run_fta("stage", "--request", request_id, "--timeout", "20s")


def test_remove_deletes_a_path_below_a_refused_one(shared_cluster, directory):
    write_files(shared_cluster, directory, "kept", "own/file")
    token = shared_cluster.create_token("user", f"storage.modify:{directory}/own")
    assert run_as_user(shared_cluster, token, "rm", "-ry", directory, f"{directory}/own", check=False).returncode == 1
    assert list_names(shared_cluster, directory) == ["kept"]


def test_timeout_bounds_each_attempt(cluster):
    cluster.kill(*cluster.get_node_names("catalog"))
    assert cluster.run_fta("rm", "/file", "--timeout", "1s", check=False, timeout_s=28).returncode == 75


def test_stat_shows_a_directory_above_the_scope(shared_cluster, directory):
    write_files(shared_cluster, directory, "file")
    token = shared_cluster.create_token("user", f"storage.read:{directory}/file/below")
    assert [run_as_user(shared_cluster, token, *arguments, check=False).returncode
            for arguments in [("stat", directory), ("ls", directory), ("stat", f"{directory}/file")]] == [0, 1, 1]
