"""What the faults share: exclusive use of nodes, fault points and the record of each fault."""

import collections
import contextlib
import itertools
import math
import pathlib
import random
import threading
import time
from typing import Callable, Iterator

from cluster import Cluster
from history import wait_until
from recording_client import Request
from workload import Workload

REACH_TIMEOUT_S = 3
LONGER_THAN_LEASE_S = (3.5, 8)
# After an outage of this length no fault starts: a further restart could release a member that is stuck.
MAX_OUTAGE_WITH_FAULTS_S = 30


class Injector:
    """Thread-safe. Faults overlap, but not on one node."""

    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self.cluster = cluster
        self.workload = workload
        self.client = workload.client
        self.stop_event = threading.Event()
        self.drained_s = 0.0  # The total time within drain_faults.
        self._is_suspended = False
        self._suspension_lock = threading.Lock()
        self._waiting_thread_ids: set[int] = set()
        self._locks = {node: threading.Lock() for node in cluster.list_nodes()}
        self._fault_ids = itertools.count(1)
        self._open_fault_ids: dict[int, list[int]] = collections.defaultdict(list)  # By thread.

    def wait_until_fault_allowed(self) -> bool:
        """Returns False if the faults have ended."""
        while not self.stop_event.is_set() and not self.client.abort_event.is_set():
            with self._suspension_lock:
                if not self._is_suspended and self.client.get_outage_s() < MAX_OUTAGE_WITH_FAULTS_S:
                    self._waiting_thread_ids.discard(threading.get_ident())
                    return True
                self._waiting_thread_ids.add(threading.get_ident())
            time.sleep(0.25)
        return False

    @contextlib.contextmanager
    def drain_faults(self, count_fault_threads: Callable[[], int]) -> Iterator[None]:
        """Waits until every thread that injects faults is in wait_until_fault_allowed, and keeps it there."""
        start_s = time.monotonic()
        with self._suspension_lock:
            self._is_suspended = True
        try:
            wait_until(lambda: len(self._waiting_thread_ids) >= count_fault_threads(), math.inf)
            yield
        finally:
            self.drained_s += time.monotonic() - start_s
            self._is_suspended = False

    @contextlib.contextmanager
    def suspend_faults(self) -> Iterator[None]:
        """Waits for the faults in progress, and lets another program stop nodes."""
        self._is_suspended = True
        try:
            with self._lock_nodes(list(self._locks)):
                yield
        finally:
            self._is_suspended = False

    def choose_node(self, generator: random.Random, role: str, leader_probability: float = 0.7) -> str:
        nodes = self.cluster.list_nodes(role)
        generator.shuffle(nodes)
        if generator.random() < leader_probability and role in ("catalog", "scheduler"):
            return next((node for node in nodes if self.cluster.describe_node(node)["is_leader"]), nodes[0])
        return nodes[0]

    def record_fault(self, kind: str, targets: list[str], **details: object) -> int:
        fault_id = next(self._fault_ids)
        self._open_fault_ids[threading.get_ident()].append(fault_id)
        self.client.recorder.append("fault", fault_id=fault_id, kind=kind, targets=targets,
                                    wall_time=time.strftime("%H:%M:%S", time.gmtime()), **details)
        return fault_id

    def record_fault_ends(self) -> None:
        """Records that the faults which this thread has started are over."""
        for fault_id in self._open_fault_ids.pop(threading.get_ident(), []):
            self.client.recorder.append("fault_end", fault_id=fault_id)

    @contextlib.contextmanager
    def reserve_nodes(self, nodes: list[str]) -> Iterator[None]:
        """Reports and restarts a node that has exited without a fault."""
        with self._lock_nodes(nodes):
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
        """Records every pause, also one for a disk snapshot. These events are not faults, so they excuse nothing."""
        self.client.recorder.append("pause", targets=nodes)
        try:
            self.cluster.change_nodes("pause", nodes)  # A failure can leave some of `nodes` paused.
            yield
        finally:
            self.cluster.change_nodes("resume", nodes)
            self.client.recorder.append("resume", targets=nodes)

    @contextlib.contextmanager
    def arm_fault_point(self, node: str, name: str, action: str) -> Iterator[pathlib.Path]:
        """Yields the marker file that exists once `node` has reached the point."""
        # A node may refuse to start on a failing disk. One that has started must keep running.
        may_exit = name.startswith("disk.") and self.client.send(
            Request("GET", "/healthz", timeout_s=2, endpoint=self.cluster.get_url(node))
        ).get("error") == "ConnectionRefusedError"
        yield (marker := self.cluster.write_fault_point(node, name, action))
        marker.with_name(name).unlink(missing_ok=True)  # A crash disarms its point.
        time.sleep(0.1)  # A thread can have read the action just before the unlink.
        if may_exit and marker.exists():
            self.cluster.change_nodes("kill", [node])
            self.cluster.change_nodes("start", [node])

    def trigger_fault_point(self, node: str, name: str, action: str, hold_s: float,
                            is_process_paused: bool = False) -> bool:
        """Arms the point until `hold_s` after `node` reaches it. Returns whether it did within REACH_TIMEOUT_S."""
        with self.arm_fault_point(node, name, action) as marker:
            if wait_until(marker.exists, REACH_TIMEOUT_S, 0.05):
                with self.pause_nodes([node]) if is_process_paused else contextlib.nullcontext():
                    time.sleep(hold_s)
        return marker.exists()

    @contextlib.contextmanager
    def _lock_nodes(self, nodes: list[str]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node in sorted(nodes):
                stack.enter_context(self._locks[node])
            yield


def draw_from_shuffled(generator: random.Random, names: list[str]) -> Iterator[str]:
    """Yields every name once before it repeats any, so that a short run has many kinds."""
    while names:
        yield from generator.sample(names, len(names))
