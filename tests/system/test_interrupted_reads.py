"""A response keeps its replica until its end (P4), and one that is cut is not completed from another file (P2)."""

import concurrent.futures
import contextlib
import http.client
import os
import threading

import pytest
import requests

import known_bugs
from harness import check_problem, run_client, wait_until
from http_relay import call_once_at, serve_relay

MIB = 1 << 20


@contextlib.contextmanager
def pause_read_before_last_block(cluster, read):
    """Yields the future of `read`, which continues after the block."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with cluster.arm_fault_point("read.before_confirm", "pause", "buffer") as point:
            future = pool.submit(read)
            point.wait_until_reached()
            yield future


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_unconditional_resume_of_a_replaced_file_is_refused(shared_cluster, directory, is_deleted_first):
    def read_range(text, **options):
        return cluster.get(directory, endpoint=1, headers={"Range": f"bytes={text}", **options.pop("headers", {})},
                           **options)

    cluster = shared_cluster
    cluster.write_file(directory, bytes(4 * MIB))
    with pause_read_before_last_block(cluster, lambda: cluster.get(directory).content) as read:
        if is_deleted_first:
            cluster.delete(directory)
        etag = cluster.put(directory, b"n" * (4 * MIB)).headers["ETag"]
    assert isinstance(read.exception(), requests.RequestException) or len(read.result()) < 4 * MIB
    check_problem(read_range(f"{MIB}-"), 412, "replaced")
    other_token = cluster.create_token("other", "storage.read:/")
    for response in (read_range(f"{MIB}-{2 * MIB}"), read_range(f"{MIB}-{9 * MIB}"), read_range("0-"),
                     read_range(f"{MIB}-", token=other_token), read_range(f"{MIB}-", headers={"If-Range": etag})):
        assert response.status_code == 206


@pytest.mark.parametrize("new_size", [MIB, 4 * MIB])
@pytest.mark.parametrize("program", ["davix-get", "rclone"])
def test_client_does_not_mix_two_versions(shared_cluster, directory, tmp_path, program, new_size):
    old, new = os.urandom(4 * MIB), os.urandom(new_size)
    shared_cluster.write_file(directory, old)
    source = ["copyto", f":webdav:{directory}"] if program == "rclone" else [shared_cluster.endpoints[0] + directory]
    with pause_read_before_last_block(shared_cluster, lambda: run_client(
            shared_cluster, program, *source, tmp_path / "copy", check=False)) as download:
        shared_cluster.write_file(directory, new)
    is_whole_version = (tmp_path / "copy").exists() and (tmp_path / "copy").read_bytes() in (old, new)
    assert is_whole_version or download.result().returncode != 0


@pytest.mark.parametrize("user_agent", [
    "curl/7.88.1", "Wget/1.21.3", "rclone/v1.60.1", "libdavix/0.8.4 neon/0.0.29",
    pytest.param("other", marks=known_bugs.expect_failure("X61: an unknown client's resume after a crash is served"))])
def test_resume_after_a_gateway_crash_does_not_mix_two_versions(shared_cluster, directory, tmp_path, user_agent):
    def download_rest():
        return run_client(cluster, "curl", "-A", user_agent, "-N", "-C", "-", "-o", output_path,
                          cluster.endpoints[0] + directory, check=False)

    cluster, output_path = shared_cluster, tmp_path / "copy"
    cluster.write_file(directory, bytes(4 * MIB))
    with pause_read_before_last_block(cluster, download_rest):
        wait_until(lambda: output_path.exists() and output_path.stat().st_size)
        cluster.kill("buffer-0")
    cluster.up()
    wait_until(lambda: cluster.put(directory, b"n" * (4 * MIB)))
    result = download_rest()
    with known_bugs.check_promise():
        assert result.returncode != 0 and "412" in result.stderr


def test_rclone_does_not_apply_its_ranges_to_a_larger_version(shared_cluster, directory, tmp_path):
    new = os.urandom(5 * MIB)
    shared_cluster.write_file(directory, bytes(4 * MIB))
    with pause_read_before_last_block(shared_cluster, lambda: run_client(
            shared_cluster, "rclone", "copyto", "--multi-thread-cutoff=3M", f":webdav:{directory}", tmp_path / "copy",
            check=False)) as download:
        shared_cluster.write_file(directory, new)
    is_whole_version = (tmp_path / "copy").exists() and (tmp_path / "copy").read_bytes() == new
    assert is_whole_version or download.result().returncode != 0


@pytest.mark.parametrize("source_name, is_listed_again", [
    ("", False), ("/file", False),
    pytest.param("", True, marks=known_bugs.expect_failure("X61: a second listing hides that rclone's is outdated"))])
def test_rclone_does_not_apply_a_listed_size_to_a_larger_version(shared_cluster, directory, tmp_path, source_name,
                                                                 is_listed_again):
    def replace_file(_):
        shared_cluster.write_file(path, new)
        if is_listed_again:
            run_client(shared_cluster, "rclone", "lsf", f":webdav:{directory}")

    def replace_before_read(request):
        with lock:
            replace_once(request)

    lock, path, new = threading.Lock(), f"{directory}/file", os.urandom(5 * MIB)
    replace_once = call_once_at("GET", path, replace_file)
    shared_cluster.write_file(path, bytes(4 * MIB))
    with serve_relay(shared_cluster, replace_before_read) as url:
        run_client(shared_cluster, "rclone", "copy", f"--webdav-url={url}", "--multi-thread-cutoff=1M",
                   f":webdav:{directory}{source_name}", tmp_path)
    is_whole_version = (tmp_path / "file").read_bytes() == new
    with known_bugs.check_promise():
        assert is_whole_version


def test_head_of_rclone_counts_as_a_listing(shared_cluster, directory):
    cluster, path, headers = shared_cluster, f"{directory}/new", {"User-Agent": "rclone/v1.60.1"}
    cluster.write_file(f"{directory}/old", b"content")
    assert cluster.request("PROPFIND", f"{directory}/", headers=headers).status_code == 207
    cluster.write_file(path, b"content")
    assert cluster.request("HEAD", path, headers=headers).ok  # As its http backend does.
    assert cluster.get(path, headers=headers | {"Range": "bytes=0-3"}).content == b"cont"


def test_rclone_does_not_repeat_its_range_after_a_gateway_crash(shared_cluster, directory):
    cluster, headers = shared_cluster, {"User-Agent": "rclone/v1.60.1", "Range": f"bytes=0-{4 * MIB - 1}"}
    cluster.write_file(directory, bytes(4 * MIB))
    with pause_read_before_last_block(cluster, lambda: cluster.get(directory, endpoint=0, headers=headers)):
        cluster.kill("buffer-0")
    cluster.up()
    wait_until(lambda: cluster.put(directory, b"n" * (5 * MIB)))
    check_problem(cluster.get(directory, headers=headers), 412, "replaced")


def test_rclone_repeats_a_complete_range_unless_its_resume_was_refused(shared_cluster, directory):
    def read_range(text):
        return shared_cluster.get(directory, headers={"User-Agent": "rclone/v1.60.1", "Range": f"bytes={text}"})

    def wait_until_closed():
        wait_until(lambda: not shared_cluster.query_catalog(
            "SELECT 1 FROM open_transfers WHERE file_id = (resolve_path(%s)).entry_id", directory))

    for content in (b"old file", b"new file"):
        shared_cluster.write_file(directory, content)
        assert read_range("0-3").content + read_range("4-7").content == content
        wait_until_closed()
    shared_cluster.write_file(directory, b"a larger file")
    for text in ("6-7", "4-7", "0-3"):
        check_problem(read_range(text), 412, "replaced")
    assert read_range("0-5").content + read_range("6-12").content == b"a larger file"


def test_complete_read_restricts_only_its_unconditional_resume(shared_cluster, directory):
    """The gateway cannot tell whether the client has received the bytes."""
    def read_range(text, **headers):
        return cluster.get(directory, headers={"User-Agent": "curl/7.88.1", "Range": f"bytes={text}", **headers})

    cluster = shared_cluster
    cluster.write_file(directory, b"old file")
    file_id, = cluster.query_catalog("SELECT (resolve_path(%s)).entry_id", directory)[0]
    count_rows = "SELECT (SELECT count(*) FROM cut_reads WHERE file_id = %s), count(*) FROM open_transfers" \
                 " WHERE file_id = %s"
    for text, expected_count in [("0-", 1), ("0-", 1), ("1-2", 1), ("4-", 2)]:
        assert read_range(text).ok
        wait_until(lambda: cluster.query_catalog(count_rows, file_id, file_id) == [(expected_count, 0)])
    etag = cluster.put(directory, b"new file").headers["ETag"]
    check_problem(read_range("1-"), 412, "replaced")
    assert [read_range("0-").content, read_range("1-2").content] == [b"new file", b"ew"]
    assert read_range("1-", **{"If-Range": etag}).content == b"ew file"


def test_proxied_ranges_keep_their_replica(cluster):
    cluster.write_file("/file", bytes(64 * MIB))
    cluster.wait_until_archived(["/file"])
    (url,), = cluster.query_catalog("SELECT url FROM public.nodes WHERE role = 'buffer'"
                                    " AND node_id NOT IN (SELECT node_id FROM public.replicas)")
    ranges = ",".join(f"{index * MIB}-{index * MIB + 65535}" for _ in range(8) for index in range(64))
    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        connection.request("GET", "/file", headers={"Authorization": f"Bearer {cluster.admin_token}",
                                                    "Range": f"bytes={ranges}"})
        response = connection.getresponse()
        cluster.release("none", ["/file"])  # Waits for the eviction.
        expected_length = response.length
        assert len(response.read()) == expected_length
    cluster.wait_for_locality(["/file"], ["TAPE"])
