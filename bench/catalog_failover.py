#!/usr/bin/python3
"""Measures the slowest PUT or GET while catalog members fail, on one loaded local cluster with default settings."""

import argparse
import http.client
import json
import pathlib
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from failover import LOAD_ARGUMENTS
from local_cluster import BIN_DIRECTORY, Cluster, run_cluster, wait_until

FAULT_DURATION_S = 3
SETTLE_S = 2


class Probe:
    """Writes and reads small files through one gateway, one after another. Any wrong answer ends it with an error."""

    def __init__(self, endpoint: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(endpoint).netloc, timeout=120)
        self.headers = {"Authorization": f"Bearer {token}"}
        self.requests: list[tuple[float, float]] = []  # Start and end times.

    def send_requests(self, stop: threading.Event) -> None:
        while not stop.wait(0.005):
            path = f"/probe/{id(self)}-{len(self.requests)}"
            for method, body, expected_status in (("PUT", path.encode(), 201), ("GET", None, 200)):
                start_s = time.monotonic()
                self.connection.request(method, path, body, self.headers)
                response = self.connection.getresponse()
                content = response.read()
                if response.status != expected_status or (method == "GET" and content != path.encode()):
                    raise RuntimeError(f"{method} {path}: {response.status} {content!r}")
                self.requests.append((start_s, time.monotonic()))


class Catalog:
    def __init__(self, cluster: Cluster, probes: list[Probe]) -> None:
        self.cluster, self.probes = cluster, probes

    def list_verified_members(self) -> list[str]:
        """Waits until all members are verified. Returns their names, with the primary first."""
        def list_members() -> list[str]:
            nodes = json.loads(self.cluster.run_fta("cluster", "status", "--json"))["nodes"]
            members = sorted((node["detail"], node["name"]) for node in nodes if node["role"] == "catalog")
            is_verified = [detail for detail, _ in members] == ["primary"] + ["standby"] * (len(members) - 1)
            return [name for _, name in members if is_verified]
        return list(wait_until(list_members, "verified members", interval_s=0.3))

    def wait_for_service(self) -> None:
        start_s = time.monotonic()
        wait_until(lambda: all(probe.requests and probe.requests[-1][0] > start_s for probe in self.probes), "requests")

    def fail_member(self, index: int, command: str) -> None:
        name = self.list_verified_members()[index]
        self.cluster.run_fta("cluster", command, name)
        time.sleep(FAULT_DURATION_S)
        self.wait_for_service()
        self.cluster.run_fta("cluster", {"kill": "start", "pause": "resume"}[command], name)

    def cut_off_primary(self) -> None:
        """Needs root. The member runs as another user, by which nftables recognizes its packets."""
        name, config_path = "catalog-2", self.cluster.directory / "ftad.json"
        config = json.loads(config_path.read_text())
        if config["settings"]["catalog_user"] != "nobody":
            config["settings"]["catalog_user"] = "nobody"
            config_path.write_text(json.dumps(config))
            self.cluster.run_fta("cluster", "kill", name)
            subprocess.run(["chown", "-R", "nobody", self.cluster.directory / name], check=True)
            self.cluster.run_fta("cluster", "start", name)
        self.list_verified_members()
        self.cluster.run_fta("cluster", "switchover", name)
        self.list_verified_members()
        port = next(node["port"] for node in config["cluster"]["nodes"] if node["name"] == name)
        ports, table = f"{port}-{port + 4}", f"table ip fta_cut_off_{port}"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""{table} {{ chain output {{
            type filter hook output priority 0
            meta skuid nobody tcp sport != {ports} tcp dport != {ports} drop
            meta skuid != nobody tcp dport {ports} drop
            }}; }}""")
        try:
            time.sleep(FAULT_DURATION_S)
            self.wait_for_service()
            if self.cluster.get_leader("catalog")["name"] == name:
                raise RuntimeError(f"{name} was not cut off")
        finally:
            subprocess.run(["nft", "delete", *table.split()], check=True)

    def restart_all_members(self) -> None:
        primary, *standbys = self.list_verified_members()
        for name in [*standbys, primary]:
            if name == primary:
                self.cluster.run_fta("cluster", "switchover", standbys[0])
            self.cluster.run_fta("cluster", "kill", name)
            self.cluster.run_fta("cluster", "start", name)
            self.list_verified_members()

    def restart_second_member(self) -> None:
        _, down, restarted, *_ = self.list_verified_members()
        for command, name in (("kill", down), ("kill", restarted), ("start", restarted), ("start", down)):
            self.cluster.run_fta("cluster", command, name)
            time.sleep(FAULT_DURATION_S)


# The member count, the limit in seconds, and the fault.
SCENARIOS: dict[str, tuple[int, float, Callable[[Catalog], None]]] = {
    "kill-primary": (3, 1.5, lambda catalog: catalog.fail_member(0, "kill")),
    "pause-primary": (3, 1.5, lambda catalog: catalog.fail_member(0, "pause")),
    "cut-off-primary": (3, 1.5, Catalog.cut_off_primary),
    "kill-standby": (3, 0.3, lambda catalog: catalog.fail_member(1, "kill")),
    "pause-standby": (3, 0.3, lambda catalog: catalog.fail_member(1, "pause")),
    "rolling-restart": (3, 0.5, Catalog.restart_all_members),
    "second-restart": (5, 0.3, Catalog.restart_second_member),
    "kill-primary-of-five": (5, 1.5, lambda catalog: catalog.fail_member(0, "kill"))}


def measure_scenario(bin_directory: pathlib.Path, scenario: str, trial_count: int) -> list[float]:
    """Returns the slowest request of each trial, which lasts until all members are verified again."""
    member_count, _, inject_fault = SCENARIOS[scenario]
    worst_latencies_s, stop = [], threading.Event()
    with run_cluster(bin_directory, [f"catalog_members={member_count}"]) as cluster, ThreadPoolExecutor() as executor:
        endpoints, token = (cluster.read_description()[key] for key in ("endpoints", "admin_token"))
        catalog = Catalog(cluster, [Probe(endpoint, token) for endpoint in endpoints])
        tasks = [executor.submit(probe.send_requests, stop) for probe in catalog.probes]
        load = subprocess.Popen([bin_directory / "fta-bench", "stream", "--endpoint", ",".join(endpoints), "--token",
                                 token, *LOAD_ARGUMENTS, "--path=/load", "--duration-s=3600"],
                                stdout=subprocess.DEVNULL)
        try:
            for _ in range(trial_count):
                catalog.list_verified_members()
                time.sleep(SETTLE_S)
                start_s = time.monotonic()
                inject_fault(catalog)
                catalog.list_verified_members()
                catalog.wait_for_service()
                worst_latencies_s.append(max(end_s - begin_s for probe in catalog.probes
                                             for begin_s, end_s in probe.requests if end_s > start_s))
        finally:
            load.kill()
            stop.set()
            for task in tasks:
                task.result()
    return worst_latencies_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=pathlib.Path, default=BIN_DIRECTORY)
    parser.add_argument("--trial-count", type=int, default=10)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        latencies_s = measure_scenario(arguments.bin_directory, scenario, arguments.trial_count)
        verdict = "MISSED" if max(latencies_s) > SCENARIOS[scenario][1] else "met"
        print(f"{scenario}: worst {max(latencies_s):.2f} s, {verdict};", *(f"{value:.2f}" for value in latencies_s),
              flush=True)


if __name__ == "__main__":
    main()
