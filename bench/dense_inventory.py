#!/usr/bin/python3
"""Prints an inventory with thousands of nodes on a few machines, for `fta-bench replay --running`.

The settings are those of the trace. Both libraries are on the machine of the replayer, as the hosts tape-0 and tape-1.
"""

import argparse
import json

TOPOLOGY_KEYS = {"buffer_nodes", "tape_servers", "drives", "tapes", "preload_capacity_bytes"}
FIRST_PORT = 7400
LIBRARY_COUNT = 2


def print_host(name: str, nodes: list[str], *lines: str) -> None:
    print("\n[[hosts]]", f'name = "{name}"', 'listen_address = "0.0.0.0"', f'nodes = [{", ".join(nodes)}]', *lines,
          sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=argparse.FileType())
    parser.add_argument("--catalog-hosts", nargs="+", required=True)
    parser.add_argument("--buffer-hosts", nargs="+", required=True)
    parser.add_argument("--tape-address", required=True)
    parser.add_argument("--nodes", type=int, default=2000, help="half buffer nodes, and half servers of one drive")
    parser.add_argument("--tapes", type=int, default=50_000)
    parser.add_argument("--directory", default="/var/lib/fta")
    parser.add_argument("--secrets-directory", default="/etc/fta/secrets")
    options = parser.parse_args()
    print(f'directory = "{options.directory}"\nsecrets_directory = "{options.secrets_directory}"\n')
    print("[settings]\nallow_plaintext = true\nbackup_nodes = 0")
    for key, value in json.loads(options.trace.readline())["cluster"].items():
        if key not in TOPOLOGY_KEYS:
            print(f"{key} = {json.dumps(value)}")
    numbers = range(options.nodes // 2)
    for name in options.catalog_hosts:
        print_host(name, ['{role = "catalog"}', '{role = "scheduler"}'])
    for index, name in enumerate(options.buffer_hosts):
        print_host(name, [f'{{role = "buffer", name = "buffer-{number}"}}'
                          for number in numbers[index::len(options.buffer_hosts)]])
    for index in range(LIBRARY_COUNT):
        nodes = [f'{{role = "tape", name = "server-{number}", drives = 1}}' for number in numbers[index::LIBRARY_COUNT]]
        print_host(f"tape-{index}", nodes, f'address = "{options.tape_address}"',
                   f'directory = "{options.directory}-{index}"', f"first_port = {FIRST_PORT + index * len(numbers)}",
                   f"libraries = [{{tapes = {options.tapes // LIBRARY_COUNT}}}]")


if __name__ == "__main__":
    main()
