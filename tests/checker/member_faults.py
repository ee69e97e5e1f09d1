"""Transient faults of one part of a catalog member, and switchovers. The supervisor contains the catalog server."""

import os
import random
import signal
import time

from injector import LONGER_THAN_LEASE_S, Injector
from simulated_cluster import FIRST_PORT, SimulatedCluster

SERVICE_PORTS = {"catalog_postgresql": FIRST_PORT, "catalog_server": FIRST_PORT + 1,
                 "catalog_supervisor": FIRST_PORT + 4}


def kill_supervisor(injector: Injector, generator: random.Random) -> None:
    """Its PostgreSQL gets no signal from the checker."""
    with injector.reserve_nodes([member := injector.choose_node(generator, "catalog")]):
        injector.record_fault("kill_catalog_supervisor", [member])
        os.kill(injector.cluster.get_pid(member), signal.SIGKILL)
        time.sleep(generator.choice([0.5, 1, 4.5]))
        injector.cluster.change_nodes("start", [member])


def pause_supervisor(injector: Injector, generator: random.Random) -> None:
    """Its PostgreSQL keeps running, also as the primary of a term that has ended."""
    with injector.reserve_nodes([member := injector.choose_node(generator, "catalog")]):
        injector.record_fault("pause_catalog_supervisor", [member])
        os.kill(pid := injector.cluster.get_pid(member), signal.SIGSTOP)
        time.sleep(generator.uniform(*LONGER_THAN_LEASE_S))
        os.kill(pid, signal.SIGCONT)


def block_service(cluster: SimulatedCluster, service: str, injector: Injector, generator: random.Random) -> None:
    """Drops what other hosts send to one port of a member. `service` is a key of SERVICE_PORTS."""
    member = injector.choose_node(generator, "catalog")
    table = f"fault{injector.record_fault(f'partition_{service}', [member])}"
    cluster.block_packets(table, [host for host in cluster.hosts if host != member], [member], SERVICE_PORTS[service])
    time.sleep(generator.uniform(*LONGER_THAN_LEASE_S))
    cluster.unblock_packets(table, [member])


def request_switchover(injector: Injector, generator: random.Random) -> None:
    """Other faults can make the command fail. closing_probes.py requires its success."""
    primary = injector.choose_node(generator, "catalog", 1)
    member = generator.choice([name for name in injector.cluster.list_nodes("catalog") if name != primary])
    with injector.reserve_nodes([member]):
        fault_id = injector.record_fault("switchover_catalog", [member])
        try:
            injector.cluster.run_launcher(member, "switchover", member)
        except RuntimeError as error:
            injector.client.recorder.append("not_reached", fault_id=fault_id, reason=str(error))
