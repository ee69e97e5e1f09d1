"""What the faults share: exclusive use of nodes, fault points and the record of each fault."""

import contextlib
import itertools
import random
import threading
import time
from typing import Iterator

from history import wait_until
from recording_client import RecordingClient, Request
from simulated_cluster import NODE_HOSTS, SimulatedCluster

REACH_TIMEOUT_S = 3


class Injector:
    """Thread-safe. Faults overlap, but not on one node."""

    def __init__(self, cluster: SimulatedCluster, client: RecordingClient) -> None:
        self.cluster = cluster
        self.client = client
        self.stop_event = threading.Event()
        self._locks = {node: threading.Lock() for node in NODE_HOSTS}
        self._fault_ids = itertools.count(1)

    def record_fault(self, kind: str, targets: list[str], **details: object) -> int:
        fault_id = next(self._fault_ids)
        self.client.recorder.append("fault", fault_id=fault_id, kind=kind, targets=targets,
                                    wall_time=time.strftime("%H:%M:%S", time.gmtime()), **details)
        return fault_id

    @contextlib.contextmanager
    def reserve_nodes(self, nodes: list[str]) -> Iterator[None]:
        """Reports and restarts a node that has exited without a fault."""
        with contextlib.ExitStack() as stack:
            for node in sorted(nodes):
                stack.enter_context(self._locks[node])
            for node in nodes:
                if not self.cluster.is_running(node):
                    self.client.recorder.report("unexpected_exit", f"{node} is not running")
                    self.cluster.change_nodes("start", [node])
            yield

    @contextlib.contextmanager
    def kill_nodes(self, nodes: list[str]) -> Iterator[None]:
        self.cluster.change_nodes("kill", nodes)
        try:
            yield
        finally:
            self.cluster.change_nodes("start", nodes)

    @contextlib.contextmanager
    def pause_nodes(self, nodes: list[str]) -> Iterator[None]:
        self.cluster.change_nodes("pause", nodes)
        try:
            yield
        finally:
            self.cluster.change_nodes("resume", nodes)

    def trigger_fault_point(self, node: str, name: str, action: str, hold_s: float,
                            is_process_paused: bool = False) -> bool:
        """Arms the point until `hold_s` after `node` reaches it. Returns whether it did within REACH_TIMEOUT_S."""
        # A node may refuse to start on a failing disk. One that has started must keep running.
        may_exit = name.startswith("disk.") and self.client.send(
            Request("GET", "/healthz", timeout_s=2), self.cluster.read_last_description(node)["url"]
        ).get("error") == "ConnectionRefusedError"
        path = self.cluster.get_data_directory(node) / "faults" / name
        marker = path.with_name(name + ".reached")
        path.parent.mkdir(exist_ok=True)
        marker.unlink(missing_ok=True)
        (temporary_path := path.with_name("new")).write_text(action)
        temporary_path.rename(path)
        if wait_until(marker.exists, REACH_TIMEOUT_S, 0.05):
            with self.pause_nodes([node]) if is_process_paused else contextlib.nullcontext():
                time.sleep(hold_s)
        path.unlink(missing_ok=True)  # A crash disarms its point.
        time.sleep(0.1)  # A thread can have read the action just before the unlink.
        if may_exit and marker.exists():
            self.cluster.change_nodes("kill", [node])
            self.cluster.change_nodes("start", [node])
        return marker.exists()


def draw_from_shuffled(generator: random.Random, names: list[str]) -> Iterator[str]:
    """Yields every name once before it repeats any, so that a short run has many kinds."""
    while True:
        yield from generator.sample(names, len(names))
