#!/usr/bin/python3
"""Prints each criterion of a run of large_run.py, and its other figures. Exit status 1 if a criterion is missed."""

import argparse
import json
import statistics
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from large_run_plan import Plan, read_plan
from merge_streams import compute_percentile, merge_reports

INTERVAL_S = 10
MAX_P99_RATIO = 3


def is_on_hosts(node_name: str, hosts: list[str]) -> bool:
    """`node_name` may be a library's too, and may be followed by other text."""
    return node_name.startswith(tuple(f"{host}-" for host in hosts))


class RunResults:
    def __init__(self, plan: Plan, directory: Path) -> None:
        self.plan, self.directory = plan, directory
        self.survivors = [worker for worker in plan.list_workers() if worker.host not in plan.destroyed_hosts]
        indexes = {str(worker.index) for worker in self.survivors}
        self.loads, self.races = ([report for index, report in self.read_results(kind).items() if index in indexes]
                                  for kind in ("load", "races"))
        self.campaign = self.read_results("campaign")["0"]
        self.window_start_s = self.campaign["start_unix_s"] + plan.warm_up_s
        self.merged = merge_reports([*self.loads, *self.races, self.campaign],
                                    range(plan.warm_up_s, plan.warm_up_s + plan.window_s))

    def read_results(self, kind: str) -> dict[str, Any]:
        """By host or by worker index. An unfinished generator has an empty file."""
        return {path.stem.removeprefix(f"{kind}."): json.loads(path.read_text())
                for path in self.directory.rglob(f"{kind}.*.json") if path.stat().st_size}

    def list_operations(self, kind: str) -> list[tuple[float, int, float]]:
        """Returns the end time, size and latency of the main load's operations, from the start of the window on."""
        operations = []
        for report in self.loads:
            if operation := report["operations"].get(kind):
                end_times_s = [report["start_unix_s"] + end_s - self.window_start_s
                               for end_s in operation["end_times_s"]]
                operations.extend(list(zip(end_times_s, operation["sizes"], operation["latencies_s"], strict=True)))
        return [operation for operation in operations if operation[0] >= 0]

    def compute_rate(self, kind: str, start_s: float, duration_s: float) -> float:
        """A file counts when its operation has succeeded."""
        return sum(size for end_s, size, _ in self.list_operations(kind)
                   if start_s <= end_s < start_s + duration_s) / duration_s

    def list_interval_rates(self, kind: str) -> list[float]:
        return [self.compute_rate(kind, start_s, INTERVAL_S) for start_s in range(0, self.plan.window_s, INTERVAL_S)]

    def compute_latencies(self, kind: str) -> list[float]:
        """Returns p50, p99 and the maximum."""
        latencies_s = sorted(latency_s for _, _, latency_s in self.list_operations(kind))
        return [round(compute_percentile(latencies_s, percent), 2) for percent in (50, 99, 100)]

    def check_rates(self) -> Iterator[tuple[bool, str]]:
        plan = self.plan
        for name, rate, target in (
                ("archived", self.compute_rate("archive", 0, plan.window_s), plan.archive_bytes_per_s),
                ("recalled", self.compute_rate("recall", 0, plan.window_s), plan.recall_bytes_per_s),
                (f"ingest in the worst {INTERVAL_S} s", min(self.list_interval_rates("put")),
                 plan.min_ingest_bytes_per_s)):
            yield rate >= target, f"{name}: {rate / 1e9:.3f} GB/s, target {target / 1e9:.3f}"
        p50_s, p99_s, _ = self.compute_latencies("put")
        yield 0 < p99_s <= MAX_P99_RATIO * p50_s, f"PUT p99: {p99_s} s, target {MAX_P99_RATIO} x {p50_s}"

    def check_faults(self) -> Iterator[tuple[bool, str]]:
        plan, members = self.plan, self.read_results("member")
        cut_off = {host: member["cut_off_at_s"] for host, member in members.items() if member["cut_off_at_s"]}
        if plan.cut_off_at_s is not None:
            yield len(cut_off) == 1, f"primary cut off, at second: {cut_off}"
        expired = [name for member in members.values() for name in member["expired_nodes"]]
        dead_hosts = [host for host in plan.destroyed_hosts if any(is_on_hosts(name, [host]) for name in expired)]
        yield dead_hosts == plan.destroyed_hosts, f"destroyed and expired: {dead_hosts}"
        live = [name for name in expired if not is_on_hosts(name, [*plan.destroyed_hosts, *cut_off])]
        yield not live and len(members) == len(plan.catalog_hosts), f"live nodes expired: {len(live)} {live[:10]}"

    def check_correctness(self) -> Iterator[tuple[bool, str]]:
        plan, merged = self.plan, self.merged
        yield len(self.loads) == len(self.survivors), f"reports: {len(self.loads)} of {len(self.survivors)} survivors"
        yield merged["error_count"] == 0, f"failed operations: {merged['error_count']} {merged['errors']}"
        delete = self.read_results("delete").get(plan.observer_host, {})
        yield (delete.get("exit_code") == 0,
               f"delete campaign of {self.campaign['operations']['put']['count']} files: {delete}")
        result = self.read_results("audit").get(plan.observer_host, {})
        if not result.get("output"):
            yield False, f"deep audit: no report {result}"
            return
        audit = json.loads(result["output"])
        errors = [error for error in audit["errors"] if not is_on_hosts(error, plan.destroyed_hosts)]
        yield not errors and not audit["violations"], (
            f"deep audit: {audit['checked_count']} items in {result['elapsed_s']:.0f} s, "
            f"{len(audit['violations'])} violations {audit['violations'][:5]}, {len(errors)} errors {errors[:5]}, "
            f"{len(audit['errors']) - len(errors)} parts on destroyed machines")

    def describe_figures(self) -> Iterator[str]:
        plan = self.plan
        for kind in ("put", "archive", "recall", "get"):
            yield (f"{kind}: {self.compute_rate(kind, 0, plan.window_s) / 1e9:.3f} GB/s; p50, p99, max "
                   f"{self.compute_latencies(kind)} s; by interval "
                   + " ".join(f"{rate / 1e9:.2f}" for rate in self.list_interval_rates(kind)))
        counts = {kind: operation["count"] for kind, operation in self.merged["operations"].items()}
        yield f"operations in all: {counts}; retries: {dict(self.merged['retry_counts'])}"
        machines = self.read_results("machine")
        workers, members = ([machines[host] for host in set(hosts) & set(machines)]
                            for hosts in (plan.worker_hosts, plan.catalog_hosts))
        for name, group in (("workers", workers), ("catalog members", members)):
            loads = [machine["busy_ticks"] / machine["total_ticks"] for machine in group]
            yield f"CPU use of the {name}: median {statistics.median(loads):.0%}, max {max(loads):.0%}"
        sent_rate = sum(machine["sent_bytes"] for machine in workers) / plan.window_s
        put_rate, get_rate = (self.merged["operations"][kind]["window_bytes_per_s"] for kind in ("put", "get"))
        yield (f"network: {sent_rate / len(workers) / 1e6:.0f} MB/s per machine; without the GETs, "
               f"{(sent_rate - get_rate) / put_rate:.2f} bytes per ingested byte")
        samples = [json.loads(sample["output"]) for sample in self.read_results("status")[plan.observer_host]
                   if sample["at_s"] >= 0 and sample["output"]]
        for section, key, unit in (("buffer", "unarchived_bytes", 1e9), ("queues", "recall_jobs", 1),
                                   ("drives", "busy_count", 1), ("tape", "lost_file_count", 1)):
            yield f"{section}.{key} / {unit:g}: " + " ".join(
                f"{sample[section][key] / unit:.0f}" for sample in samples[::INTERVAL_S])
        sources = {alarm["source"] for sample in samples for alarm in sample["alarms"]}
        slow_count = sum(any(is_on_hosts(source, [host]) for source in sources) for host in plan.slow_hosts)
        yield f"sources of alarms: {len(sources)}, with {slow_count} of the {len(plan.slow_hosts)} slow workers"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=read_plan)
    parser.add_argument("directory", type=Path, help="contains the output directories of all machines")
    options = parser.parse_args()
    results = RunResults(options.plan, options.directory)
    criteria = [*results.check_rates(), *results.check_faults(), *results.check_correctness()]
    for is_met, description in criteria:
        print("met   " if is_met else "MISSED", description)
    for line in results.describe_figures():
        print(line)
    return 0 if all(is_met for is_met, _ in criteria) else 1


if __name__ == "__main__":
    sys.exit(main())
