#!/usr/bin/python3
"""Starts hundreds of nodes on this machine. Measures the idle primary, then kills it under load. Prints JSON."""

import argparse
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

import psycopg2

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster

SETTLE_S = 10
KILL_AT_S = 8
LOAD_DURATION_S = 25


def read_process_tag(directory: Path) -> str:
    """All processes of a node have the same one; see src/common/process.h."""
    return next(line for line in (directory / "limits").read_text().splitlines() if line.startswith("Max file locks"))


def measure_member_cpu_s(pid: int) -> float:
    """The CPU time of all processes of the member, including those that have exited."""
    tag, tick_count = read_process_tag(Path(f"/proc/{pid}")), 0
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, StopIteration):
            if read_process_tag(directory) == tag:
                tick_count += sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def count_expirations(cluster: Cluster) -> int:
    return sum(path.read_text(errors="replace").count("expiring node") for path in cluster.directory.glob("logs/*.log"))


def measure_idle_primary(cluster: Cluster, duration_s: float) -> dict[str, Any]:
    pid = cluster.get_leader("catalog")["pid"]
    with contextlib.closing(psycopg2.connect(**cluster.get_catalog_parameters())) as connection:
        connection.autocommit = True
        cursor = connection.cursor()

        def read_totals() -> list[float]:
            cursor.execute("SELECT pg_current_wal_lsn() - '0/0', txid_current()")
            return [time.monotonic(), measure_member_cpu_s(pid), *map(float, cursor.fetchall()[0])]
        before = read_totals()
        time.sleep(duration_s)
        elapsed_s, cpu_s, wal_bytes, commit_count = (end - start for start, end in zip(before, read_totals()))
        cursor.execute("SELECT sum(numbackends) FROM pg_stat_database")
        return {"idle_cores": round(cpu_s / elapsed_s, 3), "idle_wal_bytes_per_s": round(wal_bytes / elapsed_s),
                "idle_commits_per_s": round(commit_count / elapsed_s), "idle_connections": cursor.fetchall()[0][0] - 1}


def measure_failover(cluster: Cluster, puts_per_s: int) -> dict[str, Any]:
    primary = cluster.get_leader("catalog")["name"]
    with subprocess.Popen(
            [cluster.bin_directory / "fta-bench", "stream", "--dir", cluster.directory, "--file-bytes=1kB",
             f"--put-bytes-per-s={puts_per_s}kB/s", "--put-streams=200", "--get-streams=8", "--race-interval=25",
             f"--duration-s={LOAD_DURATION_S}", "--poll-interval-s=1", "--wait-for-archive"],
            stdout=subprocess.PIPE) as generator:
        time.sleep(KILL_AT_S)
        cluster.run_fta("cluster", "kill", primary)
        report = json.loads(generator.communicate()[0])
    puts = report["operations"]["put"]
    return {"put_count": puts["count"], "put_latency_p50_s": round(puts["latency_p50_s"], 3),
            "put_latency_max_s": round(puts["latency_max_s"], 2), "error_count": report["error_count"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--nodes", type=int, default=500, help="half buffer nodes, and half servers of one drive")
    parser.add_argument("--idle-s", type=float, default=20)
    parser.add_argument("--puts-per-s", type=int, default=300, help="0 skips the failover")
    options = parser.parse_args()
    count = options.nodes // 2
    assignments = [f"buffer_nodes={count}", f"tape_servers={count}", f"drives={count}", f"tapes={8 * count}"]
    started_at_s = time.monotonic()
    with run_cluster(options.bin_directory, assignments) as cluster:
        figures = {"start_s": round(time.monotonic() - started_at_s, 1)}
        time.sleep(SETTLE_S)
        figures |= measure_idle_primary(cluster, options.idle_s)
        figures["expirations_before_failover"] = count_expirations(cluster)
        if options.puts_per_s:
            figures |= measure_failover(cluster, options.puts_per_s)
        print(json.dumps(figures | {"expirations": count_expirations(cluster)}), flush=True)


if __name__ == "__main__":
    main()
