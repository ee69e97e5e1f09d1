"""Faults that destroy no data. Each function returns when its fault has ended."""

import functools
import random
import time
from typing import Callable

from cluster import Cluster, has_fault_points
from injector import LONGER_THAN_LEASE_S, Injector
from member_faults import SERVICE_PORTS, block_service, kill_supervisor, pause_supervisor, request_switchover
from simulated_cluster import LIBRARIES, NODE_HOSTS, SimulatedCluster

ROLES = ["buffer", "tape", "scheduler", "catalog"]
STALE_MOUNT_S = 10  # Exceeds the lease and the 4 s for which its cartridges then stay unmounted.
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
            delete_files stage_files release_files publish_replica evict_replicas poll_replica_notices
            register_uploads""".split()],
        "tape": [f"catalog.lose_reply.{name}" for name in """sync_drives begin_mount end_mount claim_archive_jobs
            record_segments get_recall_jobs""".split()],
        "scheduler": [f"catalog.lose_reply.{name}" for name in """apply_decisions purge_deleted sweep_repacks
            reclaim_tapes""".split()]},
}


def choose_nodes(injector: Injector, generator: random.Random, scope: str) -> list[str]:
    """`scope` is a role, "catalog_pair", "catalog_majority", "machine" or "cluster"."""
    if scope in ROLES:
        return [injector.choose_node(generator, scope)]
    if scope in ("catalog_pair", "catalog_majority"):
        members = injector.cluster.list_nodes("catalog")
        return generator.sample(members, 2 if scope == "catalog_pair" else len(members) // 2 + 1)
    return generator.choice(injector.cluster.list_machines()) if scope == "machine" else injector.cluster.list_nodes()


def kill_nodes(scope: str, injector: Injector, generator: random.Random) -> None:
    with injector.reserve_nodes(nodes := choose_nodes(injector, generator, scope)):
        injector.record_fault(f"kill_{scope}", nodes)
        with injector.kill_nodes(nodes):
            time.sleep(generator.choice([0, 1, 4.5]))


def kill_members_in_turn(scope: str, injector: Injector, generator: random.Random) -> None:
    """Kills each further member during the recovery or the election that the previous kill has caused."""
    with injector.reserve_nodes(members := injector.cluster.list_nodes(scope)):
        for node in [injector.choose_node(generator, scope), *generator.choices(members, k=2)]:
            injector.record_fault("kill_catalog_in_turn", [node])
            with injector.kill_nodes([node]):
                time.sleep(generator.choice([0, 1]))
            time.sleep(generator.uniform(0, 4))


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


def partition_hosts(cluster: SimulatedCluster, scope: str, injector: Injector, generator: random.Random) -> None:
    """Clients still reach every host. The scope "catalog_members" separates one member from some or all others."""
    side = sorted({NODE_HOSTS[node] for node in choose_nodes(injector, generator, scope.removesuffix("_members"))})
    others = [host for host in (cluster.list_nodes("catalog") if scope == "catalog_members" else cluster.hosts)
              if host not in side]
    if scope == "catalog_members":
        others = generator.sample(others, generator.randint(1, len(others)))
    directions = generator.sample([(side, others), (others, side)], generator.randint(1, 2))
    fault_id = injector.record_fault(f"partition_{scope}{'_one_way' * (len(directions) == 1)}", side,
                                     directions=directions)
    for sources, destinations in directions:
        cluster.block_packets(f"fault{fault_id}", sources, destinations)
    time.sleep(generator.uniform(*LONGER_THAN_LEASE_S))
    for _, destinations in directions:
        cluster.unblock_packets(f"fault{fault_id}", destinations)


def jump_clock(cluster: SimulatedCluster, scope: str, injector: Injector, generator: random.Random) -> None:
    nodes = choose_nodes(injector, generator, scope)
    hosts = {NODE_HOSTS[node] for node in nodes}
    offset_s = generator.choice([-3600, -20, 20, 3600])
    with injector.reserve_nodes([node for host in hosts for node in LIBRARIES.get(host, [host])]):
        injector.record_fault(f"clock_jump_{scope}", nodes, offset_s=offset_s)
        for current_offset_s in (offset_s, 0):
            for host in hosts:
                cluster.set_clock_offset(host, current_offset_s)
            time.sleep(4 if current_offset_s else 1)


def crash_at_point(role: str, injector: Injector, generator: random.Random) -> None:
    node, point = injector.choose_node(generator, role, 1), generator.choice(STEP_POINTS[role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(f"crash_point_{role}", [node], point=point)
        if injector.trigger_fault_point(node, point, "crash", 0.1):
            with injector.kill_nodes([node]):
                time.sleep(generator.choice([0, 1, 4.5]))
        else:
            injector.client.recorder.append("not_reached", fault_id=fault_id)


def pause_at_point(role: str, injector: Injector, generator: random.Random) -> None:
    """Stops one thread at a step, and then its whole process until the lease has expired."""
    node, point = injector.choose_node(generator, role, 1), generator.choice(STEP_POINTS[role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(f"pause_point_{role}", [node], point=point)
        if not injector.trigger_fault_point(node, point, "pause", generator.uniform(*LONGER_THAN_LEASE_S),
                                            is_process_paused=generator.random() < 0.6):
            injector.client.recorder.append("not_reached", fault_id=fault_id)


def stall_at_point(point: str, injector: Injector, generator: random.Random) -> None:
    """R6: pauses a tape server for long enough that another one appends to its tape."""
    with injector.reserve_nodes([node := injector.choose_node(generator, "tape")]):
        fault_id = injector.record_fault("stale_mount", [node], point=point)
        if not injector.trigger_fault_point(node, point, "pause", STALE_MOUNT_S, is_process_paused=True):
            injector.client.recorder.append("not_reached", fault_id=fault_id)


def fail_at_point(kind: str, injector: Injector, generator: random.Random) -> None:
    role = generator.choice(list(ERROR_POINTS[kind]))
    node, point = injector.choose_node(generator, role), generator.choice(ERROR_POINTS[kind][role])
    with injector.reserve_nodes([node]):
        fault_id = injector.record_fault(kind, [node], point=point)
        if not injector.trigger_fault_point(node, point, "error", generator.uniform(0.5, 3)):
            injector.client.recorder.append("not_reached", fault_id=fault_id)


Fault = Callable[[Injector, random.Random], None]


def list_transient_faults(cluster: Cluster) -> dict[str, Fault]:
    """Returns the faults that `cluster` supports, by a name that contains their function and scope."""
    member_groups = ["catalog_pair"] + ["catalog_majority"] * (len(cluster.list_nodes("catalog")) > 3)
    variants: dict[str, tuple[Callable[[str, Injector, random.Random], None], list[str]]] = {
        "kill_nodes": (kill_nodes, [*ROLES, *member_groups, "machine", "cluster"]),
        "kill_members_in_turn": (kill_members_in_turn, ["catalog"]), "pause_nodes": (pause_nodes, [*ROLES, "machine"])}
    if has_fault_points():
        variants |= {"crash_at_point": (crash_at_point, [*STEP_POINTS, "buffer", "tape"]),
                     "pause_at_point": (pause_at_point, [*STEP_POINTS, "buffer", "tape"]),
                     "stall_at_point": (stall_at_point, ["mount.before_load", "mount.before_load"]),
                     "fail_at_point": (fail_at_point, [*ERROR_POINTS, "lost_commit_reply", "lost_commit_reply"])}
    if isinstance(cluster, SimulatedCluster) and cluster.is_isolated:
        variants["partition"] = (functools.partial(partition_hosts, cluster),
                                 [*ROLES, "machine", "catalog_members", "catalog_pair"])
        variants["partition_service"] = (functools.partial(block_service, cluster), list(SERVICE_PORTS))
    if isinstance(cluster, SimulatedCluster) and cluster.has_fake_clocks:
        variants["jump_clock"] = (functools.partial(jump_clock, cluster), [*ROLES, "machine"])
    return {"slow_down_node": slow_down_node, "kill_supervisor:catalog": kill_supervisor,
            "pause_supervisor:catalog": pause_supervisor, "request_switchover:catalog": request_switchover,
            **{f"{name}:{argument}:{index}": functools.partial(function, argument)
               for name, (function, arguments) in variants.items() for index, argument in enumerate(arguments)}}
