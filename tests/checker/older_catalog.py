"""R7: after a run, the catalog goes back to its start. Every node must stop, and destroy nothing."""

import pathlib
import random
from typing import Iterator

from cluster import Cluster
from final_state import wait_until_settled
from history import Record, Violation, wait_until
from injector import Injector
from rule_probes import store_file
from storage import restore_snapshot, summarize_storage, take_snapshot

HALT_TIMEOUT_S = 90
NEW_FILE_COUNT = 10  # The final read-back has evicted every replica.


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
    """Requires an idle cluster. Each of the other nodes either keeps running or restarts, at random."""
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
