"""Runs `fta tape add` in the one state for which docs/tape.md requires it. Any other stall of a pool is a violation."""

import concurrent.futures
import contextlib
import json
import threading
import time
from typing import Iterator

from history import Record
from injector import Injector

POLL_INTERVAL_S = 1
MIN_BLOCKED_S = 20  # Deletes, or the end of a repack, can end the state without an operator.


def find_blocked_tape(status: Record, tapes: list[Record]) -> Record | None:
    """Returns a lost tape whose intact prefix does not fit elsewhere in its pool.

    Its live bytes are only those of the prefix once the lost copies are dropped, which leaves no damaged copy.
    """
    pools = {pool["name"]: pool for pool in status["tape"]["pools"]}
    return next((tape for tape in tapes if tape["state"] == "lost" and not status["tape"]["damaged_copy_count"] and
                 not pools[tape["pool"]]["scratch_tape_count"] and
                 tape["live_bytes"] > pools[tape["pool"]]["free_bytes"]), None)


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
                if not (tape := find_blocked_tape(status, tapes)):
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
