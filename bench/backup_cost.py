#!/usr/bin/python3
"""Prints the median latency of a small PUT without a backup node, and with one in each mode."""

import argparse
import http.client
import pathlib
import statistics
import time
import urllib.parse

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster

PUT_COUNT = 200
MODES = {"none": ["backup_nodes=0"], "synchronous": ["backup_nodes=1"],
         "asynchronous": ["backup_nodes=1", "backup_is_synchronous=false"]}


def measure_median_put_s(cluster: Cluster) -> float:
    description = cluster.read_description()
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(description["endpoints"][0]).netloc, timeout=60)
    durations_s = []
    for index in range(PUT_COUNT):
        start_s = time.monotonic()
        connection.request("PUT", f"/{index}", b"x" * 1000, {"Authorization": "Bearer " + description["admin_token"]})
        response = connection.getresponse()
        body = response.read()
        assert response.status == 201, body
        durations_s.append(time.monotonic() - start_s)
    return statistics.median(durations_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=pathlib.Path, default=BIN_DIRECTORY)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    for mode, assignments in list(MODES.items()) * arguments.round_count:
        with run_cluster(arguments.bin_directory, assignments) as cluster:
            print(f"{mode}: {1000 * measure_median_put_s(cluster):.2f} ms", flush=True)


if __name__ == "__main__":
    main()
