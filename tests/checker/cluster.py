"""The nodes of a cluster on this machine, as the faults see them."""

import concurrent.futures
import functools
import json
import os
import pathlib
import subprocess

from history import Record

REPOSITORY_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
BIN_DIRECTORY = pathlib.Path(os.environ.get("FTA_BIN_DIRECTORY", REPOSITORY_DIRECTORY / "build/test/bin")).resolve()


def get_role(node: str) -> str:
    return node.partition("-")[0]


def run_command(*arguments: object, input_text: str | None = None) -> str:
    result = subprocess.run(list(map(str, arguments)), input=input_text, capture_output=True, text=True, timeout=180)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


@functools.cache
def has_fault_points() -> bool:
    """A release build has none."""
    return b"write.before_commit" in (BIN_DIRECTORY / "ftad").read_bytes()


@functools.cache
def has_member_verification() -> bool:
    """Release 0d23ab8 has none. It is the reference on which the damage to members must cause violations."""
    return b"verified_age_s" in (BIN_DIRECTORY / "fta").read_bytes()


class Cluster:
    """A cluster that `fta cluster up --dir DIRECTORY` has started. Node names have the form ROLE-INDEX."""

    def __init__(self, directory: pathlib.Path) -> None:
        self.directory = directory

    def get_launcher_directory(self, node: str) -> pathlib.Path:
        """Returns the `--dir` of the commands for `node`."""
        return self.directory

    def run_launcher(self, node: str, *arguments: object) -> str:
        return run_command(BIN_DIRECTORY / "fta", "cluster", *arguments, "--dir", self.get_launcher_directory(node))

    def list_nodes(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self._read_description("buffer-0")["nodes"] if role in (None, node["role"])]

    def list_machines(self) -> list[list[str]]:
        """Returns groups of nodes that fail together: those with the same index."""
        return [[node for node in self.list_nodes() if node.endswith(f"-{index}")] for index in range(3)]

    def get_data_directory(self, node: str) -> pathlib.Path:
        return self.get_launcher_directory(node) / node

    def get_library_directories(self) -> dict[str, pathlib.Path]:
        return {path.name: path for path in map(pathlib.Path, self._read_description("tape-0")["library_directories"])}

    def list_buffer_directories(self) -> list[pathlib.Path]:
        return list(map(self.get_data_directory, self.list_nodes("buffer")))

    def list_storage_directories(self) -> list[pathlib.Path]:
        return [*self.list_buffer_directories(), *self.get_library_directories().values()]

    def list_launcher_directories(self) -> list[pathlib.Path]:
        return sorted(set(map(self.get_launcher_directory, self.list_nodes())))

    def get_url(self, node: str) -> str:
        return str(self._find_node(self._read_description(node), node)["url"])

    def list_endpoints(self) -> list[str]:
        return list(map(self.get_url, self.list_nodes("buffer")))

    def read_token(self) -> str:
        return str(self._read_description("buffer-0")["admin_token"])

    def run_client(self, *arguments: object) -> str:
        """Runs `fta` with the admin token."""
        return run_command(BIN_DIRECTORY / "fta", *arguments, "--dir", self.get_launcher_directory("buffer-0"))

    def create_token(self, subject: str, scope: str) -> str:
        return self.run_client("token", "create", "--subject", subject, "--scope", scope).strip()

    def change_nodes(self, command: str, nodes: list[str]) -> None:
        """Runs `fta cluster kill|start|pause|resume` for all `nodes` at once."""
        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(lambda node: self.run_launcher(node, command, node), nodes))

    def describe_node(self, node: str) -> Record:
        return self._find_node(json.loads(self.run_launcher(node, "status", "--json")), node)

    def write_fault_point(self, node: str, name: str, action: str) -> pathlib.Path:
        """Arms the point, and returns the marker file that exists once `node` has reached it."""
        path = self.get_data_directory(node) / "faults" / name
        marker = path.with_name(name + ".reached")
        path.parent.mkdir(exist_ok=True)
        marker.unlink(missing_ok=True)
        (temporary_path := path.with_name("new")).write_text(action)
        temporary_path.rename(path)
        return marker

    def get_pid(self, node: str) -> int:
        """Raises if the launcher has stopped `node`: a signal to the id 0 would go to the checker's process group."""
        if not (pid := self._find_node(self._read_description(node), node)["pid"]):
            raise ProcessLookupError(f"{node} has no process id")
        return int(pid)

    def is_running(self, node: str) -> bool:
        """Unlike describe_node, this needs no answer from any node."""
        try:
            pid = self.get_pid(node)
            command_line = pathlib.Path(f"/proc/{pid}/cmdline").read_bytes()
            state = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
        except (FileNotFoundError, ProcessLookupError):
            return False
        # Another process or thread can reuse the id within a minute. The command line is empty during an exec.
        return state != "Z" and (not command_line or bytes(self.get_launcher_directory(node).resolve()) in command_line)

    def _read_description(self, node: str) -> Record:
        return dict(json.loads((self.get_launcher_directory(node) / "cluster.json").read_text()))

    @staticmethod
    def _find_node(description: Record, name: str) -> Record:
        return dict(next(node for node in description["nodes"] if node["name"] == name))
