"""A checksum in a request is verified or refused, never ignored."""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import zlib

import pytest

from harness import check_problem

CONTENT = os.urandom(600_000)


def encode_hash(algorithm, content):
    digest = (zlib.adler32(content).to_bytes(4, "big") if algorithm == "adler"
              else hashlib.new(algorithm, content).digest())
    return base64.b64encode(digest).decode()


def list_fields(content):
    """Returns each supported spelling of a checksum of `content`, as (name, value)."""
    return [("Digest", f"ADLER32={zlib.adler32(content):X}"),
            ("Digest", f"md5={encode_hash('md5', content)}"),
            ("Digest", f"SHA={encode_hash('sha1', content)}"),
            ("Content-MD5", encode_hash("md5", content)),
            ("Repr-Digest", f"sha-256=:{encode_hash('sha256', content)}:"),
            ("Repr-Digest", f"adler=:{encode_hash('adler', content)}:"),
            ("content-digest", f"sha-512=:{encode_hash('sha512', content)}:"),
            ("OC-Checksum", f"SHA1:{hashlib.sha1(content).hexdigest()}")]


def put_fields(cluster, path, content, headers, trailers=None, method="PUT"):
    """Returns the status and body of a request with repeatable fields. It is chunked if `trailers` is a list."""
    with contextlib.closing(http.client.HTTPConnection(cluster.endpoints[0].removeprefix("http://"))) as connection:
        connection.putrequest(method, path)
        framing = ("Content-Length", len(content)) if trailers is None else ("Transfer-Encoding", "chunked")
        for field in [("Authorization", f"Bearer {cluster.admin_token}"), framing, *headers]:
            connection.putheader(*field)
        if trailers is not None:
            chunk = b"%x\r\n%s\r\n" % (len(content), content) if content else b""
            content = chunk + b"0\r\n%s\r\n" % "".join(f"{name}: {value}\r\n" for name, value in trailers).encode()
        connection.endheaders(content)
        response = connection.getresponse()
        return response.status, response.read().decode()


@pytest.mark.parametrize("index", range(len(list_fields(b""))), ids=[name for name, _ in list_fields(b"")])
@pytest.mark.parametrize("position", ["header", "trailer"])
def test_put_verifies_every_checksum(shared_cluster, directory, index, position):
    def put_field(content, field):
        if position == "header":
            return put_fields(shared_cluster, directory, content, [list_fields(content)[0], field])
        return put_fields(shared_cluster, directory, content, [("Trailer", field[0])], [field])
    for content in (CONTENT, b""):
        shared_cluster.write_file(directory, b"old")
        status, body = put_field(content, list_fields(b"other")[index])
        assert status == 400 and "digest-mismatch" in body
        assert shared_cluster.read_file(directory) == b"old"
        assert put_field(content, list_fields(content)[index]) == (201, "")
        assert shared_cluster.read_file(directory) == content


def test_put_verifies_crc32c(shared_cluster, directory):
    for value, expected_status in [(":4waSgw==:", 201), (":AAAAAA==:", 400)]:
        trailers = [("Repr-Digest", f"crc32c={value}")]
        assert put_fields(shared_cluster, directory, b"123456789", [], trailers)[0] == expected_status


@pytest.mark.parametrize("headers, trailers, cause", [
    ([("Repr-Digest", "sha3-256=:AAAA:")], None, "sha3-256"),
    ([("Digest", f"adler32={zlib.adler32(b'new'):x}, unixsum=1")], None, "unixsum"),
    ([("Content-MD5", "AAAA")], None, "16 bytes"),
    ([("Content-MD5", "")], None, "empty"),
    ([("x-amz-checksum-crc32", "AAAAAA==")], None, "not supported"),
    ([("Content-Encoding", "gzip")], None, "gzip"),
    ([("Trailer", "Repr-Digest")], [], "ended without"),
    ([], [("Content-MD5", encode_hash("md5", b"new"))], "only if Trailer announces"),
    ([], [("Digest", "adler32=00000002")], "adler32=00000002"),
])
def test_put_refuses_what_it_cannot_verify(shared_cluster, directory, headers, trailers, cause):
    status, body = put_fields(shared_cluster, directory, b"new", headers, trailers)
    assert status == 400 and cause in body
    check_problem(shared_cluster.get(directory), 404)


def test_repeat_does_not_confirm_the_checksum_of_other_content(shared_cluster, directory):
    for content, expected_status in [(b"first", 201), (b"other", 400), (b"", 400)]:
        for field in [list_fields(content)[0], ("Content-MD5", encode_hash("md5", content))]:
            status, body = put_fields(shared_cluster, directory, content, [("Idempotency-Key", directory), field])
            assert status == expected_status, (content, field, body)
    assert shared_cluster.read_file(directory) == b"first"


def test_json_body_is_verified(shared_cluster, directory):
    shared_cluster.write_file(directory, b"content")
    body = json.dumps({"paths": [directory]}).encode()

    def delete_file(hashed_body):
        return shared_cluster.request("POST", "/api/v1/delete", data=body,
                                      headers={"Content-MD5": encode_hash("md5", hashed_body)})
    check_problem(delete_file(b"other"), 400, "Content-MD5")
    assert delete_file(body).json()["deleted_count"] == 1
