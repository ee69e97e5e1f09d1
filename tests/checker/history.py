"""The history of a run: JSON Lines, one record for each operation, fault and observation.

Every record has an `event`. Times are `time.monotonic()` of the one process that runs all clients.
"""

import hashlib
import json
import math
import pathlib
import random
import threading
import time
from typing import Any, Callable, NamedTuple

Record = dict[str, Any]
TAPE_COPY_COUNT = 2
ARCHIVED_LOCALITIES = ("TAPE", "DISK_AND_TAPE")


class Violation(NamedTuple):
    kind: str
    detail: str


class Recorder:
    """Appends records to a history file. Thread-safe."""

    def __init__(self, path: pathlib.Path) -> None:
        self.path = path
        self._lock = threading.Lock()
        path.write_text("")

    def append(self, event: str, **fields: Any) -> None:
        line = json.dumps({"event": event, "time_s": time.monotonic(), **fields})
        with self._lock, self.path.open("a") as output:
            output.write(line + "\n")

    def report(self, kind: str, detail: str) -> None:
        """Records a violation that only the running test can see, such as a process that exited."""
        self.append("violation", kind=kind, detail=detail)


def load_history(path: pathlib.Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def select_events(history: list[Record], event: str) -> list[Record]:
    return [record for record in history if record["event"] == event]


def select_operations(history: list[Record], *kinds: str) -> list[Record]:
    return [record for record in select_events(history, "operation") if record["kind"] in kinds]


def list_unrepaired_faults(history: list[Record], start_s: float, end_s: float) -> list[Record]:
    repair_times_s = {repair["fault_id"]: repair["time_s"] for repair in select_events(history, "repaired")}
    return [fault for fault in select_events(history, "fault")
            if fault["time_s"] < end_s and repair_times_s.get(fault["fault_id"], math.inf) > start_s]


def generate_content(put: Record) -> bytes:
    """Returns the bytes that the operation `put` uploads."""
    return random.Random(put["content_seed"]).randbytes(put["size"])


def hash_bytes(data: bytes) -> str:
    return hashlib.sha1(data).hexdigest()


def wait_until(predicate: Callable[[], Any], timeout_s: float, interval_s: float = 0.25) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(interval_s)
    return True
