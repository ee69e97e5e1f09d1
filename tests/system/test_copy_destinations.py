"""Third-party copy to servers that mishandle Expect, with a directory of authorities and a wildcard host."""

import http.server
import os
import select
import ssl
import threading

import pytest

from harness import DEFAULT_SETTINGS, check_problem, wait_until
from test_launcher import create_certificate
from test_third_party_copy import UNVERIFIED, copy

CONTENT = os.urandom(20 << 20)  # More than the socket buffers hold.


class Destination(http.server.BaseHTTPRequestHandler):
    """Speaks HTTP/1.0, and so never sends 100 Continue."""

    def do_PUT(self):
        if self.path == "/refuses-expect" and "Expect" in self.headers:
            self.send_response(417)
        elif self.path == "/redirects-late":
            select.select([self.connection], [], [])  # The body has begun.
            self.send_response(307)
            self.send_header("Location", "/redirected")
        else:
            self.server.files[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(201)
        self.send_header("Content-Length", "0")
        self.end_headers()


@pytest.fixture(scope="module")
def destination(tmp_path_factory):
    settings = create_certificate(tmp_path_factory.mktemp("authorities"), ["127.0.0.1"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(settings["tls_certificate_file"], settings["tls_key_file"])
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Destination) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.files, server.ca_directory = {}, settings["tls_ca_file"].parent
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def site(make_module_cluster, destination):
    return make_module_cluster().up(**DEFAULT_SETTINGS, catalog_members=1,
                                    third_party_copy_hosts=f"*.example.invalid, *:{destination.server_port}",
                                    third_party_copy_ca_file=destination.ca_directory)


def test_push_needs_no_100_continue_and_is_logged_without_its_url(site, destination):
    site.write_file("/source", CONTENT)
    for target in ("/ignores-expect?authz=secret", "/refuses-expect", "/redirects-late"):
        url = f"https://127.0.0.1:{destination.server_port}{target}"
        assert copy(site, "/source", Destination=url, **UNVERIFIED) == "success: Created", target
    assert [path for path, content in destination.files.items() if content == CONTENT] == [
        "/ignores-expect?authz=secret", "/refuses-expect", "/redirected"]
    unlisted_url = site.endpoints[1] + "/source"
    check_problem(site.request("COPY", "/copy", headers={"Source": unlisted_url}), 403, "does not list")

    def list_copies():
        return [(line.get("destination"), line["copied_bytes"], line.get("error"))
                for line in site.read_access_log() if line["method"] == "COPY"]
    wait_until(lambda: len(list_copies()) == 4)
    assert list_copies() == [("127.0.0.1", len(CONTENT), None)] * 3 + [(None, 0, "permission_denied")]
