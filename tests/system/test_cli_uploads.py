"""`fta put` stores one state of each file, and reports only what it knows."""

import mmap
import time

import pytest

from http_relay import call_once_at, run_relay

pytestmark = pytest.mark.settings(catalog_members=1)
LARGE_BYTES = 48 << 20  # Exceeds the buffers of a connection.


def test_file_that_is_written_after_the_scan_is_stored_whole(shared_cluster, directory, tmp_path):
    (tmp_path / "a").write_bytes(b"first")
    (tmp_path / "z").touch()
    hook = call_once_at("PUT", "/a", lambda _: (tmp_path / "z").write_bytes(b"content"))
    with run_relay(shared_cluster, hook) as run_fta:
        assert run_fta("put", "-r", "-j", 1, tmp_path, directory).returncode == 0
    assert shared_cluster.read_file(f"{directory}/z") == b"content"


def test_file_that_changes_through_a_mapping_is_not_stored(shared_cluster, directory, tmp_path):
    def fill_mapping(byte):
        mapping[:] = byte * LARGE_BYTES

    with open(tmp_path / "file", "w+b") as file:
        file.truncate(LARGE_BYTES)
        mapping = mmap.mmap(file.fileno(), LARGE_BYTES)
    fill_mapping(b"a")
    with mapping, run_relay(shared_cluster, call_once_at("PUT", "", lambda request: (
            setattr(request, "body", request.rfile.read(1)), fill_mapping(b"b")))) as run_fta:
        result = run_fta("put", file.name, directory)
    assert result.returncode == 1 and "changed during the upload" in result.stderr
    assert shared_cluster.get(directory).status_code == 404


def test_upload_whose_response_was_lost_is_not_denied(shared_cluster, directory, tmp_path):
    def change_file_and_disconnect(_):
        (tmp_path / "file").write_bytes(b"longer content")
        raise ConnectionError

    (tmp_path / "file").write_bytes(b"content")
    with run_relay(shared_cluster, after_response=call_once_at("PUT", "", change_file_and_disconnect)) as run_fta:
        result = run_fta("put", tmp_path / "file", directory)
    assert shared_cluster.read_file(directory) == b"content"
    assert result.returncode == 1 and "may have stored" in result.stderr


@pytest.mark.parametrize("is_recursive", [True, False])
def test_identical_file_that_commits_during_a_rerun_is_skipped(shared_cluster, directory, tmp_path, is_recursive):
    (tmp_path / "file").write_bytes(b"content")
    shared_cluster.write_file(f"{directory}/other", b"other")
    hook = call_once_at("PUT", "", lambda _: shared_cluster.write_file(f"{directory}/file", b"content"))
    with run_relay(shared_cluster, hook) as run_fta:
        result = run_fta("put", "--wait-archived", *(["-r", tmp_path] if is_recursive else [tmp_path / "file"]),
                         directory)
    assert result.returncode == 0 and "skipped 1 identical file" in result.stdout


def test_timeout_counts_from_the_last_progress(shared_cluster, directory, tmp_path):
    def read_slowly_and_disconnect(request):
        for _ in range(20):
            request.rfile.read(1 << 20)
            time.sleep(0.1)
        raise ConnectionError

    (tmp_path / "file").write_bytes(bytes(LARGE_BYTES))
    with run_relay(shared_cluster, call_once_at("PUT", "", read_slowly_and_disconnect)) as run_fta:
        result = run_fta("put", "--timeout", "1s", tmp_path / "file", directory)
    assert result.returncode == 0, result.stderr


def test_wait_for_tape_follows_the_uploaded_file(cluster, tmp_path):
    def swap_files(_):
        cluster.run_fta("mv", "/file", "/moved")
        cluster.run_fta("mv", "/archived", "/file")

    cluster.write_file("/archived", b"old")
    cluster.wait_until_archived(["/archived"])
    cluster.kill(*cluster.get_node_names("tape"))
    (tmp_path / "file").write_bytes(b"new")
    with run_relay(cluster, call_once_at("POST", "/archiveinfo", swap_files)) as run_fta:
        result = run_fta("put", "--wait-archived", tmp_path / "file", "/file")
    assert result.returncode == 1 and "moved" in result.stderr
