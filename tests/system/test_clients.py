"""Debian's unmodified transfer tools against a running cluster."""

import contextlib
import os
import re
import socket
import socketserver
import threading
import urllib.parse
import zlib

import pytest

from harness import run_client

NAME = "run 7+'é.dat"
ENCODED_NAME = urllib.parse.quote(NAME, safe="+'")
CONTENT = os.urandom(3 << 20)
pytestmark = pytest.mark.settings(redirect_threshold_bytes="1MiB", retry_after_s=1)


@pytest.fixture
def source(tmp_path):
    (tmp_path / "source").mkdir()
    (tmp_path / "source" / NAME).write_bytes(CONTENT)
    return tmp_path / "source" / NAME


def test_gfal(shared_cluster, directory, source, tmp_path):
    def run(*command, **options):
        return run_client(shared_cluster, *command, **options)
    base = shared_cluster.endpoints[0].replace("http", "dav") + directory
    upload_url, url = f"{base}/raw/{ENCODED_NAME}.upload", f"{base}/raw/{ENCODED_NAME}"
    writer = shared_cluster.create_token("writer", f"storage.create:{directory}/raw")
    run("gfal-copy", "-p", "--checksum", "ADLER32", source, upload_url, token=writer)
    run("gfal-rename", upload_url, url, token=writer)
    assert re.search(rf"{len(CONTENT)} .* {re.escape(ENCODED_NAME)}\s*$", run("gfal-ls", "-l", f"{base}/raw").stdout)
    assert run("gfal-sum", url, "ADLER32").stdout.split()[-1] == f"{zlib.adler32(CONTENT):08x}"
    assert "READY" in run("gfal-archivepoll", "--polling-timeout", "60", url).stdout

    run("gfal-evict", url)
    shared_cluster.wait_for_locality([f"{directory}/raw/{NAME}"], ["TAPE"])
    assert run("gfal-xattr", url, "user.status").stdout.strip() == "NEARLINE"
    reader = shared_cluster.create_token("reader", "storage.read:/")
    assert run("gfal-copy", url, tmp_path / "offline", token=reader, check=False).returncode != 0
    assert "READY" in run("gfal-bringonline", "--polling-timeout", "60", url).stdout
    assert "FAILED" in run("gfal-bringonline", "--polling-timeout", "60", f"{base}/missing").stdout
    for index, endpoint in enumerate(shared_cluster.endpoints):
        run("gfal-copy", "--checksum", "ADLER32", f"{endpoint}{directory}/raw/{ENCODED_NAME}", tmp_path / str(index))
        assert (tmp_path / str(index)).read_bytes() == CONTENT

    run("gfal-mkdir", "-p", f"{base}/a/b")
    run("gfal-copy", url, f"{base}/a/b/streamed")  # Third-party copy is disabled.
    assert shared_cluster.read_file(f"{directory}/a/b/streamed") == CONTENT
    run("gfal-rm", "-r", base)
    assert run("gfal-stat", base, check=False).returncode == 2


def test_davix(shared_cluster, directory, source, tmp_path):
    base = shared_cluster.endpoints[0] + directory
    run_client(shared_cluster, "davix-mkdir", base)
    run_client(shared_cluster, "davix-put", source, f"{base}/upload")
    # davix-mv 0.8.4 exits with status 255 after a 201 too, so the listing is what shows the rename.
    run_client(shared_cluster, "davix-mv", f"{base}/upload", f"{base}/{ENCODED_NAME}", check=False)
    assert run_client(shared_cluster, "davix-ls", base).stdout.splitlines() == [ENCODED_NAME]
    for endpoint in shared_cluster.endpoints:
        run_client(shared_cluster, "davix-get", f"{endpoint}{directory}/{ENCODED_NAME}", tmp_path / "copy")
        assert (tmp_path / "copy").read_bytes() == CONTENT
        (tmp_path / "copy").unlink()
    run_client(shared_cluster, "davix-rm", f"{base}/{ENCODED_NAME}")
    assert run_client(shared_cluster, "davix-ls", base).stdout == ""


def test_rclone(shared_cluster, directory, source, tmp_path):
    def run(*arguments):
        return run_client(shared_cluster, "rclone", *arguments)
    remote = f":webdav:{directory}"
    (source.parent / "empty").touch()
    run("copy", source.parent, f"{remote}/raw")
    run("check", "--download", source.parent, f"{remote}/raw")
    run("moveto", f"{remote}/raw/{NAME}", f"{remote}/100%")
    assert sorted(run("lsf", "-R", "--files-only", remote).stdout.splitlines()) == ["100%", "raw/empty"]
    run("copyto", "--multi-thread-cutoff", "1M", f"{remote}/100%", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == CONTENT
    run("delete", "--rmdirs", remote)
    assert shared_cluster.request("HEAD", f"{directory}/raw").status_code == 404


@pytest.mark.parametrize("program", ["gfal-copy", "davix-get", "rclone"])
def test_recursive_download_keeps_the_names(shared_cluster, directory, tmp_path, program):
    # Only rclone decodes the characters that a URL cannot hold.
    characters = "+=,:@()!$&'*;~" + (' "#%<?[é' if program == "rclone" else "")
    expected = {name: name.encode() for name in [*(f"a{character}b" for character in characters), "run=7/a&amp;b"]}
    for name, content in expected.items():
        shared_cluster.write_file(f"{directory}/{name}", content)
    url = shared_cluster.endpoints[0].replace("http", "dav") + directory
    arguments = {"gfal-copy": ["-r", url], "davix-get": ["-r", "1", url + "/"],
                 "rclone": ["copy", f":webdav:{directory}"]}[program]
    output_directory = tmp_path / "output"
    run_client(shared_cluster, program, *arguments, output_directory)
    assert {str(path.relative_to(output_directory)): path.read_bytes()
            for path in output_directory.rglob("*") if path.is_file()} == expected


def test_curl(shared_cluster, directory, source, tmp_path):
    def run(*arguments, **options):
        return run_client(shared_cluster, "curl", *arguments, **options)
    url = f"{shared_cluster.endpoints[0]}{directory}/{ENCODED_NAME}"
    run("-T", source, url)
    with source.open("rb") as stream:
        run("-T", "-", url + ".chunked", stdin=stream)
    run("-X", "MOVE", "-H", f"Destination: {url}", url + ".chunked")
    assert ENCODED_NAME + "<" in run("-X", "PROPFIND", shared_cluster.endpoints[0] + directory).stdout
    shared_cluster.evict([f"{directory}/{NAME}"])
    run("--retry", "60", "-o", tmp_path / "copy", url)
    assert (tmp_path / "copy").read_bytes() == CONTENT
    run("-X", "DELETE", url)
    assert run(url, check=False).returncode == 22


@pytest.mark.settings(buffer_capacity_bytes="20MB")
def test_every_client_fails_on_a_full_buffer(cluster, source):
    cluster.fill_buffer(CONTENT)
    url = cluster.endpoints[0] + "/refused"
    for command, cause in [(("gfal-copy", source, url), "507"), (("davix-put", source, url), "507"),
                           (("curl", "-T", source, url), "507"),
                           (("rclone", "copyto", source, ":webdav:/refused"), "buffer-full")]:
        result = run_client(cluster, *command, check=False)
        assert result.returncode != 0 and cause in result.stderr, result
        assert cluster.get("/refused").status_code == 404


@contextlib.contextmanager
def relay_with_token(cluster):
    """Yields a URL that adds the admin token to each request, since litmus cannot send a bearer token."""
    endpoint = urllib.parse.urlsplit(cluster.endpoints[0])
    request_line_end = b" HTTP/1.1\r\n"
    authorization = f"Authorization: Bearer {cluster.admin_token}\r\n".encode()

    def forward(sender, receiver):
        with contextlib.suppress(OSError):
            while data := sender.recv(65536):
                receiver.sendall(data.replace(request_line_end, request_line_end + authorization))
            receiver.shutdown(socket.SHUT_WR)

    def relay(client, *_):
        with socket.create_connection((endpoint.hostname, endpoint.port)) as upstream:
            threading.Thread(target=forward, args=(client, upstream), daemon=True).start()
            forward(upstream, client)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("suite", ["basic", "http"])
def test_litmus(shared_cluster, directory, tmp_path, suite):
    assert shared_cluster.request("MKCOL", directory).status_code == 201
    with relay_with_token(shared_cluster) as url:
        result = run_client(shared_cluster, "env", f"TESTS={suite}", "litmus", f"{url}{directory}/", cwd=tmp_path)
    assert re.search(r"of (\d+) tests run: \1 passed", result.stdout), result.stdout
    assert set(re.findall("WARNING: (.*)", result.stdout)) <= {"server does not claim Class 2 compliance"}
