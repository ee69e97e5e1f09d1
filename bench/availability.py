#!/usr/bin/python3
"""Measures how often a cluster on several machines answers while each machine has faults.

    availability.py inject RECORD --host NAME --members A,B,C --dir DIR --start-unix-s T   on each machine, as root
    availability.py probe RECORD --endpoints URL,URL --start-unix-s T                      on a client, with $FTA_TOKEN
    availability.py report RECORD...                                                       with the records of both

`inject` changes the machine's clock and fills the file system of DIR, so it needs a dedicated machine. RECORD must be
on another file system. The nodes must have their default names, and the hosts' names must be their addresses. A
member must be its machine's only node. After a power loss, start `inject` again with the same arguments, and no later
than the nodes.
"""

import argparse
import collections
import contextlib
import itertools
import json
import operator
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
    """Injects one machine's faults. A member sends beacons to the others while it runs."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.filler_path = options.dir / "filler"
        self.filler_path.unlink(missing_ok=True)
        unreverted_jump_s = sum(record.get("jump_s", 0) for record in read_records(options.record))
        shift_clock(-unreverted_jump_s)
        self.recorder = Recorder(options)
        self.recorder.append_record(jump_s=-unreverted_jump_s)
        self.member_state = "usable"  # Or the kind of its fault.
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
        self.member_state = kind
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
        self.member_state = "usable"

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
                        beacon = json.loads(channel.recv(1024, socket.MSG_DONTWAIT))
                        self.recorder.append_record(**beacon, recipient=self.options.host)
                beacon = {"sender": self.options.host, "incarnation": self.incarnation, "state": self.member_state}
                for member in self.options.members if beacon["state"] in ("usable", "full-disk") else []:
                    with contextlib.suppress(OSError):
                        channel.sendto(json.dumps(beacon).encode(), (member, BEACON_PORT))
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


def list_majority_seconds(records: list[dict[str, Any]]) -> set[int]:
    """Returns the seconds throughout which some member exchanged beacons with a usable majority, itself included."""
    times_s = collections.defaultdict(list)
    for record in records:
        if record.get("state") == "usable":
            times_s[record["sender"], record["recipient"]].append(record["time_s"])
    members = list_members(records)
    seconds = {record["probed_second"] for record in records if "probed_second" in record}

    def is_connected(sender: str, recipient: str, second: int) -> bool:
        inside_s = [time_s for time_s in times_s[sender, recipient] if second < time_s < second + 1]
        gaps_s = (end_s - start_s for start_s, end_s in itertools.pairwise([second, *inside_s, second + 1]))
        return bool(max(gaps_s) <= MAX_BEACON_GAP_S)

    return {second for second in seconds for center in members
            if 2 * sum(is_connected(center, other, second) and is_connected(other, center, second)
                       for other in members) > len(members)}


def list_members(records: list[dict[str, Any]]) -> set[str]:
    return {record["sender"] for record in records if "sender" in record}


def list_quorum_seconds(records: list[dict[str, Any]]) -> set[int]:
    """The same, without each restarted member until it has received beacons from a majority's worth of others.

    Until then, rule 2 of docs/election.md lets it neither vote nor confirm commits. No later delay is excused.
    """
    member_count = len(list_members(records))
    required_count = min(member_count - 1, member_count // 2 + 1)
    incarnations: dict[str, str] = {}
    heard_names: dict[str, set[str]] = collections.defaultdict(set)
    marked_records = [dict(record) for record in sorted(records, key=operator.itemgetter("time_s"))]
    for beacon in (record for record in marked_records if "sender" in record):
        sender = beacon["sender"]
        if sender != beacon["recipient"]:
            heard_names[beacon["recipient"]].add(sender)
        elif incarnations.setdefault(sender, beacon["incarnation"]) != beacon["incarnation"]:
            incarnations[sender] = beacon["incarnation"]
            heard_names[sender].clear()
        if len(heard_names[sender]) < required_count:
            beacon["state"] = "restarted"
    return list_majority_seconds(marked_records)


def print_report(options: argparse.Namespace) -> None:
    records = [record for path in options.records for record in read_records(path)]
    probed_seconds = {record["probed_second"] for record in records if "probed_second" in record}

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
                      "majority": summarize_seconds(list_majority_seconds(records)),
                      "all": summarize_seconds(probed_seconds)}))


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
