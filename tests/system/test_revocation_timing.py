"""Neither an open request, a node's outdated list nor clock skew lets a token act after its revocation or expiry."""

import contextlib
import http.client
import json
import os
import pathlib
import shutil
import subprocess
import sys
import time
import urllib.parse

import pytest
import requests
from cryptography.hazmat.primitives import serialization

import known_bugs
import test_credential_sources
from harness import BIN_DIRECTORY, check_problem, wait_until
from test_credential_sources import ISSUER, create_outside_token
from test_credentials import get_statuses, wait_for_status
from test_older_catalog import accept_backup, end_backup

sys.path.append(str(pathlib.Path(__file__).parents[1] / "checker"))
import fake_clocks  # noqa: E402

pytestmark = pytest.mark.settings(catalog_members=1)
key_server, issuer_cluster = test_credential_sources.key_server, test_credential_sources.issuer_cluster


@pytest.fixture
def make_clock_environment(tmp_path):
    fake_clocks.install_fake_clocks(tmp_path / "clocks", BIN_DIRECTORY)
    environment = os.environ | {
        "LD_PRELOAD": str(tmp_path / "clocks/libfaketime.so"), "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "ASAN_OPTIONS": "verify_asan_link_order=0"}
    yield lambda clock_offset: environment | {"FAKETIME": clock_offset}
    fake_clocks.remove_shared_memory(tmp_path / "clocks")
    shutil.rmtree(tmp_path / "clocks")


def open_call(cluster, token, method, path, body):
    """Returns once the node has authorized the head. The result sends `body`, and returns the status."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.endpoints[0]).netloc, timeout=60)
    connection.putrequest(method, path)
    for header in [("Authorization", f"Bearer {token}"), ("Transfer-Encoding", "chunked"), ("Expect", "100-continue")]:
        connection.putheader(*header)
    connection.endheaders()
    assert connection.sock.recv(4096) == b"HTTP/1.1 100 Continue\r\n\r\n"

    def finish_call():
        with contextlib.closing(connection):
            text = json.dumps(body).encode()
            connection.send((b"%x\r\n%s\r\n" % (len(text), text) if body else b"") + b"0\r\n\r\n")
            return connection.getresponse().status
    return finish_call


@pytest.mark.parametrize("lifetime", ["1h", "8s"], ids=["revoked", "expired"])
def test_open_call_is_authorized_again_after_its_body(shared_cluster, directory, lifetime):
    cluster, path, subject = shared_cluster, f"{directory}/file", directory[1:]
    cluster.write_file(path, b"content")
    token = cluster.run_fta("token", "create", "--subject", subject, "--lifetime", lifetime, "--scope=fta.admin",
                            "--scope=storage.modify:/", "--scope=storage.stage:/").stdout.strip()
    calls = [open_call(cluster, token, *call) for call in [
        ("POST", "/api/v1/stage", {"files": [{"path": path}]}), ("POST", "/api/v1/delete", {"paths": [path]}),
        ("PROPFIND", directory, None), ("MKCOL", f"{directory}/new", None),
        ("POST", "/api/admin/remove_revocation", {"kind": "subject", "name": subject})]]
    if lifetime == "1h":
        cluster.run_fta("token", "revoke", "--subject", subject)
    wait_for_status(cluster, token, 401)
    assert [finish_call() for finish_call in calls] == [401] * len(calls)
    assert cluster.read_file(path) == b"content"


@pytest.mark.parametrize("kind", ["subject", "token"])
def test_revoked_token_changes_no_revocation_before_the_nodes_know(shared_cluster, directory, kind):
    cluster, subject = shared_cluster, directory[1:]
    token = cluster.create_token(subject, "fta.admin")
    assert cluster.get("/metrics", token=token).ok
    token_id, = wait_until(lambda: [line["token_id"] for line in cluster.read_access_log() if line["user"] == subject])
    selection = {"kind": kind, "name": subject if kind == "subject" else token_id}
    # The transaction restores the list's version, so the nodes do not load the list.
    cluster.query_catalog(
        "SELECT revoke_tokens(%s); UPDATE cluster SET revocations_version = %s",
        json.dumps(selection | {"is_blocked": False, "identity": {"user": "admin", "key": subject}}),
        cluster.query_catalog("SELECT revocations_version FROM cluster")[0][0])
    for operation, body in [("remove_revocation", selection),
                            ("revoke_tokens", {"kind": "subject", "name": "admin", "is_blocked": False})]:
        check_problem(cluster.request("POST", f"/api/admin/{operation}", json=body, token=token), 401, "revoked")
    names = [row["name"] for row in cluster.run_fta_json("token", "revocations")]
    assert selection["name"] in names and "admin" not in names


def test_gateway_that_missed_a_revocation_loads_it_before_it_acts(cluster):
    cluster.write_file("/file", b"")
    token = cluster.create_token("alice", "storage.read:/", "storage.modify:/")
    cluster.pause("buffer-0")
    assert cluster.request("POST", "/api/admin/revoke_tokens",
                           json={"kind": "subject", "name": "alice", "is_blocked": True}).ok
    wait_until(lambda: get_statuses(cluster, token, ["buffer-1"]) == {401})
    time.sleep(1.5)  # The promise begins after two heartbeat intervals.
    connections = {method: http.client.HTTPConnection(urllib.parse.urlsplit(cluster.endpoints[0]).netloc, timeout=60)
                   for method in ("GET", "DELETE")}
    for method, connection in connections.items():
        connection.request(method, "/file", headers={"Authorization": f"Bearer {token}"})
    cluster.resume("buffer-0")
    assert [connection.getresponse().status for connection in connections.values()] == [401, 401]
    assert cluster.get("/file").ok


def test_heartbeat_of_a_primary_with_an_outdated_version_confirms_nothing(shared_cluster, directory):
    cluster, subject = shared_cluster, directory[1:]
    cluster.write_file(directory, b"")
    token = cluster.create_token(subject, "storage.modify:/")
    with contextlib.closing(cluster.connect_to_catalog()) as connection:
        # Like a deposed primary, the server then answers heartbeats, but completes no load_membership.
        connection.cursor().execute("SELECT pg_advisory_lock(20, 0)")
        cluster.run_fta("token", "revoke", "--subject", subject)
        time.sleep(1.5)  # The promise begins after two heartbeat intervals.
        check_problem(cluster.delete(directory, token=token), 401, "revoked")


def test_subject_revocation_does_not_depend_on_the_issuing_clock(shared_cluster, make_clock_environment):
    def create_token(clock_offset):
        return shared_cluster.run_fta("token", "create", "--subject=alice", "--scope=storage.read:/",
                                      env=make_clock_environment(clock_offset)).stdout.strip()
    earlier_token = create_token("+1h")
    assert get_statuses(shared_cluster, earlier_token) == {200}
    for _ in range(2):
        shared_cluster.run_fta("token", "revoke", "--subject", "alice")
        later_token = create_token("-1h")
        wait_for_status(shared_cluster, earlier_token, 401)
        assert get_statuses(shared_cluster, later_token) == {200}
        earlier_token = later_token


def test_token_that_was_created_without_the_catalog_is_revoked(cluster, make_clock_environment):
    cluster.kill("catalog-0")
    token = cluster.run_fta("token", "create", "--subject=alice", "--scope=storage.read:/",
                            env=make_clock_environment("+1h")).stdout.strip()
    cluster.up()
    control_token = cluster.create_token("alice", "storage.read:/")
    cluster.run_fta("token", "revoke", "--subject", "alice")
    wait_for_status(cluster, control_token, 401)
    assert get_statuses(cluster, token) == {401}


def test_token_from_a_stopped_cluster_is_newer_than_its_revocations(cluster, make_clock_environment):
    cluster.run_fta("token", "revoke", "--subject", "alice")
    wait_until((cluster.directory / "revocations/buffer-0").exists)
    cluster.down()
    (cluster.directory / "revocations/buffer-1").write_text("9999999999 1999999999\n")  # Damaged.
    token = cluster.run_fta("token", "create", "--subject=alice", "--scope=storage.read:/",
                            env=make_clock_environment("-1h")).stdout.strip()
    cluster.up()
    assert get_statuses(cluster, token) == {200}
    cluster.run_fta("token", "revoke", "--subject", "alice")
    wait_for_status(cluster, token, 401)


@pytest.mark.settings(backup_nodes=1, backup_is_synchronous=False)
@pytest.mark.parametrize("is_restored", [False, True])
def test_revocation_covers_a_version_from_a_faster_catalog_clock(cluster, is_restored):
    end_backup(cluster)
    # What a revocation leaves if the catalog's clock is a month ahead.
    cluster.query_catalog("UPDATE cluster SET revocations_version = get_time() + 30 * 86400")
    cluster.run_fta("token", "revoke", "--subject", "alice")
    token = cluster.create_token("alice", "storage.read:/")
    wait_until((cluster.directory / "revocations/buffer-0").exists)
    if is_restored:
        accept_backup(cluster)
    control_token = cluster.create_token("bob", "storage.read:/")
    assert get_statuses(cluster, token) == {200}
    for subject in ("alice", "bob"):
        cluster.run_fta("token", "revoke", "--subject", subject)
    wait_for_status(cluster, control_token, 401)
    assert get_statuses(cluster, token) == {401}


def test_first_admin_token_of_a_machine_is_newer_than_the_revocations(cluster):
    cluster.run_fta("token", "revoke", "--subject", "admin")
    cluster.down()
    shutil.rmtree(cluster.directory / "revocations", ignore_errors=True)
    (cluster.directory / "cluster.json").write_text(json.dumps(cluster.description | {"admin_token": ""}))
    assert get_statuses(cluster.up(), cluster.admin_token) == {200}


@pytest.mark.parametrize("subject, expected_status", [("node:detector", 0), ("node:buffer-0", 1)])
def test_user_whose_name_starts_like_a_node_subject_can_be_revoked(shared_cluster, directory, subject, expected_status):
    tokens = [shared_cluster.create_token(subject, "storage.read:/", *scopes) for scopes in ([], ["fta.internal"])]
    assert shared_cluster.run_fta("token", "revoke", "--subject", subject, check=False).returncode == expected_status
    for token in tokens:
        wait_for_status(shared_cluster, token, 401)
    shared_cluster.write_file(directory, b"content", endpoint=0)  # The second replica needs the token of buffer-0.


@contextlib.contextmanager
def run_gateway(cluster, environment):
    """Restarts buffer-0 with `environment`."""
    cluster.kill("buffer-0")
    command = [BIN_DIRECTORY / "ftad", "--config", cluster.directory / "ftad.json", "--node", "buffer-0"]
    with subprocess.Popen(command, env=environment) as node:
        pathlib.Path(environment["LD_PRELOAD"]).with_name("pids").write_text(str(node.pid))
        try:
            cluster.wait_until_healthy("buffer-0")
            yield
        finally:
            node.terminate()


@pytest.mark.settings(redirect_threshold_bytes=1)
def test_redirect_of_a_node_with_a_slow_clock_is_valid(cluster, make_clock_environment):
    cluster.run_fta("node", "drain", "buffer-0")
    with run_gateway(cluster, make_clock_environment("-1h")):
        cluster.write_file("/file", content := bytes(2_000_000), endpoint=0)
        url = wait_until(lambda: cluster.get("/file", endpoint=0, allow_redirects=False).headers.get("Location"))
        assert requests.get(url).content == content


def create_token_without_version(cluster, clock_offset_s):
    key = serialization.load_pem_private_key((cluster.directory / "secrets/signing_key.pem").read_bytes(), None)
    issuer = f"https://{cluster.config['cluster']['cluster_id']}.fta.invalid"
    return create_outside_token(key, iss=issuer, aud=issuer, exp=None, iat=time.time() + clock_offset_s)


def test_token_of_an_earlier_release_is_revoked_whatever_its_clock(shared_cluster):
    tokens = [create_token_without_version(shared_cluster, offset_s) for offset_s in (0, 3600)]
    shared_cluster.run_fta("token", "revoke", "--subject", "alice")
    for token in tokens:
        wait_for_status(shared_cluster, token, 401)
    # A revocation by that release still spares its later tokens.
    shared_cluster.query_catalog("UPDATE revocations SET version = 1 WHERE name = 'alice';"
                                 "SELECT advance_revocations_version()")
    wait_for_status(shared_cluster, tokens[1], 200)
    assert get_statuses(shared_cluster, tokens[0]) == {401}


def revoke_outside_subject(cluster, key_server, clock_offsets_s):
    """Returns the statuses, after the revocation, of earlier tokens whose `iat` is ahead by `clock_offsets_s`."""
    def create_token(offset_s):
        return create_outside_token(key_server.private_key, iat=time.time() + offset_s)
    control_token, *tokens = map(create_token, [0, *clock_offsets_s])
    wait_for_status(cluster, control_token, 200)
    assert cluster.request("POST", "/api/admin/revoke_tokens", endpoint=0,
                           json={"kind": "subject", "name": f"{ISSUER}#alice", "is_blocked": False}).ok
    wait_for_status(cluster, control_token, 401)
    return [get_statuses(cluster, token) for token in tokens]


@pytest.mark.parametrize("offset_s", [0, 3600])
def test_revocation_covers_a_minute_beyond_the_clock_of_the_key_server(request, key_server, offset_s):
    key_server.clock_offset_s = offset_s
    issuer_cluster = request.getfixturevalue("issuer_cluster")  # Gateways read the server's clock when they start.
    assert revoke_outside_subject(issuer_cluster, key_server, [max(59, offset_s + 30)]) == [{401}]
    later_token = create_outside_token(key_server.private_key, iat=time.time() + offset_s + 62)
    assert get_statuses(issuer_cluster, later_token) == {200}


def test_outside_token_is_revoked_if_the_catalog_is_behind(issuer_cluster, key_server, make_clock_environment):
    with run_gateway(issuer_cluster, make_clock_environment("+30m")):
        assert revoke_outside_subject(issuer_cluster, key_server, [1800]) == [{401}]


@known_bugs.expect_failure("X53: a token outlasts a revocation if its outside issuer is ahead of every visible clock")
def test_outside_token_from_a_clock_that_the_key_server_does_not_show_is_revoked(issuer_cluster, key_server):
    statuses = revoke_outside_subject(issuer_cluster, key_server, [3600])
    with known_bugs.check_promise():
        assert statuses == [{401}]
