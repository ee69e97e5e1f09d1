"""Faults that destroy one copy of some data. The next one waits until the cluster has repaired the previous one."""

import functools
import pathlib
import random
import shutil
import subprocess
import time
from typing import Callable

from history import wait_until
from injector import Injector
from simulated_cluster import LIBRARIES, NODE_HOSTS, list_nodes
from storage import list_replica_paths
from transient_faults import choose_node

# Transient faults continue during a repair.
REPAIR_TIMEOUT_S = 150


def choose_library(generator: random.Random) -> str:
    return generator.choice(list(LIBRARIES))


def replace_disk(role: str, age: str, injector: Injector, generator: random.Random) -> int | None:
    """`age` is "empty" or "old". An old disk is a snapshot of the paused nodes from some seconds earlier."""
    cluster = injector.cluster
    library = choose_library(generator) if role == "library" else None
    nodes = LIBRARIES[library] if library else [choose_node(injector, generator, role)]
    directories = [*map(cluster.get_data_directory, nodes)]
    if library:
        directories.append(cluster.get_library_directory(library))
    if age == "old":
        with injector.reserve_nodes(nodes), injector.pause_nodes(nodes):
            for directory in directories:
                subprocess.run(["cp", "-a", "--sparse=always", directory, f"{directory}.old"], check=True)
        time.sleep(generator.uniform(2, 10))
    with injector.reserve_nodes(nodes):
        fault_id = injector.record_fault(f"{age}_disk_{role}", nodes, library=library)
        with injector.kill_nodes(nodes):
            for directory in directories:
                shutil.rmtree(directory)
                if age == "old":
                    pathlib.Path(f"{directory}.old").rename(directory)
                else:
                    directory.mkdir()
    return fault_id


def flip_bit(path: pathlib.Path, fraction: float) -> bool:
    """Returns False if the cluster has removed or emptied `path` meanwhile."""
    try:
        with path.open("r+b", buffering=0) as file:
            offset = file.seek(int(file.seek(0, 2) * fraction))
            if byte := file.read(1):
                file.seek(offset)
                file.write(bytes([byte[0] ^ 0x10]))
            return bool(byte)
    except FileNotFoundError:
        return False


def corrupt_replicas(injector: Injector, generator: random.Random) -> int | None:
    node = choose_node(injector, generator, "buffer")
    fault_id = injector.record_fault("flipped_bits_replica", [node])
    paths = list_replica_paths(injector.cluster.get_data_directory(node))
    if not sum(flip_bit(path, generator.random()) for path in paths[::3]):
        injector.client.recorder.append("not_reached", fault_id=fault_id)
    return fault_id


def damage_tape(kind: str, injector: Injector, generator: random.Random) -> int | None:
    library = choose_library(generator)
    paths = [path for path in sorted(injector.cluster.get_library_directory(library).glob("*.tape"))
             if path.stat().st_size > 10_000]
    if not paths:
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
    node = choose_node(injector, generator, role)
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(point.replace(".", "_"), [node],
                                         library=NODE_HOSTS[node] if role == "tape" else None)
        if not injector.trigger_fault_point(node, point, "error", generator.uniform(0.5, 3)):
            injector.client.recorder.append("not_reached", fault_id=fault_id)
    return fault_id


def wait_until_repaired(injector: Injector) -> str | None:
    """Returns None once every file has its full redundancy again, or else what was last missing."""
    evidence: object = None

    def are_members_current() -> bool:
        nonlocal evidence
        evidence = details = [injector.cluster.describe_node(node)["detail"] for node in list_nodes("catalog")]
        return sorted(details) == ["primary", "standby", "standby"]

    def is_audit_clean() -> bool:
        nonlocal evidence
        evidence = audit = injector.client.fetch_audit()
        return bool(audit and audit["is_complete"] and not audit["violations"])

    def are_earlier_files_archived(start_s: float) -> bool:
        nonlocal evidence
        evidence = status = injector.client.fetch_status()
        return bool(status and not status["tape"]["damaged_copy_count"] and
                    (status["buffer"]["oldest_unarchived_age_s"] or 0) < time.monotonic() - start_s)

    is_repaired = (wait_until(are_members_current, REPAIR_TIMEOUT_S, 1) and
                   wait_until(is_audit_clean, REPAIR_TIMEOUT_S, 1) and
                   wait_until(functools.partial(are_earlier_files_archived, time.monotonic()), REPAIR_TIMEOUT_S, 1))
    return None if is_repaired else str(evidence)


# Each returns the id of its fault, or None if there was nothing to damage.
DESTRUCTIVE_FAULTS: dict[str, Callable[[Injector, random.Random], int | None]] = {
    **{f"{age}_disk_{role}": functools.partial(replace_disk, role, age)
       for role in ("buffer", "library", "catalog") for age in ("empty", "old")},
    "flipped_bits_replica": corrupt_replicas,
    **{kind: functools.partial(damage_tape, kind) for kind in ("flipped_bit_tape", "truncated_tape", "missing_tape")},
    **{point: functools.partial(corrupt_at_point, role, point) for role, point in [
        ("buffer", "disk.read_error"), ("tape", "drive.read_error"), ("tape", "drive.corrupt_read"),
        ("tape", "drive.corrupt_write")]},
}
