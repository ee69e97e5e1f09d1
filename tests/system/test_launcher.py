"""`fta cluster`: local clusters, inventories, and their failures."""

import contextlib
import os
import pathlib
import pwd
import shutil
import signal
import socket
import stat
import subprocess

import psutil
import psycopg2
import pytest
import requests

import harness
from harness import run_fta, wait_until

INVENTORY_HOST = """
[[hosts]]
name = "host{index}"
address = "{address}"
directory = "host{index}"
first_port = {port}
nodes = [{{role = "catalog"}}, {{role = "buffer"}}, {{role = "scheduler"}}, {{role = "tape", drives = 2}}]
libraries = [{{tapes = 10}}]
"""


def list_process_states(directory):
    """Returns the states, by pid, of the processes whose working directory or command line is in `directory`."""
    states = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str(directory) in (process / "cmdline").read_text(errors="replace") + os.readlink(process / "cwd"):
                states[int(process.name)] = (process / "stat").read_text().rsplit(")", 1)[1].split()[0]
    return states


def list_live_processes(processes, status=None):
    selected = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.status() != psutil.STATUS_ZOMBIE and status in (None, process.status()):
                selected.append(process)
    return selected


def test_default_cluster_has_the_documented_shape(cluster):
    cluster.write_file("/first", b"a write succeeds as soon as up returns")
    assert stat.S_IMODE((cluster.directory / "cluster.json").stat().st_mode) == 0o600
    assert len(cluster.endpoints) == 3 and len(cluster.library_directories) == 2
    cluster.wait_for_leader("scheduler")
    nodes = cluster.get_nodes(is_current=True)
    assert sorted(node["role"] for node in nodes) == ["buffer"] * 3 + ["catalog"] * 3 + ["scheduler"] * 2 + ["tape"] * 4
    assert sorted(node["role"] for node in nodes if node["is_leader"]) == ["catalog", "scheduler"]
    assert cluster.query_catalog("SHOW data_checksums") == [("on",)]
    assert [node["pid"] for node in cluster.up().get_nodes(is_current=True)] == [node["pid"] for node in nodes]
    cluster.down()
    assert list_process_states(cluster.directory) == {}


def test_catalog_services_require_their_passwords(cluster):
    port = cluster.config["cluster"]["nodes"][0]["port"]
    with pytest.raises(psycopg2.OperationalError, match="password authentication failed"):
        psycopg2.connect(host="127.0.0.1", port=port, user="postgres", password="wrong")
    for path in ("/force", "/election", "/switchover", "/members"):
        response = cluster.request("POST", path, f"http://127.0.0.1:{port + 4}", token="", json={})
        assert response.status_code == 401, response.text


def test_signals_reach_every_process_of_a_catalog_member(cluster):
    cluster.pause("catalog-1")
    supervisor = psutil.Process(cluster.get_node("catalog-1")["pid"])
    processes = list_live_processes([supervisor, *supervisor.children(recursive=True)])
    commands = "\n".join(" ".join(process.cmdline()) for process in processes)
    assert all(title in commands for title in ("postgres -D", "checkpointer", "startup"))
    assert {process.status() for process in processes} == {psutil.STATUS_STOPPED}
    assert cluster.get_node("catalog-1", True)["is_paused"]
    cluster.resume("catalog-1")
    assert list_live_processes(processes, psutil.STATUS_STOPPED) == []
    cluster.kill("catalog-1")
    assert list_live_processes(processes) == []
    assert list_process_states(cluster.get_data_directory("catalog-1")) == {}
    assert cluster.get_node("catalog-1", True)["pid"] == 0
    cluster.pause("catalog-0", "buffer-0")
    cluster.down()
    assert list_process_states(cluster.directory) == {}


@pytest.mark.parametrize("member_count", [1, 3])
def test_restart_after_sigkill_keeps_the_data_and_avoids_a_used_port(make_cluster, member_count):
    cluster = make_cluster().up(**harness.DEFAULT_SETTINGS, catalog_members=member_count)
    cluster.write_file("/file", b"content")
    token, endpoint = cluster.admin_token, cluster.endpoints[0]
    for node in cluster.get_nodes():
        os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: not any(node["pid"] for node in cluster.get_nodes(is_current=True)))
    with socket.create_server(("127.0.0.1", int(endpoint.rsplit(":", 1)[1]))):
        cluster.up()
    assert endpoint not in cluster.endpoints
    assert cluster.read_file("/file", token=token) == b"content"


def test_settings_persist_and_the_topology_is_fixed(make_cluster, tmp_path):
    config_path = tmp_path / "settings.toml"
    config_path.write_bytes(b'\xef\xbb\xbf# Comment\r\n\r\ncatalog_members = 1\r\nbuffer_capacity_bytes = "2GB"\r\n')
    cluster = make_cluster().up("--config", config_path, mount_s="20ms")
    assert "stop it first" in cluster.run_fta("cluster", "up", "--set=mount_s=1", check=False).stderr
    cluster.down()
    assert "libraries of an existing" in cluster.run_fta("cluster", "up", "--set=libraries=3", check=False).stderr
    settings = cluster.up(buffer_nodes=4).config["settings"]
    assert (settings["buffer_capacity_bytes"], settings["mount_s"], len(cluster.endpoints)) == (2e9, 0.02, 4)


def test_every_setting_is_documented(make_cluster):
    settings = make_cluster().up("--catalog-only", catalog_members=1).config["settings"]
    page = (harness.REPOSITORY_DIRECTORY / "docs/configuration.md").read_text()
    assert [key for key in settings if f"| `{key}` |" not in page] == []


@pytest.mark.parametrize("text, message", [
    ("drives = 4\ndrivez = 4", 'line 2: unknown key "drivez"'),
    ('\n\nmount_s = "3 weeks"', "line 3: invalid value"),
    ("drives = ", "line 1"),
    ("tape_copies = 3", "each of the tape_copies needs its own library"),
    ('postgresql_bin_directory = "/missing"', "/missing/postgres is missing"),
])
def test_invalid_configuration_is_refused_before_anything_starts(tmp_path, text, message):
    (tmp_path / "settings.toml").write_text(text)
    result = run_fta("cluster", "up", "--dir", tmp_path / "c", "--config", tmp_path / "settings.toml", check=False)
    assert result.returncode in (1, 2) and message in result.stderr
    assert not (tmp_path / "c").exists()


@pytest.mark.parametrize("assignment, message", [("catalog_parameters=no_such_parameter=1", "no_such_parameter"),
                                                 ("token_issuers_file=/missing/issuers", "/missing/issuers")])
def test_failed_start_names_the_cause_and_leaves_nothing_running(make_cluster, assignment, message):
    cluster = make_cluster()
    result = cluster.run_fta("cluster", "up", "--set", assignment, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert list_process_states(cluster.directory) == {}


def test_directory_can_be_private_and_have_any_name(make_cluster, tmp_path):
    cluster = make_cluster(tmp_path / "it's a \"clüster\"").up(**harness.DEFAULT_SETTINGS)
    cluster.write_file("/file", b"content")
    cluster.kill(primary := cluster.wait_for_leader("catalog"))
    assert cluster.read_file("/file") == b"content"
    assert cluster.up().wait_for_leader("catalog") != primary
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test then runs as an ordinary user")
def test_ordinary_user_can_run_a_cluster(make_cluster):
    cluster, user = make_cluster(), pwd.getpwnam("nobody")
    os.chown(cluster.directory, user.pw_uid, user.pw_gid)
    for program in ("fta", "ftad"):
        shutil.copy(harness.BIN_DIRECTORY / program, cluster.directory)
    subprocess.run([cluster.directory / "fta", "cluster", "up", "--dir", cluster.directory], check=True,
                   user=user.pw_uid, group=user.pw_gid, extra_groups=[], cwd="/")
    cluster.write_file("/file", b"content")


def create_certificate(directory, addresses, key_options=("ec", "-pkeyopt", "ec_paramgen_curve:P-256")):
    """Returns the TLS settings for one self-signed certificate."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", *key_options, "-nodes",
                    "-subj", "/CN=fta", "-addext", "subjectAltName=" + ",".join(f"IP:{ip}" for ip in addresses),
                    "-keyout", directory / "key.pem", "-out", directory / "certificate.pem"],
                   check=True, capture_output=True)
    return {"tls_key_file": directory / "key.pem", "tls_certificate_file": directory / "certificate.pem",
            "tls_ca_file": directory / "certificate.pem"}


def test_catalog_starts_and_fails_over_with_an_ed25519_certificate(make_cluster, tmp_path):
    settings = create_certificate(tmp_path, ["127.0.0.1"], ["ed25519"])
    options = {"verify": str(settings["tls_ca_file"])}
    cluster = make_cluster()
    cluster.up(**settings)
    cluster.write_file("/file", b"content", **options)
    cluster.kill(cluster.wait_for_leader("catalog"))
    assert cluster.read_file("/file", **options) == b"content"


@pytest.mark.parametrize("has_tls", [False, True])
def test_inventory_runs_one_cluster_on_three_hosts(make_cluster, tmp_path, has_tls):
    addresses = [f"127.77.{os.getpid() % 250}.{index + 1 + 3 * has_tls}" for index in range(3)]
    settings = create_certificate(tmp_path, addresses + ["127.0.0.1"]) if has_tls else {}
    inventory = tmp_path / "inventory.toml"
    inventory.write_text('secrets_directory = "secrets"\n[settings]\nmount_s = 0.1\n'
                         + "".join(f'{key} = "{value}"\n' for key, value in settings.items())
                         + "".join(INVENTORY_HOST.format(index=index, address=address, port=7400)
                                   for index, address in enumerate(addresses)))
    command = ["cluster", "up", "--inventory", inventory, "--host"]
    assert "no host named" in run_fta(*command, "host9", check=False).stderr
    assert "create-secrets" in run_fta(*command, "host0", check=False).stderr
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    hosts = [make_cluster(tmp_path / f"host{index}") for index in range(3)]
    for index in range(3):
        run_fta(*command, f"host{index}", *["--wait"] * (index == 2))

    options = {"verify": str(settings["tls_ca_file"])} if has_tls else {}
    hosts[0].write_file("/file", b"content", **options)
    wait_until(lambda: hosts[1].get_archive_info(["/file"], **options)[0]["locality"] == "DISK_AND_TAPE")
    hosts[0].down()
    assert hosts[2].read_file("/file", **options) == b"content"
    assert "cannot change from 2 to 3" in run_fta(*command, "host0", "--set", "tape_copies=3", check=False).stderr
    run_fta(*command, "host0", "--wait")
    assert hosts[0].get_node("host0-catalog", True)["detail"] == "standby"
    if has_tls:
        with pytest.raises(psycopg2.OperationalError, match="no encryption"):
            psycopg2.connect(host=addresses[0], port=7400, user="fta", sslmode="disable")
        for port in range(7401, 7405):
            with contextlib.suppress(requests.ConnectionError):
                assert not hosts[0].request("GET", "/version", f"http://{addresses[0]}:{port}").ok


@pytest.mark.parametrize("role", ["catalog", "backup"])
def test_wait_fails_while_a_redundant_node_is_down(make_cluster, tmp_path, role):
    inventory = tmp_path / "inventory.toml"
    host_template = INVENTORY_HOST.replace("drives = 2}}", 'drives = 2}}, {{role = "backup"}}')
    inventory.write_text('secrets_directory = "secrets"\n' + "".join(
        host_template.format(index=index, address=f"127.81.{os.getpid() % 250}.{index + 1}", port=7400)
        for index in range(3)))
    command = ["cluster", "up", "--inventory", inventory, "--host"]
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    hosts = [make_cluster(tmp_path / f"host{index}") for index in range(3)]
    for index in range(3):
        run_fta(*command, f"host{index}", *["--wait"] * (index == 2))
    hosts[2].kill(f"host2-{role}")
    hosts[0].write_file("/file", b"content")
    hosts[0].kill("host0-scheduler")
    result = run_fta(*command, "host0", "--wait", "--set=start_timeout_s=15", check=False)
    assert result.returncode != 0 and f"host2-{role}" in result.stderr
    assert all(node["pid"] for node in hosts[0].get_nodes(is_current=True))
    run_fta(*command, "host2")
    run_fta(*command, "host0", "--wait")
