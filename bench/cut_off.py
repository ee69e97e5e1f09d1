#!/usr/bin/python3
"""Cuts off the machine with the catalog primary and the scheduler leader, and prints when mounts are assigned again.

Run it as root on every catalog host of a loaded cluster, at least 20 s before --at-unix-s. Each of these hosts needs a
scheduler, and nftables.
"""

import argparse
import contextlib
import json
import time
from pathlib import Path

import psycopg2

from firewall import drop_traffic
from local_cluster import BIN_DIRECTORY, Cluster, wait_until

TAKEOVER_S = 8
CUT_OFF_S = 25
MAX_CUT_DELAY_S = 0.5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--at-unix-s", type=float, required=True)
    options = parser.parse_args()
    cluster = Cluster(options.bin_directory, options.dir)
    local_nodes = {node["role"]: node for node in json.loads(cluster.run_fta("cluster", "status", "--json"))["nodes"]}
    nodes = {node["name"]: node for node in json.loads((options.dir / "ftad.json").read_text())["cluster"]["nodes"]}
    member = nodes[local_nodes["catalog"]["name"]]
    if local_nodes["catalog"]["is_leader"]:
        time.sleep(options.at_unix_s - 2 - time.time())
        cluster.get_leader("scheduler")  # Fails unless it is on this host.
        time.sleep(options.at_unix_s - time.time())
        drop_traffic({node["host"] for node in nodes.values()} - {member["host"]}, CUT_OFF_S)
        return

    cluster.run_fta("cluster", "kill", local_nodes["scheduler"]["name"])
    time.sleep(TAKEOVER_S)
    cluster.run_fta("cluster", "start", local_nodes["scheduler"]["name"])
    parameters = cluster.get_catalog_parameters() | {"host": member["host"], "port": member["port"],
                                                     "target_session_attrs": "any"}
    with contextlib.closing(psycopg2.connect(**parameters)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()

        def query_value(expression: str) -> object:
            cursor.execute(f"SELECT {expression}")
            return cursor.fetchall()[0][0]

        def measure_delay_s(condition: str) -> float:
            wait_until(lambda: query_value(condition), condition, interval_s=0.02)
            return round(time.time() - float(options.at_unix_s), 2)
        time.sleep(options.at_unix_s - time.time())
        term = query_value("term FROM leader")
        cut_at_s = options.at_unix_s + MAX_CUT_DELAY_S
        print(json.dumps({"promotion_s": measure_delay_s("NOT pg_is_in_recovery()"),
                          "takeover_s": measure_delay_s(f"term > {term} FROM leader"),
                          "first_mount_s": measure_delay_s(f"max(created_at_s) > {cut_at_s} FROM mounts")}))


if __name__ == "__main__":
    main()
