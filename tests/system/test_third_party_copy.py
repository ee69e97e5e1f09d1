"""HTTP third-party copy between a running cluster and servers on loopback."""

import concurrent.futures
import contextlib
import gzip
import hashlib
import http.client
import http.server
import os
import pathlib
import select
import shutil
import socket
import socketserver
import subprocess
import tempfile
import threading
import types
import zlib

import pytest
import requests

import known_bugs
from harness import DEFAULT_SETTINGS, check_problem, run_client, wait_until

CONTENT = os.urandom(3 << 20)
DIGEST = f"adler32={zlib.adler32(b'content'):08x}"
UNVERIFIED = {"RequireChecksumVerification": "false"}


@pytest.fixture(scope="module")
def xrootd_url():
    user = "xrootd" if os.getuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="fta-xrootd-") as name, socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        shutil.chown(name, user or os.getuid())
        pathlib.Path(name, "xrootd.cfg").write_text(
            f"all.export /\noss.localroot {name}\nall.adminpath {name}\nall.pidpath {name}\n"
            f"xrd.protocol http:{port} libXrdHttp.so\nxrootd.chksum adler32\n")
        # XRootD cannot bind one address, but it accepts a listening socket as systemd passes it.
        script = f"LISTEN_PID=$$ LISTEN_FDS=1 exec xrootd -I v4 -p {port} -c xrootd.cfg 3<&0 </dev/null"
        with subprocess.Popen(["sh", "-c", script], stdin=listener, cwd=name, user=user) as process:
            yield f"http://127.0.0.1:{port}"
            process.kill()


@contextlib.contextmanager
def serve_responses():
    """Yields a server that answers each path with its `responses` entry (status, headers, body), and records
    `requests`. An entry for (method, path) takes precedence; with one for PUT, the server first reads the body.
    A header's value can be a list, for any number of lines."""
    peer = types.SimpleNamespace(responses={}, requests=[])

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_expect_100(self):
            return ("PUT", self.path) not in peer.responses or super().handle_expect_100()

        def respond(self):
            peer.requests.append((self.command, self.path, self.headers))
            if (self.command, self.path) in peer.responses:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = peer.responses.get((self.command, self.path)) or peer.responses[self.path]
            self.send_response(status)
            for name, values in {"Content-Length": len(body), "Connection": "close", **headers}.items():
                for value in values if isinstance(values, list) else [values]:
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = respond

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        peer.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        try:
            yield peer
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def peer():
    with serve_responses() as server:
        yield server


@pytest.fixture(scope="module")
def xrootd_relay(xrootd_url):
    """A TCP relay. It delays the head of the next PUT until the function that it pops from `put_hooks` returns, and
    sets `is_put_answered` once XRootD has sent anything in reply."""
    relay = types.SimpleNamespace(put_hooks=[], is_put_answered=threading.Event())

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with (contextlib.suppress(ConnectionError),
                  socket.create_connection(("127.0.0.1", int(xrootd_url.rpartition(":")[2]))) as xrootd):
                targets = {self.request: xrootd, xrootd: self.request}
                while data := (source := select.select(targets, [], [])[0][0]).recv(1 << 16):
                    is_delayed = data.startswith(b"PUT /") and bool(relay.put_hooks)
                    if is_delayed:
                        relay.put_hooks.pop()()
                    targets[source].sendall(data)
                    if is_delayed and xrootd.recv(1, socket.MSG_PEEK):
                        relay.is_put_answered.set()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        relay.url = f"http://127.0.0.1:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever).start()
        yield relay
        server.shutdown()


@pytest.fixture(scope="module")
def site(make_module_cluster, xrootd_url, xrootd_relay, peer):
    hosts = ",".join(url.removeprefix("http://") for url in (xrootd_url, xrootd_relay.url, peer.url))
    return make_module_cluster().up(**DEFAULT_SETTINGS, third_party_copy_hosts=hosts)


def copy(cluster, path, token=None, **headers):
    """Returns the last line of an accepted COPY."""
    response = cluster.request("COPY", path, token=token, headers=headers)
    assert response.status_code == 202 and response.text.startswith("Perf Marker\nTimestamp: "), response.text
    return response.text.splitlines()[-1]


@pytest.mark.parametrize("content", [CONTENT, b""], ids=["large", "empty"])
def test_push_to_xrootd_and_pull_back(site, xrootd_url, directory, content):
    url = xrootd_url + directory
    site.write_file(f"{directory}/source", content)
    assert copy(site, f"{directory}/source", Destination=url, RequireChecksumVerification="true").startswith("success")
    assert requests.get(url).content == content
    response = site.request("COPY", f"{directory}/copy", headers={"Source": url, "RequireChecksumVerification": "true"})
    assert response.text.endswith(f"Transferred: {len(content)}\nTotal Stripe Count: 1\nEnd\nsuccess: Created\n")
    assert site.read_file(f"{directory}/copy") == content


def test_exclusive_push_keeps_an_existing_file_on_xrootd(site, xrootd_url, directory):
    for content, expected_outcome in [(b"first", "success"), (b"second", "failure")]:
        site.write_file(directory, content)
        outcome = copy(site, directory, Destination=xrootd_url + directory, Overwrite="F", Credential="none")
        assert outcome.startswith(expected_outcome) and requests.get(xrootd_url + directory).content == b"first"


def test_late_push_does_not_truncate_the_file_of_its_repeat(site, xrootd_url, directory):
    def push_file(endpoint):
        return site.request("COPY", directory, endpoint=endpoint, headers=headers).text.splitlines()[-1]

    site.write_file(directory, CONTENT)
    headers = {"Destination": xrootd_url + directory, "Idempotency-Key": directory,
               "Digest": f"md5={hashlib.md5(CONTENT).hexdigest()}"}  # The gateway reads the file before its PUT.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with site.arm_fault_point("read.before_confirm", "pause", node_names=["buffer-0"]) as point:
            late_attempt = pool.submit(push_file, 0)
            point.wait_until_reached()
            assert push_file(1).startswith("success")
    assert "another request" in late_attempt.result()
    assert requests.get(xrootd_url + directory).content == CONTENT


@known_bugs.expect_failure("X207: a push with Overwrite: F replaces a file that XRootD stores after the push's HEAD")
def test_exclusive_push_keeps_a_file_that_appears_before_its_put(site, xrootd_url, xrootd_relay, directory):
    url, responses = xrootd_url + directory, []
    site.write_file(directory, b"pushed")
    xrootd_relay.put_hooks = [lambda: responses.append(requests.put(url, b"other"))]
    xrootd_relay.is_put_answered.clear()
    copy(site, directory, Destination=xrootd_relay.url + directory, Overwrite="F", Credential="none")
    assert xrootd_relay.is_put_answered.wait(60) and responses[0].ok
    content = requests.get(url).content
    with known_bugs.check_promise():
        assert content == b"other"


@known_bugs.expect_failure("X184: the delayed head of a push's PUT truncates the file that its repeat has delivered")
def test_delayed_put_does_not_truncate_the_file_of_its_repeat(site, xrootd_url, xrootd_relay, directory):
    def push_file(endpoint):
        return site.request("COPY", directory, endpoint=endpoint, headers=headers).text.splitlines()[-1]

    site.write_file(directory, CONTENT)
    headers, outcomes = {"Destination": xrootd_relay.url + directory, "Idempotency-Key": directory}, []
    xrootd_relay.put_hooks = [lambda: outcomes.append(push_file(1))]
    xrootd_relay.is_put_answered.clear()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        # The pause keeps the first attempt from claiming the delivery, however long the repeat takes.
        with site.arm_fault_point("read.before_open", "pause", node_names=["buffer-0"]):
            late_attempt = pool.submit(push_file, 0)
            assert xrootd_relay.is_put_answered.wait(60)
    assert outcomes[0].startswith("success") and late_attempt.result().startswith("failure")
    is_intact = requests.get(xrootd_url + directory).content == CONTENT
    with known_bugs.check_promise():
        assert is_intact


def test_gfal_copy_pushes_and_pulls(site, xrootd_url, directory):
    site.write_file(f"{directory}/source", CONTENT)
    base, remote_url = site.endpoints[0] + directory, xrootd_url + directory
    for mode, source, destination in [("push", f"{base}/source", remote_url), ("pull", remote_url, f"{base}/copy")]:
        result = run_client(site, "gfal-copy", "-v", "--copy-mode", mode, "--checksum", "ADLER32", source, destination)
        assert f"3rd {mode}" in result.stdout and "streamed" not in result.stdout
    assert site.read_file(f"{directory}/copy") == CONTENT


def test_pull_follows_a_redirect_and_forwards_only_transfer_headers(site, peer, directory):
    peer.responses = {"/first": (307, {"Location": "second"}, b""),
                      "/second": (200, {"Digest": f"adler32={zlib.adler32(CONTENT):08x}"}, CONTENT)}
    for headers, expected in [({}, None), ({"TransferHeaderAuthorization": "Bearer remote"}, "Bearer remote")]:
        peer.requests.clear()
        assert copy(site, f"{directory}/file", Source=peer.url + "/first", **headers).startswith("success")
        assert {fields["Authorization"] for _, _, fields in peer.requests} == {expected}
    assert site.read_file(f"{directory}/file") == CONTENT


@pytest.mark.parametrize("response, headers, cause", [
    ((404, {}, b""), {}, "404"),
    ((206, {}, b"partial"), {}, "206"),
    ((200, {"Digest": "adler32=00000001"}, b"corrupt"), {}, "adler32=00000001"),
    ((200, {"Content-Length": 100}, b"short"), UNVERIFIED, "95 bytes short"),
    ((200, {}, b"unverified"), {"RequireChecksumVerification": "true"}, "Adler-32"),
    ((200, {}, b"unverified"), {}, "Adler-32"),
    ((200, {}, b""), {}, "Adler-32"),
    ((200, {"Digest": ["unixsum=1", DIGEST]}, b"corrupt"), UNVERIFIED, DIGEST),
    ((200, {"Digest": "adler32=xyz"}, b"content"), UNVERIFIED, "hexadecimal"),
    ((200, {"Content-MD5": "1B2M2Y8AsgTpgAmY7PhCfg=="}, b"corrupt"), UNVERIFIED, "Content-MD5"),
    ((200, {"Content-Encoding": "gzip"}, gzip.compress(b"content")), UNVERIFIED, "gzip"),
    ((200, {"Content-Length": [], "Transfer-Encoding": "chunked", "Trailer": "Digest"},
      f"7\r\ncorrupt\r\n0\r\nDigest: {DIGEST}\r\n\r\n".encode()), {}, DIGEST),
    ((200, {}, b"corrupt"), {"Digest": DIGEST}, DIGEST),
    ((302, {"Location": "/file"}, b""), {}, "redirected more than 5"),
])
def test_failed_pull_stores_nothing(site, peer, directory, response, headers, cause):
    peer.responses = {"/file": response}
    line = copy(site, f"{directory}/file", Source=peer.url + "/file", **headers)
    assert line.startswith("failure") and cause in line
    check_problem(site.get(f"{directory}/file"), 404)


def test_push_reports_a_refusal_and_a_wrong_remote_checksum(site, peer, directory):
    site.write_file(f"{directory}/file", b"content")
    peer.responses = {"/full": (507, {}, b""), "/corrupt": (200, {"Digest": "adler32=00000001"}, b"")}
    for path, cause in [("/full", "507"), ("/corrupt", "adler32=00000001")]:
        line = copy(site, f"{directory}/file", Destination=peer.url + path)
        assert line.startswith("failure") and cause in line


def test_pull_verifies_the_digest_of_get_if_head_fails(site, peer, directory):
    for body, headers, outcome in [(b"content", {}, "success"), (b"corrupt", UNVERIFIED, "failure")]:
        peer.responses = {("HEAD", "/file"): (500, {}, b""), "/file": (200, {"Digest": DIGEST}, body)}
        assert copy(site, directory, Source=peer.url + "/file", **headers).startswith(outcome)
        assert site.read_file(directory) == b"content"


@pytest.mark.parametrize("responses, headers, expected", [
    ({}, UNVERIFIED, "failure: the destination reported success before"),
    ({"HEAD": (200, {"Digest": DIGEST}, b"content")}, {}, "failure: the destination reported success before"),
    ({"PUT": (200, {}, b"")}, UNVERIFIED, "failure: the file has 7 bytes"),
    ({"PUT": (200, {}, b""), "HEAD": (405, {}, b"")}, UNVERIFIED, "failure: the destination redirected"),
    ({"PUT": (201, {}, b""), "HEAD": (404, {}, b"")}, UNVERIFIED, "failure: the remote server answered HEAD"),
    ({"PUT": (201, {}, b""), "HEAD": (200, {}, b"content")}, {}, "failure: the remote server reports no Adler-32"),
    ({"PUT": (201, {}, b""), "HEAD": (200, {"Digest": "md5=" + "0" * 32}, b"corrupt")}, UNVERIFIED, "failure: Digest"),
    ({"PUT": (200, {}, b""), "HEAD": (200, {"Digest": "md5=" + hashlib.md5(b"content").hexdigest()}, b"content")}, {},
     "success"),
    ({"PUT": (201, {}, b""), "HEAD": (403, {}, b"")}, UNVERIFIED, "success"),
])
def test_redirected_push_succeeds_only_if_the_file_arrived(site, peer, directory, responses, headers, expected):
    site.write_file(directory, b"content")
    peer.responses = {"/file": (302, {"Location": "/target"}, b""), "/target": (200, {}, b"<html>Log in</html>"),
                      **{(method, "/target"): response for method, response in responses.items()}}
    assert copy(site, directory, Destination=peer.url + "/file", **headers).startswith(expected)


def test_failure_of_a_plain_webdav_copy_has_an_error_status(site, peer, directory):
    site.write_file(directory, b"content")
    peer.responses = {"/file": (401, {}, b"")}
    check_problem(site.request("COPY", directory, headers={"Destination": peer.url + "/file", "Overwrite": "T"}), 504)


@pytest.mark.settings(third_party_copy_hosts="127.0.0.1")
def test_copy_within_the_archive_never_loses_the_destination(cluster):
    cluster.write_file("/source", b"content")
    for old_content in (b"old", b"7 bytes"):
        cluster.write_file("/destination", old_content)
        result = run_client(cluster, "rclone", "copyto", "--ignore-times", ":webdav:/source", ":webdav:/destination",
                            check=False)
        assert cluster.read_file("/destination") == old_content and result.returncode != 0
    run_client(cluster, "rclone", "copyto", "--ignore-times", "--disable", "copy", ":webdav:/source",
               ":webdav:/destination")
    assert cluster.read_file("/destination") == b"content"
    url = cluster.endpoints[0]
    assert "3rd push" in run_client(cluster, "gfal-copy", "-v", "--copy-mode", "push", url + "/source",
                                    url + "/copy").stdout
    assert cluster.read_file("/copy") == b"content"


@pytest.mark.parametrize("header", ["Source", "Destination"])
def test_unlisted_host_is_never_contacted(site, peer, directory, header):
    site.write_file(f"{directory}/file", b"content")
    with serve_responses() as unlisted:
        check_problem(site.request("COPY", f"{directory}/file", headers={header: unlisted.url + "/file"}), 403, "hosts")
        peer.responses = {"/file": (307, {"Location": unlisted.url + "/file"}, b"")}
        assert "third_party_copy_hosts" in copy(site, f"{directory}/file", **{header: peer.url + "/file"})
    assert unlisted.requests == [] and site.read_file(f"{directory}/file") == b"content"


def test_copy_checks_scopes_and_headers(site, peer, directory):
    path, url = f"{directory}/file", peer.url + "/file"
    peer.responses = {"/file": (200, {}, b"new")}
    site.write_file(path, b"old")
    creator = site.create_token("creator", "storage.create:/")
    for headers, token, status in [
            ({"Source": url}, creator, 403), ({"Destination": url}, creator, 403),
            ({"Source": url, "Overwrite": "F"}, None, 412), ({}, None, 400), ({"Source": "not a URL"}, None, 400),
            ({"Source": url, "Credential": "gridsite"}, None, 400),
            ({"Source": url, "RequireChecksumVerification": "yes"}, None, 400),
            ({"Destination": url, "Digest": DIGEST}, None, 400),
            ({"Source": url, "TransferHeaderRange": "bytes=0-0"}, None, 400)]:
        check_problem(site.request("COPY", path, headers=headers, token=token), status)
    assert site.read_file(path) == b"old"


def test_copy_is_disabled_by_default(cluster, peer):
    peer.requests.clear()
    check_problem(cluster.request("COPY", "/file", headers={"Source": peer.url + "/file"}), 501, "disabled")
    assert peer.requests == []


@pytest.mark.parametrize("overwrite", ["T", "F"])
def test_repeated_pull_succeeds_after_the_source_is_gone(site, peer, directory, overwrite):
    headers = {"Source": peer.url + "/file", "Idempotency-Key": directory, "Overwrite": overwrite}
    peer.responses = {"/file": (200, {"Digest": DIGEST}, b"content")}
    assert copy(site, directory, **headers).startswith("success")
    peer.responses = {"/file": (404, {}, b""), "/other": (404, {}, b"")}
    assert copy(site, directory, **headers).startswith("success")
    response = site.request("COPY", directory, headers=headers | {"Source": peer.url + "/other"})
    check_problem(response, 400, "Idempotency-Key")


@pytest.mark.parametrize("content", [b"content", b""], ids=["small", "empty"])
def test_repeated_push_keeps_a_newer_destination(site, xrootd_url, peer, directory, content):
    url = xrootd_url + directory
    headers = {"Destination": url, "Idempotency-Key": directory}
    site.write_file(directory, content)
    assert copy(site, directory, **headers).startswith("success")
    assert requests.put(url, b"newer").ok
    assert copy(site, directory, **headers).startswith("success")
    assert requests.get(url).content == b"newer"
    assert site.delete(directory).ok
    assert site.request("COPY", directory, headers=headers, endpoint=1).text.endswith("success: Created\n")
    for change in ({"Destination": peer.url + "/other"}, {"Overwrite": "F"}):
        check_problem(site.request("COPY", directory, headers=headers | change), 400, "Idempotency-Key")


@pytest.mark.parametrize("content", [b"content", b""], ids=["small", "empty"])
def test_repeated_push_sends_the_file_again_only_after_a_refusal(site, peer, directory, content):
    def push_file(put_status, head_response):
        """Returns the last line and the number of PUTs."""
        peer.responses = {("PUT", "/file"): (put_status, {}, b""), "/file": head_response}
        peer.requests.clear()
        line = copy(site, directory, Destination=peer.url + "/file", **{"Idempotency-Key": directory}, **UNVERIFIED)
        return line, [method for method, _, _ in peer.requests].count("PUT")

    site.write_file(directory, content)
    missing = (404, {}, b"")
    for status in (507, 403, 504):
        assert push_file(status, missing) == (f"failure: the remote server answered PUT with status {status}", 1)
    for head_response in (missing, (200, {"Digest": "adler32=00000002"}, content), (200, {}, content)):
        line, put_count = push_file(201, head_response)
        assert line.startswith("failure") and "use a new key" in line and put_count == 0
    for head_response in ((200, {"Digest": f"adler32={zlib.adler32(content):08x}"}, content), missing):
        assert push_file(201, head_response) == ("success: Created", 0)


@contextlib.contextmanager
def cancel_copy_at(site, fault_point, path, **headers):
    """Closes a COPY's connection while it is paused. It continues after the block, which then waits for its end."""
    with site.arm_fault_point(fault_point, "pause", node_names=["buffer-0"]) as point:
        with contextlib.closing(http.client.HTTPConnection(site.endpoints[0].removeprefix("http://"))) as connection:
            connection.request("COPY", path, headers={"Authorization": f"Bearer {site.admin_token}", **headers})
            point.wait_until_reached()
        yield
    wait_until(lambda: any((line["method"], line.get("path")) == ("COPY", path) for line in site.read_access_log()))


@pytest.mark.parametrize("content", [b"", b"content"])
def test_pull_that_is_cancelled_before_its_commit_stores_nothing(site, peer, directory, content):
    peer.responses = {"/file": (200, {"Digest": f"adler32={zlib.adler32(content):08x}"}, content)}
    with cancel_copy_at(site, "write.before_commit", directory, Source=peer.url + "/file"):
        site.write_file(directory, b"newer", endpoint=1)
    assert site.read_file(directory) == b"newer"


def test_push_verifies_the_digest_in_the_response_to_put(site, peer, directory):
    site.write_file(directory, b"content")
    peer.responses = {("PUT", "/file"): (201, {"Digest": "adler32=00000001"}, b""), "/file": (200, {}, b"content")}
    assert "adler32=00000001" in copy(site, directory, Destination=peer.url + "/file", **UNVERIFIED)


@pytest.mark.parametrize("digested_content, framing, body, expected_outcome", [
    (b"other", {}, b"Created", "failure"),
    (b"other", {"Content-Length": []}, b"", "failure"),
    (b"other", {"Content-Length": [], "Transfer-Encoding": "chunked"}, b"0\r\n\r\n", "failure"),
    (b"content", {}, b"Created", "success"),
    (b"Created", {}, b"Created", "success")])
def test_digest_in_the_response_to_put_describes_the_file_or_the_body(site, peer, directory, digested_content, framing,
                                                                      body, expected_outcome):
    site.write_file(directory, b"content")
    headers = {"Digest": f"adler32={zlib.adler32(digested_content):08x}", **framing}
    peer.responses = {("PUT", "/file"): (201, headers, body), "/file": (200, {}, b"content")}
    assert copy(site, directory, Destination=peer.url + "/file", **UNVERIFIED).startswith(expected_outcome)


def test_push_fails_if_success_comes_with_100_continue(make_cluster):
    def serve_requests():
        for response in (b"100 Continue\r\n\r\nHTTP/1.1 200 OK", b"403 Forbidden"):
            connection = stack.enter_context(listener.accept()[0])
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" % response)

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        host = f"127.0.0.1:{listener.getsockname()[1]}"
        cluster = make_cluster().up(**DEFAULT_SETTINGS, catalog_members=1, third_party_copy_hosts=host)
        cluster.write_file("/file", b"content")
        threading.Thread(target=serve_requests, daemon=True).start()
        assert "before it received" in copy(cluster, "/file", Destination=f"http://{host}/file", **UNVERIFIED)


def test_push_that_is_cancelled_before_its_last_block_is_not_delivered(site, xrootd_url, directory):
    site.write_file(directory, b"content")
    with cancel_copy_at(site, "read.before_confirm", directory, Destination=xrootd_url + directory):
        pass
    assert requests.get(xrootd_url + directory).content != b"content"


def format_md5(content):
    return hashlib.md5(content).hexdigest()


@pytest.mark.parametrize("put_headers, copy_headers, expected_outcome", [
    ({"Content-MD5": format_md5(b"other")}, UNVERIFIED, "failure"),
    ({"Content-MD5": format_md5(b"")}, UNVERIFIED, "success"),
    ({"Content-MD5": format_md5(b"")}, {}, "failure"),
    ({"Content-MD5": format_md5(b"content")}, {}, "success"),
    ({"Digest": DIGEST, "Content-MD5": format_md5(b"")}, {}, "success")])
def test_response_to_put_alone_verifies_a_push(site, peer, directory, put_headers, copy_headers, expected_outcome):
    site.write_file(directory, b"content")
    peer.responses = {("PUT", "/file"): (201, put_headers, b""), "/file": (403, {}, b"")}
    assert copy(site, directory, Destination=peer.url + "/file", **copy_headers).startswith(expected_outcome)


def test_source_of_a_push_is_not_evicted_between_two_passes(site, peer, directory):
    class ReleasingResponses(dict):
        def get(self, key):
            if key == ("HEAD", "/file"):
                site.release("none", [directory])
            return super().get(key)

    site.write_file(directory, b"content")
    site.wait_until_archived([directory])
    peer.responses = ReleasingResponses({("PUT", "/file"): (201, {}, b""),
                                         "/file": (200, {"Digest": f"md5={format_md5(b'content')}"}, b"content")})
    assert copy(site, directory, Destination=peer.url + "/file") == "success: Created"
    site.wait_for_locality([directory], ["TAPE"])
