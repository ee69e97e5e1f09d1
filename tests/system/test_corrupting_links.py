"""Links between buffer nodes that change bytes, as a faulty network card with checksum offload does."""

import contextlib
import os
import socket
import socketserver
import threading
import zlib

import pytest
import requests

from harness import check_problem, run_fta, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)
MARKER = b"<marker>"
PREFIX_BYTES = 600_000  # In the third block.
CONTENT = os.urandom(PREFIX_BYTES) + MARKER + os.urandom(400_000)


class Relay(socketserver.ThreadingTCPServer):
    """Forwards connections to `url`, and changes each occurrence of `pattern` to `replacement`, or else in its last
    byte."""

    daemon_threads = True

    def __init__(self, url):
        super().__init__(("127.0.0.1", 0), None)
        self.target_port = int(url.rpartition(":")[2])
        self.pattern = self.replacement = None
        self.change_count = 0

    def finish_request(self, request, client_address):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as target:
            threading.Thread(target=self.forward_bytes, args=(target, request), daemon=True).start()
            self.forward_bytes(request, target)

    def forward_bytes(self, source, target):
        tail = b""
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                window = tail + data
                if (pattern := self.pattern) and pattern in window:
                    self.change_count += 1
                    window = window.replace(pattern, self.replacement or pattern[:-1] + bytes([pattern[-1] ^ 2]))
                target.sendall(window[len(tail):])
                tail = window[-32:]
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def insert_relays(cluster, node_names):
    """Yields the relays through which buffer-0 reaches those nodes."""
    with contextlib.ExitStack() as stack:
        relays = []
        for name in node_names:
            relay = stack.enter_context(Relay(cluster.get_node(name)["url"]))
            threading.Thread(target=relay.serve_forever, daemon=True).start()
            stack.callback(relay.shutdown)
            cluster.query_catalog("UPDATE nodes SET url = %s WHERE name = %s",
                                  f"http://127.0.0.1:{relay.server_address[1]}", name)
            relays.append(relay)
        cluster.kill("buffer-0")  # The new process reads the list of nodes.
        cluster.up()
        yield relays


@pytest.fixture
def relays(cluster):
    """Those in front of buffer-1 and buffer-2. buffer-0 is the gateway, and takes no replica."""
    cluster.run_fta("drive", "down", "--all")
    cluster.run_fta("node", "drain", "buffer-0")
    with insert_relays(cluster, ["buffer-1", "buffer-2"]) as relays:
        wait_until(lambda: cluster.put("/file", CONTENT, endpoint=0).ok)
        yield relays


def set_pattern(relays, pattern):
    for relay in relays:
        relay.pattern = pattern


def read_body(cluster, offset):
    """Returns all bytes that the gateway sends for the file from `offset`, even if the response ends early."""
    body = b""
    with cluster.get("/file", endpoint=0, headers={"Range": f"bytes={offset}-"} if offset else {},
                     allow_redirects=False, stream=True) as response:
        if response.status_code not in (200, 206):
            assert check_problem(response, 503)["retryable"]
            return body
        with contextlib.suppress(requests.RequestException):
            for part in response.iter_content(4096):
                body += part
    return body


@pytest.mark.parametrize("offset", [0, 1, PREFIX_BYTES])
def test_corrupted_block_does_not_reach_the_client(cluster, relays, offset):
    set_pattern(relays, MARKER)
    body = read_body(cluster, offset)
    assert CONTENT[offset:PREFIX_BYTES].startswith(body)
    assert all(relay.change_count > 0 for relay in relays)
    set_pattern(relays, None)
    assert read_body(cluster, offset) == CONTENT[offset:]


def test_corrupted_request_does_not_return_another_range(cluster, relays):
    set_pattern(relays, b'"offset":3')
    assert read_body(cluster, 3) == b""
    assert all(relay.change_count > 0 for relay in relays)


def test_read_continues_over_an_intact_link(cluster, relays):
    def read_until_corrupted():
        assert read_body(cluster, 1) == CONTENT[1:]
        return relays[0].change_count > 0

    relays[0].pattern = MARKER
    wait_until(read_until_corrupted, description="a read from buffer-1")
    assert "fail their CRC32C" in cluster.read_log("buffer-0")


def test_upload_fails_if_both_replicas_are_corrupted_alike(cluster, relays):
    set_pattern(relays, MARKER)
    response = cluster.put("/corrupted", MARKER, endpoint=0)
    assert all(relay.change_count > 0 for relay in relays)
    assert not response.ok and response.json()["retryable"]
    assert cluster.get("/corrupted").status_code == 404


@pytest.mark.settings(tape_copies=1, libraries=1, tape_servers=1, drives=1)
def test_extraction_fails_after_a_corruption_that_keeps_the_adler32(cluster, tmp_path):
    def extract_file():
        return run_fta("deleted-files", delete["delete_id"], "--extract", tmp_path, check=False,
                       env=os.environ | {"FTA_ENDPOINT": cluster.endpoints[0], "BEARER_TOKEN": cluster.admin_token})

    content, replacement = MARKER + os.urandom(2_000_000), b"<markfp?"
    assert zlib.adler32(content.replace(MARKER, replacement)) == zlib.adler32(content)
    cluster.write_file("/file", content)
    cluster.wait_until_archived(["/file"])
    cluster.run_fta("drive", "down", "--all")
    cluster.run_fta("rm", "/file")
    delete, = cluster.run_fta_json("deletes", "/file")
    with insert_relays(cluster, cluster.get_node_names("tape")) as (relay,):
        relay.pattern, relay.replacement = MARKER, replacement
        wait_until(lambda: extract_file() and relay.change_count > 0)
        assert not (tmp_path / "file").exists() and "fail their CRC32C" in cluster.read_log("buffer-0")
        relay.pattern = None
        wait_until(lambda: extract_file().returncode == 0)
    assert (tmp_path / "file").read_bytes() == content
