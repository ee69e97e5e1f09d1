#!/usr/bin/python3
"""Measure PUT and GET latency on the other gateways while one buffer node runs for a tenth of each second."""

import argparse
import http.client
import json
import math
import os
import random
import signal
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from local_cluster import BIN_DIRECTORY, run_cluster

FILE_BYTES = 100_000
EXISTING_FILE_COUNT = 300
WARM_UP_S = 2
REACTION_S = 10
STALL_S = 0.9
REQUEST_INTERVAL_S = 0.02


class Gateway:
    """One connection, which records the method, start and duration of each request."""

    def __init__(self, url: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)
        self.headers = {"Authorization": f"Bearer {token}"}
        self.samples: list[tuple[str, float, float]] = []

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        start_s = time.monotonic()
        self.connection.request(method, path, body, self.headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status not in (200, 201):
            raise RuntimeError(f"{method} {path}: {response.status} {content!r}")
        self.samples.append((method, start_s, time.monotonic() - start_s))
        return content


def generate_content(path: str) -> bytes:
    return random.Random(path).randbytes(FILE_BYTES)


def run_client(url: str, token: str, client_index: int, end_s: float) -> list[tuple[str, float, float]]:
    gateway = Gateway(url, token)
    while time.monotonic() < end_s:
        path = f"/new/{client_index}/{len(gateway.samples)}"
        gateway.send_request("PUT", path, generate_content(path))
        path = f"/existing/{random.randrange(EXISTING_FILE_COUNT)}"
        if gateway.send_request("GET", path) != generate_content(path):
            raise RuntimeError(f"{path} has the wrong content")
        time.sleep(REQUEST_INTERVAL_S)
    return gateway.samples


def store_existing_files(gateways: list[Gateway]) -> None:
    for index in range(EXISTING_FILE_COUNT):
        path = f"/existing/{index}"
        gateways[index % len(gateways)].send_request("PUT", path, generate_content(path))


def stall_periodically(pid: int, end_s: float) -> None:
    while time.monotonic() < end_s:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STALL_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(1 - STALL_S)


def wait_for_alarm(gateway: Gateway, name: str, end_s: float) -> float:
    """Returns the time of the node's first alarm, or infinity."""
    while time.monotonic() < end_s:
        alarms = json.loads(gateway.send_request("GET", "/api/admin/status"))["alarms"]
        if any(alarm["source"] == name for alarm in alarms):
            return time.monotonic()
        time.sleep(0.25)
    return math.inf


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--buffer-nodes", type=int, default=6)
    parser.add_argument("--window-s", type=float, default=15, help="of the quiet and of the slow measurement")
    arguments = parser.parse_args()
    with run_cluster(arguments.bin_directory, [f"buffer_nodes={arguments.buffer_nodes}"]) as cluster:
        description = cluster.read_description()
        token = description["admin_token"]
        store_existing_files([Gateway(url, token) for url in description["endpoints"]])
        *gateways, slow_node = [node for node in description["nodes"] if node["role"] == "buffer"]
        quiet_start_s = time.monotonic() + WARM_UP_S
        fault_start_s = quiet_start_s + arguments.window_s + 1
        end_s = fault_start_s + REACTION_S + arguments.window_s
        with ProcessPoolExecutor(len(gateways)) as processes, ThreadPoolExecutor() as threads:
            clients = [processes.submit(run_client, node["url"], token, index, end_s)
                       for index, node in enumerate(gateways)]
            time.sleep(fault_start_s - time.monotonic())
            stalls = threads.submit(stall_periodically, slow_node["pid"], end_s)
            alarm_s = wait_for_alarm(Gateway(gateways[0]["url"], token), slow_node["name"], end_s)
            print(f"alarm_after_s {alarm_s - fault_start_s:.1f}")
            samples = [sample for client in clients for sample in client.result()]
            stalls.result()
    for phase, start_s in (("quiet", quiet_start_s), ("slow", fault_start_s + REACTION_S)):
        for method in ("GET", "PUT"):
            durations_s = sorted(duration_s for sample_method, sample_s, duration_s in samples
                                 if sample_method == method and start_s <= sample_s < start_s + arguments.window_s)
            print(f"{phase}.{method.lower()}.count {len(durations_s)}")
            print(f"{phase}.{method.lower()}.p99_ms {1000 * durations_s[int(0.99 * len(durations_s))]:.1f}")


if __name__ == "__main__":
    main()
