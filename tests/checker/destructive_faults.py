"""Faults that destroy one copy of some data. The next one waits until the cluster has repaired the previous one."""

import functools
import pathlib
import random
import shutil
import time
from typing import Callable

from cluster import Cluster
from final_checks import LABEL_BYTES
from history import wait_until
from injector import Injector
from member_damage import STRUCTURES, damage_running_member, damage_stopped_member
from node_state import is_recovered
from simulated_cluster import LIBRARIES, NODE_HOSTS, SimulatedCluster
from storage import flip_bit, list_replica_paths, restore_snapshot, take_snapshot
from tape_truncation import OLD_COPY_SCOPES, restore_copy_after_truncations
from unmounted_disks import DISK_ROLES, start_without_disks
from wal_damage import zero_wal_page

# Transient faults continue during a repair.
REPAIR_TIMEOUT_S = 150


def choose_library(generator: random.Random) -> str:
    return generator.choice(list(LIBRARIES))


def replace_disk(role: str, age: str, injector: Injector, generator: random.Random) -> int | None:
    """`age` is "empty" or "old". An old disk is a snapshot of the paused nodes from some seconds earlier."""
    cluster = injector.cluster
    library = choose_library(generator) if role == "library" else None
    nodes = LIBRARIES[library] if library else [injector.choose_node(generator, role)]
    directories = [*map(cluster.get_data_directory, nodes)]
    if library:
        directories.append(cluster.get_library_directories()[library])
    if age == "old":
        with injector.reserve_nodes(nodes), injector.pause_nodes(nodes):
            for directory in directories:
                take_snapshot(directory, directory.with_suffix(".old"))
        time.sleep(generator.uniform(2, 10))
    with injector.reserve_nodes(nodes):
        fault_id = injector.record_fault(f"{age}_disk_{role}", nodes, library=library,
                                         has_replica_damage=role == "buffer")
        with injector.kill_nodes(nodes):
            for directory in directories:
                if age == "old":
                    restore_snapshot(directory, directory.with_suffix(".old"))
                else:
                    shutil.rmtree(directory)
                    directory.mkdir()
            if age == "empty" and role != "catalog":
                cluster.run_launcher(nodes[0], "replace-disk", library or nodes[0])
    return fault_id


def corrupt_replicas(injector: Injector, generator: random.Random) -> int | None:
    node = injector.choose_node(generator, "buffer")
    fault_id = injector.record_fault("flipped_bits_replica", [node], has_replica_damage=True)
    paths = list_replica_paths(injector.cluster.get_data_directory(node))
    if not sum(flip_bit(path, generator.random()) for path in paths[::3]):
        injector.client.recorder.append("not_reached", fault_id=fault_id)
    return fault_id


def list_written_tapes(cluster: Cluster, library: str) -> list[pathlib.Path]:
    return [path for path in sorted(cluster.get_library_directories()[library].glob("*.tape"))
            if path.stat().st_size > 10_000]


def corrupt_labels(injector: Injector, generator: random.Random) -> int | None:
    """The copies behind these labels are lost but still present, and can exceed the buffer's space for repack."""
    library = choose_library(generator)
    if not (paths := list_written_tapes(injector.cluster, library)):
        return None
    paths = generator.sample(paths, generator.randint(1, len(paths)))
    fault_id = injector.record_fault("flipped_bits_tape_labels", [path.name for path in paths], library=library)
    for path in paths:
        flip_bit(path, generator.random(), LABEL_BYTES)
    return fault_id


def damage_tape(kind: str, injector: Injector, generator: random.Random) -> int | None:
    library = choose_library(generator)
    if not (paths := list_written_tapes(injector.cluster, library)):
        return None
    path, fraction = generator.choice(paths), generator.random()
    fault_id = injector.record_fault(kind, [path.name], library=library, fraction=fraction)
    if kind == "missing_tape":
        path.unlink()
    elif kind == "truncated_tape":
        with path.open("r+b") as tape:
            tape.truncate(int(tape.seek(0, 2) * fraction))
    elif not flip_bit(path, fraction):
        injector.client.recorder.append("not_reached", fault_id=fault_id)
    return fault_id


def corrupt_at_point(role: str, point: str, injector: Injector, generator: random.Random) -> int | None:
    """A read error is here because the cluster may discard the copy that it cannot read."""
    node = injector.choose_node(generator, role)
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(point.replace(".", "_"), [node], has_replica_damage=role == "buffer",
                                         library=NODE_HOSTS[node] if role == "tape" else None)
        if not injector.trigger_fault_point(node, point, "error", generator.uniform(0.5, 3)):
            injector.client.recorder.append("not_reached", fault_id=fault_id)
    return fault_id


def wait_until_repaired(injector: Injector) -> str | None:
    """Returns None once every file has its full redundancy again, or else what was last missing."""
    cluster = injector.cluster
    evidence: object = None
    pending = cluster.list_nodes("catalog")

    def are_members_current() -> bool:
        """Each must recover once. Transient faults can leave no moment at which all have."""
        nonlocal evidence
        evidence = members = [member for member in map(cluster.describe_node, pending) if not is_recovered(member)]
        pending[:] = [member["name"] for member in members]
        return not pending

    def is_audit_clean() -> bool:
        nonlocal evidence
        evidence = audit = injector.client.fetch_audit()
        return bool(audit and audit["is_complete"] and not audit["violations"])

    def are_earlier_files_archived(start_s: float) -> bool:
        nonlocal evidence
        evidence = status = injector.client.fetch_status()
        return bool(status and not status["tape"]["damaged_copy_count"] and
                    (status["buffer"]["oldest_unarchived_age_s"] or 0) < time.monotonic() - start_s)

    def wait_for_step(predicate: Callable[[], bool]) -> bool:
        return wait_until(lambda: injector.client.abort_event.is_set() or predicate(), REPAIR_TIMEOUT_S, 1)

    is_repaired = (wait_for_step(are_members_current) and wait_for_step(is_audit_clean) and
                   wait_for_step(functools.partial(are_earlier_files_archived, time.monotonic())))
    return None if is_repaired else str(evidence)


def list_destructive_faults(cluster: Cluster) -> dict[str, Callable[[Injector, random.Random], int | None]]:
    """Each returns the id of its fault, or None if there was nothing to damage."""
    faults: dict[str, Callable[[Injector, random.Random], int | None]] = {
        f"{age}_disk_{role}": functools.partial(replace_disk, role, age)
        for role in ("buffer", "catalog") for age in ("empty", "old")}
    faults["flipped_bits_replica"] = corrupt_replicas
    # Only settings.toml makes the cluster verify and rewrite its tapes within a run.
    if isinstance(cluster, SimulatedCluster):
        faults |= {f"{age}_disk_library": functools.partial(replace_disk, "library", age) for age in ("empty", "old")}
        faults |= {kind: functools.partial(damage_tape, kind)
                   for kind in ("flipped_bit_tape", "truncated_tape", "missing_tape")}
        faults["flipped_bits_tape_labels"] = corrupt_labels
        faults |= {f"truncations_then_old_{scope}": functools.partial(restore_copy_after_truncations, scope)
                   for scope in OLD_COPY_SCOPES}
        faults |= {point: functools.partial(corrupt_at_point, role, point) for role, point in [
            ("buffer", "disk.read_error"), ("tape", "drive.read_error"), ("tape", "drive.corrupt_read"),
            ("tape", "drive.corrupt_write")]}
        faults |= {f"unmounted_{role}": functools.partial(start_without_disks, cluster, role) for role in DISK_ROLES}
        faults |= {f"damaged_catalog_{structure}": functools.partial(damage_stopped_member, structure)
                   for structure in STRUCTURES}
        faults["damaged_catalog_running"] = damage_running_member
        faults["zeroed_wal_catalog"] = zero_wal_page
    return faults
