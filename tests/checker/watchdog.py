"""Samples the cluster's status during a run, and aborts the run when the cluster stays down."""

import contextlib
import threading
from typing import Callable, Iterator

from recording_client import RecordingClient

OUTAGE_TIMEOUT_S = 120


@contextlib.contextmanager
def watch_status(client: RecordingClient, describe_outage: Callable[[], object] = str) -> Iterator[None]:
    """After OUTAGE_TIMEOUT_S without a status, reports `unavailable` and sets the client's `abort_event`."""
    stop_event = threading.Event()

    def sample_status() -> None:
        while not stop_event.wait(1):
            if status := client.fetch_status():
                client.recorder.append("status", status=status)
            elif client.get_outage_s() > OUTAGE_TIMEOUT_S:
                client.abort_event.set()
                client.recorder.report("unavailable", f"no status for {OUTAGE_TIMEOUT_S} s. {describe_outage()}")
                return

    thread = threading.Thread(target=sample_status)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
