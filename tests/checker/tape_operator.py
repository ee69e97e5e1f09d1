"""Runs `fta tape add` in the one state for which docs/tape.md requires it. Any other stall of a pool is a violation."""

import concurrent.futures
import contextlib
import json
import threading
import time
from typing import Callable, Iterator

from history import Record
from injector import Injector
from recording_client import RecordingClient, create_json_request
from workload import create_stat_request

POLL_INTERVAL_S = 1
MIN_BLOCKED_S = 20  # Deletes, or the end of a repack, can end the state without an operator.


def list_tape_copies(client: RecordingClient, directory: str) -> Iterator[Record]:
    """Each copy also has its file's `size`. Skips what is deleted meanwhile."""
    for entry in client.fetch_json(create_json_request("/api/files/list", {"path": directory})) or []:
        path = f"{directory}/{entry['name']}"
        if entry["is_directory"]:
            yield from list_tape_copies(client, path)
        elif stat := client.fetch_json(create_stat_request(path)):
            yield from ({**copy, "size": stat["size"]} for copy in stat["tape_copies"])


def find_blocked_tape(status: Record, tapes: list[Record], list_copies: Callable[[], list[Record]]) -> Record | None:
    """Returns a lost tape whose intact prefix, that is its healthy copies, does not fit elsewhere in its pool."""
    pools = {pool["name"]: pool for pool in status["tape"]["pools"]}
    for tape in tapes:
        pool = pools[tape["pool"]]
        if tape["state"] == "lost" and not pool["scratch_tape_count"] and pool["free_bytes"] < tape["live_bytes"]:
            if pool["free_bytes"] < sum(copy["size"] for copy in list_copies()
                                        if copy["tape"] == tape["name"] and copy["is_healthy"]):
                return tape
    return None


@contextlib.contextmanager
def add_required_tapes(injector: Injector) -> Iterator[None]:
    stop_event = threading.Event()

    def watch_tapes() -> None:
        unblocked_s = time.monotonic()
        while not stop_event.wait(POLL_INTERVAL_S):
            if not (status := injector.client.fetch_status()):
                continue
            with contextlib.suppress(RuntimeError):  # A fault can make either command fail.
                tapes = json.loads(injector.cluster.run_client("tape", "ls", "--json", "--timeout=3s"))
                if not (tape := find_blocked_tape(status, tapes, lambda: list(
                        list_tape_copies(injector.client, injector.workload.root)))):
                    unblocked_s = time.monotonic()
                elif time.monotonic() - unblocked_s > MIN_BLOCKED_S:
                    unblocked_s = time.monotonic()
                    injector.client.recorder.append("tape_added", blocked_tape=tape, status=status)
                    injector.cluster.run_client("tape", "add", "--count=1", f"--library={tape['library']}",
                                                f"--pool={tape['pool']}")

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        future = pool.submit(watch_tapes)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
