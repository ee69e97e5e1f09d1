"""Concurrent clients that race on a small, skewed set of paths.

Paths are ROOT/GROUP/DIRECTORY/FILE. No operation spans two groups, so each group's history is checked alone. The groups
`once-N` hold one file that is never changed, so that a loss cannot be hidden by a later write.
"""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import pathlib
import random
import threading
import time
import uuid
import zlib
from typing import Any, Callable, Iterator

from history import Record, generate_content
from recording_client import RecordingClient, Request, create_json_request, has_status
from storage import describe_tape_copy

GROUP_WEIGHTS = [1 / rank ** 1.3 for rank in range(1, 13)]
DIRECTORY_NAMES = ["a", "b", "a/s", "b/s"]
FILE_NAMES = ["a/f0", "b/f0", "a/f1", "a/s/f0", "b/f1", "b/s/f0"]
BOUNDARY_SIZES = [0, 1, 262139, 262140, 262141, 262144, 262145, 524280, 524288]
MAX_FILE_BYTES = 1_500_000
MAX_WRITE_ONCE_FILE_COUNT = 150
MEAN_THINK_TIME_S = 0.05
RACING_USER_COUNT = 4
RACE_INTERVAL_S = 0.05
MAX_RACE_JITTER_S = 0.002
DEFERRAL_S = 2
STAGE_WAIT_S = 4
RESOLUTION_TIMEOUT_S = 180


def create_mutation_request(operation: Record) -> Request:
    """Returns the same request for every attempt of `operation`."""
    kind, path = operation["kind"], operation["path"]
    if kind == "put":
        request = Request("PUT", path, {"If-None-Match": "*"} if operation["is_exclusive"] else {},
                          generate_content(operation))
    elif kind == "move":
        request = Request("MOVE", path, {"Destination": "http://fta.invalid" + operation["destination"],
                                         **({"Overwrite": "F"} if operation["is_exclusive"] else {})})
    elif kind == "delete":
        request = Request("DELETE", path, {"Depth": "infinity"} if operation["is_recursive"] else {})
    else:
        request = create_json_request("/api/v1/delete", {"paths": operation["paths"]})
    request.headers["Idempotency-Key"] = operation["key"]
    return request


def is_refused(operation: Record) -> bool:
    """Returns whether every attempt got 507, in which case the operation must have no effect."""
    return all(has_status(attempt, 507) for attempt in operation["attempts"])


def create_stat_request(path: str) -> Request:
    return create_json_request("/api/files/stat", {"path": path, "include_details": True})


def stat_file(client: RecordingClient, path: str) -> Record:
    return client.run("stat", create_stat_request(path), path=path)


def evict_files(client: RecordingClient, paths: list[str]) -> None:
    client.run("evict", create_json_request("/api/v1/release/none", {"paths": paths}), path=paths[0])


@dataclasses.dataclass
class Workload:
    """The state that all clients share."""

    client: RecordingClient
    seed: int
    library_directories: dict[str, pathlib.Path]  # By name; those that are on this machine.
    max_file_bytes: int = MAX_FILE_BYTES
    root: str = dataclasses.field(default_factory=lambda: f"/check-{uuid.uuid4().hex[:8]}")
    stop_event: threading.Event = dataclasses.field(default_factory=threading.Event)
    write_once_paths: list[str] = dataclasses.field(default_factory=list)
    write_once_indexes: "itertools.count[int]" = dataclasses.field(default_factory=itertools.count)
    # A delayed duplicate of these requests can pin files after their release, so the end of the run deletes them.
    repeated_stage_ids: list[str] = dataclasses.field(default_factory=list)
    # Each runs in its own thread, and returns after `stop_event` is set.
    other_clients: list[Callable[[], object]] = dataclasses.field(default_factory=list)
    # Polled after the faults. The final state is recorded once all are true.
    idle_conditions: list[Callable[[], bool]] = dataclasses.field(default_factory=list)
    are_users_suspended: bool = False

    @contextlib.contextmanager
    def suspend_users(self) -> Iterator[None]:
        """The simulated users finish their current actions, and start no others."""
        self.are_users_suspended = True
        try:
            yield
        finally:
            self.are_users_suspended = False

    def run(self, client_count: int, supervise: Callable[[], object]) -> None:
        """Runs the clients until `supervise` returns, and then until they have resolved their operations."""
        users = [*(SimulatedUser(self, str(index)) for index in range(client_count)),
                 *(RacingUser(self, f"racing {index}") for index in range(RACING_USER_COUNT))]
        clients = [*(user.run for user in users), *self.other_clients]
        with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
            futures = [pool.submit(client) for client in clients]
            try:
                supervise()
            finally:
                self.stop_event.set()
            for future in futures:
                future.result()


class SimulatedUser:
    """One client thread."""

    def __init__(self, workload: Workload, name: str) -> None:
        self._workload = workload
        self._client = workload.client
        self._random = random.Random(f"client {workload.seed} {name}")
        self._deferred: list[Record] = []
        self._completed: list[Record] = []
        self._signed_urls: list[tuple[str, str]] = []

    def run(self) -> None:
        weights = self._list_action_weights()
        while not self._workload.stop_event.wait(self._choose_think_time_s()):
            if self._deferred and time.monotonic() > self._deferred[0]["attempts"][-1]["end_s"] + DEFERRAL_S:
                self.resolve_operation(self._deferred.pop(0))
            if not self._workload.are_users_suspended:
                self._random.choices(list(weights), list(weights.values()))[0]()
        for operation in self._deferred:
            self.resolve_operation(operation)

    def _list_action_weights(self) -> dict[Callable[[], None], float]:
        return {
            self._put: 24, self._put_once: 2, self._put_invalid: 1.5, self._move_file: 6, self._move_directory: 3,
            self._delete_file: 3, self._delete_in_bulk: 1.5, self._delete_directory: 2.5, self._replay: 3,
            self._read: 22, self._read_signed_url: 3, self._head: 6, self._probe_archive: 8, self._stage: 6,
            self._evict: 2}

    def _choose_think_time_s(self) -> float:
        return self._random.expovariate(1 / MEAN_THINK_TIME_S)

    def _choose_paths(self, names: list[str], count: int = 1) -> list[str]:
        group = self._random.choices(range(len(GROUP_WEIGHTS)), GROUP_WEIGHTS)[0]
        return [f"{self._workload.root}/group-{group}/{name}" for name in self._random.sample(names, count)]

    def _choose_readable_path(self) -> str:
        if self._workload.write_once_paths and self._random.random() < 0.25:
            return self._random.choice(self._workload.write_once_paths)
        return self._choose_paths(FILE_NAMES)[0]

    def _choose_content(self) -> Record:
        size = self._random.choices(
            [self._random.choice(BOUNDARY_SIZES), self._random.randint(16, 60_000),
             self._random.randint(60_000, MAX_FILE_BYTES)], [2, 6, 2])[0]
        return {"size": size % (self._workload.max_file_bytes + 1), "content_seed": self._random.getrandbits(48)}

    # Mutations

    def mutate(self, kind: str, **arguments: object) -> Record:
        """Returns the operation once it is resolved."""
        operation = self._client.begin(kind, **arguments)
        self._client.attempt(operation, create_mutation_request(operation))
        self.resolve_operation(operation)
        return operation

    def _mutate(self, kind: str, **arguments: object) -> Record:
        """Sometimes drops the response, or delays the retry, so that other operations precede the repeat."""
        operation = self._client.begin(kind, **arguments)
        request = dataclasses.replace(create_mutation_request(operation), timeout_s=self._random.choice([2, 15]))
        is_deferrable = self._random.random() < 0.2 and not self._deferred
        if self._random.random() < 0.1 and is_deferrable:
            request.disconnect_after_bytes = len(request.body)
        if self._client.attempt(operation, request) or not is_deferrable:
            self.resolve_operation(operation)
        else:
            self._deferred.append(operation)
        return operation

    def resolve_operation(self, operation: Record) -> None:
        """Repeats `operation` until its outcome is known, and records it."""
        deadline_s = time.monotonic() + RESOLUTION_TIMEOUT_S
        while not operation["result"] and time.monotonic() < deadline_s:
            if is_refused(operation) and len(operation["attempts"]) > 1 or self._client.abort_event.wait(0.2):
                break
            self._client.attempt(operation, dataclasses.replace(create_mutation_request(operation), timeout_s=6))
        self._client.finish(operation)
        if operation["result"]:
            self._completed = self._completed[-30:] + [operation]

    def _put(self) -> None:
        self._mutate("put", path=self._choose_paths(FILE_NAMES)[0], is_exclusive=self._random.random() < 0.15,
                     **self._choose_content())

    def _put_once(self) -> None:
        if len(self._workload.write_once_paths) < MAX_WRITE_ONCE_FILE_COUNT:
            path = f"{self._workload.root}/once-{next(self._workload.write_once_indexes)}/f0"
            if has_status(self._mutate("put", path=path, is_exclusive=True, **self._choose_content())["result"], 201):
                self._workload.write_once_paths.append(path)

    def _put_invalid(self) -> None:
        content = self._random.randbytes(self._random.randint(2, min(600_000, self._workload.max_file_bytes)))
        request = Request("PUT", self._choose_paths(FILE_NAMES)[0], body=content)
        if self._random.random() < 0.5:
            request.headers["Digest"] = f"adler32={zlib.adler32(content) ^ 1:08x}"
        else:
            request.disconnect_after_bytes = self._random.randrange(len(content))
        self._client.run("invalid_put", request, path=request.target)

    def _move_file(self) -> None:
        source, destination = self._choose_paths(FILE_NAMES, 2)
        self._mutate("move", path=source, destination=destination, is_exclusive=self._random.random() < 0.3)

    def _move_directory(self) -> None:
        source, destination = self._choose_paths(DIRECTORY_NAMES, 2)
        if not source.startswith(destination) and not destination.startswith(source):
            self._mutate("move", path=source, destination=destination, is_exclusive=False)

    def _delete_file(self) -> None:
        self._mutate("delete", path=self._choose_paths(FILE_NAMES)[0], is_recursive=False)

    def _delete_in_bulk(self) -> None:
        paths = self._choose_paths(FILE_NAMES, 3)
        self._mutate("bulk_delete", path=paths[0], paths=paths)

    def _delete_directory(self) -> None:
        self._mutate("delete", path=self._choose_paths(DIRECTORY_NAMES)[0], is_recursive=self._random.random() < 0.8)

    def _replay(self) -> None:
        if self._completed:
            original = self._random.choice(self._completed)
            self._client.run("replay", create_mutation_request(original), path=original["path"],
                             original_id=original["id"])

    # Reads

    def _get(self, path: str, target: str, **arguments: Any) -> None:
        request = Request("GET", target, timeout_s=5, chunk_delay_s=self._random.choice([0, 0, 0, 0.04]))
        if self._random.random() < 0.3:
            first = self._random.choice([0, 1, 5000, 262139, 262144])
            request.headers["Range"] = f"bytes={first}-{first + self._random.choice([0, 9, 300_000, MAX_FILE_BYTES])}"
        if self._random.random() < 0.3:
            request.headers["Prefer"] = "no-redirect"
        result = self._client.run("get" if target == path else "signed_get", request, path=path,
                                  range=request.headers.get("Range"), **arguments)["result"]
        if has_status(result, 307) and target == path:
            self._signed_urls = self._signed_urls[-5:] + [(path, result["headers"]["location"])]
            self._get(path, result["headers"]["location"], **arguments)

    def _read(self) -> None:
        path = self._choose_readable_path()
        self._get(path, path)

    def _read_signed_url(self) -> None:
        if self._signed_urls:
            self._get(*self._random.choice(self._signed_urls))

    def _head(self) -> None:
        path = self._choose_readable_path()
        self._client.run("head", Request("HEAD", path, timeout_s=5), path=path)

    def _probe_archive(self) -> None:
        """Parses the tape copies that the catalog reports, and confirms afterwards that they were still current."""
        path = self._choose_readable_path()
        info = self._client.run("archiveinfo", create_json_request("/api/v1/archiveinfo", {"paths": [path]}), path=path)
        before = stat_file(self._client, path)["result"]
        if not has_status(info["result"], 200) or not has_status(before, 200):
            return
        entry, directories = before["json"], self._workload.library_directories
        copies = [{**copy, "segment": describe_tape_copy(directories[copy["library"]], copy)}
                  for copy in entry["tape_copies"] if copy["library"] in directories]
        if has_status(after := stat_file(self._client, path)["result"], 200):
            is_current = all(after["json"][name] == entry[name] for name in ("file_id", "tape_copies"))
            self._client.recorder.append(
                "archive_probe", start_s=info["start_s"], entry=entry, parsed_copies=copies if is_current else [],
                # Another path can name a different file in each of the two answers.
                locality=info["result"]["json"][0].get("locality") if "/once-" in path else None)

    def _evict(self) -> None:
        evict_files(self._client, [self._choose_readable_path()])

    def _stage(self) -> None:
        path = self._choose_readable_path()
        request = create_json_request("/api/v1/stage", {"files": [{"path": path}]})
        request.headers["Idempotency-Key"] = uuid.uuid4().hex
        stage = self._client.run("stage", request, RESOLUTION_TIMEOUT_S, path=path)
        if not has_status(stage["result"], 201):
            return
        request_id = stage["result"]["json"]["requestId"]
        if len(stage["attempts"]) > 1:
            self._workload.repeated_stage_ids.append(request_id)
        state = self._poll_stage_request(request_id, path, stage["start_s"] + self._random.uniform(0, STAGE_WAIT_S))
        if state == "COMPLETED":
            time.sleep(self._random.choice([0, 0.3]))
            self._get(path, path, staged_at_s=stage["start_s"])
        body = json.dumps({"paths": [path]}).encode()
        ending = Request("POST", f"/api/v1/release/{request_id}" if state == "COMPLETED" else
                         f"/api/v1/stage/{request_id}/cancel", body=body)
        if self._random.random() < 0.3 or state != "COMPLETED":
            if ending.target.endswith("cancel"):
                self._client.run("cancel", ending, path=path)
            self._client.run("delete_request", Request("DELETE", f"/api/v1/stage/{request_id}"), RESOLUTION_TIMEOUT_S,
                             path=path)
        else:
            self._client.run("release", ending, RESOLUTION_TIMEOUT_S, path=path)

    def _poll_stage_request(self, request_id: str, path: str, deadline_s: float) -> str:
        while True:
            result = self._client.run("poll", Request("GET", f"/api/v1/stage/{request_id}"), path=path)["result"]
            state: str = result["json"]["files"][0]["state"] if has_status(result, 200) else "SUBMITTED"
            if state not in ("SUBMITTED", "STARTED") or time.monotonic() > deadline_s:
                return state
            time.sleep(0.15)


class RacingUser(SimulatedUser):
    """Changes names in one group at the same instants as the other racing users, so that the transactions overlap."""

    def _list_action_weights(self) -> dict[Callable[[], None], float]:
        return {self._put: 8, self._move_file: 6, self._move_directory: 2, self._delete_file: 1,
                self._delete_in_bulk: 2, self._delete_directory: 1, self._head: 3}

    def _choose_think_time_s(self) -> float:
        return RACE_INTERVAL_S - time.monotonic() % RACE_INTERVAL_S + self._random.uniform(0, MAX_RACE_JITTER_S)

    def _choose_paths(self, names: list[str], count: int = 1) -> list[str]:
        return [f"{self._workload.root}/race/{name}" for name in self._random.sample(names[:4], count)]

    def _choose_readable_path(self) -> str:
        return self._choose_paths(FILE_NAMES)[0]

    def _choose_content(self) -> Record:
        return {"size": self._random.choice([0, 16, 100]), "content_seed": self._random.getrandbits(48)}
