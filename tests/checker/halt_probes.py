"""R7: probes that must halt the cluster. They follow the closing probes."""

import pathlib
import random
import shutil
import time
from typing import Iterator

from cluster import Cluster
from final_state import wait_until_settled
from history import Record, Violation, wait_until
from injector import Injector
from rule_probes import store_file
from storage import create_replica, restore_snapshot, summarize_storage, take_snapshot

HALT_TIMEOUT_S = 90
NEW_FILE_COUNT = 10  # The final read-back has evicted every replica.
RECENT_SNAPSHOT_AGE_S = 3  # Several heartbeats.
UNISSUED_ID = (50_000 << 36) + 1  # Of an incarnation that no run reaches.


def list_ftad_nodes(cluster: Cluster) -> list[str]:
    return [node for node in cluster.list_nodes() if node not in cluster.list_nodes("catalog")]


def check_halt(cluster: Cluster, cause: str) -> Iterator[Violation]:
    nodes, members = list_ftad_nodes(cluster), cluster.list_nodes("catalog")
    if not wait_until(lambda: not any(map(cluster.is_running, nodes)), HALT_TIMEOUT_S):
        yield Violation("not_halted", f"{list(filter(cluster.is_running, nodes))} still run {HALT_TIMEOUT_S} s after "
                        f"{cause}; members: {[cluster.describe_node(member)['detail'] for member in members]}")


def check_unissued_file_id(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """A node starts with a replica whose file id the catalog never issued. `clear-halt` then restores the service."""
    cluster, node = injector.cluster, injector.choose_node(generator, "buffer")
    with injector.kill_nodes([node]):
        path = create_replica(cluster.get_data_directory(node), UNISSUED_ID, UNISSUED_ID + 1, b"content")
    yield from check_halt(cluster, f"{node} started with {path.name}")
    if not path.exists():
        yield Violation("destroyed_by_older_catalog", f"{path}, whose file id the catalog never issued")
    path.unlink(missing_ok=True)
    cluster.run_launcher("catalog-0", "clear-halt")
    if stopped_nodes := [node for node in list_ftad_nodes(cluster) if not cluster.is_running(node)]:
        cluster.change_nodes("start", stopped_nodes)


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
                shutil.rmtree(get_snapshot_path(directory), ignore_errors=True)
                take_snapshot(directory, get_snapshot_path(directory))


def list_stored_items(summary: Record) -> set[str]:
    return {*(f"{replica['name']} {replica.get('sha1')}" for replica in summary["replicas"]),
            *(f"{tape['name']} {segment}" for tape in summary["tapes"] for segment in tape["segments"])}


def check_older_catalog(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """The catalog goes back to a snapshot. Every node must stop and destroy nothing, restarted or not.

    The snapshot is from the start of the run. For an odd seed it is so recent that it knows every replica and segment,
    and only the position in each node's `node.json` shows that it is older.
    """
    for _ in range(NEW_FILE_COUNT):
        store_file(injector, generator)
    wait_until_settled(injector.client, HALT_TIMEOUT_S)
    if injector.workload.seed % 2:
        take_catalog_snapshot(injector)
        wait_until_settled(injector.client, HALT_TIMEOUT_S)
        time.sleep(RECENT_SNAPSHOT_AGE_S)
    cluster = injector.cluster
    members, nodes = cluster.list_nodes("catalog"), list_ftad_nodes(cluster)
    restart_probability = generator.choice([0, 0.5, 1])
    stopped_nodes = members + [node for node in nodes if generator.random() < restart_probability]
    cluster.change_nodes("kill", stopped_nodes)
    items = list_stored_items(summarize_storage(cluster.list_storage_directories()))
    for directory in list_member_directories(cluster):
        restore_snapshot(directory, get_snapshot_path(directory))
    cluster.change_nodes("start", stopped_nodes)
    yield from check_halt(cluster, "the catalog was replaced")
    if missing_items := items - list_stored_items(summarize_storage(cluster.list_storage_directories())):
        yield Violation("destroyed_by_older_catalog", str(sorted(missing_items)))
