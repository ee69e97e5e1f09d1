"""Revocation of tokens, and the replacement of signing keys and certificates, while clients work."""

import datetime
import ipaddress
import socket
import ssl
import struct

import pytest
import requests
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from client_load import run_client_load
from harness import DEFAULT_SETTINGS, check_problem, wait_until

POSTGRESQL_TLS_REQUEST = struct.pack("!II", 8, 80877103)
REVOCATION_TIMEOUT_S = 15

pytestmark = pytest.mark.settings(redirect_threshold_bytes=1)


def get_statuses(cluster, token, names=None):
    """Returns the statuses with which the nodes `names`, or all that serve HTTP, answer `token`."""
    names = names or [name for role in ("buffer", "tape", "scheduler") for name in cluster.get_node_names(role)]
    return {cluster.get("/metrics", endpoint=cluster.get_node(name)["url"], token=token).status_code for name in names}


def wait_for_status(cluster, token, status):
    wait_until(lambda: get_statuses(cluster, token) == {status}, REVOCATION_TIMEOUT_S, f"{status} from every node")


def obtain_signed_url(cluster, token):
    responses = [cluster.get("/file", endpoint=endpoint, token=token, allow_redirects=False)
                 for endpoint in cluster.endpoints]
    url = next(response.headers["Location"] for response in responses if response.is_redirect)
    assert requests.get(url).content == b"content"
    return url


def test_revocation_stops_tokens_and_their_signed_urls_and_nobody_else(cluster):
    cluster.write_file("/file", b"content")
    tokens = [cluster.create_token("alice", "storage.read:/") for _ in range(3)]
    cluster.get("/second", token=tokens[1])
    token_id, = wait_until(lambda: [line["token_id"] for line in cluster.read_access_log()
                                    if line["path"] == "/second"])
    with run_client_load(cluster):
        for token, arguments in zip(tokens, [["-"], ["--id", token_id], ["--subject", "alice"]]):
            url = obtain_signed_url(cluster, token)
            cluster.run_fta("token", "revoke", *arguments, input=token + "\r\n")
            wait_for_status(cluster, token, 401)
            check_problem(cluster.get("/file", token=token), 401, "revoked")
            check_problem(requests.get(url), 401, "revoked")
        new_token = cluster.create_token("alice", "storage.read:/")
        assert get_statuses(cluster, new_token) == {200}
        cluster.run_fta("token", "revoke", "--subject", "alice", "--block")
        wait_for_status(cluster, cluster.create_token("alice", "storage.read:/"), 401)
        assert [(row["kind"], row["is_blocked"], row["revoked_by"]) for row in cluster.run_fta_json(
            "token", "revocations")] == [("token", False, "admin")] * 2 + [("subject", True, "admin")]
        cluster.run_fta("token", "unrevoke", "--subject", "alice")
        wait_for_status(cluster, new_token, 200)
        assert get_statuses(cluster, tokens[0]) == {401}
        for arguments, message in [(["first.m.last"], "--subject"), (["--id", "12"], "32 hexadecimal"), ([], "TOKEN"),
                                   (["--subject", "https://issuer.invalid#alice"], "token_issuers_file"),
                                   (["--subject", "node:buffer-0"], "rotate the signing key")]:
            assert message in cluster.run_fta("token", "revoke", *arguments, check=False).stderr


def test_revocation_reaches_absent_nodes_and_outlives_a_failover(cluster):
    token = cluster.create_token("alice", "storage.read:/")
    assert get_statuses(cluster, token) == {200}
    cluster.kill("buffer-2")
    cluster.pause("tape-0")
    cluster.run_fta("token", "revoke", token)
    cluster.kill(cluster.wait_for_leader("catalog"))
    cluster.up()
    assert get_statuses(cluster, token, ["buffer-2"]) == {401}
    wait_for_status(cluster, token, 401)

    cluster.run_fta("token", "revoke", "--subject", "admin")
    wait_for_status(cluster, cluster.admin_token, 401)
    cluster.run_fta("cluster", "renew-admin-token")
    assert get_statuses(cluster, cluster.admin_token) == {200}


def test_key_rotation_fails_no_request(cluster):
    cluster.write_file("/file", b"content")
    old_token = cluster.create_token("alice", "storage.read:/")
    old_url = obtain_signed_url(cluster, old_token)
    old_id = cluster.run_fta_json("key", "ls")[0]["id"]
    with run_client_load(cluster):
        new_id = cluster.run_fta("key", "add").stdout.strip()
        assert "is active" in cluster.run_fta("key", "retire", old_id, check=False).stderr
        cluster.run_fta("key", "activate", new_id)
        new_token = cluster.create_token("alice", "storage.read:/")
        assert get_statuses(cluster, old_token) == {200} and requests.get(old_url).ok
        wait_until(lambda: all(new_id in cluster.read_log(name) for name in cluster.get_node_names("buffer")))
        cluster.run_fta("key", "retire", old_id)
        wait_for_status(cluster, old_token, 401)
        assert get_statuses(cluster, new_token) == {200} and requests.get(old_url).status_code == 401
        assert cluster.run_fta_json("key", "ls") == [{"id": new_id, "state": "active"}]

        key_path = cluster.directory / "secrets/signing_key.pem"
        key_path.write_text(key_path.read_text()[:100])
        wait_until(lambda: cluster.list_alarm_sources("incomplete key"))
    cluster.write_file("/after", b"content")
    cluster.evict(["/after"])
    assert cluster.recall(["/after"]) == {"/after": b"content"}


def create_self_signed_certificate(name, age_days, remaining_days, address="127.0.0.1", usage=None):
    """Returns the certificate and its key as PEM text."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.utcnow()
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    certificate = x509.CertificateBuilder(
        subject, subject, key.public_key(), x509.random_serial_number(),
        now - datetime.timedelta(age_days), now + datetime.timedelta(remaining_days),
    ).add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(address))]), False)
    if usage:
        certificate = certificate.add_extension(x509.ExtendedKeyUsage([usage]), False)
    encoding = serialization.Encoding.PEM
    return (certificate.sign(key, hashes.SHA256()).public_bytes(encoding).decode(),
            key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()).decode())


def fetch_certificate(port, is_postgresql):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(("127.0.0.1", port)) as connection:
        if is_postgresql:
            connection.sendall(POSTGRESQL_TLS_REQUEST)
            assert connection.recv(1) == b"S"
        with context.wrap_socket(connection) as stream:
            return ssl.DER_cert_to_PEM_cert(stream.getpeercert(binary_form=True))


def fetch_served_certificates(cluster):
    return {fetch_certificate(node["port"] + offset, node["role"] == "catalog" and offset == 0)
            for node in cluster.config["cluster"]["nodes"]
            for offset in ([0, 1, 4] if node["role"] == "catalog" else [0])}


def test_certificate_and_authority_are_replaced_after_the_alarm_without_a_failed_request(make_cluster, tmp_path):
    (old_certificate, old_key), (new_certificate, new_key) = (
        create_self_signed_certificate("old", 360, 5), create_self_signed_certificate("new", 1, 365))
    paths = {key: tmp_path / key for key in ("tls_certificate_file", "tls_key_file", "tls_ca_file")}
    for path, text in zip(paths.values(), [old_certificate, old_key, old_certificate]):
        path.write_text(text)
        path.chmod(0o600)
    (tmp_path / "both.pem").write_text(old_certificate + new_certificate)
    cluster = make_cluster().up(**DEFAULT_SETTINGS, **paths)
    wait_until(lambda: cluster.list_alarm_sources("expires on") == set(cluster.get_node_names()))

    with run_client_load(cluster, verify=str(tmp_path / "both.pem")):
        paths["tls_ca_file"].write_text(old_certificate + new_certificate)
        cluster.run_fta("cluster", "reload-certificates")
        paths["tls_certificate_file"].write_text(new_certificate)
        assert "tls_key_file" in cluster.run_fta("cluster", "reload-certificates", check=False).stderr
        wait_until(lambda: cluster.list_alarm_sources("the previous TLS files stay in use"))
        assert fetch_served_certificates(cluster) == {old_certificate}
        paths["tls_key_file"].write_text(new_key)
        cluster.run_fta("cluster", "reload-certificates")
        wait_until(lambda: fetch_served_certificates(cluster) == {new_certificate})
        paths["tls_ca_file"].write_text(new_certificate)
        cluster.up()
        wait_until(lambda: not cluster.list_alarm_sources("tls_certificate_file"))
        cluster.kill(primary := cluster.wait_for_leader("catalog"))
        cluster.wait_for_leader("catalog", primary)

        for remaining_days, message in [(-1, "is valid only from"), (365, "tls_ca_file does not verify")]:
            for path, text in zip(paths.values(), create_self_signed_certificate("other", 10, remaining_days)):
                path.write_text(text)
            assert message in cluster.run_fta("cluster", "reload-certificates", check=False).stderr
            wait_until(lambda: cluster.list_alarm_sources(message))
