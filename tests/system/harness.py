"""Runs a real local cluster for a system test, and talks to it as a user or an operator would."""

import contextlib
import json
import os
import pathlib
import subprocess
import time
import urllib.parse

import psycopg2
import requests

REPOSITORY_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
BIN_DIRECTORY = pathlib.Path(os.environ.get("FTA_BIN_DIRECTORY", REPOSITORY_DIRECTORY / "build/test/bin")).resolve()
DEFAULT_TIMEOUT_S = 60
ARCHIVED_LOCALITIES = ("TAPE", "DISK_AND_TAPE")

# The default topology with fast drives and small media.
DEFAULT_SETTINGS = {
    "drives": 4, "tapes": 40, "tape_capacity_bytes": "1GB", "buffer_capacity_bytes": "1GB",
    "mount_s": 0.05, "unmount_s": 0.05, "full_locate_s": 0.1, "flush_s": 0.01, "catalog_shared_buffers_bytes": "64MiB",
}


def wait_until(predicate, timeout_s=DEFAULT_TIMEOUT_S, description=None, interval_s=0.1):
    """Returns the first truthy result of `predicate`, or fails the test after `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline_s, f"timeout after {timeout_s} s: {description or predicate}"
        time.sleep(interval_s)
    return result


def run_fta(*arguments, check=True, timeout_s=300, **options):
    """Runs `fta`. With `check`, a non-zero exit status fails the test. `options` go to subprocess.run."""
    result = subprocess.run([BIN_DIRECTORY / "fta", *map(str, arguments)], capture_output=True, text=True,
                            timeout=timeout_s, **options)
    assert not check or result.returncode == 0, f"fta {arguments} exited with {result.returncode}: {result.stderr}"
    return result


def format_assignments(settings):
    return [f"--set={key}={json.dumps(value) if isinstance(value, bool) else value}"
            for key, value in settings.items()]


def encode_json_paths(paths):
    return [path.replace("%", "%25") for path in paths]


def get_json(response, expected_status=200):
    assert response.status_code == expected_status, f"{response.url}: {response.status_code} {response.text}"
    return response.json()


def check_problem(response, expected_status, cause=""):
    """Returns the RFC 7807 object of `response`, whose detail must contain `cause`."""
    problem = get_json(response, expected_status)
    assert problem["status"] == expected_status and problem["type"] and isinstance(problem["retryable"], bool)
    assert cause in problem["detail"]
    return problem


def run_client(cluster, program, *arguments, token=None, check=True, **options):
    """Runs a gfal-*, davix-*, rclone or curl command with a token. For rclone, the cluster is ":webdav:"."""
    token = token or cluster.admin_token
    environment = {
        "PATH": os.environ["PATH"], "LANG": "C.UTF-8", "GFAL_PYTHONBIN": "/usr/bin/python3", "BEARER_TOKEN": token,
        "RCLONE_CONFIG": os.devnull, "RCLONE_WEBDAV_URL": cluster.endpoints[0], "RCLONE_WEBDAV_BEARER_TOKEN": token}
    header = ["-H", f"Authorization: Bearer {token}"]
    flags = {"curl": ["-fsSL", *header], "davix": header}.get(program.split("-")[0], [])
    result = subprocess.run([program, *flags, *arguments], env=environment, capture_output=True, text=True, timeout=120,
                            **options)
    assert not check or result.returncode == 0, f"{program} {arguments}: {result.stdout} {result.stderr}"
    return result


class FaultPoint:
    """A fault point that is armed on some nodes; see src/common/fault_point.h. Disarms itself as a context manager."""

    def __init__(self, name, action, nodes):
        self.paths = {node["name"]: pathlib.Path(node["data_directory"], "faults", name) for node in nodes}
        for path in self.paths.values():
            path.parent.mkdir(exist_ok=True)
            path.with_name(name + ".reached").unlink(missing_ok=True)
            path.write_text(action)

    def get_reached_nodes(self):
        return [name for name, path in self.paths.items() if path.with_name(path.name + ".reached").exists()]

    def wait_until_reached(self, timeout_s=DEFAULT_TIMEOUT_S):
        """Returns the name of a node that has reached the point."""
        return wait_until(self.get_reached_nodes, timeout_s, f"fault point {self.paths}", 0.02)[0]

    def disarm(self):
        for path in self.paths.values():
            path.unlink(missing_ok=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.disarm()


class Cluster:
    """One cluster directory. The HTTP methods are thread-safe."""

    def __init__(self, directory):
        self.directory = pathlib.Path(directory)

    # Life cycle

    def up(self, *arguments, **settings):
        """Starts the nodes that are down. Settings persist over restarts."""
        run_fta("cluster", "up", "--dir", self.directory, *arguments, *format_assignments(settings))
        return self

    def up_despite_damage(self, finding):
        """Waits until the only catalog member reports `finding`, and then lets it lead."""
        name, = self.get_node_names("catalog")
        self.start(name)
        wait_until(lambda: finding in self.get_node(name, is_current=True)["detail"], description=finding)
        self.run_fta("cluster", "trust-member", name)
        self.up()

    def down(self):
        self.run_fta("cluster", "down")

    def kill(self, *names):
        self._change_nodes("kill", names)

    def start(self, *names):
        """Returns before the nodes are ready; see wait_until_healthy and up."""
        self._change_nodes("start", names)

    def pause(self, *names):
        self._change_nodes("pause", names)

    def resume(self, *names):
        self._change_nodes("resume", names)

    def _change_nodes(self, command, names):
        for name in names:
            self.run_fta("cluster", command, name)

    def arm_fault_point(self, name, action, role=None, node_names=None):
        """`action` is crash, pause or error. Arms every ftad node unless `role` or `node_names` selects some."""
        nodes = [node for node in self.get_nodes(role) if node["role"] != "catalog"]
        return FaultPoint(name, action, [node for node in nodes if node_names is None or node["name"] in node_names])

    # Inspection

    @property
    def description(self):
        return json.loads((self.directory / "cluster.json").read_text())

    @property
    def endpoints(self):
        return self.description["endpoints"]

    @property
    def admin_token(self):
        return self.description["admin_token"]

    @property
    def library_directories(self):
        return [pathlib.Path(directory) for directory in self.description["library_directories"]]

    @property
    def config(self):
        return json.loads((self.directory / "ftad.json").read_text())

    def get_nodes(self, role=None, is_current=False):
        """Only with `is_current` are pid (0 if down) and is_leader up to date."""
        nodes = (self.run_fta_json("cluster", "status") if is_current else self.description)["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node_names(self, role=None):
        return [node["name"] for node in self.get_nodes(role)]

    def get_node(self, name, is_current=False):
        return next(node for node in self.get_nodes(is_current=is_current) if node["name"] == name)

    def get_data_directory(self, name):
        return pathlib.Path(self.get_node(name)["data_directory"])

    def read_log(self, name):
        return pathlib.Path(self.get_node(name)["log_path"]).read_text(errors="replace")

    def read_access_log(self):
        """Returns the complete lines of all nodes."""
        lines = []
        for path in self.directory.glob("logs/access/*.jsonl"):
            with contextlib.suppress(FileNotFoundError):  # It has just been rotated.
                lines += map(json.loads, path.read_bytes().split(b"\n")[:-1])
        return lines

    def list_alarm_sources(self, text):
        return {alarm["source"] for alarm in self.run_fta_json("status", check=False)["alarms"]
                if text in alarm["message"]}

    def wait_for_leader(self, role, excluded_name=None):
        """Returns the name of the catalog primary or of the scheduler leader."""
        def list_leaders():
            return [node["name"] for node in self.get_nodes(role, True)
                    if node["is_leader"] and node["name"] != excluded_name]
        return wait_until(list_leaders, description=f"a {role} leader")[0]

    def wait_until_healthy(self, *names):
        def is_healthy(name):
            try:
                return self.request("GET", "/healthz", endpoint=self.get_node(name)["url"], timeout=2).ok
            except requests.RequestException:
                return False
        wait_until(lambda: all(map(is_healthy, names)), description=f"/healthz of {names}")

    def connect_to_catalog(self, name=None, user="fta", password=None, timeout_s=2):
        """Returns a psycopg2 connection in autocommit mode, to member `name` or else to the primary. `timeout_s` is
        for each member, so a paused one delays the search by that long."""
        config = self.config["cluster"]
        members = [node for node in config["nodes"] if node["role"] == "catalog" and name in (None, node["name"])]
        connection = psycopg2.connect(
            host=",".join(node["host"] for node in members), port=",".join(str(node["port"]) for node in members),
            user=user, dbname="fta", password=password or config["catalog_password"], connect_timeout=timeout_s,
            target_session_attrs="any" if name else "primary")
        connection.autocommit = True
        return connection

    def query_catalog(self, sql, *parameters, name=None):
        try:
            connection = self.connect_to_catalog(name)
        except psycopg2.OperationalError as error:
            if "timeout expired" not in str(error):
                raise
            connection = self.connect_to_catalog(name, timeout_s=10)  # The test machine can be overloaded.
        try:
            cursor = connection.cursor()
            cursor.execute(sql, parameters or None)
            return cursor.fetchall() if cursor.description else None
        finally:
            connection.close()

    # Command line

    def run_fta(self, *arguments, **options):
        return run_fta(*arguments, "--dir", self.directory, **options)

    def run_fta_json(self, *arguments, **options):
        return json.loads(self.run_fta(*arguments, "--json", **options).stdout)

    def create_token(self, subject, *scopes):
        arguments = [f"--scope={scope}" for scope in scopes]
        return self.run_fta("token", "create", "--subject", subject, *arguments).stdout.strip()

    def check_audit(self, is_deep=True):
        outcome = self.run_fta_json("audit", *["--deep"] * is_deep, check=False)
        assert outcome["violations"] == [] and outcome["is_complete"], outcome

    # HTTP. These return the response, whatever its status.

    def request(self, method, path, endpoint=None, token=None, headers=None, timeout=DEFAULT_TIMEOUT_S, **options):
        """`path` is not yet percent-encoded. `endpoint` is a URL or a buffer node's index; the default is the first
        one that was not killed or paused. `token` "" sends none. `options` go to requests."""
        description = self.description
        if endpoint is None:
            buffer_nodes = [node for node in description["nodes"] if node["role"] == "buffer"]
            endpoint = min(buffer_nodes, key=lambda node: not node["pid"] or node["is_paused"])["url"]
        elif isinstance(endpoint, int):
            endpoint = description["endpoints"][endpoint]
        token = description["admin_token"] if token is None else token
        headers = {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})}
        with requests.Session() as session:
            session.trust_env = False
            return session.request(method, endpoint + urllib.parse.quote(path), headers=headers, timeout=timeout,
                                   **options)

    def put(self, path, content, **options):
        return self.request("PUT", path, data=content, **options)

    def get(self, path, **options):
        return self.request("GET", path, **options)

    def delete(self, path, **options):
        return self.request("DELETE", path, **options)

    def post_paths(self, api_path, paths, **options):
        return self.request("POST", api_path, json={"paths": encode_json_paths(paths)}, **options)

    # HTTP. These fail the test unless they succeed.

    def write_file(self, path, content, **options):
        response = self.put(path, content, **options)
        assert response.status_code == 201, f"PUT {path}: {response.status_code} {response.text}"

    def fill_buffer(self, content, headers_of_first=None):
        """Takes the drives down and writes `content` until no node accepts it. Returns the paths written."""
        self.run_fta("drive", "down", "--all")
        paths = []
        for endpoint in self.endpoints:
            while (response := self.put(path := f"/filler/{len(paths)}", content, endpoint=endpoint,
                                        headers=None if paths else headers_of_first)).ok:
                paths.append(path)
            assert check_problem(response, 507)["type"].endswith("buffer-full")
        return paths

    def read_file(self, path, **options):
        response = self.get(path, **options)
        assert response.status_code == 200, f"GET {path}: {response.status_code} {response.text}"
        return response.content

    def get_archive_info(self, paths, **options):
        return get_json(self.post_paths("/api/v1/archiveinfo", paths, **options))

    def get_locality(self, path):
        return self.get_archive_info([path])[0].get("locality")

    def wait_for_locality(self, paths, localities, timeout_s=DEFAULT_TIMEOUT_S):
        wait_until(lambda: all(entry.get("locality") in localities for entry in self.get_archive_info(paths)),
                   timeout_s, f"locality {localities} of {paths[:5]}")

    def wait_until_archived(self, paths, timeout_s=DEFAULT_TIMEOUT_S):
        self.wait_for_locality(paths, ARCHIVED_LOCALITIES, timeout_s)

    def stage(self, paths, **options):
        """Returns the request id."""
        body = {"files": [{"path": path} for path in encode_json_paths(paths)]}
        return get_json(self.request("POST", "/api/v1/stage", json=body, **options), 201)["requestId"]

    def get_stage_status(self, request_id, **options):
        return get_json(self.get(f"/api/v1/stage/{request_id}", **options))

    def wait_until_staged(self, request_id, timeout_s=DEFAULT_TIMEOUT_S, **options):
        def is_staged():
            files = self.get_stage_status(request_id, **options)["files"]
            assert not any("error" in entry for entry in files), files
            return all(entry.get("onDisk") or entry.get("state") == "COMPLETED" for entry in files)
        wait_until(is_staged, timeout_s, f"stage request {request_id}")

    def release(self, request_id, paths, **options):
        response = self.post_paths(f"/api/v1/release/{request_id}", paths, **options)
        assert response.ok, response.text

    def evict(self, paths):
        """Waits until `paths` are archived, and removes their disk copies."""
        self.wait_until_archived(paths)
        self.release("none", paths)
        self.wait_for_locality(paths, ["TAPE"])

    def recall(self, paths):
        """Stages, reads and releases `paths`. Returns their contents, by path."""
        request_id = self.stage(paths)
        self.wait_until_staged(request_id)
        contents = {path: self.read_file(path) for path in paths}
        self.release(request_id, paths)
        return contents
