"""A client that fills the tape pools with live files, deletes a random part of them, and repeats that.

Every tape then has dead bytes while no tape is free for ingest, so only the reserve for repack lets the pool recover.
"""

import random
import time

from history import Record, wait_until
from recording_client import has_status
from workload import SimulatedUser, Workload

FILE_BYTES_RANGE = (100_000, 900_000)
FILES_PER_STATUS = 4
# Of the tape capacity. The reserve and the unused end of each tape take about an eighth, so HIGH does not fit.
LOW_LIVE_FRACTION = 0.7
HIGH_LIVE_FRACTION = 0.95
MAX_FILL_PHASE_S = 45
LOW_PHASE_S = 10
FINAL_DELETE_TIMEOUT_S = 180


def get_live_fraction(status: Record) -> float:
    """Counts the files that wait in the buffer as if they were on tape."""
    tape = status["tape"]
    return float(tape["live_bytes"] + status["queues"]["archive_bytes"]) / float(tape["capacity_bytes"])


class PoolFiller:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._client = workload.client
        self._user = SimulatedUser(workload, "filler")
        self._random = random.Random(f"filler {workload.seed}")
        self._sizes: dict[str, int] = {}
        self._put_count = 0

    def run(self) -> None:
        """Returns after the workload has stopped, with the pools at LOW_LIVE_FRACTION or less."""
        self._client.recorder.append("pool_filler")
        while not self._workload.stop_event.is_set():
            self._fill_pools()
            self._delete_files()
            self._workload.stop_event.wait(LOW_PHASE_S)
        self._delete_files()

    def _fill_pools(self) -> None:
        deadline_s = time.monotonic() + MAX_FILL_PHASE_S
        while not self._workload.stop_event.is_set() and time.monotonic() < deadline_s:
            if (status := self._client.fetch_status()) and get_live_fraction(status) > HIGH_LIVE_FRACTION:
                return
            if not all(self._put_file() for _ in range(FILES_PER_STATUS)):
                time.sleep(0.2)

    def _put_file(self) -> bool:
        self._put_count += 1
        put = self._user.mutate("put", path=f"{self._workload.root}/fill-{self._put_count}/f0", is_exclusive=True,
                                size=self._random.randint(*FILE_BYTES_RANGE), content_seed=self._random.getrandbits(48))
        if is_stored := has_status(put["result"], 201):
            self._sizes[put["path"]] = put["size"]
        return is_stored

    def _delete_files(self) -> None:
        status = None

        def fetch_status() -> bool:
            nonlocal status
            return bool(status := self._client.fetch_status()) or self._client.abort_event.is_set()

        if not wait_until(fetch_status, FINAL_DELETE_TIMEOUT_S) or not status:
            return
        excess_bytes = (get_live_fraction(status) - LOW_LIVE_FRACTION) * status["tape"]["capacity_bytes"] / 2
        while excess_bytes > 0 and self._sizes:
            path = self._random.choice(list(self._sizes))
            self._user.mutate("delete", path=path, is_recursive=False)
            excess_bytes -= self._sizes.pop(path)
