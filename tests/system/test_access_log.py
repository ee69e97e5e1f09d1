"""The access log of docs/security.md."""

import collections
import json
import shutil
import socket
import urllib.parse

import pytest

from client_load import run_client_load
from harness import wait_until

pytestmark = pytest.mark.settings(redirect_threshold_bytes=1, catalog_members=1, access_log_max_bytes="1MB")


def test_every_request_is_logged_once_with_its_user_and_without_credentials(cluster):
    user, path = 'Zoë "z" \\', '/data/a "b" %.txt'
    token = cluster.create_token(user, "storage.read:/data", "storage.create:/data")
    with run_client_load(cluster) as load_paths:
        cluster.write_file(path, b"content", token=token)
        locations = [redirect.headers["Location"] for endpoint in cluster.endpoints
                     for redirect in cluster.get(path, token=token, endpoint=endpoint).history]
        assert cluster.delete(path, token=token).status_code == 403
        assert cluster.request("MOVE", path, token=token, headers={"Destination": "/data/new"}).ok
        url = urllib.parse.urlsplit(cluster.endpoints[0])
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall(f"GET /%0A%FF%22?access_token={token} HTTP/1.1\r\nHost: fta\r\n\r\n".encode())
            assert connection.recv(100).startswith(b"HTTP/1.1 401")

    def count_requests(subject):
        return collections.Counter(
            (line["method"], urllib.parse.unquote(line["path"]), line["status"], line["received_bytes"],
             line["sent_bytes"] if line["status"] == 200 else line.get("destination"))
            for line in cluster.read_access_log() if line["user"] == subject and line["status"] != 307)

    expected = {"admin": {}, user: {("PUT", path, 201, 7, None): 1, ("GET", path, 200, 0, 7): 3,
                                    ("DELETE", path, 403, 0, None): 1, ("MOVE", path, 201, 0, "/data/new"): 1},
                "": {("GET", '/\n\ufffd"', 401, 0, None): 1}}
    for name in load_paths:
        expected["admin"] |= {("PUT", name, 201, 100_000, None): 1, ("GET", name, 200, 0, 100_000): 3,
                              ("DELETE", name, 204, 0, None): 1}
    for subject, counts in expected.items():
        wait_until(lambda: count_requests(subject).total() >= sum(counts.values()))
        assert count_requests(subject) == counts
    lines = cluster.read_access_log()
    assert {line["client"] for line in lines} == {"127.0.0.1"} and {line["user"] for line in lines} == set(expected)
    secrets = [*token.split(".")[1:], *(location.rsplit(".", 1)[1] for location in locations)]
    assert locations and not any(secret in json.dumps(lines) for secret in secrets)


def test_bulk_calls_that_change_state_log_their_paths(cluster):
    def get_logged_paths():
        return {line["path"].split("/")[3]: (line.get("path_count"), line.get("paths"))
                for line in cluster.read_access_log() if line["path"].startswith("/api/v1/")}

    paths, many_paths = ["/a b", "/c"], [f"/{index}" + "x" * 200 for index in range(1000)]
    cluster.release(cluster.stage([*paths, "/../malformed"]), paths)
    cluster.get_archive_info(paths)
    assert cluster.post_paths("/api/v1/delete", many_paths).ok
    wait_until(lambda: len(get_logged_paths()) == 4)
    logged = get_logged_paths()
    path_count, first_paths = logged.pop("delete")
    assert logged == {"stage": (2, ["/a%20b", "/c"]), "release": (2, ["/a%20b", "/c"]), "archiveinfo": (None, None)}
    assert path_count == 1000 and 300 < len(first_paths) < 330 and first_paths == many_paths[:len(first_paths)]


def test_log_is_bounded_and_its_failure_only_raises_an_alarm(cluster):
    log_directory = cluster.directory / "logs/access"
    for index in range(400):
        cluster.get(f"/{index}/" + "x" * 4000)
    for index in range(400):
        cluster.get(f"/anonymous-{index}/" + "x" * 4000, token="")
    wait_until(lambda: {"399", "anonymous-399"} <= {line["path"].split("/")[1] for line in cluster.read_access_log()},
               description="the last lines of both clients")
    assert 800_000 < sum(path.stat().st_size for path in log_directory.iterdir()) <= 1_000_000
    shutil.rmtree(log_directory)
    log_directory.touch()
    cluster.write_file("/file", b"content")
    wait_until(lambda: cluster.list_alarm_sources("the access log has dropped lines"))
    log_directory.unlink()
    assert cluster.read_file("/file") == b"content"
    wait_until(lambda: any(line["path"] == "/file" for line in cluster.read_access_log()))
