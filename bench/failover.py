#!/usr/bin/python3
"""Measures recovery times under load. Each trial starts a local cluster with default settings and fails one node."""

import argparse
import contextlib
import dataclasses
import http.client
import json
import pathlib
import re
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

import psycopg2

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster, wait_until

WARM_UP_S = 7
RECOVERY_TIMEOUT_S = 120
LOAD_ARGUMENTS = ["--file-bytes=100kB", "--max-file-bytes=1MB", "--put-streams=32", "--put-bytes-per-s=55MB/s",
                  "--get-streams=8", "--recall-bytes-per-s=10MB/s", "--keep-bytes=300MB"]
BACKLOG_ARGUMENTS = ["--file-bytes=300kB", "--put-streams=32", "--put-count=5000", "--duration-s=600"]
LIMITS = {"takeover_s": 5, "reassignment_s": 10, "write_gap_s": 2, "second_replica_s": 60, "commit_gap_s": 1.5,
          "failed_request_count": 0, "lost_mount_count": 0, "load_error_count": 0}

Figures = dict[str, float]


@dataclasses.dataclass
class Load:
    """The results of Trial.apply_load, available when it ends."""
    longest_gap_s: float = 0  # Between two acknowledged PUTs on one endpoint.
    failed_request_count: int = 0  # Failed attempts, even if a retry succeeded.
    error_count: int = 0  # Wrong bytes, and operations that never succeeded.


class Trial(Cluster):
    """A fresh cluster. `fault` is the `fta cluster` command that fails a node."""

    def __init__(self, cluster: Cluster, fault: str) -> None:
        super().__init__(cluster.bin_directory, cluster.directory)
        self.fault, self.description = fault, self.read_description()
        self.connection = psycopg2.connect(**self.get_catalog_parameters())
        self.connection.autocommit = True

    def query(self, sql: str, *parameters: Any) -> Any:
        """Returns the first value of the first row, or None."""
        cursor = self.connection.cursor()
        cursor.execute(sql, parameters)
        return (cursor.fetchone() or [None])[0]

    def fail_node(self, name: str) -> float:
        """Returns a time just before the failure."""
        started_at_s = time.monotonic()
        self.run_fta("cluster", self.fault, name)
        return started_at_s

    def run_stream(self, endpoints: list[str], *arguments: str) -> Any:
        command = [str(self.bin_directory / "fta-bench"), "stream", "--endpoint", ",".join(endpoints),
                   "--token", self.description["admin_token"], *arguments]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)

    def probe_writes(self, endpoint: str, stop: threading.Event) -> tuple[float, int]:
        """Writes small files one after another. Returns the longest time between two successes, and the failures."""
        longest_gap_s, failure_count, succeeded_at_s = 0.0, 0, time.monotonic()
        while not stop.wait(0.02):
            with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc,
                                                               timeout=RECOVERY_TIMEOUT_S)) as connection:
                connection.request("PUT", f"/probe/{time.time_ns()}-{threading.get_ident()}", b"content",
                                   {"Authorization": f"Bearer {self.description['admin_token']}"})
                is_stored = connection.getresponse().status == 201
            longest_gap_s = max(longest_gap_s, time.monotonic() - succeeded_at_s)
            succeeded_at_s = time.monotonic() if is_stored else succeeded_at_s
            failure_count += not is_stored
        return longest_gap_s, failure_count

    @contextlib.contextmanager
    def apply_load(self, duration_s: float, endpoints: list[str] | None = None) -> Iterator[Load]:
        """Enters after the warm-up. The streams run for `duration_s` more, and the probes until the block ends too."""
        endpoints = endpoints or self.description["endpoints"]
        load, stop = Load(), threading.Event()
        with ThreadPoolExecutor() as executor:
            stream = executor.submit(self.run_stream, endpoints, *LOAD_ARGUMENTS, "--path=/load",
                                     f"--duration-s={WARM_UP_S + duration_s}")
            probes = [executor.submit(self.probe_writes, endpoint, stop) for endpoint in endpoints]
            try:
                time.sleep(WARM_UP_S)
                yield load
                report = stream.result()
            finally:
                stop.set()
        load.longest_gap_s = max(probe.result()[0] for probe in probes)
        load.failed_request_count = sum(probe.result()[1] for probe in probes) + sum(report["retry_counts"].values())
        load.error_count = report["error_count"]
        if load.failed_request_count or load.error_count:
            print(f"  retry_counts {report['retry_counts']}, errors {report['errors']}", flush=True)


def measure_scheduler(trial: Trial) -> Figures:
    """Until the standby has the next term and has completed a tick in it."""
    with trial.apply_load(5) as load:
        term = trial.query("SELECT term FROM leader")
        failed_at_s = trial.fail_node(trial.get_leader("scheduler")["name"])
        tick = wait_until(lambda: trial.query("SELECT tick FROM scheduler_state, leader WHERE term > %s", term))
        wait_until(lambda: trial.query("SELECT tick > %s FROM scheduler_state", tick))
        takeover_s = time.monotonic() - failed_at_s
    return {"takeover_s": takeover_s, "load_error_count": load.error_count}


def measure_tape_server(trial: Trial) -> Figures:
    """Until each archive job that the server had claimed, and each recall on its tapes, is done or in another mount."""
    work = """SELECT file_id, copy_number, node_id FROM archive_jobs LEFT JOIN mounts USING (mount_id)
              UNION ALL SELECT file_id, 0, node_id FROM recall_jobs LEFT JOIN mounts USING (tape_id)"""
    with trial.apply_load(10) as load:
        node_id = wait_until(lambda: trial.query(
            f"SELECT node_id FROM ({work}) work WHERE node_id IS NOT NULL GROUP BY 1 ORDER BY count(*) DESC"))
        failed_at_s = trial.fail_node(trial.query("SELECT name FROM nodes WHERE node_id = %s", node_id))
        job_count = trial.query(f"""CREATE TEMPORARY TABLE held_jobs AS SELECT * FROM ({work}) work WHERE node_id = %s;
                                    SELECT count(*) FROM held_jobs""", node_id)
        wait_until(lambda: trial.query(f"""
            SELECT count(*) = 0 FROM held_jobs JOIN ({work}) work USING (file_id, copy_number)
            WHERE coalesce(work.node_id, held_jobs.node_id) = held_jobs.node_id"""))
        reassignment_s = time.monotonic() - failed_at_s
    return {"reassignment_s": reassignment_s, "job_count": job_count, "load_error_count": load.error_count}


def measure_buffer_node(trial: Trial) -> Figures:
    """With the drives down, so that no file of the backlog becomes safe by reaching tape."""
    def count_single_replica_files() -> Any:
        return trial.query("""
            SELECT count(*) FROM (SELECT FROM entries JOIN replicas ON file_id = entry_id JOIN nodes USING (node_id)
                                  GROUP BY file_id HAVING count(*) FILTER (WHERE nodes.name <> %s) < 2) files""",
                           failed_node["name"])
    failed_node, *other_nodes = [node for node in trial.description["nodes"] if node["role"] == "buffer"]
    trial.run_fta("drive", "down", "--all")
    backlog = trial.run_stream(trial.description["endpoints"], *BACKLOG_ARGUMENTS, "--path=/backlog")
    with trial.apply_load(13, [node["url"] for node in other_nodes]) as load:
        failed_at_s = trial.fail_node(failed_node["name"])
        file_count = count_single_replica_files()
        wait_until(lambda: count_single_replica_files() == 0)
        second_replica_s = time.monotonic() - failed_at_s
    return {"write_gap_s": load.longest_gap_s, "second_replica_s": second_replica_s, "file_count": file_count,
            "load_error_count": load.error_count + backlog["error_count"]}


def measure_catalog_member(trial: Trial) -> Figures:
    """Checks that mounts survive a failover. catalog_failover.py has the other failures of members."""
    with trial.apply_load(12) as load:
        name = trial.get_leader("catalog")["name"]
        mount_count = wait_until(lambda: trial.query("SELECT count(*) FROM mounts"))
        trial.fail_node(name)
    logs = "".join(path.read_text() for path in trial.directory.glob("logs/tape*.log"))
    return {"commit_gap_s": load.longest_gap_s, "failed_request_count": load.failed_request_count,
            "mount_count": mount_count, "lost_mount_count": len(re.findall("mount of tape .* failed", logs)),
            "load_error_count": load.error_count}


SCENARIOS: dict[str, Callable[[Trial], Figures]] = {
    "scheduler": measure_scheduler, "tape": measure_tape_server, "buffer": measure_buffer_node,
    "primary": measure_catalog_member}


def run_trial(bin_directory: pathlib.Path, scenario: str, fault: str) -> Figures:
    with run_cluster(bin_directory) as cluster:
        return SCENARIOS[scenario](Trial(cluster, fault))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=pathlib.Path, default=BIN_DIRECTORY)
    parser.add_argument("--trial-count", type=int, default=5)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    arguments = parser.parse_args()

    results: dict[tuple[str, str, str], list[float]] = {}
    for _ in range(arguments.trial_count):
        for fault in arguments.faults:
            for scenario in arguments.scenarios:
                figures = run_trial(arguments.bin_directory, scenario, fault)
                print(fault, scenario, {name: round(value, 2) for name, value in figures.items()}, flush=True)
                for name, value in figures.items():
                    results.setdefault((fault, scenario, name), []).append(value)
    miss_count = 0
    for (fault, scenario, name), values in results.items():
        is_missed = name in LIMITS and max(values) > LIMITS[name]
        miss_count += is_missed
        print(f"{fault:6}{scenario:10}{name:21}{min(values):8.2f} to {max(values):8.2f}{'  MISSED' * is_missed}")
    return 1 if miss_count else 0


if __name__ == "__main__":
    raise SystemExit(main())
