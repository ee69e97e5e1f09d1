#!/usr/bin/python3
"""Measures how often a cluster on several machines answers while each machine has faults.

    availability.py inject RECORD --host NAME --members A,B,C --dir DIR --start-unix-s T   on each machine, as root
    availability.py probe RECORD --endpoints URL,URL --start-unix-s T                      on a client, with $FTA_TOKEN
    availability.py report RECORD...                                                       with the records of both

`inject` changes the machine's clock and fills the file system of DIR, so it needs a dedicated machine. RECORD must be
on another file system. The nodes must have their default names, and the hosts' names must be their addresses. After
a power loss, start it again with the same arguments.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import random
import socket
import subprocess
import threading
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any, Iterator

from local_cluster import BIN_DIRECTORY

BEACON_PORT = 7399
BEACON_INTERVAL_S = 0.1
MAX_BEACON_GAP_S = 0.45  # Longer than the jitter of a slow network, so that its seconds count as connected.
ANSWER_TIMEOUT_S = 3  # As in the checker's samples of the status.
MAX_LATENCY_S = 1  # Of the status of a second that counts as available.
FAULT_GAP_RANGE_S = (8, 36)
KILL_DURATION_RANGE_S = (0.5, 4)
FAULT_DURATION_RANGE_S = (4, 8)
CLOCK_JUMPS_S = (-3600, -40, 40, 3600)


def read_records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Recorder:
    """Appends JSON lines whose `time_s` counts from --start-unix-s, and does not follow a jump of the clock."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.file = options.record.open("a", buffering=1)
        self.start_s = time.monotonic() + options.start_unix_s - time.time()

    def get_time_s(self) -> float:
        return float(time.monotonic() - self.start_s)

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_time_s()))

    def append_record(self, **fields: object) -> None:
        self.file.write(json.dumps({"time_s": round(self.get_time_s(), 3), **fields}) + "\n")


def shift_clock(jump_s: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + jump_s)


class Injector:
    """Injects one machine's faults. A member sends beacons to the others while it runs and has disk space."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.filler_path = options.dir / "filler"
        self.filler_path.unlink(missing_ok=True)
        unreverted_jump_s = sum(record.get("jump_s", 0) for record in read_records(options.record))
        shift_clock(-unreverted_jump_s)
        self.recorder = Recorder(options)
        self.recorder.append_record(jump_s=-unreverted_jump_s)
        self.is_member_usable = True
        self.incarnation = uuid.uuid4().hex  # Changes with each kill and each power loss.

    def run_cluster_command(self, *arguments: str) -> None:
        command = [self.options.bin_directory / "fta", "cluster", *arguments, "--dir", self.options.dir]
        if exit_status := subprocess.run(command, stdout=subprocess.DEVNULL).returncode:
            self.recorder.append_record(failed_command=arguments, exit_status=exit_status)

    def fill_disk(self) -> None:
        with contextlib.suppress(OSError), self.filler_path.open("ab", buffering=0) as filler:
            status = os.statvfs(self.filler_path)
            os.posix_fallocate(filler.fileno(), 0, max(1, status.f_bavail * status.f_frsize - (1 << 20)))
            while filler.write(bytes(4096)):
                pass

    @contextlib.contextmanager
    def apply_fault(self, kind: str, node_name: str, jump_s: int) -> Iterator[None]:
        if kind == "clock":
            shift_clock(jump_s)
            self.recorder.append_record(jump_s=jump_s)
            yield
            shift_clock(-jump_s)
            self.recorder.append_record(jump_s=-jump_s)
            return
        self.is_member_usable = False
        if kind == "full-disk":
            self.fill_disk()
            yield
            self.filler_path.unlink()
        else:
            self.run_cluster_command(kind, node_name)
            yield
            self.run_cluster_command({"kill": "start", "pause": "resume"}[kind], node_name)
        if kind == "kill":
            self.incarnation = uuid.uuid4().hex
        self.is_member_usable = True

    def inject_faults(self) -> None:
        options = self.options
        generator = random.Random(f"{options.seed} {options.host}")
        nodes = json.loads((options.dir / "cluster.json").read_text())["nodes"]
        node_names = [node["name"] for node in nodes if node["name"].startswith(options.host + "-")]
        start_s = generator.uniform(0, FAULT_GAP_RANGE_S[1])
        while start_s + FAULT_DURATION_RANGE_S[1] < options.duration_s:
            kind = generator.choice(["kill", "pause", "clock", "full-disk"])
            duration_s = generator.uniform(*(KILL_DURATION_RANGE_S if kind == "kill" else FAULT_DURATION_RANGE_S))
            node_name, jump_s = generator.choice(node_names), generator.choice(CLOCK_JUMPS_S)
            if start_s > self.recorder.get_time_s():
                self.recorder.sleep_until(start_s)
                self.recorder.append_record(host=options.host, fault=kind, node=node_name, duration_s=duration_s)
                with self.apply_fault(kind, node_name, jump_s):
                    self.recorder.sleep_until(start_s + duration_s)
            start_s += generator.uniform(*FAULT_GAP_RANGE_S)
        self.recorder.sleep_until(options.duration_s + ANSWER_TIMEOUT_S)

    def exchange_beacons(self) -> None:
        # A busy core must not make the member look absent, which would excuse the cluster.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        with socket.socket(type=socket.SOCK_DGRAM) as channel:
            channel.bind(("", BEACON_PORT))
            while True:
                with contextlib.suppress(OSError):
                    while True:
                        sender, incarnation = channel.recv(512, socket.MSG_DONTWAIT).decode().split()
                        self.recorder.append_record(sender=sender, recipient=self.options.host, incarnation=incarnation)
                for member in self.options.members if self.is_member_usable else []:
                    with contextlib.suppress(OSError):
                        channel.sendto(f"{self.options.host} {self.incarnation}".encode(), (member, BEACON_PORT))
                time.sleep(BEACON_INTERVAL_S)


def inject_faults(options: argparse.Namespace) -> None:
    injector = Injector(options)
    if options.host in options.members:
        threading.Thread(target=injector.exchange_beacons, daemon=True).start()
    injector.inject_faults()


def probe_status(options: argparse.Namespace) -> None:
    recorder = Recorder(options)

    def request_status(second: int, endpoint: str) -> None:
        request = urllib.request.Request(endpoint + "/api/admin/status",
                                         headers={"Authorization": "Bearer " + os.environ["FTA_TOKEN"]})
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=ANSWER_TIMEOUT_S) as response:
            response.read()
            recorder.append_record(answered_second=second)

    for second in range(options.duration_s):
        recorder.sleep_until(second)
        recorder.append_record(probed_second=second)
        for endpoint in options.endpoints:
            threading.Thread(target=request_status, args=(second, endpoint)).start()


def list_majorities(records: list[dict[str, Any]]) -> dict[int, list[set[str]]]:
    """Returns, by second, each majority that exchanged beacons with one member throughout it, as its incarnations."""
    times_s = collections.defaultdict(list)
    incarnations = {}
    for record in sorted((record for record in records if "sender" in record), key=lambda record: record["time_s"]):
        second = math.floor(record["time_s"])
        times_s[record["sender"], record["recipient"], second].append(record["time_s"])
        incarnations[record["sender"], second] = record["incarnation"]
    members = list_members(records)

    def is_connected(sender: str, recipient: str, second: int) -> bool:
        bounds_s = itertools.pairwise([second, *times_s[sender, recipient, second], second + 1])
        return bool(max(end_s - start_s for start_s, end_s in bounds_s) <= MAX_BEACON_GAP_S)

    def list_connected_incarnations(center: str, second: int) -> set[str]:
        return {incarnations[other, second] for other in members
                if is_connected(center, other, second) and is_connected(other, center, second)}

    return {second: [group for center in members
                     if 2 * len(group := list_connected_incarnations(center, second)) > len(members)]
            for second in sorted(record["probed_second"] for record in records if "probed_second" in record)}


def list_members(records: list[dict[str, Any]]) -> set[str]:
    return {record["sender"] for record in records if "sender" in record}


def list_majority_seconds(records: list[dict[str, Any]]) -> set[int]:
    return {second for second, groups in list_majorities(records).items() if groups}


def list_quorum_seconds(records: list[dict[str, Any]]) -> set[int]:
    """Returns the seconds in which rule 5 of docs/election.md allows a primary. It reads no state of the cluster.

    A quorum is a majority of caught-up members, or any majority plus one. A restarted member counts as caught up after
    one second in a quorum, however long it really takes.
    """
    member_count = len(list_members(records))
    caught_up = {record["incarnation"] for record in records if "sender" in record and record["time_s"] < 0}
    seconds = set()
    for second, groups in list_majorities(records).items():
        for group in groups:
            if 2 * len(group & caught_up) > member_count or len(group) >= min(member_count, member_count // 2 + 2):
                caught_up |= group
                seconds.add(second)
    return seconds


def print_report(options: argparse.Namespace) -> None:
    records = [record for path in options.records for record in read_records(path)]

    def summarize_seconds(seconds: set[int]) -> dict[str, object]:
        summary: dict[str, object] = {"second_count": len(seconds)}
        for limit_s in MAX_LATENCY_S, ANSWER_TIMEOUT_S:
            missed_seconds = seconds - {record["answered_second"] for record in records if "answered_second" in record
                                        and record["time_s"] <= record["answered_second"] + limit_s}
            summary[f"within_{limit_s}_s"] = {"fraction": round(1 - len(missed_seconds) / len(seconds), 3),
                                              "missed_seconds": sorted(missed_seconds)}
        return summary

    print(json.dumps({"fault_count": sum("fault" in record for record in records),
                      "quorum": summarize_seconds(list_quorum_seconds(records)),
                      "majority": summarize_seconds(list_majority_seconds(records))}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    inject, probe, report = (commands.add_parser(name) for name in ("inject", "probe", "report"))
    for command in inject, probe:
        command.add_argument("record", type=Path)
        command.add_argument("--start-unix-s", type=int, required=True, help="the same on all machines")
        command.add_argument("--duration-s", type=int, default=245)
    inject.add_argument("--host", default=socket.gethostname(), help="this machine's address in the inventory")
    inject.add_argument("--members", type=lambda text: text.split(","), required=True, help="the members' addresses")
    inject.add_argument("--dir", type=Path, required=True)
    inject.add_argument("--seed", type=int, default=1)
    inject.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    inject.set_defaults(run=inject_faults)
    probe.add_argument("--endpoints", type=lambda text: text.split(","), required=True, help="of all buffer nodes")
    probe.set_defaults(run=probe_status)
    report.add_argument("records", type=Path, nargs="+")
    report.set_defaults(run=print_report)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
