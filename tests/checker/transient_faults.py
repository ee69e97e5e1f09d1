"""Faults that destroy no data. Each function returns when its fault has ended."""

import functools
import random
import time
from typing import Callable

from injector import Injector
from simulated_cluster import HOSTS, LIBRARIES, MACHINES, NODE_HOSTS, list_nodes

ROLES = ["buffer", "tape", "scheduler", "catalog"]
LONGER_THAN_LEASE_S = (3.5, 8)
STEP_POINTS = {
    "buffer": """write.before_begin write.after_begin write.before_replica_sync write.after_replica_sync
        write.before_commit write.after_commit write.before_abort write.after_abort read.before_open
        read.after_reference read.before_confirm evict.before_commit evict.after_commit evict.before_unlink
        evict.after_unlink delete.before_commit delete.after_commit delete.before_bulk_commit delete.after_bulk_commit
        recall.before_replica_sync recall.after_replica_sync recall.before_publish recall.after_publish""".split(),
    "tape": """mount.before_load mount.after_load mount.after_begin archive.after_claim archive.after_block
        archive.before_flush archive.after_flush archive.before_record archive.after_record relabel.before_write
        relabel.after_write relabel.before_record relabel.after_record recall.before_read recall.after_read""".split(),
    "scheduler": """delete.before_purge delete.after_purge repack.before_sweep repack.after_sweep
        relabel.before_reclaim relabel.after_reclaim""".split(),
}
ERROR_POINTS = {
    "disk_full": {"buffer": ["disk.full"], "tape": ["disk.full"]},
    "io_error": {"buffer": ["disk.write_error", "disk.sync_error"], "tape": ["disk.write_error", "disk.sync_error"]},
    "drive_error": {"tape": ["drive.mount_error", "drive.write_error"]},
    "lost_commit_reply": {
        "buffer": [f"catalog.lose_reply.{name}" for name in """begin_upload commit_upload move_entry delete_entry
            delete_files stage_files release_files publish_replica evict_replicas poll_replica_notices""".split()],
        "tape": [f"catalog.lose_reply.{name}" for name in """sync_drives begin_mount end_mount claim_archive_jobs
            record_segments get_recall_jobs""".split()],
        "scheduler": [f"catalog.lose_reply.{name}" for name in """apply_decisions purge_deleted sweep_repacks
            reclaim_tapes""".split()]},
}


def choose_node(injector: Injector, generator: random.Random, role: str, leader_probability: float = 0.7) -> str:
    nodes = generator.sample(list_nodes(role), len(list_nodes(role)))
    if generator.random() < leader_probability and role in ("catalog", "scheduler"):
        return next((node for node in nodes if injector.cluster.describe_node(node)["is_leader"]), nodes[0])
    return nodes[0]


def choose_nodes(injector: Injector, generator: random.Random, scope: str) -> list[str]:
    """`scope` is a role, "machine" or "cluster"."""
    if scope in ROLES:
        return [choose_node(injector, generator, scope)]
    hosts = MACHINES[generator.choice(list(MACHINES))] if scope == "machine" else HOSTS
    return [node for node, host in NODE_HOSTS.items() if host in hosts]


def kill_nodes(scope: str, injector: Injector, generator: random.Random) -> None:
    with injector.reserve_nodes(nodes := choose_nodes(injector, generator, scope)):
        injector.record_fault(f"kill_{scope}", nodes)
        with injector.kill_nodes(nodes):
            time.sleep(generator.choice([0, 1, 4.5]))


def pause_nodes(scope: str, injector: Injector, generator: random.Random) -> None:
    with injector.reserve_nodes(nodes := choose_nodes(injector, generator, scope)):
        injector.record_fault(f"pause_{scope}", nodes)
        with injector.pause_nodes(nodes):
            time.sleep(generator.uniform(*LONGER_THAN_LEASE_S))


def slow_down_node(injector: Injector, generator: random.Random) -> None:
    with injector.reserve_nodes(nodes := choose_nodes(injector, generator, generator.choice(ROLES))):
        injector.record_fault("slow_node", nodes)
        for _ in range(6):
            with injector.pause_nodes(nodes):
                time.sleep(generator.uniform(0.2, 1))
            time.sleep(0.02)


def partition_hosts(scope: str, injector: Injector, generator: random.Random) -> None:
    """Clients still reach every host. The scope "catalog_members" separates one member from one or both others."""
    side = sorted({NODE_HOSTS[node] for node in choose_nodes(injector, generator, scope.removesuffix("_members"))})
    others = [host for host in (list_nodes("catalog") if scope == "catalog_members" else HOSTS) if host not in side]
    if scope == "catalog_members":
        others = generator.sample(others, generator.randint(1, 2))
    directions = generator.sample([(side, others), (others, side)], generator.randint(1, 2))
    fault_id = injector.record_fault(f"partition_{scope}{'_one_way' * (len(directions) == 1)}", side,
                                     directions=directions)
    for sources, destinations in directions:
        injector.cluster.block_packets(f"fault{fault_id}", sources, destinations)
    time.sleep(generator.uniform(*LONGER_THAN_LEASE_S))
    for _, destinations in directions:
        injector.cluster.unblock_packets(f"fault{fault_id}", destinations)


def jump_clock(scope: str, injector: Injector, generator: random.Random) -> None:
    nodes = choose_nodes(injector, generator, scope)
    hosts = {NODE_HOSTS[node] for node in nodes}
    offset_s = generator.choice([-3600, -20, 20, 3600])
    with injector.reserve_nodes([node for host in hosts for node in LIBRARIES.get(host, [host])]):
        injector.record_fault(f"clock_jump_{scope}", nodes, offset_s=offset_s)
        for current_offset_s in (offset_s, 0):
            for host in hosts:
                injector.cluster.set_clock_offset(host, current_offset_s)
            time.sleep(4 if current_offset_s else 1)


def crash_at_point(role: str, injector: Injector, generator: random.Random) -> None:
    node, point = choose_node(injector, generator, role, 1), generator.choice(STEP_POINTS[role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(f"crash_point_{role}", [node], point=point)
        if injector.trigger_fault_point(node, point, "crash", 0.1):
            with injector.kill_nodes([node]):
                time.sleep(generator.choice([0, 1, 4.5]))
        else:
            injector.client.recorder.append("not_reached", fault_id=fault_id)


def pause_at_point(role: str, injector: Injector, generator: random.Random) -> None:
    """Stops one thread at a step, and then its whole process until the lease has expired."""
    node, point = choose_node(injector, generator, role, 1), generator.choice(STEP_POINTS[role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(f"pause_point_{role}", [node], point=point)
        if not injector.trigger_fault_point(node, point, "pause", generator.uniform(*LONGER_THAN_LEASE_S),
                                            is_process_paused=generator.random() < 0.6):
            injector.client.recorder.append("not_reached", fault_id=fault_id)


def fail_at_point(kind: str, injector: Injector, generator: random.Random) -> None:
    role = generator.choice(list(ERROR_POINTS[kind]))
    node, point = choose_node(injector, generator, role), generator.choice(ERROR_POINTS[kind][role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(kind, [node], point=point)
        if not injector.trigger_fault_point(node, point, "error", generator.uniform(0.5, 3)):
            injector.client.recorder.append("not_reached", fault_id=fault_id)


Fault = Callable[[Injector, random.Random], None]


def list_transient_faults(has_partitions: bool, has_clock_jumps: bool, has_only_points: bool) -> dict[str, Fault]:
    variants: list[tuple[Callable[[str, Injector, random.Random], None], list[str]]] = [
        (kill_nodes, [*ROLES, "machine", "cluster"]), (pause_nodes, [*ROLES, "machine"]),
        (crash_at_point, [*STEP_POINTS, "buffer", "tape"]), (pause_at_point, [*STEP_POINTS, "buffer", "tape"]),
        (fail_at_point, [*ERROR_POINTS, "lost_commit_reply", "lost_commit_reply"]),
        (partition_hosts, [*ROLES, "machine", "catalog_members"] * has_partitions),
        (jump_clock, [*ROLES, "machine"] * has_clock_jumps)]
    faults: dict[str, Fault] = {"slow_down_node": slow_down_node, **{
        f"{function.__name__}:{argument}:{index}": functools.partial(function, argument)
        for function, arguments in variants for index, argument in enumerate(arguments)}}
    return {name: fault for name, fault in faults.items() if "_at_point" in name or not has_only_points}
