"""A client that fills the tape pools with live files, deletes a random part of them, and repeats that.

Every tape then has dead bytes while no tape is free for ingest, so only the reserve for repack lets the pool recover.
"""

import concurrent.futures
import itertools
import random
import threading

from history import TAPE_COPY_COUNT, Record, wait_until
from recording_client import has_status
from workload import SimulatedUser, Workload

FILE_BYTES_RANGE = (100_000, 900_000)
# Of the tape capacity. The reserve and the unused end of each tape take about an eighth, so HIGH does not fit.
LOW_LIVE_FRACTION = 0.7
HIGH_LIVE_FRACTION = 0.95
MAX_FILL_PHASE_S = 45
LOW_PHASE_S = 10
STATUS_TIMEOUT_S = 180


def get_live_fraction(status: Record) -> float:
    """Counts the files that wait in the buffer as if they were on tape."""
    tape = status["tape"]
    return float(tape["live_bytes"] + status["queues"]["archive_bytes"]) / float(tape["capacity_bytes"])


class PoolFiller:
    """Uploads run in their own thread: one with an unknown outcome is refused until the deletes have freed space."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._client = workload.client
        self._random = random.Random(f"filler {workload.seed}")
        self._fill_event = threading.Event()
        self._stored_puts: list[Record] = []

    def run(self) -> None:
        """Returns after the workload has stopped, with the pools at LOW_LIVE_FRACTION or less."""
        self._client.recorder.append("pool_filler")
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            uploads = pool.submit(self._upload_files)
            while not self._workload.stop_event.is_set():
                self._fill_event.set()
                wait_until(lambda: self._workload.stop_event.is_set() or self._are_pools_full(), MAX_FILL_PHASE_S)
                self._fill_event.clear()
                self._delete_files()
                self._workload.stop_event.wait(LOW_PHASE_S)
            uploads.result()
        self._delete_files()

    def _are_pools_full(self) -> bool:
        return bool((status := self._client.fetch_status()) and get_live_fraction(status) > HIGH_LIVE_FRACTION)

    def _upload_files(self) -> None:
        user = SimulatedUser(self._workload, "filler uploads")
        generator, indexes = random.Random(f"filler uploads {self._workload.seed}"), itertools.count()
        while not self._workload.stop_event.is_set():
            if self._fill_event.wait(0.2):
                put = user.mutate("put", path=f"{self._workload.root}/fill-{next(indexes)}/f0", is_exclusive=True,
                                  size=generator.randint(*FILE_BYTES_RANGE), content_seed=generator.getrandbits(48))
                if has_status(put["result"], 201):
                    self._stored_puts.append(put)

    def _delete_files(self) -> None:
        status = None

        def fetch_status() -> bool:
            nonlocal status
            return bool(status := self._client.fetch_status()) or self._client.abort_event.is_set()

        if not wait_until(fetch_status, STATUS_TIMEOUT_S) or not status:
            return
        pool_capacity_bytes = status["tape"]["capacity_bytes"] / TAPE_COPY_COUNT
        excess_bytes = (get_live_fraction(status) - LOW_LIVE_FRACTION) * pool_capacity_bytes
        user = SimulatedUser(self._workload, "filler deletes")
        while excess_bytes > 0 and self._stored_puts:
            put = self._stored_puts.pop(self._random.randrange(len(self._stored_puts)))
            user.mutate("delete", path=put["path"], is_recursive=False)
            excess_bytes -= put["size"]
