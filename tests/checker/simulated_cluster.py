"""A cluster on this machine in which every node, or library with its tape servers, is a host of an inventory.

With `is_isolated`, this process must be root in a network namespace of its own. Each host then gets a namespace too,
so that nftables can partition the hosts. Otherwise the hosts have loopback addresses.
"""

import concurrent.futures
import os
import pathlib
import random
import subprocess
from typing import Iterable

from cluster import BIN_DIRECTORY, Cluster, get_role, has_member_verification, run_command
from fake_clocks import install_fake_clocks, remove_shared_memory
from history import wait_until

FIRST_PORT = 7400
WOKEN_ROLES = {"buffer", "tape", "scheduler"}

# The hosts of each simulated machine, which is a failure domain. A cluster has one machine for each member.
MACHINES = {
    "machine-0": ["catalog-0", "buffer-0", "library-0", "backup-0"],
    "machine-1": ["catalog-1", "buffer-1", "library-1", "scheduler-0"],
    "machine-2": ["catalog-2", "buffer-2", "scheduler-1", "backup-1"],
    "machine-3": ["catalog-3"],
    "machine-4": ["catalog-4"],
}
LIBRARIES = {"library-0": ["tape-0", "tape-1"], "library-1": ["tape-2", "tape-3"]}
NODE_HOSTS = {node: host for host in sorted(sum(MACHINES.values(), [])) for node in LIBRARIES.get(host, [host])}


class SimulatedCluster(Cluster):
    def __init__(self, directory: pathlib.Path, is_isolated: bool, has_fake_clocks: bool, tape_count: int,
                 verify_interval_s: float = 5, member_count: int = 3) -> None:
        """`tape_count` is per library."""
        super().__init__(directory)
        self._machines = dict(list(MACHINES.items())[:member_count])
        self.hosts = sorted(sum(self._machines.values(), []))
        self._wake_up_markers: dict[str, pathlib.Path] = {}  # By node.
        self._tape_count = tape_count
        self._verify_interval_s = verify_interval_s
        self.is_isolated = is_isolated
        self.has_fake_clocks = has_fake_clocks
        self._bin_directory = directory / "bin" if has_fake_clocks else BIN_DIRECTORY
        self._subnet = "10.0.0" if is_isolated else f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        self._namespace_holders: dict[str, subprocess.Popen[bytes]] = {}

    def get_address(self, host: str) -> str:
        return f"{self._subnet}.{self.hosts.index(host) + 1}"

    def get_launcher_directory(self, node: str) -> pathlib.Path:
        return self.directory / NODE_HOSTS[node]

    def run_launcher(self, node: str, *arguments: object) -> str:
        return self._run_launcher(NODE_HOSTS[node], *arguments, "--dir", self.get_launcher_directory(node))

    def list_nodes(self, role: str | None = None) -> list[str]:
        return [node for node, host in NODE_HOSTS.items() if host in self.hosts and role in (None, get_role(node))]

    def list_machines(self) -> list[list[str]]:
        return [[node for node, host in NODE_HOSTS.items() if host in hosts] for hosts in self._machines.values()]

    def get_library_directories(self) -> dict[str, pathlib.Path]:
        return {library: self.directory / library / library for library in LIBRARIES}

    def start(self) -> None:
        """Returns when every node is ready."""
        if self.is_isolated:
            self._create_network()
        for host in self.hosts:
            (self.directory / host).mkdir()
            self.set_clock_offset(host, 0)
        (self.directory / "inventory.toml").write_text(self._format_inventory())
        run_command(BIN_DIRECTORY / "fta", "cluster", "create-secrets", self.directory / "secrets")
        with concurrent.futures.ThreadPoolExecutor(len(self.hosts)) as pool:
            list(pool.map(lambda host: self.start_host(host, "--wait"), self.hosts))

    def start_host(self, host: str, *options: str) -> None:
        self._run_launcher(host, "up", "--inventory", self.directory / "inventory.toml", "--host", host, *options)

    def stop(self) -> None:
        with concurrent.futures.ThreadPoolExecutor(len(self.hosts)) as pool:
            list(pool.map(lambda host: self._run_launcher(host, "down", "--dir", self.directory / host),
                          [host for host in self.hosts if (self.directory / host / "cluster.json").exists()]))
        for holder in self._namespace_holders.values():
            holder.communicate()
        if self.has_fake_clocks:
            remove_shared_memory(self._bin_directory)

    def drop_wake_ups(self, nodes: Iterable[str]) -> None:
        """Makes `nodes` drop every wake-up for the rest of the run, also after a start on an empty disk."""
        self._wake_up_markers |= {node: self.write_fault_point(node, "catalog.drop_wake_up", "error")
                                  for node in nodes if get_role(node) in WOKEN_ROLES}

    def list_roles_with_dropped_wake_ups(self) -> set[str]:
        return {get_role(node) for node, marker in self._wake_up_markers.items() if marker.exists()}

    def change_nodes(self, command: str, nodes: list[str]) -> None:
        if command == "start":
            self.drop_wake_ups(self._wake_up_markers.keys() & nodes)
        super().change_nodes(command, nodes)

    def block_packets(self, table: str, sources: Iterable[str], destinations: Iterable[str],
                      port: int | None = None) -> None:
        addresses = ", ".join(map(self.get_address, sources))
        port_match = f"tcp dport {port}" if port else ""
        for host in destinations:
            self._run_on_host(host, "nft", "-f", "-", input_text=(
                f"table ip {table} {{ chain input {{ type filter hook input priority 0; "
                f"ip saddr {{ {addresses} }} {port_match} drop; }}; }}\n"))

    def unblock_packets(self, table: str, destinations: Iterable[str]) -> None:
        for host in destinations:
            self._run_on_host(host, "nft", "delete", "table", "ip", table)

    def set_clock_offset(self, host: str, offset_s: int) -> None:
        """Takes effect within a second, if `has_fake_clocks`."""
        (path := self.directory / host / "clock-offset.new").write_text(f"{offset_s:+d}\n")
        path.rename(path.with_suffix(""))

    def _run_on_host(self, host: str, *arguments: object, input_text: str | None = None) -> str:
        prefix = ["nsenter", "--net", "--target", self._namespace_holders[host].pid] if self.is_isolated else []
        return run_command(*prefix, *arguments, input_text=input_text)

    def _run_launcher(self, host: str, *arguments: object) -> str:
        return self._run_on_host(host, self._bin_directory / "fta", "cluster", *arguments)

    def _create_network(self) -> None:
        run_command("ip", "-batch", "-", input_text=(
            f"link set lo up\nlink add name hub type bridge\naddr add {self._subnet}.254/24 dev hub\n"
            "link set hub up\n"))
        for host in self.hosts:
            # The holder exits when this process closes its input, also by dying.
            holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
            self._namespace_holders[host] = holder
            if not wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                              30, 0.01):
                raise RuntimeError(f"no network namespace for {host} after 30 s")
            run_command("ip", "-batch", "-", input_text=(
                f"link add name {host} type veth peer name eth0 netns {holder.pid}\nlink set {host} master hub up\n"))
            self._run_on_host(host, "ip", "-batch", "-", input_text=(
                f"link set lo up\naddr add {self.get_address(host)}/24 dev eth0\nlink set eth0 up\n"))

    def _format_inventory(self) -> str:
        text = 'secrets_directory = "secrets"\n[settings]\nallow_plaintext = true\n'
        text += pathlib.Path(__file__).with_name("settings.toml").read_text()
        if has_member_verification():
            text += f"catalog_verify_interval_s = {self._verify_interval_s}\n"
        if self.has_fake_clocks:
            text += install_fake_clocks(self._bin_directory, BIN_DIRECTORY)
        for machine, hosts in self._machines.items():
            for host in hosts:
                nodes = ", ".join(
                    f'{{role = "{get_role(node)}", name = "{node}"{", drives = 2" if host in LIBRARIES else ""}}}'
                    for node in LIBRARIES.get(host, [host]))
                text += (f'[[hosts]]\nname = "{host}"\naddress = "{self.get_address(host)}"\ndirectory = "{host}"\n'
                         f'failure_domain = "{machine}"\nfirst_port = {FIRST_PORT}\nnodes = [{nodes}]\n')
                if host in LIBRARIES:
                    text += f'libraries = [{{name = "{host}", tapes = {self._tape_count}}}]\n'
        return text
