#!/usr/bin/python3
"""Write traces that stress the scheduling policy in ways that lab_day.py does not.

Usage: scheduling_scenarios.py OUTPUT_DIRECTORY [--seed N] [SCENARIO...]. Run each with `fta-bench simulate`.
Times and sizes are scaled like lab_day.py's, except in `month` and `small_month`.
"""

import argparse
import json
import random
from pathlib import Path
from typing import Any, Callable

SCALED_CLUSTER = {
    "buffer_nodes": 4, "buffer_capacity_bytes": 25_000_000, "tape_servers": 2, "drives": 40, "tapes": 3000,
    "tape_capacity_bytes": 300_000_000, "preload_capacity_bytes": 2_400_000, "drive_rate_bytes_per_s": 40_000,
    "mount_s": 3, "unmount_s": 5, "full_locate_s": 10, "flush_s": 0.3, "tape_copies": 2, "reclaim_deadline_s": 777_600,
}
LTO9_CLUSTER = {
    "tape_capacity_bytes": 18 * 10**12, "preload_capacity_bytes": 18 * 10**12, "drive_rate_bytes_per_s": 400 * 10**6,
    "mount_s": 30, "unmount_s": 50, "full_locate_s": 100, "flush_s": 3, "reclaim_deadline_s": 90 * 86_400,
}


class Scenario:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.cluster: dict[str, Any] = dict(SCALED_CLUSTER)
        self.size_range = (20_000, 100_000)
        self.preloads: list[dict[str, Any]] = []
        self.operations: list[dict[str, Any]] = []

    def add_operation(self, time_s: float, op: str, user: str, **fields: Any) -> None:
        self.operations.append({"t": round(time_s, 4), "op": op, "user": user, **fields})

    def draw_size(self) -> int:
        return self.random.randint(*self.size_range)

    def draw_times(self, rate_per_s: float, duration_s: float) -> list[float]:
        return sorted(self.random.uniform(0, duration_s) for _ in range(int(rate_per_s * duration_s)))

    def add_preloads(self, tape_count: int, files_per_tape: int = 40) -> list[str]:
        self.preloads = [
            {"op": "preload", "path": f"/old/t{tape}/f{index}", "size": self.draw_size(), "tape": tape}
            for tape in range(tape_count) for index in range(files_per_tape)
        ]
        return [preload["path"] for preload in self.preloads]

    def add_ingest(self, files_per_s: float, duration_s: float, dataset_file_count: int = 100) -> dict[str, list[str]]:
        """Return the paths of each dataset. Four detectors write at once."""
        datasets: dict[str, list[str]] = {}
        file_counts = [0] * 4
        for time_s in self.draw_times(files_per_s, duration_s):
            detector = self.random.randrange(4)
            directory = f"/raw/d{detector}/run{file_counts[detector] // dataset_file_count}/"
            file_counts[detector] += 1
            path = f"{directory}f{file_counts[detector]}"
            datasets.setdefault(directory, []).append(path)
            self.add_operation(time_s, "put", "daq", path=path, size=self.draw_size())
        return datasets

    def add_analysts(self, paths: list[str], requests_per_s: float, duration_s: float) -> None:
        for time_s in self.draw_times(requests_per_s, duration_s):
            user = f"analyst{self.random.randrange(20)}"
            self.add_operation(time_s, "recall", user, paths=[self.random.choice(paths)])

    def add_skewed_analysts(self, paths: list[str], requests_per_s: float, duration_s: float,
                            file_counts: tuple[int, ...]) -> None:
        """Each request is for one directory of 40 files. The directories' popularity follows Zipf's law."""
        offsets = self.random.sample(range(0, len(paths), 40), len(paths) // 40)
        weights = [1 / rank for rank in range(1, len(offsets) + 1)]
        times_s = self.draw_times(requests_per_s, duration_s)
        for time_s, offset in zip(times_s, self.random.choices(offsets, weights, k=len(times_s))):
            self.add_operation(time_s, "recall", f"analyst{self.random.randrange(20)}",
                               paths=self.random.sample(paths[offset:offset + 40], self.random.choice(file_counts)))

    def add_mixed_load(self, scale: float, duration_s: float) -> list[str]:
        paths = self.add_preloads(1000)
        self.add_ingest(4 * scale, duration_s)
        self.add_analysts(paths, 0.3 * scale, duration_s)
        return paths


def build_saturating_campaign(scenario: Scenario) -> None:
    """A campaign 7 times the buffer, which keeps every drive busy for the whole run."""
    paths = scenario.add_mixed_load(1, 1000)
    scenario.add_operation(0, "recall", "campaign", paths=paths[:12_000])


def add_shared_library(scenario: Scenario, drive_count: int, buffer_s: float) -> None:
    """Ingest, analysts and a campaign of 300 files per drive. The buffer holds `buffer_s` of all drives' transfer."""
    scenario.cluster.update(drives=drive_count, buffer_capacity_bytes=int(buffer_s * drive_count * 10_000))
    paths = scenario.add_preloads(1000)
    scenario.add_ingest(0.1 * drive_count, 1000)
    scenario.add_skewed_analysts(paths, 0.005 * drive_count, 1000, (1, 1, 2, 3))
    scenario.add_operation(0, "recall", "campaign", paths=paths[:300 * drive_count])


def build_library_12(scenario: Scenario) -> None:
    add_shared_library(scenario, 12, 60)


def build_library_40(scenario: Scenario) -> None:
    add_shared_library(scenario, 40, 60)


def build_small_buffer(scenario: Scenario) -> None:
    """Files on their way to tape fill over half of the buffer."""
    add_shared_library(scenario, 24, 12)


def build_tiny_buffer(scenario: Scenario) -> None:
    """The buffer holds less than archive_deadline_s of ingest."""
    add_shared_library(scenario, 24, 7)


def build_heavy_ingest(scenario: Scenario) -> None:
    """Ingest needs 90% of the drives, and keeps a small buffer nearly full."""
    scenario.cluster.update(drives=24, buffer_capacity_bytes=4_000_000)
    scenario.add_skewed_analysts(scenario.add_preloads(1000), 0.12, 1000, (1, 1, 2, 3))
    scenario.add_ingest(7.2, 1000)


def build_recent_reads(scenario: Scenario) -> None:
    """During a campaign, analysts also read files that were written a few minutes earlier."""
    add_shared_library(scenario, 24, 60)
    for put in scenario.random.sample([line for line in scenario.operations if line["op"] == "put"], 200):
        scenario.add_operation(min(1000, put["t"] + scenario.random.uniform(30, 300)), "recall",
                               f"analyst{scenario.random.randrange(20)}", paths=[put["path"]])


def build_full_buffer(scenario: Scenario) -> None:
    """For 300 s the ingest exceeds what all drives can write."""
    add_shared_library(scenario, 24, 60)
    for index, time_s in enumerate(scenario.draw_times(7, 300)):
        scenario.add_operation(200 + time_s, "put", "daq", path=f"/burst/{index // 100}/f{index}",
                               size=scenario.draw_size())


def add_request_sizes(scenario: Scenario, file_count: int) -> None:
    """Analysts who each ask for `file_count` files during a campaign. Their wait must not jump with that count."""
    paths = scenario.add_preloads(1000)
    scenario.add_ingest(4, 1000)
    scenario.add_skewed_analysts(paths, 0.15, 1000, (file_count,))
    scenario.add_operation(0, "recall", "campaign", paths=paths[:12_000])


def build_requests_of_10(scenario: Scenario) -> None:
    add_request_sizes(scenario, 10)


def build_requests_of_11(scenario: Scenario) -> None:
    add_request_sizes(scenario, 11)


def build_greedy_user(scenario: Scenario) -> None:
    """One user sends 2,000 single-file requests at once."""
    for path in scenario.random.sample(scenario.add_mixed_load(1, 1000), 2000):
        scenario.add_operation(10, "recall", "greedy", paths=[path])


def build_drain_outage(scenario: Scenario) -> None:
    """Three quarters of the drives are down until the buffer is nearly full."""
    scenario.add_mixed_load(1, 1500)
    scenario.add_operation(100, "set_drives_up", "operator", count=10)
    scenario.add_operation(500, "set_drives_up", "operator", count=40)


def build_few_drives(scenario: Scenario) -> None:
    scenario.cluster["drives"] = 4
    paths = scenario.add_mixed_load(0.1, 3000)
    scenario.add_operation(0, "recall", "campaign", paths=paths[:1200])


def build_one_copy(scenario: Scenario) -> None:
    scenario.cluster["tape_copies"] = 1
    build_saturating_campaign(scenario)


def build_tiny_files(scenario: Scenario) -> None:
    scenario.size_range = (1, 2000)
    scenario.add_analysts(scenario.add_preloads(100, 1000), 0.3, 300)
    scenario.add_ingest(200, 300, 5000)


def build_slow_network(scenario: Scenario) -> None:
    """Use --transfer-slowdown 8: the drives can write the ingest at an eighth of their rate, but only if most do."""
    scenario.cluster.update(drives=400, mount_s=1, unmount_s=1, full_locate_s=2, flush_s=0.1,
                            drive_rate_bytes_per_s=400 * 10**6, tape_capacity_bytes=30 * 10**9,
                            buffer_capacity_bytes=10**12)
    scenario.size_range = (50 * 10**6, 150 * 10**6)
    scenario.add_ingest(80, 120)


def build_nearly_full(scenario: Scenario) -> None:
    """Ingest exceeds the free space, and continues only if half-dead tapes are repacked."""
    scenario.cluster.update(tapes=440, tape_capacity_bytes=2_800_000, preload_capacity_bytes=2_800_000)
    paths = scenario.add_preloads(200)
    scenario.add_ingest(2, 1500)
    scenario.add_analysts(paths[1::2], 0.2, 1500)
    scenario.add_operation(50, "delete", "prod", paths=paths[::2])


def add_churn(scenario: Scenario, paths: list[str], files_per_s: float, duration_s: float) -> None:
    """Each new file replaces a random live one."""
    for time_s in scenario.draw_times(files_per_s, duration_s):
        index = scenario.random.randrange(len(paths))
        scenario.add_operation(time_s, "delete", "prod", paths=[paths[index]])
        paths[index] = f"/new/{index % 80}/f{len(scenario.operations)}"
        scenario.add_operation(time_s, "put", "daq", path=paths[index], size=scenario.draw_size())


def build_churn(scenario: Scenario) -> None:
    """Like soak.py: files are replaced on 40 tapes per pool that are 80% live. Use --tick-cycles 0.1."""
    scenario.cluster.update(drives=8, tapes=80, tape_capacity_bytes=25_000_000, preload_capacity_bytes=25_000_000,
                            buffer_capacity_bytes=112_000_000, drive_rate_bytes_per_s=400 * 10**6, mount_s=0.1,
                            unmount_s=0.1, full_locate_s=0.2, flush_s=0.02, reclaim_deadline_s=300)
    scenario.size_range = (1, 200_000)
    add_churn(scenario, scenario.add_preloads(34, 235), 21, 1800)


def build_mixed_capacities(scenario: Scenario) -> None:
    """Ingest fills the pool while only a small tape is scratch. Then half of every large tape is deleted."""
    scenario.cluster.update(drives=8, tapes=24, tape_capacity_bytes=6_000_000, preload_capacity_bytes=600_000,
                            buffer_capacity_bytes=50_000_000)
    scenario.add_operation(1, "delete", "prod", paths=scenario.add_preloads(2, 8))
    paths = [path for dataset in scenario.add_ingest(1, 1200).values() for path in dataset]
    scenario.add_operation(1500, "delete", "prod", paths=scenario.random.sample(paths, len(paths) // 2))


def build_placed_datasets(scenario: Scenario) -> None:
    """Recalls of datasets that the system placed, one at a time: read_orders counts the mounts that they need."""
    scenario.cluster["buffer_capacity_bytes"] = 10_000_000
    datasets = scenario.add_ingest(4, 2000)
    for index, paths in enumerate(list(datasets.values())[:40]):
        scenario.add_operation(2100 + 100 * index, "recall", "campaign", paths=paths)


def build_many_queues(scenario: Scenario) -> None:
    """Recalls on 10,000 tapes at once: decision_p99_us is the policy's own cost. Use --tick-cycles 0.03."""
    scenario.cluster.update(drives=400, tapes=20_000, buffer_capacity_bytes=250_000_000)
    scenario.add_operation(0, "recall", "campaign", paths=scenario.add_preloads(10_000, 5))


def add_month(scenario: Scenario, scale: float) -> None:
    """Real sizes and LTO-9 timings, at `scale` times the lab's drives, buffer and load."""
    drive_count, campaign_file_count, day_s = int(400 * scale), int(5_000_000 * scale), 86_400
    scenario.cluster.update(LTO9_CLUSTER, drives=drive_count, tapes=int(14_000 * scale),
                            buffer_capacity_bytes=int(500 * 10**12 * scale))
    scenario.size_range = (2 * 10**9, 10 * 10**9)
    paths = scenario.add_preloads(int(3500 * scale), 2900)
    scenario.add_ingest(1.67 * scale, 30 * day_s)
    scenario.add_analysts(paths, 0.08 * scale, 30 * day_s)
    scenario.add_operation(2 * day_s, "recall", "campaign", paths=paths[:campaign_file_count])
    # Half of every old tape, so each of them needs a repack.
    scenario.add_operation(10 * day_s, "delete", "prod", paths=scenario.random.sample(paths, campaign_file_count))
    scenario.add_operation(25 * day_s, "set_drives_up", "operator", count=drive_count // 20)
    scenario.add_operation(25 * day_s + 8 * 3600, "set_drives_up", "operator", count=drive_count)


def build_month(scenario: Scenario) -> None:
    """Use --tick-cycles 0.1 --await-reclaim. The trace takes 1.3 GB."""
    add_month(scenario, 1)


def build_small_month(scenario: Scenario) -> None:
    add_month(scenario, 0.1)


def build_mixed_sizes(scenario: Scenario) -> None:
    """Files of under 2 kB among files that take a drive half a mount cycle."""
    scenario.add_analysts(scenario.add_preloads(1000), 0.3, 1000)
    for time_s in scenario.draw_times(20, 1000):
        size = scenario.random.randint(1, 2000) if scenario.random.random() < 0.97 else 360_000
        scenario.add_operation(time_s, "put", "daq", path=f"/raw/run{time_s // 50:.0f}/f{time_s}", size=size)


BUILDERS: dict[str, Callable[[Scenario], None]] = {
    name.removeprefix("build_"): builder for name, builder in list(globals().items()) if name.startswith("build_")
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenarios", nargs="*", help=f"default: all of {', '.join(BUILDERS)}")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_intermixed_args()
    if unknown_names := set(arguments.scenarios) - set(BUILDERS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name in arguments.scenarios or BUILDERS:
        scenario = Scenario(arguments.seed)
        BUILDERS[name](scenario)
        operations = sorted(scenario.operations, key=lambda operation: float(operation["t"]))
        lines = [{"version": 1, "cluster": scenario.cluster}, *scenario.preloads, *operations]
        with open(arguments.output_directory / f"{name}-{arguments.seed}.jsonl", "w") as output:
            output.writelines(json.dumps(line) + "\n" for line in lines)


if __name__ == "__main__":
    main()
