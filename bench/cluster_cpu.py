#!/usr/bin/python3
"""Run an fta-bench command that starts and stops a cluster, and print the cluster's CPU time in seconds."""

import argparse
import collections
import contextlib
import ctypes
import json
import os
import subprocess
import sys
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
POLL_INTERVAL_S = 0.05


def read_cpu_times_s(pid: int) -> tuple[float, float]:
    """Returns the CPU time of the process, and that of the children that it has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user, system, child_user, child_system = (int(field) / os.sysconf("SC_CLK_TCK") for field in fields[11:15])
    return user + system, child_user + child_system


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", nargs=argparse.REMAINDER, help="must contain --dir DIRECTORY")
    command = parser.parse_args().command
    if "--dir" not in command[:-1]:
        parser.error("the command must contain --dir DIRECTORY")
    description_path = Path(command[command.index("--dir") + 1], "cluster.json")
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # Makes the daemons children of this process.
    benchmark = subprocess.Popen(command)
    roles_by_pid = {benchmark.pid: "benchmark"}
    times_s: dict[str, float] = collections.defaultdict(float)
    with contextlib.suppress(ChildProcessError):
        while True:
            exited = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | os.WNOHANG)
            if exited is None:
                with contextlib.suppress(FileNotFoundError):
                    nodes = json.loads(description_path.read_text())["nodes"]
                    roles_by_pid |= {node.get("pid"): node["role"] for node in nodes}
                time.sleep(POLL_INTERVAL_S)
                continue
            role = roles_by_pid.get(exited.si_pid, "other")
            own_s, children_s = read_cpu_times_s(exited.si_pid)
            times_s[role] += own_s
            times_s["postgresql" if role == "catalog" else "other"] += children_s
            if exited.si_pid == benchmark.pid:
                benchmark.wait()
            else:
                os.waitpid(exited.si_pid, 0)
    for role, time_s in sorted(times_s.items()):
        print(f"{role}_cpu_s {time_s:.1f}")
    print(f"cluster_cpu_s {sum(times_s.values()) - times_s['benchmark']:.1f}")
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
