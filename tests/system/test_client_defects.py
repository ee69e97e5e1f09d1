"""Behaviour of other clients that can lose or omit files."""

import concurrent.futures
import time

import pytest
import requests

import known_bugs
from harness import check_problem, run_client, wait_until
from http_relay import serve_relay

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


@pytest.mark.parametrize("scheme", ["http", "dav"])
def test_gfal_cleanup_after_a_refused_upload_keeps_the_file(shared_cluster, directory, tmp_path, scheme):
    cluster, url = shared_cluster, shared_cluster.endpoints[0].replace("http", scheme) + directory
    cluster.write_file(directory, b"previous")
    for content, is_stored, expected in [(bytes(21_000_000), False, b"previous"), (b"new", True, b"new")]:
        (tmp_path / "file").write_bytes(content)
        result = run_client(cluster, "gfal-copy", "-f", "--just-copy", tmp_path / "file", url, check=False)
        assert (result.returncode == 0, cluster.read_file(directory)) == (is_stored, expected)
    run_client(cluster, "gfal-rm", url)
    assert cluster.get(directory).status_code == 404


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("command", ["deletefile {remote}/file", "delete {remote}"])
def test_late_rclone_cleanup_keeps_the_file(shared_cluster, directory, is_replaced, command):
    cluster, path, options = shared_cluster, f"{directory}/file", {"headers": {"User-Agent": "rclone/v1.60.1"}}
    cluster.write_file(path, b"previous")
    check_problem(cluster.put(path, b"new", headers=options["headers"] | {"Digest": "adler32=00000001"}), 400)
    if is_replaced:
        cluster.write_file(path, b"of another writer")
    else:
        cluster.query_catalog("UPDATE failed_replacements SET uptime_s = uptime_s - 100")
    check_problem(cluster.delete(path, **options), 412)
    run_client(cluster, "rclone", "--retries=1", *command.format(remote=f":webdav:{directory}").split())
    assert cluster.get(path).status_code == 404


@pytest.mark.parametrize("fault_point, expected", [("write.after_begin", b"previous"), ("write.after_commit", b"new")])
def test_rclone_cleanup_after_a_gateway_crash_keeps_the_file(shared_cluster, directory, fault_point, expected):
    cluster, options = shared_cluster, {"headers": {"User-Agent": "rclone/v1.60.1"}}
    cluster.write_file(directory, b"previous")
    with cluster.arm_fault_point(fault_point, "crash", node_names=["buffer-1"]):
        with pytest.raises(requests.ConnectionError):
            cluster.write_file(directory, b"new", endpoint=1, **options)
    wait_until(lambda: not cluster.get_node("buffer-1", is_current=True)["pid"])
    cluster.up()
    assert run_client(cluster, "rclone", "deletefile", f":webdav:{directory}", check=False).returncode
    assert wait_until(lambda: cluster.get(directory)).content == expected
    wait_until(lambda: cluster.put(directory, b"next", **options))
    run_client(cluster, "rclone", "deletefile", f":webdav:{directory}")


@pytest.mark.settings(catalog_wait_s=3)
def test_rclone_cleanup_after_an_upload_during_a_catalog_outage_keeps_the_file(cluster):
    options = {"headers": {"User-Agent": "rclone/v1.60.1"}, "endpoint": 0}
    wait_until(lambda: cluster.put("/file", b"previous"))
    cluster.kill("catalog-0")
    time.sleep(2)  # The gateway's list of revocations expires, so it cannot authenticate the upload.
    check_problem(cluster.put("/file", b"new", **options), 504)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        restart = pool.submit(cluster.up)
        status = wait_until(lambda: {cluster.delete("/file", **options).status_code} - {503, 504})
        restart.result()
    assert status == {412} and wait_until(lambda: cluster.get("/file")).content == b"previous"
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM failed_replacements"))
    wait_until(lambda: cluster.put("/file", b"next", **options))
    wait_until(lambda: cluster.request("PROPFIND", "/file", **options).status_code == 404
               or cluster.delete("/file", **options))


def test_rclone_cleanup_after_its_token_expired_keeps_the_file(shared_cluster, directory):
    cluster, options = shared_cluster, {"headers": {"User-Agent": "rclone/v1.60.1"}}
    token = cluster.run_fta("token", "create", "--subject=admin", "--scope=storage.modify:/", "--lifetime=1s").stdout
    token = token.strip()
    wait_until(lambda: cluster.request("HEAD", "/", token=token).status_code == 401)
    for sent_token, expected_status in [(token[:-8] + "A" * 8, 204), (token, 412)]:
        cluster.write_file(directory, b"previous")
        check_problem(cluster.put(directory, b"new", token=sent_token, endpoint=0, **options), 401)
        assert cluster.delete(directory, endpoint=1, **options).status_code == expected_status
    assert cluster.read_file(directory) == b"previous"


def drop_upload(request):
    if request.command == "PUT":
        raise ConnectionError


@known_bugs.expect_failure("X9: rclone moveto deletes its destination before a MOVE that is refused")
def test_refused_rclone_move_keeps_its_destination(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/raw/file", b"source")
    shared_cluster.write_file(f"{directory}/work/file", b"destination")
    token = shared_cluster.create_token("mover", "storage.read:/", f"storage.modify:{directory}/work")
    assert run_client(shared_cluster, "rclone", "moveto", f":webdav:{directory}/raw/file",
                      f":webdav:{directory}/work/file", token=token, check=False).returncode
    with known_bugs.check_promise():
        assert shared_cluster.read_file(f"{directory}/work/file") == b"destination"


@known_bugs.expect_failure("X9: rclone move takes files of the same size for equal, and deletes its source")
def test_rclone_move_stores_a_version_of_the_same_size(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"old")
    (tmp_path / "file").write_bytes(b"new")
    run_client(shared_cluster, "rclone", "move", tmp_path, f":webdav:{directory}")
    with known_bugs.check_promise():
        assert shared_cluster.read_file(f"{directory}/file") == b"new"


@known_bugs.expect_failure("X9: gfal-copy -r exits 0 after a refused upload")
def test_recursive_gfal_upload_fails_if_a_file_is_refused(shared_cluster, directory, tmp_path):
    (tmp_path / "large").write_bytes(bytes(21_000_000))
    result = run_client(shared_cluster, "gfal-copy", "-r", tmp_path, shared_cluster.endpoints[0] + directory,
                        check=False)
    with known_bugs.check_promise():
        assert result.returncode != 0


def fail_upload(cluster, path, tmp_path, **hooks):
    """Lets rclone replace b"previous" with b"new" through a relay with `hooks`, once."""
    cluster.write_file(path, b"previous")
    (tmp_path / "file").write_bytes(b"new")
    with serve_relay(cluster, **hooks) as url:
        assert run_client(cluster, "rclone", "copyto", f"--webdav-url={url}", "--retries=1", "--low-level-retries=1",
                          tmp_path / "file", f":webdav:{path}", check=False).returncode


def test_rclone_cleanup_after_a_lost_response_keeps_the_file(shared_cluster, directory, tmp_path):
    fail_upload(shared_cluster, f"{directory}/file", tmp_path, after_response=drop_upload)
    assert shared_cluster.read_file(f"{directory}/file") == b"new"
    run_client(shared_cluster, "rclone", "deletefile", f":webdav:{directory}/file")
    # This delete follows only a listing of the directory.
    run_client(shared_cluster, "rclone", "copy", tmp_path, f":webdav:{directory}")
    run_client(shared_cluster, "rclone", "delete", f":webdav:{directory}")
    assert shared_cluster.get(f"{directory}/file").status_code == 404


def invalidate_upload_token(request):
    if request.command == "PUT":
        request.headers.replace_header("Authorization", "Bearer invalid")


@pytest.mark.parametrize("hook", [drop_upload, invalidate_upload_token])
def test_rclone_cleanup_after_a_lost_upload_keeps_the_file(shared_cluster, directory, tmp_path, hook):
    fail_upload(shared_cluster, f"{directory}/file", tmp_path, after_head=hook)
    assert shared_cluster.read_file(f"{directory}/file") == b"previous"
    run_client(shared_cluster, "rclone", "deletefile", "--retries=1", f":webdav:{directory}/file")


@known_bugs.expect_failure("X9: rclone sends no MKCOL before an upload to the root of its remote")
def test_rclone_cleanup_after_a_lost_upload_to_the_root_keeps_the_file(shared_cluster, directory, tmp_path):
    fail_upload(shared_cluster, directory, tmp_path, after_head=drop_upload)
    with known_bugs.check_promise():
        assert shared_cluster.read_file(directory) == b"previous"


@known_bugs.expect_failure("X9: a second rclone's listing makes the cleanup of a lost upload look deliberate")
def test_rclone_cleanup_after_a_lost_upload_and_a_second_listing_keeps_the_file(shared_cluster, directory, tmp_path):
    def drop_upload_and_list(request):
        drop_upload(request)
        if request.command == "DELETE":
            run_client(shared_cluster, "rclone", "lsf", f":webdav:{directory}")

    fail_upload(shared_cluster, f"{directory}/file", tmp_path, after_head=drop_upload_and_list)
    status = shared_cluster.get(f"{directory}/file").status_code
    with known_bugs.check_promise():
        assert status != 404


def test_other_rclone_transfers_do_not_end_the_protection_of_a_lost_upload(shared_cluster, directory, tmp_path):
    def copy_and_drop(request):
        if request.command == "PUT":
            run_client(shared_cluster, "rclone", "copy", tmp_path / "other", f":webdav:{directory}")
            run_client(shared_cluster, "rclone", "moveto", f":webdav:{directory}/other", f":webdav:{directory}/moved")
            raise ConnectionError

    (tmp_path / "other").write_bytes(b"other")
    fail_upload(shared_cluster, f"{directory}/file", tmp_path, after_head=copy_and_drop)
    assert [shared_cluster.read_file(f"{directory}/{name}") for name in ("file", "moved")] == [b"previous", b"other"]


@pytest.mark.parametrize("command", ["delete {remote}", "deletefile {remote}/old", "sync {local} {remote}",
                                     "move {remote} {local}", "moveto {remote}/old {local}/old",
                                     "move {remote} {remote}-moved"])
def test_rclone_deletes_after_a_mkcol_without_an_upload(shared_cluster, directory, tmp_path, command):
    for path in (f"{directory}/old", f"{directory}-moved/old"):
        shared_cluster.write_file(path, path.encode())
    for index in range(12):
        (tmp_path / str(index)).write_bytes(b"new")
    run_client(shared_cluster, "rclone", "mkdir", f":webdav:{directory}")
    arguments = command.format(remote=f":webdav:{directory}", local=tmp_path).split()
    run_client(shared_cluster, "rclone", "--retries=1", *arguments)
    assert shared_cluster.get(f"{directory}/old").status_code == 404


@known_bugs.expect_failure("X9: rclone cannot delete in a directory while an upload of the user is always in transit")
def test_rclone_deletes_beside_an_upload_in_transit(shared_cluster, directory):
    def announce_upload(request):
        if request.command == "DELETE":
            shared_cluster.request("MKCOL", directory, headers={"User-Agent": "rclone/v1.60.1"})

    shared_cluster.write_file(f"{directory}/file", b"content")
    with serve_relay(shared_cluster, announce_upload) as url:
        result = run_client(shared_cluster, "rclone", "delete", f"--webdav-url={url}", f":webdav:{directory}",
                            check=False)
    with known_bugs.check_promise():
        assert result.returncode == 0


RECURSIVE_COMMANDS = pytest.mark.parametrize("command", [("gfal-copy", "-r"), ("davix-get", "-r", "2")],
                                             ids=["gfal", "davix"])


def download_tree(cluster, command, directory, output_directory, **options):
    """Returns the exit status, and the contents by name."""
    url = f"{cluster.endpoints[0].replace('http', 'dav')}{directory}/"
    result = run_client(cluster, *command, url, output_directory, check=False, **options)
    return result.returncode, {path.name: path.read_bytes() for path in output_directory.glob("*")}


@pytest.fixture
def offline_cluster(cluster):
    """/data/file is only on tape, and the drives are down. In a shared cluster, a repack could bring it back."""
    cluster.write_file("/data/file", b"content")
    cluster.wait_until_archived(["/data/file"])
    cluster.run_fta("drive", "down", "--all")
    cluster.evict(["/data/file"])
    return cluster


@RECURSIVE_COMMANDS
def test_recursive_download_waits_for_a_recall(offline_cluster, tmp_path, command):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        download = pool.submit(download_tree, offline_cluster, command, "/data", tmp_path / "copy")
        wait_until(lambda: offline_cluster.query_catalog("SELECT 1 FROM recall_jobs"))
        assert offline_cluster.get("/data/file").status_code == 503  # Other clients do not wait.
        assert not concurrent.futures.wait([download], 3).done
        offline_cluster.run_fta("drive", "up", "--all")
    assert download.result() == (0, {"file": b"content"})


def check_recursive_download(cluster, command, directory, tmp_path, name):
    """One silent omission breaks the promise, so a run in which the client fails for another reason is repeated."""
    token = cluster.create_token("reader", "storage.read:/")
    outcomes = (download_tree(cluster, command, directory, tmp_path / str(index), token=token) for index in range(5))
    with known_bugs.check_promise():
        assert all(status != 0 or files == {name: b"content"} for status, files in outcomes)


@known_bugs.expect_failure("X9: without storage.stage, gfal-copy -r and davix-get -r exit 0 without the files on tape")
@RECURSIVE_COMMANDS
def test_recursive_download_that_may_not_recall_fails(offline_cluster, tmp_path, command):
    check_recursive_download(offline_cluster, command, "/data", tmp_path, "file")


@known_bugs.expect_failure("X9: gfal-copy -r renames, and davix-get -r omits, a file whose name needs escaping")
@RECURSIVE_COMMANDS
def test_recursive_download_keeps_an_escaped_name_or_fails(shared_cluster, directory, tmp_path, command):
    shared_cluster.write_file(f"{directory}/with space", b"content")
    check_recursive_download(shared_cluster, command, directory, tmp_path, "with space")
