#!/usr/bin/python3
"""Prints an inventory for a trusted network in which each worker has a buffer node, a tape server and a library.

Consecutive workers belong to alternating pools. The catalog members also run the schedulers. To run several workers
on one machine, repeat its name.
"""

import argparse

FIRST_PORT = 7400


def format_host(address: str, used_addresses: list[str], nodes: list[str], tape_count: int = 0) -> str:
    """An address that is in `used_addresses` already gets another name and other ports."""
    index = used_addresses.count(address)
    used_addresses.append(address)
    name = f"{address}-{index}" if index else address
    text = f'\n[[hosts]]\nname = "{name}"\nlisten_address = "0.0.0.0"\nnodes = [{", ".join(nodes)}]\n'
    text += f'address = "{address}"\nfirst_port = {FIRST_PORT + 10 + 2 * index}\n' if index else ""
    return text + (f"libraries = [{{tapes = {tape_count}}}]\n" if tape_count else "")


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
    used_addresses: list[str] = []
    print(f'directory = "{options.directory}"\nsecrets_directory = "{options.secrets_directory}"\n')
    print("\n".join(["[settings]", "allow_plaintext = true", *options.setting]))
    for index, name in enumerate(reversed(options.catalog_hosts)):
        nodes = ['{role = "catalog"}'] + ['{role = "scheduler"}'] * (index < options.schedulers)
        print(format_host(name, used_addresses, nodes), end="")
    for index, name in enumerate(options.worker_hosts):
        drive_count = len(range(index, options.drives, len(options.worker_hosts)))
        nodes = ['{role = "buffer"}', f'{{role = "tape", drives = {drive_count}}}']
        print(format_host(name, used_addresses, nodes, options.tapes), end="")
    for name in options.buffer_hosts:
        print(format_host(name, used_addresses, ['{role = "buffer"}']), end="")


if __name__ == "__main__":
    main()
