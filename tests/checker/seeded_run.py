"""One seed: starts a cluster, runs the workload under faults, and checks the history."""

import collections
import concurrent.futures
import json
import pathlib
import random
import re
import time

from destructive_faults import DESTRUCTIVE_FAULTS, wait_until_repaired
from fake_clocks import FAKETIME_LIBRARIES
from final_checks import check_storage
from final_state import record_final_state
from history import Record, Recorder, load_history, select_events, wait_until
from history_checks import check_history
from injector import Injector, draw_from_shuffled
from recording_client import RecordingClient, Request, has_status
from simulated_cluster import LIBRARIES, NODE_HOSTS, SimulatedCluster
from standalone import are_all_nodes_alive, count_outcomes
from storage import summarize_storage
from transient_faults import list_transient_faults
from versions import Versions
from workload import Workload

CLIENT_COUNT = 10
TRANSIENT_FAULT_THREAD_COUNT = 3  # The last one uses only fault points, which rarely stop the whole cluster.
FAULT_FREE_START_S = 6
RECOVERY_TIMEOUT_S = 90
RECLAIM_DEADLINE_S = 30  # As in settings.toml.
FATAL_LOG_LINE = re.compile(r".*((ERROR|WARNING): \w+Sanitizer|: runtime error: |invariant violated).*")


def inject_transient_faults(injector: Injector, seed: str, has_only_points: bool) -> None:
    faults = list_transient_faults(injector.cluster.is_isolated, injector.cluster.has_fake_clocks, has_only_points)
    for index, name in enumerate(draw_from_shuffled(random.Random(seed), list(faults))):
        generator = random.Random(f"{seed} {index}")
        if injector.stop_event.wait(generator.uniform(0, 2)):
            return
        # A fault in a cluster that does no work tests little, but some must hit a recovery.
        if generator.random() < 0.8:
            wait_until(injector.client.fetch_status, 20)
        faults[name](injector, generator)


def inject_destructive_faults(injector: Injector, seed: str) -> None:
    for index, name in enumerate(draw_from_shuffled(random.Random(seed), list(DESTRUCTIVE_FAULTS))):
        if injector.stop_event.wait(1):
            return
        if fault_id := DESTRUCTIVE_FAULTS[name](injector, random.Random(f"{seed} {index}")):
            if evidence := wait_until_repaired(injector):
                injector.client.recorder.report("not_repaired", f"fault {fault_id} ({name}): {evidence}")
                return
            injector.client.recorder.append("repaired", fault_id=fault_id)


def run_workload(injector: Injector, workload: Workload, duration_s: float, has_faults: bool) -> None:
    """Returns when the clients have stopped and every fault has ended."""
    with concurrent.futures.ThreadPoolExecutor(TRANSIENT_FAULT_THREAD_COUNT + 1) as pool:
        futures = []

        def supervise() -> None:
            time.sleep(FAULT_FREE_START_S)
            if has_faults:
                futures.append(pool.submit(inject_destructive_faults, injector, f"destructive {workload.seed}"))
                futures.extend(pool.submit(inject_transient_faults, injector, f"transient {workload.seed} {index}",
                                           index == TRANSIENT_FAULT_THREAD_COUNT - 1)
                               for index in range(TRANSIENT_FAULT_THREAD_COUNT))
            try:
                time.sleep(duration_s * (not has_faults))
                concurrent.futures.wait(futures, duration_s, concurrent.futures.FIRST_EXCEPTION)
            finally:
                injector.stop_event.set()
            concurrent.futures.wait(futures[1:])

        workload.run(CLIENT_COUNT, supervise)
        for future in futures:
            future.result()


def wait_until_recovered(injector: Injector) -> None:
    client = injector.client
    with injector.reserve_nodes(list(NODE_HOSTS)):
        if not wait_until(lambda: are_all_nodes_alive(client) and all(
                has_status(client.send(Request("GET", "/healthz"), endpoint), 200) for endpoint in client.endpoints),
                RECOVERY_TIMEOUT_S):
            client.recorder.report("unavailable", f"a node is not ready {RECOVERY_TIMEOUT_S} s after the last fault")


def summarize_final_storage(cluster: SimulatedCluster, history: list[Record]) -> Record:
    """The status does not show an unrecorded tail on a tape, so this allows the reclaim deadline for its removal."""
    versions = Versions(history)
    deadline_s = select_events(history, "idle")[0]["time_s"] + RECLAIM_DEADLINE_S
    while True:
        summary = summarize_storage(cluster.list_storage_directories())
        if time.monotonic() > deadline_s or not any(
                any(check_storage(state["files"], versions, [summary]))
                for state in select_events(history, "final_state")):
            return summary
        time.sleep(1)


def count_faults(history: list[Record]) -> dict[str, int]:
    """A fault point that no thread reached does not count."""
    unreached_ids = {record["fault_id"] for record in select_events(history, "not_reached")}
    return collections.Counter(fault["kind"] for fault in select_events(history, "fault")
                               if fault["fault_id"] not in unreached_ids)


def run_seed(seed: int, directory: pathlib.Path, duration_s: float, has_faults: bool, is_isolated: bool) -> Record:
    """Leaves history.jsonl, storage.json and the stopped cluster in `directory`. Every third seed has clock jumps."""
    cluster = SimulatedCluster(directory, is_isolated, has_fake_clocks=bool(FAKETIME_LIBRARIES) and seed % 3 == 0)
    history_path = directory / "history.jsonl"
    recorder = Recorder(history_path)
    try:
        cluster.start()
        client = RecordingClient(cluster.list_endpoints(), cluster.read_token(), recorder)
        injector = Injector(cluster, client)
        workload = Workload(client, seed, {name: cluster.get_library_directory(name) for name in LIBRARIES})
        run_workload(injector, workload, duration_s, has_faults)
        wait_until_recovered(injector)
        record_final_state(workload, RECOVERY_TIMEOUT_S, cluster.list_storage_directories())
        with injector.reserve_nodes(list(NODE_HOSTS)):
            summary = summarize_final_storage(cluster, load_history(history_path))
    finally:
        cluster.stop()
    (directory / "storage.json").write_text(json.dumps(summary))
    for log_path in directory.glob("*/logs/*.log"):
        if match := FATAL_LOG_LINE.search(log_path.read_text(errors="replace")):
            recorder.report("fatal_log_line", f"{log_path.name}: {match[0]}")
    history = load_history(history_path)
    return {"faults": count_faults(history), "outcomes": count_outcomes(history),
            "violations": check_history(history, [summary])}
