#!/usr/bin/python3
"""Check that resource use levels off under continuous write, recall, delete and repack on a nearly full library.

Fills the tapes of a new cluster, then replaces and recalls random files. Each metric's peak in the last quarter of the
run may exceed its peak in the third quarter only by GROWTH_LIMITS; linear growth from zero exceeds it by 33%. Memory
and descriptors are read READING_COUNT times a sample, and each of PROCESS_STATISTICS has that limit. The record
lifetimes are shortened to a minute, but the catalog keeps the outcomes of its own retries for 600 s, so a run needs at
least 1200 s. Ends with a deep audit. Needs 5 GB of free disk space.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import heapq
import itertools
import json
import random
import signal
import statistics
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path
from typing import Any, Callable

import psutil
import psycopg2
import requests

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster

RECLAIM_DEADLINE_S = 300
SETTINGS = {
    "tapes": 80, "tape_capacity_bytes": "25MB", "buffer_capacity_bytes": "150MB",
    "mount_s": 0.1, "unmount_s": 0.1, "full_locate_s": 0.2, "flush_s": 0.02, "catalog_max_wal_bytes": "256MiB",
    "idempotency_key_lifetime_s": 60, "stage_request_lifetime_s": 60, "delete_log_lifetime_s": 60,
    "tape_verify_interval_s": 120, "library_scan_interval_s": 30, "scrub_pause_s": 30,
    "reclaim_deadline_s": RECLAIM_DEADLINE_S,
}
FILE_COUNT = 8000  # 80% of a pool's capacity.
MAX_FILE_BYTES = 200_000
CLIENT_COUNT = 8
BATCH_FILE_COUNT = 8
CYCLE_INTERVAL_S = 3
OPERATION_TIMEOUT_S = 120
SAMPLE_INTERVAL_S = 5
READING_COUNT = 20
# A supervisor opens a connection each second, for milliseconds, and some quarters have no reading that meets one.
STATUS_BACKEND_BYTES = 4_500_000
# (factor, addend) by the prefix of a metric's name. Sizes in the catalog have little noise, so their limit is tighter.
GROWTH_LIMITS = {"memory_bytes": (1.1, 2 << 20), "descriptors": (1.1, 16), "dead_bytes": (1.1, 25e6),
                 "unarchived_bytes": (1.1, 25e6), "table_bytes": (1.03, 64 << 10), "index_bytes": (1.03, 64 << 10)}
# One reading can meet a burst of milliseconds by chance, so each of these depends on several.
PROCESS_STATISTICS: dict[str, Callable[[list[float]], float]] = {
    "median": statistics.median,
    "peak": lambda values: statistics.fmean(heapq.nlargest(READING_COUNT, values)),
    "burst": lambda values: statistics.fmean(heapq.nlargest(5, values)),
    "sustained": lambda values: max(min(pair) for pair in itertools.pairwise(values)),
}

Reading = dict[str, float]
Sample = list[Reading]  # Every reading has the process metrics. The first also has all others.


def generate_content(path: str) -> bytes:
    generator = random.Random(path)
    return generator.randbytes(generator.randint(1, MAX_FILE_BYTES))


class Client:
    """Keeps a constant number of live files. A path is never reused."""

    def __init__(self, description: Any, index: int, seed: int) -> None:
        self._endpoints = description["endpoints"]
        self._session = requests.Session()
        self._session.trust_env = False
        self._session.headers["Authorization"] = f"Bearer {description['admin_token']}"
        self._random = random.Random(f"{seed} {index}")
        self._new_paths = (f"/soak-{seed}/{index}/{number % 10}/{number}" for number in itertools.count())
        self._live_paths: list[str] = []
        self.counts = collections.Counter(written=0, deleted=0, recalled=0, retried=0)

    def _send(self, method: str, path: str, **options: Any) -> Any:
        deadline_s = time.monotonic() + OPERATION_TIMEOUT_S
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        while True:
            response = self._session.request(method, self._random.choice(self._endpoints) + path, headers=headers,
                                             timeout=OPERATION_TIMEOUT_S, **options)
            if response.ok:
                return response
            if not response.json()["retryable"] or time.monotonic() > deadline_s:
                raise RuntimeError(f"{method} {path}: {response.status_code} {response.text}")
            self.counts["retried"] += 1
            time.sleep(0.5)

    def write_files(self, file_count: int) -> None:
        for path in itertools.islice(self._new_paths, file_count):
            self._send("PUT", path, data=generate_content(path))
            self._live_paths.append(path)
            self.counts["written"] += 1

    def _delete_files(self) -> None:
        """Prefers recent files, so that tapes die at uneven rates."""
        paths = [self._live_paths.pop(-1 - int(len(self._live_paths) * self._random.random() ** 2))
                 for _ in range(BATCH_FILE_COUNT)]
        self._send("POST", "/api/v1/delete", json={"paths": paths})
        self.counts["deleted"] += len(paths)

    def _recall_files(self) -> None:
        paths = self._random.sample(self._live_paths, BATCH_FILE_COUNT)
        request_id = self._send("POST", "/api/v1/stage",
                                json={"files": [{"path": path} for path in paths]}).json()["requestId"]
        deadline_s = time.monotonic() + OPERATION_TIMEOUT_S
        while pending := [file for file in self._send("GET", f"/api/v1/stage/{request_id}").json()["files"]
                          if file["state"] != "COMPLETED"]:
            if any("error" in file for file in pending) or time.monotonic() > deadline_s:
                raise RuntimeError(f"stage request {request_id} failed or timed out: {pending}")
            time.sleep(0.2)
        for path in paths:
            if self._send("GET", path).content != generate_content(path):
                raise RuntimeError(f"GET {path} returned wrong bytes")
        self._send("POST", f"/api/v1/release/{request_id}", json={"paths": paths})
        self.counts["recalled"] += len(paths)

    def run(self, stop_event: threading.Event) -> None:
        due_s = time.monotonic()
        while not stop_event.wait(due_s - time.monotonic()):
            due_s = time.monotonic() + CYCLE_INTERVAL_S
            self._delete_files()
            self.write_files(BATCH_FILE_COUNT)
            self._recall_files()


def read_process_metrics(description: Any) -> Reading:
    """Sums private resident memory and file descriptors by node and program."""
    reading: Reading = collections.defaultdict(float)
    for node in description["nodes"]:
        root = psutil.Process(node["pid"])
        for process in [root, *(root.children(recursive=True) if node["role"] == "catalog" else [])]:
            with contextlib.suppress(psutil.NoSuchProcess):
                memory, label = process.memory_info(), f"{node['name']}.{process.name()}"
                reading[f"memory_bytes:{label}"] += memory.rss - memory.shared
                reading[f"descriptors:{label}"] += process.num_fds()
    return reading


def read_table_sizes(cluster: Cluster) -> Reading:
    with contextlib.closing(psycopg2.connect(**cluster.get_catalog_parameters())) as connection:
        cursor = connection.cursor()
        cursor.execute("SELECT 'table_bytes:' || relname, pg_table_size(relid) FROM pg_stat_user_tables UNION ALL "
                       "SELECT 'index_bytes:' || relname, pg_indexes_size(relid) FROM pg_stat_user_tables")
        return {name: size for name, size in cursor}


def take_sample(cluster: Cluster, description: Any, clients: list[Client]) -> Sample:
    """Takes at least SAMPLE_INTERVAL_S."""
    sample = []
    for _ in range(READING_COUNT):
        due_s = time.monotonic() + SAMPLE_INTERVAL_S / READING_COUNT
        sample.append(read_process_metrics(description))
        time.sleep(max(0, due_s - time.monotonic()))
    status = json.loads(cluster.run_fta("status", "--json"))
    tape = status["tape"]
    sample[0].update({
        **read_table_sizes(cluster), "dead_bytes": tape["dead_bytes"], "tape_written_bytes": tape["written_bytes"],
        "live_fraction": tape["live_bytes"] / tape["capacity_bytes"],
        "unarchived_bytes": status["buffer"]["unarchived_bytes"],
        "oldest_delete_age_s": status["reclaim"].get("oldest_delete_age_s") or 0,
        **{name: sum(client.counts[name] for client in clients) for name in clients[0].counts}})
    return sample


def run_load(cluster: Cluster, arguments: argparse.Namespace) -> list[Sample]:
    description = cluster.read_description()
    clients = [Client(description, index, arguments.seed) for index in range(CLIENT_COUNT)]
    samples: list[Sample] = []
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(Client.write_files, clients, itertools.repeat(FILE_COUNT // CLIENT_COUNT)))
        futures = [pool.submit(client.run, stop_event) for client in clients]
        end_s = time.monotonic() + arguments.duration_s
        try:
            while time.monotonic() < end_s and not any(future.done() for future in futures):
                samples.append(take_sample(cluster, description, clients))
                print(json.dumps(samples[-1]), file=arguments.samples, flush=True)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    return samples


def check_growth(name: str, statistic: str, values: list[float], min_limit: float) -> list[str]:
    """Prints a statistic's value in each quarter of the run, and returns the failure, if any."""
    print(f"{name:42} {statistic:9}", *(f"{value:14,.2f}" for value in values))
    limit = GROWTH_LIMITS.get(name.split(":")[0])
    if limit and values[3] > max(limit[0] * values[2] + limit[1], min_limit):
        return [f"the {statistic} of {name} grew from {values[2]:,.0f} to {values[3]:,.0f}"]
    return []


def check_samples(samples: list[Sample]) -> list[str]:
    quarters = [samples[len(samples) * index // 4:len(samples) * (index + 1) // 4] for index in range(4)]
    failures = []
    for name in sorted(samples[-1][0]):
        series = [[reading.get(name, 0) for sample in quarter for reading in sample] for quarter in quarters]
        is_process_metric = name.startswith(("memory_bytes:", "descriptors:"))
        for statistic, compute in (PROCESS_STATISTICS if is_process_metric else {"peak": max}).items():
            is_backend_burst = statistic == "burst" and name.startswith("memory_bytes:") and name.endswith(".postgres")
            min_limit = statistics.median(series[2]) + STATUS_BACKEND_BYTES if is_backend_burst else 0
            failures += check_growth(name, statistic, [compute(values) for values in series], min_limit)
        peaks = [max(values) for values in series]
        if name == "oldest_delete_age_s" and max(peaks) > RECLAIM_DEADLINE_S:
            failures.append(f"a delete was unreclaimed after {max(peaks):.0f} s")
        if name == "recalled" and peaks[3] - peaks[2] < (peaks[1] - peaks[0]) / 2:
            failures.append("the last quarter completed under half as many cycles as the second")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=1800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--samples", type=argparse.FileType("w"), default="/dev/null", help="gets JSON Lines")
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--temporary-directory", type=Path, default=Path(tempfile.gettempdir()))
    arguments = parser.parse_args()
    if arguments.duration_s < 60:
        parser.error("--duration-s must be at least 60")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("interrupted"))
    assignments = [f"{key}={value}" for key, value in SETTINGS.items()]
    with run_cluster(arguments.bin_directory, assignments, arguments.temporary_directory) as cluster:
        try:
            failures = check_samples(run_load(cluster, arguments))
            print(cluster.run_fta("audit", "--deep"), end="")
        except RuntimeError:
            print(cluster.run_fta("status"), cluster.run_fta("tape", "ls"), sep="")
            raise
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
