"""Probes that need an idle cluster, and so follow the final checks of a run."""

import pathlib
import random
import time
from typing import Iterator

from cluster import Cluster
from final_checks import list_unsettled_values
from final_state import observe_cluster, wait_until_settled
from history import Record, Violation, wait_until
from injector import Injector
from rule_probes import delete_path, store_file
from simulated_cluster import SimulatedCluster
from storage import restore_snapshot, summarize_storage, take_snapshot

CLOCK_CHANGE_S = 2
HALT_TIMEOUT_S = 90
NEW_FILE_COUNT = 10  # The final read-back has evicted every replica.


def check_delete_under_fast_clock(cluster: SimulatedCluster, injector: Injector,
                                  reclaim_deadline_s: float) -> list[Violation]:
    """P3: a time stamp from the future must not postpone the reclaim. During a run, another delete would hide it."""
    def set_catalog_clocks(offset_s: int) -> None:
        time.sleep(CLOCK_CHANGE_S)
        for member in cluster.list_nodes("catalog"):
            cluster.set_clock_offset(member, offset_s)
        time.sleep(CLOCK_CHANGE_S)

    set_catalog_clocks(3600)
    for path in injector.workload.write_once_paths[:3]:
        delete_path(injector, path)
    set_catalog_clocks(0)
    wait_until_settled(injector.client, reclaim_deadline_s)
    return [Violation(kind, f"{reclaim_deadline_s} s after a delete under a clock that was 1 h ahead, {detail}")
            for kind, detail in list_unsettled_values(observe_cluster(injector.client))]


def list_member_directories(cluster: Cluster) -> list[pathlib.Path]:
    return [cluster.get_data_directory(member) / "postgresql" for member in cluster.list_nodes("catalog")]


def get_snapshot_path(directory: pathlib.Path) -> pathlib.Path:
    """It is outside the data directory, which a destructive fault can replace."""
    return directory.parent.with_suffix(".first")


def take_catalog_snapshot(injector: Injector) -> None:
    members = injector.cluster.list_nodes("catalog")
    with injector.reserve_nodes(members):
        injector.record_fault("pause_all_members", members)
        with injector.pause_nodes(members):
            for directory in list_member_directories(injector.cluster):
                take_snapshot(directory, get_snapshot_path(directory))


def list_stored_items(summary: Record) -> set[str]:
    return {*(f"{replica['name']} {replica.get('sha1')}" for replica in summary["replicas"]),
            *(f"{tape['name']} {segment}" for tape in summary["tapes"] for segment in tape["segments"])}


def check_older_catalog(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """R7: the catalog goes back to its snapshot. Every node must stop and destroy nothing, restarted or not."""
    for _ in range(NEW_FILE_COUNT):
        store_file(injector, generator)
    wait_until_settled(injector.client, HALT_TIMEOUT_S)
    cluster = injector.cluster
    members = cluster.list_nodes("catalog")
    nodes = [node for node in cluster.list_nodes() if node not in members]
    restart_probability = generator.choice([0, 0.5, 1])
    stopped_nodes = members + [node for node in nodes if generator.random() < restart_probability]
    cluster.change_nodes("kill", stopped_nodes)
    items = list_stored_items(summarize_storage(cluster.list_storage_directories()))
    for directory in list_member_directories(cluster):
        restore_snapshot(directory, get_snapshot_path(directory))
    cluster.change_nodes("start", stopped_nodes)
    if not wait_until(lambda: not any(map(cluster.is_running, nodes)), HALT_TIMEOUT_S):
        yield Violation("not_halted", f"{list(filter(cluster.is_running, nodes))} still run {HALT_TIMEOUT_S} s after "
                        f"the catalog was replaced; members: {[cluster.describe_node(m)['detail'] for m in members]}")
    if missing_items := items - list_stored_items(summarize_storage(cluster.list_storage_directories())):
        yield Violation("destroyed_by_older_catalog", str(sorted(missing_items)))
