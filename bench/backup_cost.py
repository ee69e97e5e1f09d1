#!/usr/bin/python3
"""Prints the median latency of a small PUT without a backup node, and with one in each mode."""

import argparse
import http.client
import json
import pathlib
import statistics
import subprocess
import tempfile
import time
import urllib.parse

PUT_COUNT = 200
MODES = {"none": ["backup_nodes=0"], "synchronous": ["backup_nodes=1"],
         "asynchronous": ["backup_nodes=1", "backup_is_synchronous=false"]}


def measure_median_put_s(directory: pathlib.Path) -> float:
    description = json.loads((directory / "cluster.json").read_text())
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
    parser.add_argument("--fta", default="build/release/bin/fta")
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    for mode, assignments in list(MODES.items()) * arguments.round_count:
        with tempfile.TemporaryDirectory() as directory:
            subprocess.run([arguments.fta, "cluster", "up", "--dir", directory,
                            *(f"--set={assignment}" for assignment in assignments)], check=True, capture_output=True)
            try:
                print(f"{mode}: {1000 * measure_median_put_s(pathlib.Path(directory)):.2f} ms", flush=True)
            finally:
                subprocess.run([arguments.fta, "cluster", "down", "--dir", directory], check=True)


if __name__ == "__main__":
    main()
