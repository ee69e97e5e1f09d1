#!/usr/bin/python3
"""Runs the checker's clients and faults on the cluster of an `fta-bench replay`. Exit status 1 for any violation.

The replayer checks its own files, and stops the cluster. The cluster then restarts with fast drives and a short reclaim
deadline, so that the final checks cover every file and tape of both workloads. The programs come from
$FTA_BIN_DIRECTORY (default build/test/bin). DIRECTORY is kept.
"""

import argparse
import json
import pathlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BIN_DIRECTORY, Cluster
from fault_schedule import FaultSchedule, run_workload
from history import Record, Recorder, load_history, wait_until
from injector import Injector
from recording_client import RecordingClient, Request, has_status
from refusals import list_refusals, summarize_refusals, watch_refusals
from seeded_run import describe_members, finish_run
from standalone import format_violations
from watchdog import watch_status
from workload import Workload

MAX_FILE_BYTES = 8000  # The trace's drives are nearly saturated, and move 40 kB/s each.
START_TIMEOUT_S = 600
KILL_LEAD_S = 15  # The checker's faults are suspended for this long before a kill of the trace.
KILL_TIMEOUT_S = 60
LAST_FAULT_LEAD_S = 15  # Before the trace's last operation.
RECLAIM_DEADLINE_S = 120
FINAL_SETTINGS = [f"reclaim_deadline_s={RECLAIM_DEADLINE_S}", "drive_rate_bytes_per_s=400MB/s", "mount_s=0.05",
                  "unmount_s=0.05", "full_locate_s=0.1", "flush_s=0.05", "library_scan_interval_s=20"]


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S", time.gmtime()), message, flush=True)


def wait_for_trace_start(cluster: Cluster, replay: subprocess.Popen[bytes], first_put: Record,
                         recorder: Recorder) -> tuple[RecordingClient, float]:
    """Returns a client, and the time.monotonic() at which the trace's clock started."""
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while replay.poll() is None and time.monotonic() < deadline_s:
        if (cluster.directory / "cluster.json").exists() and cluster.list_endpoints():
            client = RecordingClient(cluster.list_endpoints(), cluster.read_token(), recorder)
            if has_status(client.send(Request("HEAD", first_put["path"], timeout_s=2)), 200):
                return client, time.monotonic() - first_put["t"]
        time.sleep(0.2)
    raise RuntimeError(f"the replay did not store {first_put['path']}; its exit status is {replay.poll()}")


def follow_trace(injector: Injector, operations: list[Record], start_s: float) -> None:
    """Keeps the checker's faults apart from the trace's kills, and stops them before the trace ends."""
    cluster, stop_event = injector.cluster, injector.stop_event
    try:
        for kill in (operation for operation in operations if operation["op"] == "kill"):
            if stop_event.wait(start_s + kill["t"] - KILL_LEAD_S - time.monotonic()):
                return
            nodes = cluster.list_nodes(kill["role"])
            with injector.suspend_faults():
                fault_id = injector.record_fault(f"trace_kill_{kill['role']}", nodes)
                if not wait_until(lambda: not all(map(cluster.is_running, nodes)), KILL_TIMEOUT_S):
                    injector.client.recorder.append("not_reached", fault_id=fault_id)
                wait_until(lambda: all(map(cluster.is_running, nodes)), kill["restart_after_s"] + KILL_TIMEOUT_S)
                injector.record_fault_ends()
        stop_event.wait(start_s + operations[-1]["t"] - LAST_FAULT_LEAD_S - time.monotonic())
    finally:
        stop_event.set()


def check_replay(replay: subprocess.Popen[bytes], report_path: pathlib.Path, recorder: Recorder) -> None:
    """The gates are not checked: they allow for neither the checker's load nor its faults."""
    exit_status = replay.wait()
    report = json.loads(report_path.read_text()) if report_path.exists() else {}
    log_progress("replay: " + ", ".join(f"{key} {value}" for key, value in report.items()
                                        if key.endswith(("_count", "p99_s", "_gates"))))
    if exit_status:
        recorder.report("replay_failed", f"exit status {exit_status}; violations {report.get('violations')}; "
                        f"unfinished {report.get('unfinished')}; see replay.log")


def report_refusals(history_path: pathlib.Path) -> None:
    refusals = list_refusals(load_history(history_path))
    history_path.with_name("refusals.jsonl").write_text("".join(json.dumps(refusal) + "\n" for refusal in refusals))
    log_progress("refused uploads, each of which is in refusals.jsonl:\n" + summarize_refusals(refusals))


def run_under_load(options: argparse.Namespace) -> Record:
    operations = [line for line in map(json.loads, options.trace.read_text().splitlines()) if "t" in line]
    cluster, report_path = Cluster(options.directory / "cluster"), options.directory / "report.json"
    recorder = Recorder(options.directory / "history.jsonl")
    with (options.directory / "replay.log").open("w") as log:
        replay = subprocess.Popen([BIN_DIRECTORY / "fta-bench", "replay", options.trace, "--dir", cluster.directory,
                                   "--report", report_path], stdout=log, stderr=log)
    try:
        first_put = next(operation for operation in operations if operation["op"] == "put")
        client, start_s = wait_for_trace_start(cluster, replay, first_put, recorder)
        log_progress("the trace has started")
        injector = Injector(cluster, Workload(client, options.seed, cluster.get_library_directories(), MAX_FILE_BYTES))
        # The last repair must end before the replayer's audit.
        schedule = FaultSchedule(operations[-1]["t"], transient_thread_count=2, max_gap_s=options.max_gap_s,
                                 destructive_fraction=0.6)
        with watch_refusals(cluster, client):
            with watch_status(client, lambda: describe_members(cluster)), ThreadPoolExecutor() as pool:
                follower = pool.submit(follow_trace, injector, operations, start_s)
                run_workload(injector, schedule, has_faults=not options.no_faults)
                follower.result()
            log_progress("the checker's clients and faults have ended")
            if client.abort_event.is_set():
                replay.terminate()
            check_replay(replay, report_path, recorder)
        report_refusals(recorder.path)
        if not client.abort_event.is_set():
            injector.record_fault("restart_cluster", cluster.list_nodes())
            cluster.run_launcher("buffer-0", "up", *(f"--set={setting}" for setting in FINAL_SETTINGS))
            client.endpoints = cluster.list_endpoints()
        return finish_run(injector, 2 * RECLAIM_DEADLINE_S, RECLAIM_DEADLINE_S)
    finally:
        replay.terminate()
        replay.wait()
        if (cluster.directory / "cluster.json").exists():
            cluster.run_launcher("buffer-0", "down")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trace", type=pathlib.Path, help="from bench/lab_day.py")
    parser.add_argument("directory", type=pathlib.Path, help="a new directory for the cluster and the history")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--max-gap-s", type=float, default=8, help="between two transient faults of a thread")
    parser.add_argument("--no-faults", action="store_true", help="leaves only the trace's own kills")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    options.directory.mkdir()
    result = run_under_load(options)
    (options.directory / "result.json").write_text(json.dumps(result, indent=1))
    log_progress(f"faults: {dict(result['faults'])}\noutcomes: {result['outcomes']}\n"
                 f"{format_violations(result['violations'])}seed {options.seed}: {sum(result['faults'].values())} "
                 f"faults, {sum(result['outcomes'].values())} operations, {len(result['violations'])} violations")
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
