"""Behaviour of other clients that can lose or omit files."""

import pytest

import known_bugs
from harness import run_client

pytestmark = pytest.mark.settings(catalog_members=1, buffer_capacity_bytes="20MB")


@pytest.mark.parametrize("program", ["rclone", pytest.param("gfal-copy", marks=known_bugs.expect_failure(
    "X9: gfal-copy -f deletes the previous version before its upload"))])
def test_refused_upload_keeps_the_previous_version(shared_cluster, directory, tmp_path, program):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"previous")
    (tmp_path / "large").write_bytes(bytes(21_000_000))
    option, destination = ("copyto", ":webdav:") if program == "rclone" else ("-f", shared_cluster.endpoints[0])
    assert run_client(shared_cluster, program, option, tmp_path / "large", destination + path, check=False).returncode
    with known_bugs.check_promise():
        assert shared_cluster.read_file(path) == b"previous"
    shared_cluster.write_file(path, b"next")
    run_client(shared_cluster, "rclone", "deletefile", f":webdav:{path}")
    assert shared_cluster.get(path).status_code == 404


@known_bugs.expect_failure("X9: gfal-copy -r and davix-get -r exit 0 without some files")
@pytest.mark.parametrize("name", ["on-tape", "with space"])
@pytest.mark.parametrize("command", [("gfal-copy", "-r"), ("davix-get", "-r", "2")], ids=["gfal", "davix"])
def test_recursive_download_is_complete_or_fails(shared_cluster, directory, tmp_path, command, name):
    shared_cluster.write_file(f"{directory}/{name}", b"content")
    if name == "on-tape":
        shared_cluster.evict([f"{directory}/{name}"])
    url = f"{shared_cluster.endpoints[0].replace('http', 'dav')}{directory}/"
    result = run_client(shared_cluster, *command, url, tmp_path / "copy", check=False,
                        token=shared_cluster.create_token("reader", "storage.read:/"))
    files = {path.name: path.read_bytes() for path in tmp_path.glob("copy/*")}
    with known_bugs.check_promise():
        assert result.returncode != 0 or files == {name: b"content"}
