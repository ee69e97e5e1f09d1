"""Crashes a process at every named point in the source, during a file's whole life cycle."""

import contextlib
import random
import re
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from harness import BIN_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from test_reclaim_progress import check_rewritten_files, write_single_copy_files
from test_segment_streams import FILE_BYTES, fill_buffer_nodes, wait_until_reclaimed

POINT_NAMES = sorted({
    name for path in REPOSITORY_DIRECTORY.glob("src/*/*.cc")
    for arguments in re.findall(r"FTA_FAULT_POINT\(([^;]*)\);", path.read_text())
    for name in re.findall(r'"([^"]+)"', arguments)
    if name != "drive.before_memory_write."})  # Only a prefix, which a unit test completes with a drive's name.
# A repack reaches these only if no buffer node can hold its file, so they have a test of their own.
STREAM_POINT_NAMES = [name for name in POINT_NAMES if name.startswith("stream.")]
GROUP_COUNT = 6


@contextlib.contextmanager
def restart_crashed_nodes(cluster):
    is_done = threading.Event()

    def restart():
        while not is_done.wait(0.3):
            cluster.start(*[node["name"] for node in cluster.get_nodes(is_current=True) if not node["pid"]])

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(executor.submit(restart).result)
        stack.callback(is_done.set)
        yield


def send(cluster, method, path, expected_status, **options):
    """Repeats one request, with one Idempotency-Key, on random nodes until the answer is final."""
    headers = {"Idempotency-Key": uuid.uuid4().hex, **options.pop("headers", {})}

    def attempt():
        with contextlib.suppress(requests.RequestException):
            response = cluster.request(method, path, endpoint=random.choice(cluster.endpoints), headers=headers,
                                       **options)
            return [response] if response.status_code < 500 else None

    (response,) = wait_until(attempt, description=f"{method} {path}")
    assert response.status_code == expected_status, f"{method} {path}: {response.text}"
    return response


def evict(cluster, paths):
    def is_evicted():
        send(cluster, "POST", "/api/v1/release/none", 200, json={"paths": paths})
        entries = send(cluster, "POST", "/api/v1/archiveinfo", 200, json={"paths": paths}).json()
        return all(entry["locality"] == "TAPE" for entry in entries)
    wait_until(is_evicted)


def get_status(cluster):
    return send(cluster, "GET", "/api/admin/status", 200).json()


def damage_one_replica(cluster, content):
    for name in cluster.get_node_names("buffer"):
        for path in cluster.get_data_directory(name).rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as replica:
                if (offset := replica.read().find(content[:64])) >= 0:
                    replica.seek(offset)
                    replica.write(bytes([content[0] ^ 1]))
                    return


def run_life_cycle(cluster, directory, point_name):
    """Ends with all its files deleted and their space reclaimed."""
    contents = {f"{directory}/{index}": random.randbytes(50_000) for index in range(4)}
    paths = list(contents)
    send(cluster, "PUT", f"{directory}/rejected", 400, data=b"content", headers={"Digest": "adler32=00000001"})
    for path, content in contents.items():
        send(cluster, "PUT", path, 201, data=content)
    if point_name.startswith("repair."):
        damage_one_replica(cluster, contents[paths[0]])
        for _ in range(30):
            assert send(cluster, "GET", paths[0], 200).content == contents[paths[0]]
    if point_name.startswith("inventory."):
        cluster.kill("buffer-0")
    if point_name.endswith("_cleanup"):
        with cluster.arm_fault_point("write.before_commit", "pause"), contextlib.suppress(requests.RequestException):
            cluster.put(paths[0], contents[paths[0]], timeout=5)
    evict(cluster, paths)
    send(cluster, "DELETE", paths[0], 204)
    assert send(cluster, "POST", "/api/v1/delete", 200, json={"paths": paths[1:3]}).json()["deleted_count"] == 2
    wait_until(lambda: get_status(cluster)["reclaim"]["oldest_delete_age_s"] is None)
    evict(cluster, paths[3:])
    assert send(cluster, "GET", paths[3], 200).content == contents[paths[3]]
    send(cluster, "DELETE", directory, 204, headers={"Depth": "infinity"})
    for path in paths:
        send(cluster, "GET", path, 404)
    wait_until(lambda: get_status(cluster)["reclaim"]["oldest_delete_age_s"] is None)


def check_nothing_is_stored(cluster, point_name):
    wait_until(lambda: get_status(cluster)["buffer"]["used_bytes"] == 0, description=f"empty buffer after {point_name}")
    assert get_status(cluster)["tape"]["live_bytes"] == 0
    cluster.check_audit()


@pytest.mark.timeout(900)
@pytest.mark.settings(reclaim_deadline_s=5, upload_commit_timeout_s=2)
@pytest.mark.parametrize("group_index", range(GROUP_COUNT))
def test_crash_at_every_point_loses_and_leaks_nothing(cluster, group_index):
    for name in POINT_NAMES[group_index::GROUP_COUNT]:
        if name in STREAM_POINT_NAMES:
            continue
        with restart_crashed_nodes(cluster):
            # One life cycle can take a single node past the point, so every node is armed, and each crashes once.
            with cluster.arm_fault_point(name, "crash") as fault_point:
                run_life_cycle(cluster, f"/{name}", name)
                assert fault_point.get_reached_nodes(), f"no node reached {name}"
        cluster.up()
        check_nothing_is_stored(cluster, name)


@pytest.mark.settings(buffer_capacity_bytes="2MB", buffer_nodes=2, drives=4, reclaim_deadline_s=10, catalog_members=1)
@pytest.mark.parametrize("name", STREAM_POINT_NAMES)
def test_crash_at_every_stream_point_loses_and_leaks_nothing(cluster, name):
    contents = write_single_copy_files(cluster, FILE_BYTES)
    fill_buffer_nodes(cluster)
    with restart_crashed_nodes(cluster), cluster.arm_fault_point(name, "crash") as fault_point:
        send(cluster, "DELETE", "/data/0", 204)
        wait_until_reclaimed(cluster, contents.pop("/data/0"))
        assert fault_point.get_reached_nodes(), f"no node reached {name}"
    cluster.up()
    check_rewritten_files(cluster, contents)
    for path in ("/data", "/unarchived"):
        send(cluster, "DELETE", path, 204, headers={"Depth": "infinity"})
    wait_until(lambda: get_status(cluster)["reclaim"]["oldest_delete_age_s"] is None)
    check_nothing_is_stored(cluster, name)


def test_point_names_are_those_in_the_program():
    program = (BIN_DIRECTORY / "ftad").read_bytes()
    assert len(POINT_NAMES) >= GROUP_COUNT and all(name.encode() in program for name in POINT_NAMES)
