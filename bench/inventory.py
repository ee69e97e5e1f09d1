#!/usr/bin/python3
"""Prints an inventory for a trusted network in which each worker has a buffer node, a tape server and a library.

Consecutive workers belong to alternating pools. The catalog members also run the schedulers. To run several workers
on one machine, repeat its name.
"""

import argparse

FIRST_PORT = 7400
PORTS_PER_HOST = 10


def format_suffix(index: int) -> str:
    """For the name and the directory of a machine's host number `index`."""
    return f"-{index}" if index else ""


class HostPrinter:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.addresses: list[str] = []

    def print_host(self, address: str, nodes: list[str], tape_count: int = 0) -> None:
        """A repeated address gets another name, another directory and other ports."""
        index = self.addresses.count(address)
        self.addresses.append(address)
        suffix = format_suffix(index)
        print(f'\n[[hosts]]\nname = "{address}{suffix}"\nlisten_address = "0.0.0.0"\nnodes = [{", ".join(nodes)}]')
        if index:
            print(f'address = "{address}"\ndirectory = "{self.directory}{suffix}"')
            print(f"first_port = {FIRST_PORT + PORTS_PER_HOST * index}")
        if tape_count:
            print(f"libraries = [{{tapes = {tape_count}}}]")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--catalog-hosts", nargs="+", required=True)
    parser.add_argument("--worker-hosts", nargs="+", required=True)
    parser.add_argument("--buffer-hosts", nargs="*", default=[], help="hosts with only a buffer node")
    parser.add_argument("--directory", default="/var/lib/fta")
    parser.add_argument("--secrets-directory", default="/etc/fta/secrets")
    parser.add_argument("--drives", type=int, required=True, help="in all, split evenly over the workers")
    parser.add_argument("--tapes", type=int, default=8, help="per worker")
    parser.add_argument("--setting", action="append", default=[], help="a line of TOML for [settings]")
    parser.add_argument("--schedulers", type=int, default=2)
    options = parser.parse_args()
    printer = HostPrinter(options.directory)
    print(f'directory = "{options.directory}"\nsecrets_directory = "{options.secrets_directory}"\n')
    print("\n".join(["[settings]", "allow_plaintext = true", *options.setting]))
    for index, name in enumerate(reversed(options.catalog_hosts)):
        nodes = ['{role = "catalog"}'] + ['{role = "scheduler"}'] * (index < options.schedulers)
        printer.print_host(name, nodes)
    for index, name in enumerate(options.worker_hosts):
        drive_count = len(range(index, options.drives, len(options.worker_hosts)))
        nodes = ['{role = "buffer"}', f'{{role = "tape", drives = {drive_count}}}']
        printer.print_host(name, nodes, options.tapes)
    for name in options.buffer_hosts:
        printer.print_host(name, ['{role = "buffer"}'])


if __name__ == "__main__":
    main()
