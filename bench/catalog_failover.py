#!/usr/bin/python3
"""Measures the longest wait of a continuous writer when a catalog member is killed or paused, on a local cluster."""

import argparse
import base64
import json
import pathlib
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

TARGET_S = 12


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fta", default=pathlib.Path(__file__).parents[1] / "build/release/bin/fta")
    parser.add_argument("--trial-count", type=int, default=5)
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="fta-failover-") as directory:
        def run_cluster_command(*words: str) -> bytes:
            return subprocess.check_output([arguments.fta, "cluster", *words, "--dir", directory])

        def measure_longest_put_s(status: Any, duration_s: float) -> float:
            """Raises an exception if a request fails."""
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            longest_s, end_s = 0.0, time.monotonic() + duration_s
            while (start_s := time.monotonic()) < end_s:
                opener.open(urllib.request.Request(
                    f"{status['endpoints'][0]}/failover/{time.time_ns()}", b"content",
                    {"Authorization": f"Bearer {status['admin_token']}"}, method="PUT"), timeout=60).close()
                longest_s = max(longest_s, time.monotonic() - start_s)
            return longest_s

        def run_trial(fault: str, is_primary: bool) -> float:
            run_cluster_command("up")
            time.sleep(4)  # Lets Patroni name the synchronous standby.
            status = json.loads(run_cluster_command("status", "--json"))
            primary = next(node for node in status["nodes"] if node["role"] == "catalog" and node["is_leader"])
            password = json.loads(next(pathlib.Path(directory).rglob("secrets.json")).read_text())["patroni_password"]
            headers = {"Authorization": "Basic " + base64.b64encode(f"patroni:{password}".encode()).decode()}
            request = urllib.request.Request(primary["url"] + "/cluster", headers=headers)
            with urllib.request.urlopen(request, timeout=5) as response:
                names_by_role = {member["role"]: member["name"] for member in json.load(response)["members"]}
            with ThreadPoolExecutor() as executor:
                longest_s = executor.submit(measure_longest_put_s, status, 3)
                time.sleep(1)
                run_cluster_command(fault, names_by_role["leader" if is_primary else "sync_standby"])
                return longest_s.result()

        worst_s = 0.0
        try:
            for fault, is_primary in [("kill", True), ("pause", True), ("kill", False), ("pause", False)]:
                waits_s = sorted(round(run_trial(fault, is_primary), 1) for _ in range(arguments.trial_count))
                print(f"{fault} {'primary' if is_primary else 'synchronous standby'}: {waits_s} s", flush=True)
                worst_s = max(worst_s, *waits_s)
        finally:
            run_cluster_command("down")
    return 0 if worst_s <= TARGET_S else 1


if __name__ == "__main__":
    raise SystemExit(main())
