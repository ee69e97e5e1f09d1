"""Probes that need an idle cluster, and so follow the final checks of a run. Each leaves the cluster running."""

import json
import math
import random
import shutil
import time
from typing import Iterator

from final_checks import list_unsettled_values
from final_state import list_files, observe_cluster, wait_until_settled
from history import Record, Violation, generate_content, hash_bytes, wait_until
from injector import Injector
from node_state import is_verified_since
from recording_client import Request, create_json_request, has_status
from rule_probes import delete_path, find_replicas, put_file, store_file
from simulated_cluster import SimulatedCluster
from storage import describe_tape_copy
from transient_faults import STALE_MOUNT_S
from workload import create_stat_request, evict_files

CLOCK_CHANGE_S = 2
STEP_TIMEOUT_S = 60
STALE_WRITER_ACTIVITY_S = 2
REVOCATION_TIMEOUT_S = 10  # The documented delay is 1 s, but several clusters share the machine.
PRESSURE_FILE_COUNT = 110  # Of 300 kB, which exceeds the three buffer nodes of 10 MB.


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


class ProbeFailure(Exception):
    """A step that precedes the check has failed. The argument is the violation."""


def store_required_file(injector: Injector, generator: random.Random) -> Record:
    if not (put := store_file(injector, generator)):
        raise ProbeFailure(Violation("unavailable", "an idle cluster refused every upload of a closing probe"))
    return put


def wait_until_archived(injector: Injector, put: Record) -> Record:
    """Returns the file's entry."""
    entry: Record = {}

    def is_archived() -> bool:
        entry.update(injector.client.fetch_json(create_stat_request(put["path"])) or {})
        return "tape" in entry.get("locality", "")

    if not wait_until(is_archived, STEP_TIMEOUT_S):
        raise ProbeFailure(Violation("not_archived", f"after {STEP_TIMEOUT_S} s in a closing probe: {entry}"))
    return entry


def wait_for_verified_member(injector: Injector, member: str) -> None:
    if not wait_until(lambda: is_verified_since(injector.cluster.describe_node(member), -math.inf), STEP_TIMEOUT_S):
        raise ProbeFailure(Violation("member_not_recovered", f"not verified after {STEP_TIMEOUT_S} s in a closing "
                                     f"probe: {injector.cluster.describe_node(member)}"))


def check_nodes_down(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """While a catalog member and a buffer node stay down, files are archived and each of the two has an alarm."""
    member, node = injector.choose_node(generator, "catalog"), injector.choose_node(generator, "buffer")
    alarms: list[Record] = []

    def has_alarms(is_expected: bool) -> bool:
        if not (status := injector.client.fetch_status()):
            return False
        alarms[:] = status["alarms"]
        return is_expected == any("catalog member" in alarm["message"] for alarm in alarms) == any(
            alarm["source"] == node and "down" in alarm["message"] for alarm in alarms)

    with injector.kill_nodes([member, node]):
        if not wait_until(lambda: has_alarms(True), STEP_TIMEOUT_S):
            yield Violation("wrong_alarms", f"{member} and {node} are down for {STEP_TIMEOUT_S} s: {alarms}")
        wait_until_archived(injector, store_required_file(injector, generator))
    if not wait_until(lambda: has_alarms(False), 2 * STEP_TIMEOUT_S):
        yield Violation("wrong_alarms", f"{2 * STEP_TIMEOUT_S} s after the start of {member} and {node}: {alarms}")


def check_revocation(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """A revocation reaches the running nodes, survives a failover, and precedes the first answer of a stopped node."""
    client, cluster = injector.client, injector.cluster
    path, node = store_required_file(injector, generator)["path"], injector.choose_node(generator, "buffer")
    token = cluster.create_token("revoked-user", "storage.read:/")

    def list_statuses_until(expected_status: int, gateway: str, timeout_s: float) -> list[int]:
        request = Request("HEAD", path, {"Authorization": f"Bearer {token}"}, endpoint=cluster.get_url(gateway))
        statuses: list[int] = []

        def has_expected_status() -> bool:
            statuses.append(client.send(request)["status"])
            return statuses[-1] == expected_status

        if not wait_until(has_expected_status, timeout_s, 0.02):
            raise ProbeFailure(Violation("revoked_token_accepted" if statuses[-1] == 200 else "unavailable",
                                         f"{gateway} answers {statuses[-1]}, not {expected_status}, for {timeout_s} s"))
        return statuses

    for gateway in cluster.list_nodes("buffer"):
        list_statuses_until(200, gateway, STEP_TIMEOUT_S)
    with injector.kill_nodes([node]):
        cluster.run_client("token", "revoke", token)
        for gateway in sorted(set(cluster.list_nodes("buffer")) - {node}):
            list_statuses_until(401, gateway, REVOCATION_TIMEOUT_S)
        with injector.kill_nodes([injector.choose_node(generator, "catalog", 1)]):
            store_required_file(injector, generator)
    if 200 in list_statuses_until(401, node, STEP_TIMEOUT_S):
        yield Violation("revoked_token_accepted", f"{node} was down at the revocation, and then answered 200")


def check_switchovers(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """`fta cluster switchover` makes each verified member the primary."""
    cluster, members = injector.cluster, injector.cluster.list_nodes("catalog")
    for member in generator.sample(members, len(members)):
        wait_for_verified_member(injector, member)
        try:
            cluster.run_launcher(member, "switchover", member)
        except RuntimeError as error:
            raise ProbeFailure(Violation("switchover_failed", str(error)))
        if not (node := cluster.describe_node(member))["is_leader"]:
            yield Violation("switchover_failed", f"the command has succeeded, but the member does not lead: {node}")
        store_required_file(injector, generator)


def check_second_member_failure(injector: Injector, generator: random.Random) -> list[Violation]:
    """Of five members, the primary stays down, its successor restarts, and then the next primary stays down too."""
    with injector.kill_nodes([injector.choose_node(generator, "catalog", 1)]):
        for _ in range(2):
            store_required_file(injector, generator)
            with injector.kill_nodes([member := injector.choose_node(generator, "catalog", 1)]):
                wait_until_archived(injector, store_required_file(injector, generator))
            wait_for_verified_member(injector, member)
    return []


def check_restore(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """Either backup node alone restores every name, also if its disk was unmounted during the run."""
    client, cluster = injector.client, injector.cluster
    members, (source, other) = cluster.list_nodes("catalog"), generator.sample(cluster.list_nodes("backup"), 2)

    def list_file_ids() -> set[tuple[str, int]]:
        return {(path, entry["file_id"]) for path, entry in list_files(client, "")}

    with injector.kill_nodes([other]):
        store_required_file(injector, generator)
        expected_ids = list_file_ids()
        with injector.kill_nodes([*members, source]):
            for member in members:
                shutil.rmtree(cluster.get_data_directory(member) / "postgresql")
            member = generator.choice(members)
            cluster.run_launcher(member, "restore-catalog", member, "--from", cluster.get_data_directory(source))
    if not wait_until(client.fetch_status, 2 * STEP_TIMEOUT_S):
        yield Violation("unavailable", f"no status {2 * STEP_TIMEOUT_S} s after a restore from {source}")
    elif differences := expected_ids ^ list_file_ids():
        yield Violation("restore_differs", f"after a restore from {source}: {sorted(differences)}")


def check_pinned_replica(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """P4: one of a pinned file's replicas outlasts another user's release and a full buffer.

    The replicas are compared by name, because the repair would recall an evicted file again within a second.
    """
    client, directories = injector.client, injector.cluster.list_buffer_directories()
    wait_until_archived(injector, put := store_required_file(injector, generator))
    request = create_json_request("/api/v1/stage", {"files": [{"path": put["path"]}]})
    request.headers["Authorization"] = f"Bearer {injector.cluster.create_token('pin-owner', 'storage.stage:/')}"
    if not has_status(stage := client.send(request), 201) or not wait_until(
            lambda: observe_cluster(client)["status"]["buffer"]["pinned_files"], STEP_TIMEOUT_S):
        raise ProbeFailure(Violation("stuck_job", f"a file on disk is not pinned after {STEP_TIMEOUT_S} s: {stage}"))
    replicas = set(find_replicas(directories, put))
    evict_files(client, [put["path"]])
    pressure_puts = [put_file(injector, generator) for _ in range(PRESSURE_FILE_COUNT)]
    if not replicas & set(find_replicas(directories, put)):
        yield Violation("evicted_in_use", f"{put['path']} is pinned, and has none of its replicas {replicas}")
    for pressure_put in [put, *pressure_puts]:
        delete_path(injector, pressure_put["path"])


def check_stale_writer(injector: Injector, generator: random.Random) -> Iterator[Violation]:
    """R6: a server is paused before it loads a tape for writing, and resumes after another has appended to that tape.

    All other drives are down until then, so that the paused mount is the write mount of a known file. No tape may
    have dead bytes, or a repack could move the file.
    """
    cluster, node = injector.cluster, injector.choose_node(generator, "tape")

    def list_drives() -> list[Record]:
        return list(json.loads(cluster.run_client("drive", "ls", "--json")))

    drive = next(drive["name"] for drive in list_drives() if drive["node"] == node)
    cluster.run_client("drive", "down", "--all")
    if not wait_until(lambda: not any(drive["tape"] or drive["mount_id"] for drive in list_drives()), STEP_TIMEOUT_S):
        yield Violation("stuck_job", f"drives that are down for {STEP_TIMEOUT_S} s hold tapes: {list_drives()}")
    put = store_required_file(injector, generator)
    with injector.arm_fault_point(node, "mount.before_load", "pause") as marker:
        cluster.run_client("drive", "up", drive)
        wait_until(marker.exists, STEP_TIMEOUT_S, 0.05)
        stale_drive = next(other for other in list_drives() if other["name"] == drive)
        with injector.pause_nodes([node]):
            time.sleep(STALE_MOUNT_S)
            cluster.run_client("drive", "up", "--all")
            entry = wait_until_archived(injector, put)
    time.sleep(STALE_WRITER_ACTIVITY_S)
    injector.client.recorder.append("stale_writer", drive=stale_drive, tape_copies=entry["tape_copies"])
    if not cluster.is_running(node):
        raise ProbeFailure(Violation("unexpected_exit", f"{node} has exited after its stale mount {stale_drive}"))
    for copy in entry["tape_copies"]:
        segment = describe_tape_copy(cluster.get_library_directories()[copy["library"]], copy)
        if segment.get("sha1") != hash_bytes(generate_content(put)):
            yield Violation("copy_not_on_tape", f"after the stale mount {stale_drive}, {copy} is {segment}")
