"""A peer without a credential neither ends a process nor locks out the peers that have one."""

import contextlib
import json
import resource
import socket
import time

import pytest

from harness import wait_until

CATALOG_SERVER_PORT_OFFSET = 1
SUPERVISOR_PORT_OFFSET = 4
SUPERVISOR_MAX_CONNECTIONS = 1024 + 256
EMPTY_CHUNKED_BODY_FRAGMENTS = [b"Transfer-Encoding: chunked\r\n\r\n0\r\n", b"\r", b"\n"]

pytestmark = pytest.mark.settings(catalog_members=1)


def get_address(cluster, name, port_offset=0):
    node, = [node for node in cluster.config["cluster"]["nodes"] if node["name"] == name]
    return node["host"], node["port"] + port_offset


def get_pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_nodes(is_current=True)}


def send_fragments(connection, fragments):
    """Sends each fragment in its own segment, and returns once the peer has closed the connection."""
    with connection, contextlib.suppress(ConnectionError):
        connection.settimeout(30)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for fragment in fragments:
            connection.sendall(fragment)
            time.sleep(0.3)
        while connection.recv(4096):
            pass


def test_catalog_server_survives_a_request_with_a_split_chunked_body(cluster):
    pids = get_pids(cluster)
    send_fragments(socket.create_connection(get_address(cluster, "catalog-0", CATALOG_SERVER_PORT_OFFSET)),
                   [b"GET / HTTP/1.1\r\nHost: a\r\n", *EMPTY_CHUNKED_BODY_FRAGMENTS])
    assert get_pids(cluster) == pids
    cluster.write_file("/file", b"content")


@pytest.mark.settings(catalog_members=3)
def test_catalog_client_survives_a_response_with_a_split_chunked_body(cluster):
    standby = min(set(cluster.get_node_names("catalog")) - {cluster.wait_for_leader("catalog")})
    cluster.kill(standby)
    pids = get_pids(cluster)
    with socket.create_server(get_address(cluster, standby, CATALOG_SERVER_PORT_OFFSET)) as listener:
        listener.settimeout(30)
        send_fragments(listener.accept()[0], [b"HTTP/1.1 ", b"200 OK\r\n", *EMPTY_CHUNKED_BODY_FRAGMENTS])
    assert get_pids(cluster) == pids


def test_idle_connections_do_not_lock_members_out_of_a_supervisor(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = get_address(cluster, "catalog-0", SUPERVISOR_PORT_OFFSET)
    with contextlib.ExitStack() as stack:
        for _ in range(SUPERVISOR_MAX_CONNECTIONS):
            stack.enter_context(socket.create_connection(address))
        # The timeout is below the 60 s after which the supervisor closes an idle connection.
        wait_until(lambda: cluster.get_node("catalog-0", is_current=True)["is_leader"], 20, "the supervisor's state")


@pytest.mark.settings(log_level="debug")
def test_log_lines_are_utf8_whatever_a_request_contains(cluster):
    send_fragments(socket.create_connection(get_address(cluster, "buffer-0")),
                   [b"GET /%ff%c3%a9%c3marker HTTP/1.1\r\nConnection: close\r\n\r\n"])
    line, = [line for line in (cluster.directory / "logs/buffer-0.log").read_bytes().splitlines() if b"marker" in line]
    assert "/\ufffd\u00e9\ufffdmarker" in json.loads(line.decode())["message"]
