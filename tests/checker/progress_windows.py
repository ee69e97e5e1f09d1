"""Keeps one machine of a recovered cluster faulty, and meanwhile repeats each activity that must continue.

An activity starts its next step only when the previous one is complete, so one stuck file is a gap in its `progress`
records. progress_checks.py evaluates them.
"""

import concurrent.futures
import contextlib
import dataclasses
import functools
import math
import random
import threading
import time
import uuid
from typing import Callable, Iterator

from history import Record, wait_until
from injector import Injector
from node_state import is_verified_since
from progress_checks import WINDOW_DURATION_S
from recording_client import Request, create_json_request, has_status
from rule_probes import delete_path, find_replicas
from simulated_cluster import LIBRARIES, NODE_HOSTS, SimulatedCluster
from standalone import are_all_nodes_alive
from workload import SimulatedUser, create_mutation_request, create_stat_request, evict_files

# With `shared_library`, one of the library's two servers is on another machine, and survives.
WINDOW_KINDS = ["long_kill_machine", "long_pause_machine_shared_library", "long_partition_machine",
                "long_kill_machine_shared_library", "long_pause_machine"]
PREPARATION_TIMEOUT_S = 120
PROBE_FILE_BYTES = 1000
RECALL_FILE_COUNT = 3
STEP_INTERVAL_S = 0.5
# Without one library no file becomes evictable. The users' files then stay this small, so that the buffer has space.
DEGRADED_MAX_FILE_BYTES = 8000


class ProgressProbes:
    """Each step returns whether it completed before `stop_event` was set."""

    def __init__(self, injector: Injector) -> None:
        self.stop_event = threading.Event()
        self._injector = injector
        self._client = injector.client
        self._paths: list[str] = []
        self._recall_paths: list[str] = []

    def prepare_recalls(self) -> bool:
        """Stores files that are only on tape. Returns False after PREPARATION_TIMEOUT_S."""
        def are_files_on_tape() -> bool:
            if len(self._recall_paths) < RECALL_FILE_COUNT and (put := self._try_upload()):
                self._recall_paths.append(put["path"])
            return len(self._recall_paths) == RECALL_FILE_COUNT and all(map(self._try_eviction, self._recall_paths))

        return wait_until(are_files_on_tape, PREPARATION_TIMEOUT_S)

    def list_steps(self, gateways: list[str], libraries: list[str]) -> dict[str, Callable[[], bool]]:
        return {**{f"upload through {node}": functools.partial(self._upload_through, node) for node in gateways},
                **{f"archival in {name}": functools.partial(self._archive_file, name) for name in libraries},
                "recall": self._recall_file, "unlink": functools.partial(self._unlink_file, gateways),
                "tape listing": self._sample_tapes}

    def repeat_step(self, activity: str, step: Callable[[], bool]) -> None:
        while not self.stop_event.wait(STEP_INTERVAL_S):
            if step():
                self._client.recorder.append("progress", activity=activity)

    def delete_files(self) -> None:
        for path in list(self._paths):
            self._delete_file(path)

    def _wait_for(self, predicate: Callable[[], object]) -> bool:
        return wait_until(lambda: self.stop_event.is_set() or predicate(), math.inf) and not self.stop_event.is_set()

    def _fetch_entry(self, path: str) -> Record:
        return dict(self._client.fetch_json(create_stat_request(path)) or {"locality": "", "tape_copies": []})

    def _try_upload(self, endpoint: str | None = None) -> Record | None:
        """Returns the put if its first attempt got 201. The path is outside the root, whose migration recalls files."""
        workload = self._injector.workload
        self._paths.append(path := f"{workload.root}-progress/{uuid.uuid4().hex}/f0")
        put = self._client.begin("put", path=path, is_exclusive=False, size=PROBE_FILE_BYTES,
                                 content_seed=random.getrandbits(48))
        self._client.attempt(put, dataclasses.replace(create_mutation_request(put), endpoint=endpoint))
        SimulatedUser(workload, path).resolve_operation(put)
        return put if has_status(put["attempts"][0], 201) else None

    def _try_eviction(self, path: str) -> bool:
        evict_files(self._client, [path])
        return bool(self._fetch_entry(path)["locality"] == "tape")

    def _delete_file(self, path: str) -> bool:
        self._paths.remove(path)
        return has_status(delete_path(self._injector, path)["result"], 204)

    def _upload_through(self, gateway: str) -> bool:
        put = self._try_upload(self._injector.cluster.get_url(gateway))
        return put is not None and self._delete_file(put["path"])

    def _archive_file(self, library: str) -> bool:
        if not (put := self._try_upload()):
            return False
        path = put["path"]
        return self._wait_for(lambda: any(
            copy["library"] == library for copy in self._fetch_entry(path)["tape_copies"])) and self._delete_file(path)

    def _recall_file(self) -> bool:
        """Each file starts on tape alone. A repack that waits for the faulty library can then keep it on disk."""
        self._recall_paths.append(path := self._recall_paths.pop(0))
        request = Request("GET", path, {"Prefer": "no-redirect"})
        evict_files(self._client, [path])
        read_file = functools.partial(self._client.run, "get", request, path=path, range=None)
        return self._wait_for(lambda: has_status(read_file()["result"], 200))

    def _unlink_file(self, nodes: list[str]) -> bool:
        if not (put := self._try_upload()):
            return False
        directories = list(map(self._injector.cluster.get_data_directory, nodes))
        list_replicas = functools.partial(find_replicas, directories, put)
        return self._delete_file(put["path"]) and self._wait_for(lambda: not list_replicas())

    def _sample_tapes(self) -> bool:
        if tapes := self._client.fetch_json(create_json_request("/api/admin/describe_tapes", {})):
            self._client.recorder.append("unreclaimed_tapes", tapes=[
                tape for tape in tapes if tape.get("oldest_delete_at_s") is not None])
        return bool(tapes)


def wait_until_redundant(injector: Injector) -> bool:
    """Returns whether the cluster has come to tolerate the loss of any machine within PREPARATION_TIMEOUT_S."""
    cluster = injector.cluster
    return wait_until(lambda: are_all_nodes_alive(injector.client) and all(
        is_verified_since(cluster.describe_node(member), -math.inf) for member in cluster.list_nodes("catalog")),
        PREPARATION_TIMEOUT_S, 1)


@contextlib.contextmanager
def isolate_nodes(cluster: SimulatedCluster, nodes: list[str]) -> Iterator[None]:
    side = {NODE_HOSTS[node] for node in nodes}
    cluster.block_packets("window", side, set(cluster.hosts) - side)
    cluster.block_packets("window", set(cluster.hosts) - side, side)
    try:
        yield
    finally:
        cluster.unblock_packets("window", cluster.hosts)


@contextlib.contextmanager
def restrict_workload(injector: Injector, gateways: list[str], has_all_libraries: bool) -> Iterator[None]:
    """The clients use only `gateways`. They would otherwise spend the window in timeouts."""
    client, workload = injector.client, injector.workload
    original_values = client.endpoints, workload.max_file_bytes
    client.endpoints = list(map(injector.cluster.get_url, gateways))
    if not has_all_libraries:
        workload.max_file_bytes = DEGRADED_MAX_FILE_BYTES
    try:
        yield
    finally:
        client.endpoints, workload.max_file_bytes = original_values


def run_progress_window(cluster: SimulatedCluster, reclaim_deadline_s: float, injector: Injector, index: int) -> None:
    """Precondition: no other fault is active, and all damage is repaired."""
    seed, recorder, probes = injector.workload.seed, injector.client.recorder, ProgressProbes(injector)
    # The seed modulo 5 also selects the layout, so the quotient varies the pairs.
    kind = WINDOW_KINDS[(seed + seed // 5 + index) % len(WINDOW_KINDS)]
    generator, machines = random.Random(f"window {seed} {index}"), cluster.list_machines()
    if kind.endswith("shared_library"):
        survivor = generator.choice(cluster.list_nodes("tape"))
        nodes = [node for machine in machines if survivor in machine for node in machine if node != survivor]
    else:
        nodes = generator.choice([machine for machine in machines if len(machine) > 1])
    if not wait_until_redundant(injector):
        members = list(map(cluster.describe_node, cluster.list_nodes("catalog")))
        return recorder.report("unavailable", f"not recovered {PREPARATION_TIMEOUT_S} s after the faults: {members}")
    if not probes.prepare_recalls():
        return recorder.report("no_progress", f"files are not evicted after {PREPARATION_TIMEOUT_S} s without faults")
    gateways = [node for node in cluster.list_nodes("buffer") if node not in nodes]
    served_libraries = [name for name, servers in LIBRARIES.items() if set(servers) - set(nodes)]
    # A paused server keeps its cartridges, so only a library with all its servers must meet the reclaim deadline.
    healthy_libraries = [name for name in served_libraries if "kill" in kind or not set(LIBRARIES[name]) & set(nodes)]
    steps = probes.list_steps(gateways, served_libraries)
    fault = (injector.kill_nodes(nodes) if "kill" in kind else injector.pause_nodes(nodes) if "pause" in kind
             else isolate_nodes(cluster, nodes))
    with injector.reserve_nodes(nodes), concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
        injector.record_fault(kind, nodes)
        with restrict_workload(injector, gateways, len(served_libraries) == len(LIBRARIES)), fault:
            start_s = time.monotonic()
            futures = [pool.submit(probes.repeat_step, activity, step) for activity, step in steps.items()]
            try:
                time.sleep(WINDOW_DURATION_S)
            finally:
                probes.stop_event.set()
            recorder.append("progress_window", kind=kind, targets=nodes, start_s=start_s, activities=list(steps),
                            healthy_libraries=healthy_libraries, reclaim_deadline_s=reclaim_deadline_s)
        injector.record_fault_ends()
        for future in futures:
            future.result()
    probes.delete_files()
