"""A key server that is slow, and a credential file that cannot work, change nothing but the alarms."""

import base64
import http.server
import json
import shutil
import ssl
import subprocess
import threading
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, utils

from harness import BIN_DIRECTORY, DEFAULT_SETTINGS, get_json, run_fta, wait_until
from test_credentials import create_self_signed_certificate, fetch_served_certificates

ISSUER = "https://issuer.invalid/"
SETTINGS = DEFAULT_SETTINGS | {"catalog_members": 1}
TLS_ALARM = "the previous TLS files stay in use"


def check_start_is_refused(cluster, cause):
    """Both ftad and the launcher must refuse to start buffer-0, which is down."""
    command = [BIN_DIRECTORY / "ftad", "--config", cluster.directory / "ftad.json", "--node", "buffer-0"]
    for result in (subprocess.run(command, capture_output=True, text=True, timeout=60),
                   cluster.run_fta("cluster", "up", check=False)):
        assert result.returncode != 0 and cause in result.stderr


def encode_base64url(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def create_outside_token(key, **overrides):
    claims = {"iss": ISSUER, "aud": "fta", "sub": "alice", "exp": time.time() + 3600} | overrides
    text = ".".join(encode_base64url(json.dumps(part).encode()) for part in ({"alg": "ES256", "kid": "a"}, claims))
    numbers = utils.decode_dss_signature(key.sign(text.encode(), ec.ECDSA(hashes.SHA256())))
    return text + "." + encode_base64url(b"".join(number.to_bytes(32, "big") for number in numbers))


class KeySetHandler(http.server.BaseHTTPRequestHandler):
    """After server.latency_s, sends white space while server.is_fast is clear, and then server.keys."""

    def date_time_string(self):
        return super().date_time_string(time.time() + self.server.clock_offset_s)

    def do_GET(self):
        time.sleep(self.server.latency_s)
        self.send_response(200)
        self.end_headers()
        while not self.server.is_fast.wait(0.2):
            self.server.is_delaying.set()
            self.wfile.write(b" ")
        self.wfile.write(json.dumps({"keys": self.server.keys}).encode())


@pytest.fixture
def key_server(tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), KeySetHandler) as server:
        server.pem_path = tmp_path / "key-server.pem"
        server.pem_path.write_text("".join(create_self_signed_certificate("issuer", 1, 365)))
        server.clock_offset_s, server.private_key = 0, ec.generate_private_key(ec.SECP256R1())
        server.is_fast, server.is_delaying = threading.Event(), threading.Event()
        server.is_fast.set()
        server.latency_s = 0
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(server.pem_path)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.is_fast.set()
        server.shutdown()


@pytest.fixture
def issuer_cluster(make_cluster, key_server, tmp_path):
    """A cluster that accepts the tokens of key_server.private_key."""
    point = key_server.private_key.public_key().public_numbers()
    key_server.keys = [{"kid": "a", "kty": "EC", "crv": "P-256"} |
                       {name: encode_base64url(getattr(point, name).to_bytes(32, "big")) for name in "xy"}]
    (tmp_path / "issuers.json").write_text(json.dumps([
        {"issuer": ISSUER, "audiences": ["fta"], "jwks": f"https://127.0.0.1:{key_server.server_port}/",
         "ca_file": str(key_server.pem_path), "key_refresh_s": 1}]))
    return make_cluster().up(**SETTINGS, token_issuers_file=tmp_path / "issuers.json")


def test_known_key_works_while_its_server_is_slow(issuer_cluster, key_server):
    cluster, key = issuer_cluster, key_server.private_key

    def get_status():
        return cluster.get("/metrics", token=create_outside_token(key), timeout=15).status_code

    wait_until(lambda: get_status() == 200)
    key_server.is_fast.clear()
    wait_until(lambda: get_status() != 200 or key_server.is_delaying.is_set())
    assert [get_status() for _ in range(10)] == [200] * 10
    key_server.keys = None
    key_server.is_fast.set()
    wait_until(lambda: cluster.list_alarm_sources(ISSUER))
    assert get_status() == 200
    key_server.keys = []
    wait_until(lambda: not cluster.list_alarm_sources(ISSUER))
    assert get_status() == 401


def test_idle_gateways_have_keys_for_an_outage_of_the_key_server(issuer_cluster, key_server):
    cluster, keys = issuer_cluster, key_server.keys
    gateway_names = {f"buffer-{index}" for index in range(len(cluster.endpoints))}
    # The alarms show that each gateway has failed, then loaded the keys, and failed again, without any token.
    for key_server.keys, expected_names in [(None, gateway_names), (keys, set()), (None, gateway_names)]:
        wait_until(lambda: set(cluster.list_alarm_sources(ISSUER)) == expected_names)
    token = create_outside_token(key_server.private_key)
    for endpoint in range(len(cluster.endpoints)):
        assert cluster.get("/metrics", token=token, endpoint=endpoint).status_code == 200


def test_keys_load_from_a_server_with_a_high_latency(issuer_cluster, key_server):
    key_server.latency_s = 4
    token = create_outside_token(key_server.private_key)
    url = issuer_cluster.get_node("tape-0")["url"]  # This node has not loaded the keys yet.
    wait_until(lambda: issuer_cluster.get("/metrics", endpoint=url, token=token).status_code == 200)


@pytest.mark.settings(catalog_members=1)
def test_signing_key_with_a_wrong_private_number_is_refused(cluster):
    private_number_offset = 50  # In the PKCS #8 encoding of a P-256 key.
    path = cluster.directory / "secrets/signing_key.pem"
    first_line, *lines, last_line = path.read_text().splitlines()
    encoding = bytearray(base64.b64decode("".join(lines)))
    encoding[private_number_offset] ^= 1
    path.with_suffix(".new").write_text(f"{first_line}\n{base64.encodebytes(encoding).decode()}{last_line}\n")
    path.with_suffix(".new").replace(path)
    result = cluster.run_fta("token", "create", "--subject=alice", "--scope=fta.admin", check=False)
    assert result.returncode != 0 and "does not match" in result.stderr
    wait_until(lambda: cluster.list_alarm_sources("does not match") >= set(cluster.get_node_names("buffer")))
    cluster.write_file("/file", b"content")
    cluster.kill("buffer-0")
    check_start_is_refused(cluster, "does not match")


@pytest.mark.settings(catalog_members=1)
def test_command_skips_an_endpoint_with_an_unverified_certificate(cluster, key_server):
    unverified_url = f"https://127.0.0.1:{key_server.server_port}"

    def list_root(*endpoints):
        environment = {"FTA_ENDPOINT": ",".join(endpoints), "BEARER_TOKEN": cluster.admin_token}
        return run_fta("ls", "/", env=environment, check=False)

    # A command begins with a random endpoint.
    assert {list_root(*[unverified_url] * 3, cluster.endpoints[0]).returncode for _ in range(10)} == {0}
    result = list_root(unverified_url, unverified_url)
    assert result.returncode == 1 and "verify the certificate" in result.stderr


class TlsCluster:
    """A cluster that serves `certificate`, and whose tls_ca_file also trusts `other_authority`."""

    def __init__(self, cluster, directory, other_authority="", **settings):
        self.certificate, key = create_self_signed_certificate("good", 1, 365)
        self.paths = {name: directory / name for name in ("tls_certificate_file", "tls_key_file", "tls_ca_file")}
        self.good_contents = [self.certificate, key, self.certificate + other_authority]
        self.write_files(*self.good_contents)
        self.client_ca_file = str(directory / "client-ca.pem")
        (directory / "client-ca.pem").write_text(self.certificate)
        self.cluster = cluster.up(**SETTINGS, **self.paths, **settings)

    def write_files(self, *contents):
        for path, content in zip(self.paths.values(), contents):
            path.write_text(content)

    def wait_for_alarms(self, text, expected_sources):
        def list_sources():
            alarms = get_json(self.cluster.get("/api/admin/status", verify=self.client_ca_file))["alarms"]
            return {alarm["source"] for alarm in alarms if text in alarm["message"]}
        wait_until(lambda: list_sources() == set(expected_sources), 30, f"alarm {text!r} of {expected_sources}")

    def restart_node(self, name, ready_message):
        self.cluster.kill(name)
        count = self.cluster.read_log(name).count(ready_message)
        self.cluster.start(name)
        wait_until(lambda: self.cluster.read_log(name).count(ready_message) > count, description=f"start of {name}")


@pytest.mark.parametrize("options, cause", [({"usage": x509.ExtendedKeyUsageOID.CLIENT_AUTH}, "certificate purpose"),
                                            ({"address": "127.0.0.2"}, "IP address mismatch")])
def test_certificate_that_peers_reject_is_refused_also_after_a_restart(make_cluster, tmp_path, options, cause):
    certificate, key = create_self_signed_certificate("unusable", 1, 365, **options)
    tls = TlsCluster(cluster := make_cluster(), tmp_path, certificate)
    tls.write_files(certificate, key)
    tls.restart_node("catalog-0", "ready to accept connections")
    tls.restart_node("buffer-0", "listens on")
    assert fetch_served_certificates(cluster) == {tls.certificate}
    tls.wait_for_alarms(cause, cluster.get_node_names())
    assert cause in cluster.run_fta("cluster", "reload-certificates", check=False).stderr
    tls.write_files(*tls.good_contents)
    cluster.run_fta("cluster", "reload-certificates")
    tls.wait_for_alarms(TLS_ALARM, [])


def test_node_without_usable_tls_files_or_copies_does_not_start(make_cluster, tmp_path):
    tls = TlsCluster(cluster := make_cluster(), tmp_path)
    cluster.kill("buffer-0")
    shutil.rmtree(cluster.directory / "tls/buffer-0")
    for options, cause in [({"usage": x509.ExtendedKeyUsageOID.CLIENT_AUTH}, "certificate purpose"),
                           ({"address": "127.0.0.2"}, "IP address mismatch"), ({}, "does not verify")]:
        certificate, key = create_self_signed_certificate("unusable", 1, 365, **options)
        tls.write_files(certificate, key, tls.certificate + (certificate if options else ""))
        check_start_is_refused(cluster, cause)


def test_refused_authority_does_not_separate_the_nodes(make_cluster, tmp_path):
    tls = TlsCluster(cluster := make_cluster(), tmp_path)
    tls.paths["tls_ca_file"].write_text(create_self_signed_certificate("other", 1, 365)[0])
    assert "does not verify" in cluster.run_fta("cluster", "reload-certificates", check=False).stderr
    tls.wait_for_alarms("does not verify", cluster.get_node_names())
    tls.restart_node("catalog-0", "ready to accept connections")  # Every node has to connect again.
    tls.restart_node("tape-0", "listens on")
    wait_until(lambda: cluster.put("/file", b"content", verify=tls.client_ca_file).ok)
    wait_until(lambda: "TAPE" in cluster.get_archive_info(["/file"], verify=tls.client_ca_file)[0]["locality"])
