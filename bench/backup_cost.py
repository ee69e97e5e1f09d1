#!/usr/bin/python3
"""Prints a small PUT's median latency and its latency in a failover, with no backup node and with one in each mode."""

import argparse
import contextlib
import http.client
import pathlib
import statistics
import time
import urllib.parse
from typing import Any

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster

PUT_COUNT = 200
MODES = {"none": ["backup_nodes=0"], "synchronous": ["backup_nodes=1"],
         "asynchronous": ["backup_nodes=1", "backup_is_synchronous=false"]}


def measure_put_s(description: Any, path: str) -> float:
    address = urllib.parse.urlsplit(description["endpoints"][0]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.connect()
        start_s = time.monotonic()
        connection.request("PUT", path, b"x" * 1000, {"Authorization": "Bearer " + description["admin_token"]})
        response = connection.getresponse()
        body = response.read()
        assert response.status == 201, body
        return time.monotonic() - start_s


def measure_cluster(cluster: Cluster) -> str:
    description = cluster.read_description()
    median_s = statistics.median(measure_put_s(description, f"/{index}") for index in range(PUT_COUNT))
    cluster.run_fta("cluster", "pause", primary := cluster.get_leader("catalog")["name"])
    failover_s = measure_put_s(description, "/failover")
    cluster.run_fta("cluster", "kill", primary)
    return f"{1000 * median_s:.2f} ms; {failover_s:.2f} s after a pause of the primary"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=pathlib.Path, default=BIN_DIRECTORY)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    for mode, assignments in list(MODES.items()) * arguments.round_count:
        with run_cluster(arguments.bin_directory, assignments) as cluster:
            print(f"{mode}: {measure_cluster(cluster)}", flush=True)


if __name__ == "__main__":
    main()
