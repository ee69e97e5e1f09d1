"""One seed: starts a cluster, runs the workload under faults, and checks the history."""

import collections
import functools
import json
import pathlib
import random
import time
from typing import Callable, Iterable

from closing_probes import (ProbeFailure, check_delete_under_fast_clock, check_nodes_down, check_pinned_replica,
                            check_restore, check_revocation, check_second_member_failure, check_stale_writer,
                            check_switchovers)
from cluster import Cluster, has_fault_points
from fake_clocks import FAKETIME_LIBRARIES
from fault_schedule import FaultSchedule, run_workload
from final_checks import check_storage
from final_state import record_final_state
from halt_probes import check_older_catalog, check_unissued_file_id, take_catalog_snapshot
from history import Record, Recorder, Violation, load_history, select_events, wait_until
from history_checks import check_history
from injector import Injector
from media_checks import count_media_events
from media_operator import MediaOperator
from node_state import check_verdicts, describe_nodes, is_recovered, list_fatal_log_lines
from pool_filler import PoolFiller
from progress_checks import count_progress_windows
from progress_windows import run_progress_window
from recording_client import RecordingClient, Request, has_status
from simulated_cluster import WOKEN_ROLES, SimulatedCluster
from standalone import are_all_nodes_alive, count_outcomes
from storage import measure_payload_bytes, summarize_storage
from tape_truncation import count_truncations, sample_truncations
from versions import Versions
from watchdog import watch_status
from workload import Workload

RECOVERY_TIMEOUT_S = 90
RECLAIM_DEADLINE_S = 30  # As in settings.toml.
BUFFER_CAPACITY_BYTES = 10_000_000  # Likewise.
DISK_SAMPLE_INTERVAL_S = 0.5
TAPES_PER_LIBRARY = 40
TAPES_PER_FULL_LIBRARY = 12


def describe_members(cluster: Cluster) -> str:
    return f"Members: {[cluster.describe_node(member)['detail'] for member in cluster.list_nodes('catalog')]}"


def sample_disk_usage(injector: Injector) -> None:
    while not injector.workload.stop_event.wait(DISK_SAMPLE_INTERVAL_S):
        injector.client.recorder.append("disk_usage", capacity_bytes=BUFFER_CAPACITY_BYTES, payload_bytes={
            directory.name: measure_payload_bytes(directory)
            for directory in injector.cluster.list_buffer_directories()})


def wait_until_recovered(injector: Injector) -> None:
    """Aborts the run if a node does not become ready. check_nodes reports a member that does not catch up."""
    client, cluster = injector.client, injector.cluster
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    with injector.reserve_nodes(cluster.list_nodes()):
        if not wait_until(lambda: client.abort_event.is_set() or are_all_nodes_alive(client) and all(
                has_status(client.send(Request("GET", "/healthz", endpoint=endpoint)), 200)
                for endpoint in client.endpoints), RECOVERY_TIMEOUT_S):
            client.abort_event.set()
            client.recorder.report("unavailable", f"a node is not ready {RECOVERY_TIMEOUT_S} s after the last fault. "
                                   + describe_members(cluster))
        wait_until(lambda: client.abort_event.is_set() or all(
            is_recovered(cluster.describe_node(member)) for member in cluster.list_nodes("catalog")),
            deadline_s - time.monotonic(), 1)


def summarize_cluster(cluster: Cluster, history: list[Record], reclaim_deadline_s: float) -> Record:
    """The status does not show an unrecorded tail on a tape, so this allows the reclaim deadline for its removal."""
    versions, directories = Versions(history), cluster.list_launcher_directories()
    deadline_s = min((idle["time_s"] for idle in select_events(history, "idle")), default=0) + reclaim_deadline_s
    while True:
        is_last_pass = time.monotonic() > deadline_s
        summary = summarize_storage(cluster.list_storage_directories())
        if is_last_pass or not any(any(check_storage(state["files"], versions, [summary]))
                                   for state in select_events(history, "final_state")):
            return {**summary, "nodes": describe_nodes(directories),
                    "fatal_log_lines": list_fatal_log_lines(directories)}
        time.sleep(1)


def count_faults(history: list[Record]) -> dict[str, int]:
    """A fault point that no thread reached does not count."""
    unreached_ids = {record["fault_id"] for record in select_events(history, "not_reached")}
    return collections.Counter(fault["kind"] for fault in select_events(history, "fault")
                               if fault["fault_id"] not in unreached_ids)


def count_events(history: list[Record]) -> dict[str, dict[str, int]]:
    return {"faults": count_faults(history), "outcomes": count_outcomes(history),
            "truncations": count_truncations(history), "damaged members": collections.Counter(
                record["outcome"] for record in select_events(history, "member_damage")),
            "media events": count_media_events(history), "progress windows": count_progress_windows(history)}


def finish_run(injector: Injector, timeout_s: float, reclaim_deadline_s: float) -> Record:
    """Records the final state, and returns the result. Leaves storage.json beside the history."""
    cluster, history_path = injector.cluster, injector.client.recorder.path
    wait_until_recovered(injector)
    record_final_state(injector.workload, timeout_s, cluster.list_buffer_directories())
    summary = summarize_cluster(cluster, load_history(history_path), reclaim_deadline_s)
    history_path.with_name("storage.json").write_text(json.dumps(summary))
    history = load_history(history_path)
    return {**count_events(history), "violations": [
        *check_history(history, [summary]), *check_verdicts(history, cluster.list_launcher_directories())]}


def run_closing_probes(cluster: SimulatedCluster, injector: Injector, has_full_pools: bool, result: Record) -> None:
    """Adds to `result`. Stops at the first violation, whose diagnosis needs the state that a later probe changes."""
    probes: dict[str, Callable[[Injector, random.Random], Iterable[Violation]] | None] = {
        "stale_writer": check_stale_writer if has_fault_points() else None,
        "delete_under_fast_clock": (lambda *_: check_delete_under_fast_clock(cluster, injector, RECLAIM_DEADLINE_S))
        if cluster.has_fake_clocks else None,
        "pin_under_pressure": None if has_full_pools else check_pinned_replica,
        "switchover_to_each_member": check_switchovers,
        "second_member_failure": check_second_member_failure if len(cluster.list_nodes("catalog")) == 5 else None,
        "nodes_stay_down": check_nodes_down, "revocation_with_nodes_down": check_revocation,
        "restore_from_backup": check_restore,
        "unissued_file_id": check_unissued_file_id, "older_catalog": check_older_catalog}
    for name, probe in probes.items():
        if not probe or result["violations"]:
            continue
        wait_until_recovered(injector)
        history = load_history(injector.client.recorder.path)
        try:
            if violations := select_events(history, "violation"):
                raise ProbeFailure(Violation(violations[0]["kind"], f"before {name}: {violations[0]['detail']}"))
            if name != "pin_under_pressure":  # It injects no fault.
                result["faults"][name] = 1
            result["violations"] += probe(injector, random.Random(f"{name} {injector.workload.seed}"))
        except ProbeFailure as failure:
            result["violations"] += failure.args
        result["violations"] += check_verdicts(history, cluster.list_launcher_directories())


def run_seed(seed: int, directory: pathlib.Path, schedule: FaultSchedule, has_faults: bool,
             is_isolated: bool) -> Record:
    """Leaves history.jsonl, storage.json and the stopped cluster in `directory`.

    Every third seed has clock jumps, and every fourth fills the tape pools. Odd seeds migrate files and retire tapes.
    Of each five seeds, two have five members and two drop all wake-ups; one does both.
    """
    has_full_pools, drops_wake_ups = seed % 4 == 0, has_faults and has_fault_points() and seed % 5 in (2, 3)
    cluster = SimulatedCluster(directory, is_isolated, has_fake_clocks=bool(FAKETIME_LIBRARIES) and seed % 3 == 0,
                               tape_count=TAPES_PER_FULL_LIBRARY if has_full_pools else TAPES_PER_LIBRARY,
                               member_count=5 if seed % 5 in (3, 4) else 3)
    try:
        cluster.start()
        if drops_wake_ups:
            cluster.drop_wake_ups(cluster.list_nodes())
        client = RecordingClient(cluster.list_endpoints(), cluster.read_token(), Recorder(directory / "history.jsonl"))
        injector = Injector(cluster, Workload(client, seed, cluster.get_library_directories()))
        injector.workload.other_clients += [lambda: sample_disk_usage(injector), lambda: sample_truncations(injector)]
        if has_full_pools:
            injector.workload.other_clients.append(PoolFiller(injector.workload).run)
        if seed % 2:
            MediaOperator(cluster, injector.workload).join_workload()
        # Full pools stop uploads and archival without any fault.
        run_window = None if has_full_pools else functools.partial(run_progress_window, cluster, RECLAIM_DEADLINE_S)
        with watch_status(client, lambda: describe_members(cluster)):
            run_workload(injector, schedule, has_faults, lambda: take_catalog_snapshot(injector), run_window)
        result = finish_run(injector, RECOVERY_TIMEOUT_S, RECLAIM_DEADLINE_S)
        if drops_wake_ups and cluster.list_roles_with_dropped_wake_ups() == WOKEN_ROLES:
            result["faults"]["all_wake_ups_dropped"] = 1
        if has_faults:
            run_closing_probes(cluster, injector, has_full_pools, result)
        return result
    finally:
        cluster.stop()
