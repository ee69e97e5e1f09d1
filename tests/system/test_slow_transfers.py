"""idle_timeout_s ends a transfer that has stopped, but not one that is slow."""

import concurrent.futures
import contextlib
import http.client
import os
import socket
import time
import urllib.parse

import pytest

IDLE_TIMEOUT_S = 3
STEP_S = 0.1
STEP_COUNT = round(4 * IDLE_TIMEOUT_S / STEP_S)
CONTENT = os.urandom(48 << 20)  # More than the socket buffers of two connections hold.
pytestmark = pytest.mark.settings(idle_timeout_s=IDLE_TIMEOUT_S)


@contextlib.contextmanager
def start_request(cluster, url, method, path, **headers):
    """Yields a connection that, like one over a slow link, acknowledges a few kilobytes at a time."""
    address = urllib.parse.urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(address.netloc)) as connection:
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.sock.settimeout(60)
        connection.sock.connect((address.hostname, address.port))
        connection.request(method, path, headers={"Authorization": f"Bearer {cluster.admin_token}", **headers})
        yield connection


def find_node(cluster, path, has_replica):
    file_id = int(cluster.request("HEAD", path).headers["ETag"].strip('"'))
    rows = cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id) WHERE file_id = %s", file_id)
    return next(node for node in cluster.get_nodes("buffer") if ((node["name"],) in rows) == has_replica)


def test_upload_at_2_kb_per_second_succeeds(shared_cluster, directory):
    step_bytes = round(2000 * STEP_S)
    content = CONTENT[:STEP_COUNT * step_bytes]
    with start_request(shared_cluster, shared_cluster.endpoints[0], "PUT", directory,
                       **{"Content-Length": len(content)}) as connection:
        for offset in range(0, len(content), step_bytes):
            time.sleep(STEP_S)
            connection.send(content[offset:offset + step_bytes])
        response = connection.getresponse()
        assert response.status == 201, response.read()
    assert shared_cluster.read_file(directory) == content


@pytest.mark.parametrize("has_replica", [True, False], ids=["local", "proxied"])
def test_slow_download_succeeds_and_delays_eviction(shared_cluster, directory, has_replica):
    shared_cluster.write_file(directory, CONTENT)
    shared_cluster.wait_until_archived([directory])
    url = find_node(shared_cluster, directory, has_replica)["url"]
    with start_request(shared_cluster, url, "GET", directory) as connection:
        response = connection.getresponse()
        parts = [response.read(4 << 20)]  # Lets the send buffer grow.
        for _ in range(STEP_COUNT):
            parts.append(response.read(1500))
            time.sleep(STEP_S)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            release = executor.submit(shared_cluster.release, "none", [directory])
            while concurrent.futures.wait([release], STEP_S).not_done:
                parts.append(response.read(1500))
            release.result()
        assert b"".join(parts) + response.read() == CONTENT
    shared_cluster.wait_for_locality([directory], ["TAPE"])


@pytest.mark.parametrize("pauses_gateway", [False, True], ids=["client", "gateway"])
def test_stopped_reader_releases_the_replica(cluster, pauses_gateway):
    cluster.write_file("/file", CONTENT)
    cluster.wait_until_archived(["/file"])
    gateway = find_node(cluster, "/file", has_replica=False)
    with start_request(cluster, gateway["url"], "GET", "/file") as connection:
        response = connection.getresponse()
        assert response.status == 200
        if pauses_gateway:
            cluster.pause(gateway["name"])
        cluster.evict(["/file"])
