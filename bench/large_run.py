#!/usr/bin/python3
"""Archives, recalls and deletes at fixed rates on many machines, through faults. See docs/benchmarks.md.

Run each command as root on every machine of the plan. large_run_report.py evaluates the output directories.
"""

import argparse
import concurrent.futures
import functools
import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from firewall import drop_traffic
from large_run_plan import Plan, Worker, read_plan
from local_cluster import BIN_DIRECTORY, Cluster

Task = Callable[[], None]

GATEWAY_OFFSETS = (1, 3, 7, 12)  # A worker's generator uses the gateways of the workers this far after it.
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2  # The fractional parts of its multiples spread the generators' phases evenly.
WORKERS_PER_RACER = 20
RACED_FILE_FRACTION = 0.1  # Of file_bytes.
CAMPAIGN_FILE_BYTES = 100_000
SLOW_STOPPED_S = 0.9  # Of each second.
COMMAND_TIMEOUT_S = 150


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def read_machine_counters(interface: str) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    idle_ticks = ticks[3] + ticks[4]
    return {"busy_ticks": sum(ticks) - idle_ticks, "total_ticks": sum(ticks),
            "sent_bytes": int(Path(f"/sys/class/net/{interface}/statistics/tx_bytes").read_text())}


def list_clusters(options: argparse.Namespace) -> dict[str, Cluster]:
    """Returns the inventory's hosts on this machine, by name."""
    plan = options.plan
    suffixes = [""] if options.host in plan.catalog_hosts else [
        worker.suffix for worker in plan.list_workers() if worker.host == options.host]
    return {options.host + suffix: Cluster(options.bin_directory, Path(plan.directory + suffix)) for suffix in suffixes}


def start_nodes(options: argparse.Namespace) -> None:
    plan = options.plan
    inventory = Path(plan.directory + ".toml")
    inventory.write_bytes(subprocess.check_output([
        sys.executable, Path(__file__).with_name("inventory.py"), "--catalog-hosts", *plan.catalog_hosts,
        "--worker-hosts", *plan.worker_hosts, f"--directory={plan.directory}",
        f"--secrets-directory={plan.secrets_directory}", f"--tapes={plan.tapes_per_worker}",
        f"--drives={plan.drives_per_worker * len(plan.worker_hosts)}",
        *(f"--setting={line}" for line in plan.settings)]))
    for name in list_clusters(options):
        subprocess.run([options.bin_directory / "fta", "cluster", "up", "--inventory", inventory, "--host", name],
                       check=True, stdout=subprocess.DEVNULL)


class MachineRun:
    """The part of one machine in a run."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.plan: Plan = options.plan
        self.workers = self.plan.list_workers()
        self.clusters = list(list_clusters(options).values())
        self.window_start_s: int = options.start_unix_s + self.plan.warm_up_s
        self.window_end_s = self.window_start_s + self.plan.window_s
        faulty_hosts = self.plan.slow_hosts + self.plan.destroyed_hosts
        self.observer_endpoints = ",".join(
            [worker.url for worker in self.workers if worker.host not in faulty_hosts][:len(GATEWAY_OFFSETS)])

    def list_tasks(self) -> list[Task]:
        host = self.options.host
        tasks: list[Task] = [self.measure_machine]
        for worker in self.workers:
            if worker.host == host:
                tasks.append(functools.partial(self.generate_load, worker))
                if worker.index % WORKERS_PER_RACER == 0:
                    tasks.append(functools.partial(self.generate_races, worker))
        if host in self.plan.slow_hosts:
            tasks.append(self.throttle_nodes)
        if host in self.plan.catalog_hosts:
            tasks.append(self.supervise_member)
        if host == self.plan.observer_host:
            tasks += [self.sample_status, self.run_delete_campaign]
        return tasks

    def write_result(self, kind: str, result: Any) -> None:
        (self.options.output_directory / f"{kind}.{self.options.host}.json").write_text(json.dumps(result))

    def run_client(self, *arguments: str) -> dict[str, Any]:
        started_at_s = time.time()
        process = subprocess.run(
            ["timeout", str(COMMAND_TIMEOUT_S), self.options.bin_directory / "fta", *arguments],
            env=os.environ | {"FTA_ENDPOINT": self.observer_endpoints, "BEARER_TOKEN": os.environ["FTA_TOKEN"]},
            capture_output=True, text=True, check=False)
        return {"exit_code": process.returncode, "output": process.stdout, "error": process.stderr,
                "at_s": started_at_s - self.window_start_s, "elapsed_s": time.time() - started_at_s}

    def run_stream(self, kind: str, index: int, **arguments: object) -> None:
        arguments = {"path": f"/{self.options.start_unix_s}/{kind}/{index}", "poll_interval_s": 1,
                     "drain_timeout_s": self.plan.drain_timeout_s} | arguments
        with (self.options.output_directory / f"{kind}.{index}.json").open("w") as report:
            subprocess.run([self.options.bin_directory / "fta-bench", "stream",
                            *(f"--{name.replace('_', '-')}={value}" for name, value in arguments.items())],
                           stdout=report, check=False)  # The report has the errors.

    def select_gateways(self, worker: Worker) -> str:
        others = [other for other in self.workers[worker.index:] + self.workers[:worker.index]
                  if other.host != worker.host]
        return ",".join(others[(offset - 1) % len(others)].url for offset in GATEWAY_OFFSETS)

    def get_worker_rate(self, total_bytes_per_s: float) -> int:
        return round(self.plan.load_factor * total_bytes_per_s / len(self.workers))

    def generate_load(self, worker: Worker) -> None:
        plan = self.plan
        put_rate, recall_rate = map(self.get_worker_rate, (plan.archive_bytes_per_s, plan.recall_bytes_per_s))
        mean_file_bytes = (plan.file_bytes + max(plan.file_bytes, plan.max_file_bytes)) / 2
        phase_bytes = worker.index * GOLDEN_RATIO % 1 * mean_file_bytes
        delay_s = min(phase_bytes / put_rate, plan.warm_up_s + plan.window_s)
        self.run_stream(
            "load", worker.index, endpoint=self.select_gateways(worker), file_bytes=plan.file_bytes,
            max_file_bytes=plan.max_file_bytes, start_unix_s=self.options.start_unix_s + delay_s,
            duration_s=plan.warm_up_s + plan.window_s - delay_s, put_streams=8, put_bytes_per_s=put_rate, get_streams=4,
            recall_bytes_per_s=recall_rate, recall_start_s=plan.warm_up_s / 2 + phase_bytes / recall_rate - delay_s)

    def generate_races(self, worker: Worker) -> None:
        self.run_stream(
            "races", worker.index, endpoint=self.select_gateways(worker), race_interval=1, put_streams=4, get_streams=4,
            file_bytes=round(RACED_FILE_FRACTION * self.plan.file_bytes), start_unix_s=self.window_start_s,
            duration_s=self.plan.window_s, put_bytes_per_s=self.get_worker_rate(self.plan.archive_bytes_per_s) // 3)

    def run_delete_campaign(self) -> None:
        count = self.plan.campaign_file_count
        self.run_stream(
            "campaign", 0, endpoint=self.observer_endpoints, file_bytes=CAMPAIGN_FILE_BYTES, put_count=count,
            put_streams=64, put_bytes_per_s=round(count * CAMPAIGN_FILE_BYTES / (self.plan.warm_up_s / 2)),
            start_unix_s=self.options.start_unix_s, duration_s=self.plan.warm_up_s)
        sleep_until(self.window_start_s + self.plan.campaign_at_s)
        self.write_result("delete", self.run_client("rm", "-r", "--yes", f"/{self.options.start_unix_s}/campaign"))

    def measure_machine(self) -> None:
        sleep_until(self.window_start_s)
        first = read_machine_counters(self.options.interface)
        sleep_until(self.window_end_s)
        last = read_machine_counters(self.options.interface)
        self.write_result("machine", {name: last[name] - first[name] for name in first})

    def sample_status(self) -> None:
        samples = []
        sleep_until(self.options.start_unix_s)
        while time.time() < self.window_end_s + 1:
            samples.append(self.run_client("status", "--json"))
            sleep_until(math.ceil(time.time()))
        self.write_result("status", samples)

    def throttle_nodes(self) -> None:
        pids = [pid for cluster in self.clusters for pid in cluster.list_pids()]
        for second in range(self.window_start_s + self.plan.slow_at_s, self.window_end_s):
            sleep_until(second)
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                sleep_until(second + SLOW_STOPPED_S)
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)

    def supervise_member(self) -> None:
        """Cuts this machine off if it has the primary, and records the nodes that its member has expired."""
        plan, cluster = self.plan, self.clusters[0]
        sleep_until(self.window_start_s + (plan.cut_off_at_s or 0))
        nodes = json.loads(cluster.run_fta("cluster", "status", "--json"))["nodes"]
        member = next(node for node in nodes if node["role"] == "catalog")
        cut_off_at_s = None
        if plan.cut_off_at_s is not None and member["is_leader"]:
            cut_off_at_s = time.time() - self.window_start_s
            drop_traffic({*plan.catalog_hosts, *plan.worker_hosts} - {self.options.host}, plan.cut_off_duration_s)
        sleep_until(self.window_end_s)
        expired_nodes = re.findall(r"expiring node (\S+):", Path(member["log_path"]).read_text())
        self.write_result("member", {"cut_off_at_s": cut_off_at_s, "expired_nodes": expired_nodes})

    def audit_cluster(self) -> None:
        self.write_result("audit", self.run_client("audit", "--deep", "--json"))
        self.write_result("final_status", self.run_client("status", "--json"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["up", "run", "audit", "down"])
    parser.add_argument("plan", type=read_plan)
    parser.add_argument("--host", default=socket.gethostname())
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--output-directory", type=Path, default=Path())
    parser.add_argument("--interface", default="eth0", help="the network interface whose bytes are counted")
    parser.add_argument("--start-unix-s", type=int, default=0, help="for run: the same on all machines")
    options = parser.parse_args()
    if options.command == "up":
        start_nodes(options)
    elif options.command == "down":
        for cluster in list_clusters(options).values():
            cluster.run_fta("cluster", "down")
    elif options.command == "run":
        if not options.start_unix_s:
            parser.error("run requires --start-unix-s")
        tasks = MachineRun(options).list_tasks()
        with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
            for future in [executor.submit(task) for task in tasks]:
                future.result()
    elif options.host == options.plan.observer_host:
        MachineRun(options).audit_cluster()


if __name__ == "__main__":
    main()
