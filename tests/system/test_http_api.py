"""The file API of docs/api.md, on a running cluster."""

import base64
import concurrent.futures
import contextlib
import email
import http.client
import json
import os
import shutil
import socket
import time
import urllib.parse
import xml.etree.ElementTree as ElementTree
import zlib

import pytest
import requests

from catalog_harness import pause_replication
from harness import check_problem, get_json, wait_until

MIB = 1 << 20
ENDPOINT_INDEXES = range(3)
pytestmark = pytest.mark.settings(tape_capacity_bytes="64MiB", redirect_threshold_bytes="8MiB")


def format_digest(content):
    return f"adler32={zlib.adler32(content):08x}"


def open_request(cluster, method, target, **headers):
    """Sends a request head with `target` exactly as given, and returns the socket."""
    url = urllib.parse.urlsplit(cluster.endpoints[0])
    connection = socket.create_connection((url.hostname, url.port), timeout=60)
    headers = {"Host": url.netloc, "Authorization": f"Bearer {cluster.admin_token}", **headers}
    fields = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items())
    connection.sendall(f"{method} {target} HTTP/1.1\r\n{fields}\r\n".encode())
    return connection


def read_problem(connection):
    """Returns the status and the detail of the response, which must not follow 100 Continue."""
    with connection:
        assert not connection.recv(12, socket.MSG_PEEK).endswith(b" 100")
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status, json.load(response)["detail"]


def list_directory(cluster, path, depth="1", **options):
    """Returns the (path, size) of each entry, in order. A directory's size is None."""
    response = cluster.request("PROPFIND", path, headers={"Depth": depth}, **options)
    assert response.status_code == 207, response.text
    return [(urllib.parse.unquote(element.findtext("{DAV:}href")), element.findtext(".//{DAV:}getcontentlength"))
            for element in ElementTree.fromstring(response.content)]


def move(cluster, source, destination, headers=None, **options):
    headers = {"Destination": cluster.endpoints[0] + urllib.parse.quote(destination), **(headers or {})}
    return cluster.request("MOVE", source, headers=headers, **options)


def get_used_bytes(cluster):
    return cluster.run_fta_json("status")["buffer"]["used_bytes"]


@pytest.mark.parametrize("size", [0, 1, MIB, 3 * MIB + 17])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_every_node_returns_the_bytes_written(shared_cluster, directory, size, is_chunked):
    path, content = f"{directory}/new/parents/file", os.urandom(size)
    body = filter(None, [content[:size // 2], content[size // 2:]]) if is_chunked else content
    created = shared_cluster.put(path, body, headers={"Digest": format_digest(content)})
    assert (created.status_code, created.headers.get("Digest")) == (201, format_digest(content)), created.text
    for index in ENDPOINT_INDEXES:
        for method in ("HEAD", "GET"):
            response = shared_cluster.request(method, path, endpoint=index, allow_redirects=False,
                                              headers={"Want-Digest": "ADLER32"})
            assert (response.status_code, response.headers["Content-Length"]) == (200, str(size))
            assert all(response.headers[name] == created.headers[name] for name in ("ETag", "Digest"))
        assert response.content == content


@pytest.mark.parametrize("name", ["a b", "'\"; --", "100%", "a%20b", "a+b", "<&>?#\\", "données-データ"])
def test_names_are_only_text(shared_cluster, directory, name):
    source, destination = f"{directory}/{name}", f"{directory}/{name}.d/{name}"
    shared_cluster.write_file(source, b"content")
    assert list_directory(shared_cluster, directory) == [(directory + "/", None), (source, "7")]
    assert move(shared_cluster, source, destination).status_code == 201
    shared_cluster.evict([destination])
    assert shared_cluster.recall([destination]) == {destination: b"content"}
    assert get_json(shared_cluster.post_paths("/api/v1/delete", [destination]))["deleted_count"] == 1
    check_problem(shared_cluster.get(destination), 404)


def test_put_replaces_only_with_the_modify_scope(shared_cluster, directory):
    path = f"{directory}/file"
    creator = shared_cluster.create_token("creator", f"storage.create:{directory}")
    shared_cluster.write_file(path, b"first", token=creator)
    for content in (b"second", b""):
        check_problem(shared_cluster.put(path, content, token=creator), 403, "storage.modify")
        check_problem(shared_cluster.put(path, content, headers={"If-None-Match": "*"}), 412, "exists")
    assert shared_cluster.read_file(path) == b"first"
    shared_cluster.write_file(path, b"third")
    assert shared_cluster.read_file(path) == b"third"


def test_reads_during_replacements_return_one_whole_version(shared_cluster, directory):
    path, versions = f"{directory}/file", [os.urandom(10_000 + index) for index in range(20)]
    shared_cluster.write_file(path, versions[0])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(lambda: [shared_cluster.write_file(path, content) for content in versions])
        while not writer.done():
            response = shared_cluster.get(path, endpoint=1)
            assert response.content in versions or check_problem(response, 503)["retryable"]
        writer.result()


@pytest.mark.parametrize("headers, cause", [
    ({"Digest": "adler32=00000002"}, "adler32=00000002"),
    ({"Digest": "adler32=xyz"}, "hexadecimal"),
    ({"Digest": "md5=1B2M2Y8AsgTpgAmY7PhCfg=="}, "adler32"),
    ({"Content-Range": "bytes 0-2/9"}, "Content-Range"),
    ({"If-Match": '"1"'}, "If-Match"),
    ({"If": '(["1"])'}, "If is"),
    ({"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:00 GMT"}, "If-Unmodified-Since"),
    ({"Idempotency-Key": "k" * 256}, "Idempotency-Key"),
])
def test_put_with_a_bad_header_keeps_the_old_file(shared_cluster, directory, headers, cause):
    shared_cluster.write_file(f"{directory}/file", b"old")
    for content in (b"new", b""):
        check_problem(shared_cluster.put(f"{directory}/file", content, headers=headers), 400, cause)
    assert shared_cluster.read_file(f"{directory}/file") == b"old"


@pytest.mark.parametrize("name, value", [
    ("If-Unmodified-Since", "Thu, 01 Jan 1970 00:00:00 GMT"), ("If-None-Match", "*")])
def test_delete_with_a_false_condition_keeps_the_file(shared_cluster, directory, name, value):
    shared_cluster.write_file(f"{directory}/file", b"old")
    check_problem(shared_cluster.request("DELETE", f"{directory}/file", headers={name: value}), 400, name)
    assert shared_cluster.read_file(f"{directory}/file") == b"old"


@pytest.mark.settings(tape_capacity_bytes="8MiB")
def test_failed_uploads_store_nothing_and_return_their_space(cluster):
    connection = open_request(cluster, "PUT", "/short", Content_Length=4 * MIB)
    connection.sendall(bytes(2 * MIB))
    connection.shutdown(socket.SHUT_WR)
    status, detail = read_problem(connection)
    assert status == 400 and "incomplete" in detail
    connection = open_request(cluster, "PUT", "/malformed", Transfer_Encoding="chunked")
    connection.sendall(b"3\r\nabc\r\nnot a size\r\n")
    assert read_problem(connection)[0] == 400
    status, detail = read_problem(open_request(cluster, "PUT", "/large", Content_Length=8 * MIB, Expect="100-continue"))
    assert status == 413 and "tape" in detail
    check_problem(cluster.put("/large", iter([bytes(MIB)] * 9)), 413, "tape")
    check_problem(cluster.put("/corrupt", bytes(MIB), headers={"Digest": "adler32=00000001"}), 400, "Digest")
    assert list_directory(cluster, "/") == [("/", None)]
    wait_until(lambda: get_used_bytes(cluster) == 0 and cluster.query_catalog(
        "SELECT count(*) FROM uploads WHERE NOT is_aborted") == [(0,)])
    cluster.check_audit()

    largest_size = int(detail.split()[5])
    cluster.write_file("/largest", bytes(largest_size))
    cluster.wait_until_archived(["/largest"])


@pytest.mark.parametrize("target, cause", [
    ("/a/../b", ".."), ("/a/%2e/b", '"."'), ("/a%00b", "control"), ("/a%ffb", "UTF-8"), ("/a%zz", "%"),
    ("/" + "n" * 256, "255"), ("/n" * 65, "64"), (("/" + "n" * 200) * 21, "4096"),
], ids=lambda text: text[:12])
def test_malformed_path_is_refused(shared_cluster, target, cause):
    status, detail = read_problem(open_request(shared_cluster, "PUT", target, Content_Length=0))
    assert status == 400 and cause in detail


def test_put_refuses_reserved_prefixes_and_conflicts(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/file", b"x")
    for path in ("/api/file", "/api/v1/stage", "//ui/file", "/.well-known/file", "/metrics/file", "/healthz/file"):
        check_problem(shared_cluster.put(path, b"x"), 403, "reserved")
        check_problem(move(shared_cluster, f"{directory}/file", path), 403, "reserved")
    check_problem(shared_cluster.put(directory, b"x"), 405, "directory")
    check_problem(shared_cluster.put(f"{directory}/file/child", b"x"), 409)
    check_problem(shared_cluster.request("POST", f"{directory}/file"), 405)


@pytest.mark.settings(buffer_capacity_bytes="20MB")
def test_full_buffer_refuses_new_writes_but_answers_repeats(cluster):
    key, content = {"Idempotency-Key": "first"}, os.urandom(2 * MIB)
    paths = cluster.fill_buffer(content, headers_of_first=key)
    response = cluster.put("/refused", content)
    problem = check_problem(response, 507)
    assert problem["type"].endswith("buffer-full") and problem["retryable"] and int(response.headers["Retry-After"]) > 0
    connection = open_request(cluster, "PUT", "/refused", Content_Length=2 * MIB, Expect="100-continue")
    assert read_problem(connection)[0] == 507
    check_problem(cluster.put("/refused", iter([content] * 4)), 507)
    check_problem(cluster.get("/refused"), 404)
    cluster.write_file(paths[0], content, headers=key)
    check_problem(cluster.put(paths[0], content, headers={"If-None-Match": "*"}), 412)
    assert cluster.stage(paths)


def test_put_without_a_second_node_is_507(cluster):
    cluster.kill("buffer-1", "buffer-2")

    def is_refused_for_placement():
        response = cluster.put("/file", b"content")
        assert response.status_code in (504, 507) and response.json()["retryable"]
        return response.status_code == 507 and response.json()["type"].endswith("too-few-nodes")
    wait_until(is_refused_for_placement)


@contextlib.contextmanager
def freeze_node_list(cluster, dead_names):
    """Kills the buffer nodes `dead_names`, and stops the periodic refresh of buffer-0 on a list that has them dead."""
    cluster.kill(*dead_names)
    wait_until(lambda: cluster.query_catalog("SELECT count(*) FROM nodes WHERE role = 'buffer' AND NOT is_alive")
               == [(len(dead_names),)])
    cluster.kill("buffer-0")  # Its next list of nodes is then certain to lack the others.
    cluster.start("buffer-0")
    cluster.wait_until_healthy("buffer-0")
    with cluster.arm_fault_point("membership.before_refresh", "pause", node_names=["buffer-0"]) as point:
        point.wait_until_reached()
        yield


@pytest.mark.parametrize("catalog_outage_s", [0, 5])
def test_put_is_accepted_as_soon_as_a_second_node_is_healthy(cluster, catalog_outage_s):
    with freeze_node_list(cluster, ["buffer-1", "buffer-2"]):
        cluster.start("buffer-1")
        cluster.wait_until_healthy("buffer-1")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            with pause_replication(cluster) if catalog_outage_s else contextlib.nullcontext():
                upload = executor.submit(cluster.write_file, "/file", b"content", endpoint=0)
                time.sleep(catalog_outage_s)
            upload.result()


def test_put_is_accepted_as_soon_as_a_second_node_with_space_is_healthy(cluster):
    with freeze_node_list(cluster, ["buffer-2"]), \
            cluster.arm_fault_point("disk.full", "error", node_names=["buffer-0"]):
        check_problem(cluster.put("/file", b"content", endpoint=0), 507, "No space left")  # During the write.
        check_problem(cluster.put("/file", b"content", endpoint=0), 507, "No space left")  # At the reservation.
        cluster.start("buffer-2")
        cluster.wait_until_healthy("buffer-2")
        cluster.write_file("/file", b"content", endpoint=0)


@pytest.mark.settings(buffer_nodes=2, peer_timeout_s=30, lease_timeout_s=60, log_level="debug")
def test_put_waits_for_the_probe_of_a_restarted_node(cluster):
    cluster.write_file("/first", b"content", endpoint=0)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with cluster.arm_fault_point("peers.before_probe", "pause", node_names=["buffer-0"]) as point:
            point.wait_until_reached()
            cluster.kill("buffer-1")
            upload = executor.submit(cluster.write_file, "/second", b"content", endpoint=0)
            wait_until(lambda: "placing an upload again" in cluster.read_log("buffer-0"))
            cluster.start("buffer-1")
            cluster.wait_until_healthy("buffer-1")
        upload.result()


@pytest.mark.settings(redirect_threshold_bytes=1)
def test_get_is_redirected_to_a_node_that_has_just_joined(cluster):
    cluster.run_fta("node", "drain", "buffer-0")
    cluster.kill("buffer-2")  # Without its row and its data, the next start is a first start.
    cluster.query_catalog("DELETE FROM nodes WHERE name = 'buffer-2'")
    shutil.rmtree(cluster.get_data_directory("buffer-2"))
    cluster.run_fta("cluster", "replace-disk", "buffer-2")
    with freeze_node_list(cluster, []):
        cluster.up()
        cluster.write_file("/file", b"content", endpoint=2)
        responses = [cluster.get("/file", endpoint=0, allow_redirects=False) for _ in range(40)]
    assert {response.headers.get("Location", "").split("/file")[0] for response in responses} == {
        *cluster.endpoints[1:]}


@pytest.mark.settings(catalog_members=1, catalog_wait_s=2)
def test_put_during_a_catalog_outage_is_504_and_is_aborted_afterwards(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with cluster.arm_fault_point("write.after_begin", "pause", "buffer") as point:
            upload = executor.submit(cluster.put, "/file", b"content", headers={"Digest": "adler32=00000001"})
            point.wait_until_reached()
            cluster.kill("catalog-0")
        check_problem(upload.result(), 400)
    assert check_problem(cluster.put("/file", b""), 504)["retryable"]
    cluster.up()
    wait_until(lambda: cluster.query_catalog("SELECT count(*) FROM uploads WHERE NOT is_aborted") == [(0,)])
    wait_until(lambda: get_used_bytes(cluster) == 0)


def test_requests_wait_through_a_catalog_failover(cluster):
    cluster.write_file("/old", b"old")
    cluster.write_file("/obsolete", b"obsolete")
    cluster.kill(cluster.wait_for_leader("catalog"))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(cluster.put, "/new", b"new"), executor.submit(cluster.get, "/old"),
                   executor.submit(cluster.delete, "/obsolete"),
                   executor.submit(cluster.post_paths, "/api/v1/archiveinfo", ["/old"])]
    assert [future.result().status_code for future in futures] == [201, 200, 204, 200]


def test_repeated_mutations_change_nothing(shared_cluster, directory):
    path = f"{directory}/file"
    mutations = [
        lambda **options: shared_cluster.put(path, b"first", **options),
        lambda **options: shared_cluster.delete(path, **options),
        lambda **options: move(shared_cluster, path, f"{directory}/moved", **options),
        lambda **options: shared_cluster.post_paths("/api/v1/delete", [path], **options),
    ]
    for index, mutate in enumerate(mutations):
        headers = {"Idempotency-Key": f"{directory}-{index}"}
        first = mutate(endpoint=0, headers=headers)
        shared_cluster.write_file(path, b"later")
        repeat = mutate(endpoint=1, headers=headers)
        assert first.ok and (repeat.status_code, repeat.text) == (first.status_code, first.text)
        assert shared_cluster.read_file(path) == b"later"
    shared_cluster.delete(path)
    assert mutations[0](headers={"Idempotency-Key": f"{directory}-0"}).status_code == 201
    check_problem(shared_cluster.get(path), 404)
    check_problem(shared_cluster.put(path + "2", b"other", headers={"Idempotency-Key": f"{directory}-0"}), 400)


@pytest.mark.parametrize("index", ENDPOINT_INDEXES)
def test_ranges_and_preconditions(shared_cluster, directory, index):
    path, content = f"{directory}/file", os.urandom(5 * MIB)
    shared_cluster.write_file(path, content)
    etag = shared_cluster.request("HEAD", path).headers["ETag"]

    def get(**headers):
        return shared_cluster.get(path, endpoint=index, headers={k.replace("_", "-"): v for k, v in headers.items()})
    for field, expected in [("0-0", content[:1]), (f"{MIB - 1}-", content[MIB - 1:]), ("-10", content[-10:])]:
        response = get(Range=f"bytes={field}", If_Range=etag)
        assert (response.status_code, response.content) == (206, expected)
    assert response.headers["Content-Range"] == f"bytes {5 * MIB - 10}-{5 * MIB - 1}/{5 * MIB}"
    assert get(Range="bytes=0-0", If_Range='"0"').content == content
    assert get(Range=f"bytes={5 * MIB}-").status_code == 416
    assert get(If_None_Match=etag).status_code == 304
    assert get(If_Match=etag).status_code == 200
    check_problem(get(If_Match='"0"'), 412)

    ranges = [(offset, offset + 99) for offset in range(0, 2 * MIB, 2100)]
    ranges += [(4 * MIB, 4 * MIB), (4 * MIB + 1, 5 * MIB - 1), (50, 2 * MIB), (60, 70)]
    response = get(Range="bytes=" + ",".join(f"{first}-{last}" for first, last in ranges))
    message = email.message_from_bytes(f"Content-Type: {response.headers['Content-Type']}\r\n\r\n".encode()
                                       + response.content)
    assert [(part["Content-Range"], part.get_payload(decode=True)) for part in message.get_payload()] == [
        (f"bytes {first}-{last}/{5 * MIB}", content[first:last + 1]) for first, last in ranges]


def test_large_remote_read_is_redirected_to_a_signed_url(shared_cluster, directory):
    path, content = f"{directory}/a b%+", os.urandom(9 * MIB)
    shared_cluster.write_file(path, content)
    shared_cluster.write_file(f"{directory}/other", b"secret")
    responses = [shared_cluster.get(path, endpoint=index, allow_redirects=False) for index in ENDPOINT_INDEXES]
    index = [response.status_code for response in responses].index(307)
    assert shared_cluster.read_file(path, endpoint=index, allow_redirects=False,
                                    headers={"Prefer": "no-redirect"}) == content
    url = responses[index].headers["Location"]
    assert requests.get(url).content == content
    check_problem(requests.delete(url), 401)
    check_problem(requests.get(url.replace(url.split("?")[0].rsplit("/", 1)[1], "other")), 401)
    assert shared_cluster.delete(directory, headers={"Depth": "infinity"}).status_code == 204
    check_problem(requests.get(url), 404)


@pytest.mark.parametrize("size", [10, 4 * MIB])
def test_read_that_a_delete_overtakes_is_incomplete(shared_cluster, directory, size):
    shared_cluster.write_file(f"{directory}/file", bytes(size))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with shared_cluster.arm_fault_point("read.before_confirm", "pause", "buffer") as point:
            reader = executor.submit(shared_cluster.get, f"{directory}/file")
            point.wait_until_reached()
            assert shared_cluster.delete(directory, headers={"Depth": "infinity"}).status_code == 204
        response = reader.result()
    if size == 10:
        check_problem(response, 404)
    else:
        assert response.headers["Content-Length"] == str(size) and len(response.content) < size


def test_read_looks_up_again_after_an_eviction(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"content")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with shared_cluster.arm_fault_point("read.before_open", "pause", "buffer") as point:
            reader = executor.submit(shared_cluster.get, path)
            point.wait_until_reached()
            shared_cluster.evict([path])
            shared_cluster.wait_until_staged(shared_cluster.stage([path]))
        assert reader.result().content == b"content"


def test_get_of_a_tape_only_file_queues_a_recall_only_with_the_stage_scope(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"content")
    reader = shared_cluster.create_token("reader", "storage.read:/")
    stager = shared_cluster.create_token("stager", "storage.read:/", "storage.stage:/")
    for _ in range(2):
        shared_cluster.evict([path])
        assert shared_cluster.request("HEAD", path, token=reader).headers["Digest"] == format_digest(b"content")
        response = shared_cluster.get(path, token=reader)
        assert check_problem(response, 503, "storage.stage")["retryable"] and int(response.headers["Retry-After"]) > 0
        assert shared_cluster.run_fta_json("status")["queues"]["recall_jobs"] == 0
        check_problem(shared_cluster.get(path, token=stager), 503, "queued")
        wait_until(lambda: shared_cluster.get(path, token=reader).content == b"content")
        shared_cluster.release("none", [path], token=stager)


def test_delete_of_a_directory_needs_depth_infinity(shared_cluster, directory):
    for name in ("a", "b"):
        shared_cluster.write_file(f"{directory}/sub/{name}", b"x")
    assert shared_cluster.delete(f"{directory}/sub/a").status_code == 204
    check_problem(shared_cluster.delete(f"{directory}/sub/a"), 404)
    check_problem(shared_cluster.delete(directory), 409, "empty")
    assert shared_cluster.read_file(f"{directory}/sub/b") == b"x"
    assert shared_cluster.delete(directory + "/", headers={"Depth": "infinity"}).status_code == 204
    check_problem(shared_cluster.get(f"{directory}/sub/b"), 404)
    check_problem(shared_cluster.delete("/", headers={"Depth": "infinity"}), 400)


def test_bulk_delete_is_checked_and_limited(shared_cluster, directory):
    paths = [f"{directory}/{index}" for index in range(100_000)]
    for path in paths[:3]:
        shared_cluster.write_file(path, b"x")
    token = shared_cluster.create_token("deleter", f"storage.modify:{directory}")
    check_problem(shared_cluster.post_paths("/api/v1/delete", ["/other"], token=token), 403, "paths[0]")
    check_problem(shared_cluster.post_paths("/api/v1/delete", ["relative"]), 400, "paths[0]")
    check_problem(shared_cluster.post_paths("/api/v1/delete", paths + [directory]), 413, "100000")
    dry_run = shared_cluster.request("POST", "/api/v1/delete", json={"paths": paths[:3], "dry_run": True})
    check_problem(dry_run, 400, 'unknown member "dry_run"')
    # The Tape REST API ignores unknown members.
    assert shared_cluster.request("POST", "/api/v1/archiveinfo", json={"paths": paths[:3], "extension": 1}).ok
    paths[-1] = directory
    assert get_json(shared_cluster.post_paths("/api/v1/delete", paths, token=token)) == {
        "deleted_count": 3, "not_found": paths[3:]}


def test_mkcol_and_move(shared_cluster, directory):
    check_problem(shared_cluster.request("MKCOL", f"{directory}/sub"), 409)
    assert shared_cluster.request("MKCOL", directory).status_code == 201
    check_problem(shared_cluster.request("MKCOL", directory + "/"), 405)
    first, second = f"{directory}/first", f"{directory}/second"
    shared_cluster.write_file(first, b"first")
    shared_cluster.write_file(second, b"second")
    creator = shared_cluster.create_token("creator", f"storage.create:{directory}")
    check_problem(move(shared_cluster, first, second, token=creator), 403, "storage.modify")
    check_problem(move(shared_cluster, first, "/outside", token=creator), 403)
    check_problem(move(shared_cluster, first, second, {"Overwrite": "F"}), 412)
    check_problem(move(shared_cluster, directory, f"{directory}/inside"), 400)
    check_problem(shared_cluster.request("MOVE", first), 400, "Destination")
    assert move(shared_cluster, first, second).status_code == 201
    assert move(shared_cluster, directory, directory + "-moved").status_code == 201
    shared_cluster.evict([f"{directory}-moved/second"])
    assert list(shared_cluster.recall([f"{directory}-moved/second"]).values()) == [b"first"]


def test_propfind_streams_a_directory_of_several_pages(shared_cluster, directory):
    paths = [f"{directory}/{index:04}" for index in range(2100)]
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda path: shared_cluster.write_file(path, b""), paths))
    assert list_directory(shared_cluster, directory) == [(directory + "/", None)] + [(path, "0") for path in paths]
    assert list_directory(shared_cluster, directory, "0") == [(directory + "/", None)]
    assert list_directory(shared_cluster, paths[0]) == [(paths[0], "0")]
    check_problem(shared_cluster.request("PROPFIND", directory, headers={"Depth": "infinity"}), 403)
    check_problem(shared_cluster.request("PROPFIND", directory, data="<propfind"), 400, "XML")
    check_problem(shared_cluster.request("PROPFIND", f"{directory}/missing"), 404)


@pytest.mark.parametrize("scope, allowed_methods", [
    ("storage.read", {"GET", "HEAD", "PROPFIND"}),
    ("storage.create", {"HEAD", "PROPFIND", "PUT", "MKCOL"}),
    ("storage.modify", {"HEAD", "PROPFIND", "PUT", "MKCOL", "DELETE"}),
    ("storage.stage", {"HEAD", "PROPFIND"}),
    ("storage.poll", set()),
])
def test_scope_covers_its_methods_and_whole_components(shared_cluster, directory, scope, allowed_methods):
    token = shared_cluster.create_token("user", f"{scope}:{directory}/data")
    for parent, expected_methods in [(f"{directory}/data", allowed_methods), (f"{directory}/database", set())]:
        shared_cluster.write_file(f"{parent}/file", b"x")
        for method in ("GET", "HEAD", "PROPFIND", "PUT", "MKCOL", "DELETE"):
            name = method if method in ("PUT", "MKCOL") else "file"
            response = shared_cluster.request(method, f"{parent}/{name}", token=token)
            assert response.ok if method in expected_methods else response.status_code == 403, (method, parent)
    check_problem(shared_cluster.request("PROPFIND", directory, headers={"Depth": "1"}, token=token), 403)
    assert shared_cluster.request("HEAD", directory, token=token).ok == bool(allowed_methods)


def test_scope_with_a_trailing_slash_creates_a_directory_but_no_file(shared_cluster, directory):
    token = shared_cluster.create_token("user", f"storage.create:{directory}/")
    check_problem(shared_cluster.put(directory, b"x", token=token), 403)
    assert shared_cluster.request("MKCOL", directory, token=token).status_code == 201
    shared_cluster.write_file(f"{directory}/file", b"x", token=token)
    assert "/file" in shared_cluster.request("PROPFIND", directory, headers={"Depth": "1"}, token=token).text


def test_every_request_needs_a_valid_token(shared_cluster):
    head, claims, signature = shared_cluster.admin_token.split(".")
    other_claims = shared_cluster.create_token("other", "storage.read:/").split(".")[1]
    for token in ("", "malformed", f"{head}.{claims}.", f"{head}.{other_claims}.{signature}"):
        for method, path in [("GET", "/file"), ("PUT", "/file"), ("OPTIONS", "/"), ("POST", "/api/v1/archiveinfo")]:
            assert not check_problem(shared_cluster.request(method, path, token=token), 401)["retryable"]


def test_collocation_hint_replaces_the_directory_as_the_dataset(shared_cluster, directory):
    def write_to_dataset(path, metadata):
        etag = shared_cluster.put(directory + path, b"x", headers={"ArchiveMetadata": metadata}).headers["ETag"]
        return shared_cluster.query_catalog("SELECT dataset_id FROM files WHERE file_id = %s", json.loads(etag))[0]
    hint = base64.b64encode(json.dumps({"collocation_hints": {"0": "run7"}}).encode())
    assert write_to_dataset("/a/1", hint) == write_to_dataset("/b/1", hint) != write_to_dataset("/a/2", "")
    assert write_to_dataset("/a/3", "malformed") == write_to_dataset("/a/4", "")


def test_metrics_count_stored_and_sent_bytes(shared_cluster, directory):
    def get_counters():
        lines = shared_cluster.read_file("/metrics", endpoint=0).decode().splitlines()
        values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("fta_gateway_"))
        return [float(values[f"fta_gateway_{name}_bytes_total"]) for name in ("stored", "sent")]
    stored_bytes, sent_bytes = get_counters()
    shared_cluster.write_file(f"{directory}/file", bytes(1000), endpoint=0)
    shared_cluster.get(f"{directory}/file", endpoint=0, headers={"Range": "bytes=0-9"})
    wait_until(lambda: get_counters() == [stored_bytes + 1000, sent_bytes + 10])
