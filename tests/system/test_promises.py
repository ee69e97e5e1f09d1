"""P1 to P5 on the running cluster."""

import concurrent.futures
import contextlib
import http.client
import random
import socket
import urllib.parse

import pytest
import requests
from harness import check_problem, wait_until

MEGABYTE = 1_000_000


def write_files(cluster, directory, count, size):
    contents = {f"{directory}/{index}": random.randbytes(size) for index in range(count)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    return contents


def get_tape_file_bytes(cluster):
    return sum(path.stat().st_size for library in cluster.library_directories for path in library.glob("*.tape"))


def count_files_containing(directories, fragment):
    count = 0
    for path in (path for directory in directories for path in directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            count += fragment in path.read_bytes()
    return count


def get_buffer_directories(cluster):
    return [cluster.get_data_directory(name) for name in cluster.get_node_names("buffer")]


def wait_until_reclaimed(cluster, content):
    """Waits until no disk and no tape holds the start of `content`, and the catalog agrees."""
    wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["oldest_delete_age_s"] is None)
    directories = get_buffer_directories(cluster) + cluster.library_directories
    wait_until(lambda: count_files_containing(directories, content[:64]) == 0)
    assert cluster.run_fta_json("status")["tape"]["dead_bytes"] == 0
    cluster.check_audit()


def send_request_head(cluster, method, path, **headers):
    """Returns a connection whose small receive buffer keeps most of a response on the server."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.endpoints[0]).netloc, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    connection.request(method, path, headers={"Authorization": f"Bearer {cluster.admin_token}", **headers})
    return connection


def test_p1_acknowledged_writes_survive_the_crash_of_each_buffer_node(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = {}
    for name in cluster.get_node_names("buffer"):
        contents |= write_files(cluster, f"/{name}", 6, 100_000)
        cluster.kill(name)
        assert {path: cluster.read_file(path) for path in contents} == contents
        cluster.up()
    assert {entry["locality"] for entry in cluster.get_archive_info(list(contents))} == {"DISK"}


def test_p1_p4_one_tape_copy_is_neither_archived_nor_evictable(cluster):
    drives = cluster.run_fta_json("drive", "ls")
    cluster.run_fta("drive", "down", *[drive["name"] for drive in drives if drive["library"] == "library-1"])
    content = random.randbytes(100_000)
    cluster.write_file("/file", content)
    wait_until(lambda: cluster.run_fta_json("status")["tape"]["live_bytes"] == len(content))
    cluster.release("none", ["/file"])
    assert cluster.get_locality("/file") == "DISK"
    assert count_files_containing(get_buffer_directories(cluster), content[:64]) == 2
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(["/file"])
    assert [count_files_containing([library], content[:64]) for library in cluster.library_directories] == [1, 1]


def test_p2_recall_returns_the_written_bytes(cluster):
    contents = {f"/size {size}": random.randbytes(size) for size in (1, 4096, (1 << 20) - 1, 1 << 20, 9 * MEGABYTE)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.evict(list(contents))
    assert check_problem(cluster.get("/size 1", token=cluster.create_token("u", "storage.read:/")), 503)["retryable"]
    assert cluster.recall(list(contents)) == contents


def test_p2_recall_fails_when_every_copy_is_corrupt(cluster):
    content = random.randbytes(100_000)
    cluster.write_file("/file", content)
    cluster.evict(["/file"])
    for path in (path for library in cluster.library_directories for path in library.glob("*.tape")):
        with path.open("r+b") as tape:
            tape.seek(tape.read().index(content[:64]))
            tape.write(bytes([content[0] ^ 1]))
    request_id = cluster.stage(["/file"])
    wait_until(lambda: cluster.get_stage_status(request_id)["files"][0]["state"] == "FAILED")
    assert check_problem(cluster.get("/file"), 503)["retryable"]


@pytest.mark.settings(reclaim_deadline_s=20)
def test_p3_delete_during_an_upload_removes_only_the_old_file(cluster):
    old_content, new_content = random.randbytes(100_000), random.randbytes(4 * MEGABYTE)
    cluster.write_file("/directory/file", old_content)
    connection = send_request_head(cluster, "PUT", "/directory/file", **{"Content-Length": len(new_content)})
    connection.send(new_content[:2 * MEGABYTE])
    assert cluster.delete("/directory", headers={"Depth": "infinity"}).status_code == 204
    assert cluster.get("/directory/file").status_code == 404
    connection.send(new_content[2 * MEGABYTE:])
    assert connection.getresponse().status == 201
    cluster.evict(["/directory/file"])
    wait_until_reclaimed(cluster, old_content)
    assert cluster.recall(["/directory/file"]) == {"/directory/file": new_content}


@pytest.mark.settings(reclaim_deadline_s=20)
@pytest.mark.parametrize("point", ["archive.after_claim", "archive.before_record"])
def test_p3_delete_during_a_tape_write(cluster, point):
    content = random.randbytes(MEGABYTE)
    with cluster.arm_fault_point(point, "pause") as fault_point:
        cluster.write_file("/file", content)
        fault_point.wait_until_reached()
        assert cluster.delete("/file").status_code == 204
        wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["pending_purges"] == 0)
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM mounts") == [])
    assert cluster.get("/file").status_code == 404
    wait_until_reclaimed(cluster, content)


@pytest.mark.settings(reclaim_deadline_s=20)
@pytest.mark.parametrize("point", ["recall.before_read", "recall.before_publish"])
def test_p3_delete_during_a_recall(cluster, point):
    content = random.randbytes(MEGABYTE)
    cluster.write_file("/file", content)
    cluster.evict(["/file"])
    with cluster.arm_fault_point(point, "pause") as fault_point:
        request_id = cluster.stage(["/file"])
        fault_point.wait_until_reached()
        assert cluster.delete("/file").status_code == 204
    wait_until(lambda: cluster.get_stage_status(request_id)["files"][0]["state"] == "FAILED")
    assert cluster.get("/file").status_code == 404
    wait_until_reclaimed(cluster, content)


@pytest.mark.settings(reclaim_deadline_s=20)
@pytest.mark.parametrize("deleted_path", ["/directory/file", "/directory"])
def test_p3_delete_fails_a_slow_read(cluster, deleted_path):
    content = random.randbytes(40 * MEGABYTE)
    cluster.write_file("/directory/file", content)
    response = send_request_head(cluster, "GET", "/directory/file").getresponse()
    assert response.read(1000) == content[:1000]
    with cluster.arm_fault_point("delete.before_purge", "pause") as fault_point:
        fault_point.wait_until_reached()
        assert cluster.delete(deleted_path, headers={"Depth": "infinity"}).status_code == 204
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            response.read()
    wait_until_reclaimed(cluster, content)


@pytest.mark.settings(redirect_threshold_bytes=1)
def test_p3_signed_url_dies_with_an_ancestor(cluster):
    cluster.write_file("/a/b/file", b"content")
    responses = [cluster.get("/a/b/file", endpoint=endpoint, allow_redirects=False) for endpoint in cluster.endpoints]
    (url,) = [response.headers["Location"] for response in responses if response.status_code == 307]
    assert requests.get(url, timeout=60).content == b"content"
    with cluster.arm_fault_point("delete.before_purge", "pause") as fault_point:
        fault_point.wait_until_reached()
        assert cluster.delete("/a", headers={"Depth": "infinity"}).status_code == 204
        assert requests.get(url, timeout=60).status_code == 404


def test_p3_put_that_is_retried_after_a_lost_reply_does_not_undo_a_delete(cluster):
    headers = {"Idempotency-Key": "first"}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with cluster.arm_fault_point("catalog.lose_reply.commit_upload", "error") as fault_point:
            put = executor.submit(cluster.put, "/file", b"content", headers=headers)
            fault_point.wait_until_reached()
            assert cluster.delete("/file").status_code == 204
            wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["pending_purges"] == 0)
        assert put.result().status_code == 201
    cluster.write_file("/file", b"content", headers=headers, endpoint=1)
    assert cluster.get("/file").status_code == 404


@pytest.mark.settings(reclaim_deadline_s=20)
@pytest.mark.parametrize("deleted_count", [1, 15])
def test_p3_repack_shrinks_the_tape_files(cluster, deleted_count):
    contents = write_files(cluster, "/run", 20, MEGABYTE)
    cluster.evict(list(contents))
    full_bytes = get_tape_file_bytes(cluster)
    deleted = {path: contents.pop(path) for path in list(contents)[:deleted_count]}
    assert cluster.post_paths("/api/v1/delete", list(deleted)).json()["deleted_count"] == deleted_count
    wait_until_reclaimed(cluster, deleted["/run/0"])
    assert get_tape_file_bytes(cluster) < full_bytes - 1.99 * deleted_count * MEGABYTE
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents


@pytest.mark.settings(buffer_capacity_bytes="60MB")
def test_p4_slow_reader_keeps_its_replica_under_eviction_pressure(cluster):
    content = random.randbytes(30 * MEGABYTE)
    cluster.write_file("/slow", content)
    cluster.wait_until_archived(["/slow"])
    response = send_request_head(cluster, "GET", "/slow").getresponse()
    assert response.read(1000) == content[:1000]
    paths = []
    for round_index in range(16):
        paths += write_files(cluster, f"/pressure{round_index}", 4, 4 * MEGABYTE)
        cluster.wait_until_archived(paths)
    cluster.release("none", ["/slow"])
    # Each node has its own LRU order, so only the count is certain: 150 MB beside /slow hold 37 of the 64 newer files.
    assert [entry["locality"] for entry in cluster.get_archive_info(paths)].count("TAPE") >= 27
    assert cluster.get_locality("/slow") == "DISK_AND_TAPE"
    assert response.read() == content[1000:]
    cluster.evict(["/slow"])


@pytest.mark.settings(buffer_capacity_bytes="10MB")
def test_p5_full_buffer_refuses_writes_and_then_drains(cluster):
    content = random.randbytes(MEGABYTE)
    paths = cluster.fill_buffer(content)
    # Placement is random, so the third node's share varies. A write may be refused only if two nodes are full.
    counts = [count for count, in cluster.query_catalog("SELECT count(*) FROM replicas GROUP BY node_id ORDER BY 1")]
    assert counts[1:] == [9, 9] and sum(counts) == 2 * len(paths)
    refusal = cluster.put("/refused", content)
    assert check_problem(refusal, 507)["retryable"] and "Retry-After" in refusal.headers
    assert cluster.get("/refused").status_code == 404
    assert all(cluster.read_file(path) == content for path in paths)
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(paths)
    wait_until(lambda: cluster.put("/refused", content).status_code == 201)
    assert all(cluster.recall([path]) == {path: content} for path in [*paths, "/refused"])
    cluster.check_audit()


def test_restart_after_sigkill_of_every_process(cluster):
    on_tape = write_files(cluster, "/on_tape", 5, 100_000)
    deleted = write_files(cluster, "/deleted", 5, 100_000)
    cluster.evict([*on_tape, *deleted])
    cluster.run_fta("drive", "down", "--all")
    unarchived = write_files(cluster, "/unarchived", 5, 100_000)
    request_id = cluster.stage(list(on_tape))
    assert cluster.delete("/deleted", headers={"Depth": "infinity"}).status_code == 204
    with concurrent.futures.ThreadPoolExecutor(max_workers=32) as executor:
        list(executor.map(cluster.kill, cluster.get_node_names()))
    cluster.up()
    assert {cluster.get(path).status_code for path in deleted} == {404}
    assert {path: cluster.read_file(path) for path in unarchived} == unarchived
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_staged(request_id)
    assert {path: cluster.read_file(path) for path in on_tape} == on_tape
    cluster.evict(list(unarchived))
    assert cluster.recall(list(unarchived)) == unarchived
    cluster.check_audit()


def test_move_during_a_tape_write_keeps_the_file(cluster):
    content = random.randbytes(MEGABYTE)
    with cluster.arm_fault_point("archive.before_record", "pause") as fault_point:
        cluster.write_file("/old", content)
        fault_point.wait_until_reached()
        cluster.run_fta("mv", "/old", "/new")
    cluster.evict(["/new"])
    assert cluster.recall(["/new"]) == {"/new": content}
    assert cluster.get("/old").status_code == 404
