#!/usr/bin/python3
"""Records and checks a history on any cluster with two tape copies, whose faults are injected by someone else.

    standalone.py record HISTORY --endpoints URL,URL --duration-s 120     on a client; the token is $BEARER_TOKEN
    standalone.py summarize DIRECTORY > SUMMARY                           then on each machine; DIRECTORY is its --dir
    standalone.py check HISTORY SUMMARY...                                exit status 1 if there is a violation

Every fault must have ended, and every node must have been started, by the end of --duration-s.
"""

import argparse
import collections
import json
import os
import pathlib
import sys

from final_state import record_final_state
from history import Record, Recorder, Violation, load_history, select_events, wait_until
from history_checks import check_history
from node_state import describe_nodes, is_recovered, list_fatal_log_lines
from pool_filler import PoolFiller
from recording_client import RecordingClient
from storage import summarize_storage
from watchdog import watch_status
from workload import Workload

MEMBER_RECOVERY_TIMEOUT_S = 60


def are_all_nodes_alive(client: RecordingClient) -> bool:
    status = client.fetch_status()
    return bool(status and status["nodes"]["alive_count"] == status["nodes"]["total_count"])


def record_history(options: argparse.Namespace) -> None:
    client = RecordingClient(options.endpoints.split(","), os.environ["BEARER_TOKEN"], Recorder(options.history))
    if not options.no_faults:
        client.recorder.append("fault", fault_id=0, kind="external", library="*")
    workload = Workload(client, options.seed, {})
    if options.fill_pools:
        workload.other_clients.append(PoolFiller(workload).run)
    with watch_status(client):
        workload.run(options.clients, lambda: client.abort_event.wait(options.duration_s))
    if not wait_until(lambda: client.abort_event.is_set() or are_all_nodes_alive(client), options.settle_timeout_s):
        client.abort_event.set()
        client.recorder.report("unavailable", f"not all nodes are alive after {options.settle_timeout_s} s")
    record_final_state(workload, options.settle_timeout_s, [])


def summarize_machine(directories: list[pathlib.Path]) -> Record:
    wait_until(lambda: all(map(is_recovered, describe_nodes(directories[:1]))), MEMBER_RECOVERY_TIMEOUT_S, 1)
    return {**summarize_storage(directories), "nodes": describe_nodes(directories[:1]),
            "fatal_log_lines": list_fatal_log_lines(directories[:1])}


def count_outcomes(history: list[Record]) -> dict[str, int]:
    return dict(sorted(collections.Counter(
        f"{operation['kind']} {operation['attempts'][-1].get('error') or operation['attempts'][-1]['status']}"
        for operation in select_events(history, "operation")).items()))


def format_violations(violations: list[Violation]) -> str:
    """Shows the count and the first example of each kind."""
    counts = collections.Counter(violation.kind for violation in violations)
    examples = dict(reversed(violations))
    return "".join(f"  {kind} x {count}: {examples[kind][:1500]}\n" for kind, count in counts.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("history", type=pathlib.Path)
    record.add_argument("--endpoints", required=True, help="URLs of all buffer nodes, separated by commas")
    record.add_argument("--duration-s", type=float, default=60)
    record.add_argument("--settle-timeout-s", type=float, default=120, help="must exceed reclaim_deadline_s")
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--clients", type=int, default=10)
    record.add_argument("--fill-pools", action="store_true", help="keeps the tape pools full; use 12 tapes a library")
    record.add_argument("--no-faults", action="store_true", help="enables the checks that hold only without faults")
    commands.add_parser("summarize").add_argument(
        "directories", type=pathlib.Path, nargs="+", help="the cluster directory, and then any storage outside it")
    check = commands.add_parser("check")
    check.add_argument("history", type=pathlib.Path)
    check.add_argument("summaries", type=pathlib.Path, nargs="+")
    options = parser.parse_args()
    if options.command == "record":
        record_history(options)
    elif options.command == "summarize":
        print(json.dumps(summarize_machine(options.directories)))
    else:
        history = load_history(options.history)
        violations = check_history(history, [json.loads(path.read_text()) for path in options.summaries])
        print(f"outcomes: {count_outcomes(history)}\n{format_violations(violations)}{len(violations)} violations")
        return 1 if violations else 0
    return 0


if __name__ == "__main__":
    sys.exit(main())
