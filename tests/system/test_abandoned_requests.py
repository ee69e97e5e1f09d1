"""A request whose client has given up changes nothing, and an aborted command ends."""

import contextlib
import http.client
import socket
import threading

import pytest

import known_bugs
from http_relay import run_relay, serve_relay

pytestmark = pytest.mark.settings(catalog_members=1)


def send_and_close(cluster, method, target, body, destination="/"):
    """Returns the response's body. The request and the FIN arrive in one segment, as after a gateway's pause."""
    head = (f"{method} {target} HTTP/1.1\r\nHost: archive\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {cluster.admin_token}\r\nDestination: {destination}\r\n\r\n")
    with socket.create_connection(("127.0.0.1", int(cluster.endpoints[0].rpartition(":")[2]))) as connection:
        connection.sendall((head + body).encode(), socket.MSG_MORE)
        connection.shutdown(socket.SHUT_WR)
        with contextlib.closing(http.client.HTTPResponse(connection)) as response:
            response.begin()
            return response.read()


@pytest.mark.parametrize("method, target, body", [
    ("PUT", "{path}", "late"), ("DELETE", "{path}", ""), ("MOVE", "{path}", ""),
    ("POST", "/api/v1/delete", '{{"paths": ["{path}"]}}')])
def test_request_on_a_closed_connection_changes_nothing(shared_cluster, directory, method, target, body):
    shared_cluster.write_file(directory, b"content")
    problem = send_and_close(shared_cluster, method, target.format(path=directory), body.format(path=directory),
                             f"{directory}-moved")
    assert shared_cluster.read_file(directory) == b"content" and b"the client closed the connection" in problem


@known_bugs.expect_failure("X206: an abandoned request commits late if the gateway does not receive the client's FIN")
def test_abandoned_delete_whose_close_is_lost_keeps_a_newer_file(shared_cluster, directory):
    shared_cluster.write_file(directory, b"previous")
    delete_ended = threading.Event()
    with serve_relay(shared_cluster, after_response=lambda _: delete_ended.set()) as url:  # It forwards no FIN.
        with shared_cluster.arm_fault_point("delete.before_commit", "pause", role="buffer") as point:
            with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as client:
                client.request("DELETE", directory, headers={"Authorization": f"Bearer {shared_cluster.admin_token}"})
                point.wait_until_reached()
            shared_cluster.write_file(directory, b"newer")
        assert delete_ended.wait(60)
    status = shared_cluster.get(directory).status_code
    with known_bugs.check_promise():
        assert status != 404


def test_query_on_a_half_closed_connection_is_answered(shared_cluster):
    assert b"no such file" in send_and_close(shared_cluster, "POST", "/api/v1/archiveinfo", '{"paths": ["/absent"]}')


def test_aborted_put_ends_while_large_files_wait_for_a_slot(shared_cluster, directory, tmp_path):
    def refuse_upload(request):
        if request.command != "PUT":
            return
        if request.path.endswith("/small"):
            for _ in range(slot_count):
                assert large_uploads.acquire(timeout=60)
            request.headers.replace_header("Authorization", "Bearer invalid")
        else:
            large_uploads.release()
            assert small_upload_ended.wait(60)
            request.body = b""  # The checksum differs, which fails only this file.
            request.headers.replace_header("Content-Length", "0")

    def record_response(request):
        if request.command == "PUT" and request.path.endswith("/small"):
            threading.Timer(0.5, small_upload_ended.set).start()  # Only makes the hang more likely.

    slot_count, large_uploads, small_upload_ended = 8, threading.Semaphore(0), threading.Event()
    (tmp_path / "small").write_bytes(b"content")
    for index in range(3 * slot_count):
        with open(tmp_path / f"large-{index}", "wb") as file:
            file.truncate(16 << 20)
    with run_relay(shared_cluster, after_body=refuse_upload, after_response=record_response) as run:
        result = run("put", "-r", tmp_path, directory)
    assert result.returncode == 1 and "bearer token" in result.stderr
