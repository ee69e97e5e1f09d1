#!/usr/bin/python3
"""Runs seeds of the workload under faults, each on its own local cluster. Exit status 1 if any seed fails.

The programs come from $FTA_BIN_DIRECTORY (default build/test/bin). Partitions need root. A failing seed keeps its
history, logs, replicas and tapes.
"""

import argparse
import collections
import concurrent.futures
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

from damage_run import run_damage
from fault_schedule import FaultSchedule
from history import Record, Violation
from seeded_run import run_seed
from standalone import format_violations


def can_create_namespaces() -> bool:
    probe = "ip link add name hub type bridge && ip link add name left type veth peer name right && nft add table probe"
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "sh", "-c", probe],
                                                capture_output=True).returncode == 0


def run_in_subprocess(kind: str, seed: int, options: argparse.Namespace, is_isolated: bool) -> Record:
    """`kind` is "seed" or "damage"."""
    directory = pathlib.Path(tempfile.mkdtemp(prefix=f"{options.prefix}{kind}-{seed}-"))
    directory.chmod(0o755)
    arguments = [kind, seed, str(directory), options.duration_s, options.faults, not options.no_faults, is_isolated]
    process = subprocess.run(["unshare", "--net"] * is_isolated + [sys.executable, __file__, "--run-seed",
                             json.dumps(arguments)], capture_output=True, text=True)
    result: Record = json.loads(process.stdout) if process.returncode == 0 else {
        "faults": {}, "outcomes": {}, "violations": [["checker_error", process.stderr[-1500:]]]}
    if result["violations"] or options.keep:
        (directory / "result.json").write_text(json.dumps(result, indent=1))
        for path in [*directory.glob("*/*.old"), *directory.glob("*/*.first")]:
            shutil.rmtree(path)
    else:
        shutil.rmtree(directory)
    print(f"{kind} {seed}: {sum(result['faults'].values())} faults, {sum(result['outcomes'].values())} operations, "
          f"{sum(result.get('progress windows', {}).values())} progress windows, "
          f"{len(result['violations'])} violations{f', kept in {directory}' * directory.exists()}\n" +
          format_violations([Violation(*violation) for violation in result["violations"]]), end="", flush=True)
    return result


def parse_seeds(text: str) -> list[int]:
    bounds = [part.split("-") for part in text.split(",")]
    return [seed for bound in bounds for seed in range(int(bound[0]), int(bound[-1]) + 1)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=parse_seeds, default=[], help="such as 1-20 or 3,7")
    parser.add_argument("--damage-seeds", type=parse_seeds, default=[],
                        help="of runs with damage under a running catalog member; 20 in a row have every kind")
    parser.add_argument("--parallel", type=int, default=4, help="clusters at once; each takes about 1.5 GB of disk")
    parser.add_argument("--duration-s", type=float, default=120, help="of the faults in each seed")
    parser.add_argument("--faults", default="", metavar="REGEX", help="selects faults by name, such as catalog|cluster")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--keep", action="store_true", help="also keeps the directories of passing seeds")
    parser.add_argument("--prefix", default="fta-", help="of the directories, in $TMPDIR")
    parser.add_argument("--run-seed", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.run_seed:
        kind, seed, directory, duration_s, fault_pattern, has_faults, is_isolated = options.run_seed
        print(json.dumps(run_damage(seed, pathlib.Path(directory), is_isolated) if kind == "damage" else run_seed(
            seed, pathlib.Path(directory), FaultSchedule(duration_s, fault_pattern), has_faults, is_isolated)))
        return 0
    runs = [("seed", seed) for seed in options.seeds] + [("damage", seed) for seed in options.damage_seeds]
    if not runs:
        parser.error("--seeds or --damage-seeds is required")
    if not (is_isolated := can_create_namespaces()):
        print("no partitions: they need root, network namespaces and nftables")
    with concurrent.futures.ThreadPoolExecutor(options.parallel) as pool:
        results = list(pool.map(lambda run: run_in_subprocess(run[0], run[1], options, is_isolated), runs))
    for name in ("outcomes", "faults", "truncations", "damaged members", "media events", "progress windows"):
        counts = collections.Counter[str]()
        for result in results:
            counts.update(result.get(name, {}))
        print(f"{counts.total()} {name}: " + ", ".join(f"{kind}: {count}" for kind, count in sorted(counts.items())))
    failed_count = sum(bool(result["violations"]) for result in results)
    print(f"{failed_count} of {len(results)} seeds failed")
    return 1 if failed_count else 0


if __name__ == "__main__":
    sys.exit(main())
