"""A cluster from an inventory with TLS and an outside issuer, as docs/deployment.md and docs/security.md set it up."""

import concurrent.futures
import json
import os
import shutil
import subprocess
import threading
import time

import jwt
import psycopg2
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa

import harness
from harness import run_fta, wait_until
from test_launcher import INVENTORY_HOST, create_certificate

ISSUER = {"issuer": "https://issuer.invalid/", "audiences": ["https://archive.invalid"], "key_refresh_s": 1}
HOST_COUNT = 3
HOST_WITH_BACKUP = INVENTORY_HOST.replace("drives = 2}}", 'drives = 2}}, {{role = "backup"}}')


class Deployment:
    def __init__(self, directory, make_cluster, subnet_index):
        self.directory = directory
        self.addresses = [f"127.{subnet_index}.{os.getpid() % 250}.{index + 1}" for index in range(HOST_COUNT + 1)]
        self.proxy_address = self.addresses[-1]
        settings = create_certificate(directory, self.addresses + ["127.0.0.1"])
        self.ca_file = str(settings["tls_ca_file"])
        settings |= {"token_issuers_file": directory / "issuers.json", "log_level": "debug"}
        settings["token_issuers_file"].write_text(json.dumps([ISSUER | {"jwks": str(directory / "keys.json")}]))
        self.first_key = self.publish_key("first")
        (directory / "inventory.toml").write_text(
            'secrets_directory = "secrets"\n[settings]\nmount_s = 0.1\n'
            + "".join(f'{key} = "{value}"\n' for key, value in settings.items())
            + "".join(HOST_WITH_BACKUP.format(index=index, address=self.addresses[index], port=7400)
                      for index in range(HOST_COUNT)))
        run_fta("cluster", "create-secrets", directory / "secrets")
        self.hosts = [make_cluster(directory / f"host{index}") for index in range(HOST_COUNT)]
        for index in range(HOST_COUNT):
            self.start_host(index, *["--wait"] * (index == HOST_COUNT - 1))

    def start_host(self, index, *arguments):
        run_fta("cluster", "up", "--inventory", self.directory / "inventory.toml", "--host", f"host{index}", *arguments)

    def publish_key(self, key_id):
        """Replaces the issuer's key set with one new key, and returns that."""
        key = rsa.generate_private_key(65537, 2048)
        public_key = json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(key.public_key())) | {"kid": key_id}
        (self.directory / "keys.new").write_text(json.dumps({"keys": [public_key]}))
        (self.directory / "keys.new").rename(self.directory / "keys.json")
        return key

    def request(self, method, path, **options):
        return self.hosts[0].request(method, path, verify=self.ca_file, **options)


def create_outside_token(key, key_id, **claims):
    return jwt.encode({"iss": ISSUER["issuer"], "aud": ISSUER["audiences"][0], "sub": "user", "wlcg.ver": "1.0",
                       "exp": int(time.time()) + 600, "jti": os.urandom(8).hex(), "scope": "storage.read:/data"}
                      | claims, key, "RS256", {"kid": key_id})


def check_clients(deployment):
    host, source = deployment.hosts[0], deployment.directory / "source"
    source.write_bytes(b"content")
    host.run_fta("put", source, "/data/file")
    url = host.endpoints[1] + "/data/file"
    assert harness.run_client(host, "curl", "--cacert", deployment.ca_file, url).stdout == "content"
    assert "certificate" in harness.run_client(host, "curl", url, check=False).stderr
    authorities = deployment.directory / "authorities"
    authorities.mkdir()
    shutil.copy(deployment.ca_file, authorities)
    subprocess.run(["openssl", "rehash", authorities], check=True)
    assert harness.run_client(host, "env", f"X509_CERT_DIR={authorities}", "gfal-cat", url).stdout == "content"


def check_credentials_are_required(deployment):
    for method, port, path in [("GET", 7405, "/data/file"), ("POST", 7405, "/api/internal/audit"),
                               ("POST", 7407, "/api/internal/audit"), ("GET", 7406, "/metrics"),
                               ("POST", 7404, "/election"), ("POST", 7404, "/state")]:
        endpoint = f"https://{deployment.addresses[0]}:{port}"
        assert deployment.request(method, path, endpoint=endpoint, token="").status_code == 401, (port, path)
    with pytest.raises(psycopg2.OperationalError, match="no password supplied"):
        psycopg2.connect(host=deployment.addresses[0], port=7400, user="fta", sslmode="verify-full",
                         sslrootcert=deployment.ca_file)


def check_key_rotation(deployment):
    """Returns the tokens that it sent."""
    tokens = []

    def get_status(key, key_id, **claims):
        tokens.append(create_outside_token(key, key_id, **claims))
        return deployment.request("GET", "/data/file", token=tokens[-1]).status_code

    assert get_status(deployment.first_key, "first") == 200
    assert get_status(deployment.first_key, "first", aud="https://other.invalid") == 401
    assert get_status(deployment.first_key, "first", exp=int(time.time()) - 600) == 401
    assert get_status(deployment.first_key, "first", scope="storage.read:/dat") == 403
    second_key = deployment.publish_key("second")
    wait_until(lambda: get_status(second_key, "second") == 200, description="the new key", interval_s=0.5)
    assert get_status(deployment.first_key, "first") == 401
    return tokens


def test_tls_cluster_requires_credentials_and_logs_no_secret(tmp_path, make_cluster):
    deployment = Deployment(tmp_path, make_cluster, 78)
    check_clients(deployment)
    check_credentials_are_required(deployment)
    tokens = check_key_rotation(deployment) + [host.admin_token for host in deployment.hosts]
    secrets = [value for key, value in json.loads((tmp_path / "secrets/secrets.json").read_text()).items()
               if key not in ("version", "cluster_id")]
    secrets += [part for token in tokens for part in token.split(".")[1:]]
    secrets += [(tmp_path / name).read_text().splitlines()[1] for name in ("key.pem", "secrets/signing_key.pem")]
    logs = {path: path.read_text(errors="replace") for path in tmp_path.glob("host*/logs/*.log")}
    assert len(logs) == 5 * HOST_COUNT and all(logs.values())
    assert not [path for path, text in logs.items() if any(secret in text for secret in secrets)]


def start_proxy(deployment):
    text = (harness.REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()
    text = text.replace("/etc/fta/ca.pem", deployment.ca_file).replace(":8443", f"{deployment.proxy_address}:8443")
    for name, address in zip("abc", deployment.addresses):
        text = text.replace(f"{name}.example.org", address)
    (deployment.directory / "haproxy.cfg").write_text(text)
    return subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", deployment.directory / "haproxy.cfg"])


def test_rolling_restart_behind_haproxy_fails_no_command(tmp_path, make_cluster):
    deployment = Deployment(tmp_path, make_cluster, 79)
    environment = {"FTA_ENDPOINT": f"https://{deployment.proxy_address}:8443", "FTA_CA_FILE": deployment.ca_file,
                   "BEARER_TOKEN": deployment.hosts[0].admin_token}
    stop_event = threading.Event()

    def run_workload(name):
        source, destination, cycle_count = tmp_path / f"{name}.in", tmp_path / f"{name}.out", 0
        while not stop_event.wait(0.05):
            source.write_bytes(os.urandom(100_000))
            destination.unlink(missing_ok=True)
            for arguments in [("put", source, f"/{name}"), ("get", f"/{name}", destination), ("rm", f"/{name}")]:
                run_fta(*arguments, env=environment)
            assert destination.read_bytes() == source.read_bytes()
            cycle_count += 1
        return cycle_count

    with start_proxy(deployment) as proxy, concurrent.futures.ThreadPoolExecutor() as executor:
        workloads = [executor.submit(run_workload, f"client-{index}") for index in range(3)]
        try:
            for index, host in enumerate(deployment.hosts):
                host.down()
                deployment.start_host(index, "--wait")
        finally:
            stop_event.set()
            concurrent.futures.wait(workloads)
            proxy.terminate()
    assert all(workload.result() > 0 for workload in workloads)


def test_plaintext_beyond_loopback_is_refused(tmp_path, make_cluster):
    inventory = tmp_path / "inventory.toml"
    inventory.write_text('secrets_directory = "secrets"\n' + "".join(
        INVENTORY_HOST.format(index=index, address=f"127.80.0.{index + 1}", port=7300) + 'listen_address = "0.0.0.0"\n'
        for index in range(HOST_COUNT)))
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    make_cluster(tmp_path / "host0")
    result = run_fta("cluster", "up", "--inventory", inventory, "--host", "host0", "--wait", check=False)
    assert result.returncode != 0 and "allow_plaintext" in result.stderr
