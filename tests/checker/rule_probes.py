"""Faults that are combined with the requests which expose one broken rule. Random timing rarely produces these.

A `window` record gives an interval in which some answer is impossible; history_checks.check_windows evaluates it.
"""

import concurrent.futures
import contextlib
import functools
import pathlib
import random
import time
import uuid
from typing import Callable

from cluster import has_fault_points
from history import Record, wait_until
from injector import Injector
from recording_client import Request, create_json_request, has_status
from storage import flip_bit
from versions import get_file_id
from workload import RESOLUTION_TIMEOUT_S, SimulatedUser, evict_files, stat_file

FILE_BYTES = 300_000  # Two blocks of a replica.
DISK_ERROR_POINTS = ["disk.sync_error", "disk.write_error", "disk.full"]
REMOVAL_KINDS = ["directory", "file", "replacement"]
WINDOW_S = 2


def put_file(injector: Injector, generator: random.Random, path: str | None = None) -> Record:
    """Without `path`, the file is in a new group, which no other client uses."""
    return SimulatedUser(injector.workload, str(generator.random())).mutate(
        "put", path=path or f"{injector.workload.root}/probe-{uuid.uuid4().hex[:8]}/a/f0", is_exclusive=False,
        size=FILE_BYTES, content_seed=generator.getrandbits(48))


def store_file(injector: Injector, generator: random.Random) -> Record | None:
    """Returns an acknowledged put, or None if all were refused."""
    puts = (put_file(injector, generator) for _ in range(10) if not injector.client.abort_event.is_set())
    return next((put for put in puts if has_status(put["result"], 201)), None)


def delete_path(injector: Injector, path: str) -> Record:
    return SimulatedUser(injector.workload, path).mutate("delete", path=path, is_recursive=True)


def read_file(injector: Injector, path: str, endpoint: str, byte_range: str | None = None) -> Record:
    headers = {"Prefer": "no-redirect", **({"Range": byte_range} if byte_range else {})}
    return injector.client.run("get", Request("GET", path, headers, endpoint=endpoint), path=path, range=byte_range)


def find_replicas(directories: list[pathlib.Path], put: Record) -> list[pathlib.Path]:
    """A disk that a fault removes during the scan contributes only the replicas found until then."""
    paths: list[pathlib.Path] = []
    for directory in directories:
        with contextlib.suppress(FileNotFoundError):
            paths += directory.glob(f"replicas/??/{get_file_id(put['result'])}-*")
    return paths


def pause_majority(injector: Injector, generator: random.Random) -> None:
    """R1: with a majority of the members paused nothing commits, whichever member is the primary."""
    client, members = injector.client, injector.cluster.list_nodes("catalog")
    if not (put := store_file(injector, generator)):
        return
    path, primary = put["path"], injector.choose_node(generator, "catalog", 1)
    standbys = generator.sample([member for member in members if member != primary], len(members) // 2 + 1)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        with injector.reserve_nodes(standbys):
            injector.record_fault("pause_majority", standbys)
            with injector.pause_nodes(standbys):
                start_s = time.monotonic()
                futures = [pool.submit(client.run, "head", Request("HEAD", path, endpoint=endpoint), path=path)
                           for endpoint in client.endpoints]
                time.sleep(0.1)
                futures += [pool.submit(stat_file, client, path), pool.submit(delete_path, injector, path)]
                time.sleep(WINDOW_S)
                client.recorder.append("window", kind="no_standby", start_s=start_s)
        for future in futures:
            future.result()


def fail_all_disks_but_one(point: str, injector: Injector, generator: random.Random) -> None:
    """P1, P5: no upload can get two synced replicas."""
    nodes = injector.cluster.list_nodes("buffer")
    nodes.remove(generator.choice(nodes))
    # A node refuses replicas for a while after an earlier error, which would hide an ignored one.
    if not (put := store_file(injector, generator)):
        return
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        with injector.reserve_nodes(nodes), contextlib.ExitStack() as stack:
            injector.record_fault("all_disks_but_one", nodes, point=point)
            for node in nodes:
                stack.enter_context(injector.arm_fault_point(node, point, "error"))
            start_s = time.monotonic()
            futures = [pool.submit(put_file, injector, random.Random(generator.random()), put["path"])
                       for _ in range(4)]
            concurrent.futures.wait(futures, WINDOW_S)
            injector.client.recorder.append("window", kind="one_disk", start_s=start_s)
        for future in futures:
            future.result()
    delete_path(injector, put["path"])


def remove_file_during_read(removal_kind: str, injector: Injector, generator: random.Random) -> None:
    """P3, R9: holds a read before its last block until the file's removal is acknowledged.

    The purge is held too, because it would make the read fail even if the check ignored a deleted ancestor.
    """
    if not (put := store_file(injector, generator)):
        return
    path, node = put["path"], injector.choose_node(generator, "buffer")
    scheduler = injector.choose_node(generator, "scheduler", 1)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        with injector.reserve_nodes([node, scheduler]), injector.arm_fault_point(
                scheduler, "delete.before_purge", "pause"):
            injector.record_fault("removal_during_read", [node, scheduler], removal_kind=removal_kind)
            with injector.arm_fault_point(node, "read.before_confirm", "pause"):
                read = pool.submit(read_file, injector, path, injector.cluster.get_url(node))
                time.sleep(0.5)
                removal = pool.submit(put_file, injector, generator, path) if removal_kind == "replacement" else (
                    pool.submit(delete_path, injector, path.removesuffix("/f0" * (removal_kind == "directory"))))
                if concurrent.futures.wait([removal], WINDOW_S).done and has_status(
                        removal.result()["result"], 201, 204):
                    injector.client.recorder.append("window", kind="held_read", start_s=put["end_s"], path=path,
                                                    etag=put["result"]["headers"]["etag"])
            concurrent.futures.wait([read], WINDOW_S)
        read.result()
        removal.result()
    delete_path(injector, path)


def read_corrupt_replica(injector: Injector, generator: random.Random) -> None:
    """P2: a range has no Adler-32 behind its blocks' checksums. Must not overlap a destructive fault."""
    if not (put := store_file(injector, generator)):
        return
    for node in injector.cluster.list_nodes("buffer"):
        if paths := find_replicas([injector.cluster.get_data_directory(node)], put):
            fault_id = injector.record_fault("flipped_bit_before_read", [node], has_replica_damage=True)
            flip_bit(paths[0], 0.5)
            read_file(injector, put["path"], injector.cluster.get_url(node), f"bytes=1-{FILE_BYTES}")
            delete_path(injector, put["path"])
            injector.client.recorder.append("repaired", fault_id=fault_id)
            return


def evict_pinned_file(injector: Injector, generator: random.Random, token: str) -> None:
    """P4: the owner of `token` pins a file, another user evicts it, and a disk must still hold it."""
    client = injector.client
    if not (put := store_file(injector, generator)):
        return
    path, headers = put["path"], {"Authorization": f"Bearer {token}"}
    request = create_json_request("/api/v1/stage", {"files": [{"path": path}]})
    request.headers.update({**headers, "Idempotency-Key": uuid.uuid4().hex})
    stage = client.run("stage", request, RESOLUTION_TIMEOUT_S, path=path)
    if has_status(stage["result"], 201):
        target = f"/api/v1/stage/{stage['result']['json']['requestId']}"
        if len(stage["attempts"]) > 1:
            injector.workload.repeated_stage_ids.append(stage["result"]["json"]["requestId"])

        def is_pinned_and_archived() -> bool:
            poll = client.run("poll", Request("GET", target, headers), path=path)["result"]
            stat = stat_file(client, path)["result"]
            return (has_status(poll, 200) and poll["json"]["files"][0]["state"] == "COMPLETED" and
                    has_status(stat, 200) and "tape" in stat["json"]["locality"])

        if wait_until(lambda: injector.stop_event.is_set() or is_pinned_and_archived(), 60) and (
                not injector.stop_event.is_set()):
            evict_files(client, [path])
            time.sleep(1)
            # A second scan finds a replica that moved between two nodes during the first.
            is_on_disk = any(find_replicas(injector.cluster.list_buffer_directories(), put) for _ in range(2))
            client.recorder.append("pin_probe", start_s=put["start_s"], path=path, is_on_disk=is_on_disk)
        client.run("delete_request", Request("DELETE", target, headers), RESOLUTION_TIMEOUT_S, path=path)
    delete_path(injector, path)


def list_transient_probes() -> dict[str, Callable[[Injector, random.Random], None]]:
    """These destroy no data, so they can overlap any other fault."""
    variants = [(fail_all_disks_but_one, DISK_ERROR_POINTS), (remove_file_during_read, REMOVAL_KINDS)]
    return {**{f"{function.__name__}:{argument}": functools.partial(function, argument)
               for function, arguments in variants for argument in arguments if has_fault_points()},
            "pause_majority:catalog": pause_majority}
