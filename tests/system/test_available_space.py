"""The space that the status offers is space that uploads, recalls and repacks can get."""

import os
import shutil
import subprocess

import pytest

from harness import check_problem, wait_until
from test_pin_placement import get_gauges
from test_reclaim_deadline import check_reclaim, write_archived_files

FILE_SYSTEM_BYTES = 20 << 20
FILE_BYTES = 2_000_000


def get_available_bytes(cluster):
    return cluster.run_fta_json("status")["buffer"]["ingest_available_bytes"]


@pytest.fixture
def small_directories(cluster):
    """Puts each buffer node's replicas on a file system of FILE_SYSTEM_BYTES."""
    names = cluster.get_node_names("buffer")
    cluster.kill(*names)
    directories = []
    try:
        for name in names:
            directory = cluster.get_data_directory(name)
            saved_directory = shutil.copytree(directory, cluster.directory / f"saved-{name}")
            if subprocess.call(["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_BYTES}", "tmpfs", directory]) != 0:
                pytest.skip("mounting a tmpfs needs root")
            directories.append(directory)
            shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
        cluster.up()
        yield directories
    finally:
        cluster.kill(*names)
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.settings(catalog_members=1, buffer_capacity_bytes="10MB")
def test_space_of_a_single_failure_domain_is_not_available(cluster):
    wait_until(lambda: get_available_bytes(cluster) > 5e6)
    cluster.run_fta("node", "drain", "buffer-1", "buffer-2")
    wait_until(lambda: not cluster.put("/file", b"content").ok)
    check_problem(cluster.put("/file", b"content"), 507, "failure domains")
    assert get_available_bytes(cluster) == 0


@pytest.mark.settings(catalog_members=1, buffer_nodes=2, buffer_capacity_bytes="1MB")
def test_idle_buffer_does_not_offer_the_repack_headroom(cluster):
    write_archived_files(cluster, "/data", [300_000])
    wait_until(lambda: get_gauges(cluster, "used_bytes") == [0, 0])
    accepted_bytes = 2 * 630_000  # The capacity less the headroom and the floor of recall.
    wait_until(lambda: get_available_bytes(cluster) == accepted_bytes, 20, "a status without the headroom")
    assert 2 * 30_000 * len(cluster.fill_buffer(bytes(30_000))) == accepted_bytes


@pytest.mark.settings(catalog_members=1, buffer_nodes=2, buffer_capacity_bytes="1GB")
def test_available_space_follows_file_systems_below_the_capacity(cluster, small_directories):
    def wait_for_bytes_per_node(min_bytes, max_bytes):
        wait_until(lambda: 2 * min_bytes <= get_available_bytes(cluster) <= 2 * max_bytes,
                   description=f"{min_bytes} to {max_bytes} available bytes per node")

    cluster.run_fta("drive", "down", "--all")
    wait_for_bytes_per_node(FILE_SYSTEM_BYTES - FILE_BYTES, FILE_SYSTEM_BYTES)
    for directory in small_directories:
        (directory / "other-data").write_bytes(bytes(FILE_SYSTEM_BYTES // 2))
    wait_for_bytes_per_node(4 * FILE_BYTES, FILE_SYSTEM_BYTES // 2)

    paths = [f"/{index}" for index in range(FILE_SYSTEM_BYTES // 2 // FILE_BYTES)]
    for path in paths:
        cluster.write_file(path, os.urandom(FILE_BYTES))
    assert cluster.put("/refused", os.urandom(FILE_BYTES)).status_code == 507
    wait_until(lambda: not cluster.list_alarm_sources("refuses writes"))
    wait_for_bytes_per_node(1, FILE_BYTES - 1)

    for directory in small_directories:
        (directory / "other-data").unlink()
    wait_for_bytes_per_node(FILE_SYSTEM_BYTES // 2, FILE_SYSTEM_BYTES // 2 + FILE_BYTES)
    cluster.write_file("/accepted", os.urandom(FILE_BYTES))


@pytest.mark.settings(catalog_members=1, buffer_nodes=2, buffer_capacity_bytes="1GB", reclaim_deadline_s=10)
def test_recalls_wait_and_repacks_stream_while_the_file_systems_lack_space(cluster, small_directories):
    contents = write_archived_files(cluster, "/data", [FILE_BYTES] * 2)
    wait_until(lambda: get_gauges(cluster, "used_bytes") == [0, 0])
    for directory in small_directories:
        (directory / "other-data").write_bytes(bytes(shutil.disk_usage(directory).free - FILE_BYTES // 2))
    for name in ("recall_available", "repack_available", "max_recall_file", "max_repack_file", "max_oversize_recall"):
        wait_until(lambda name=name: max(get_gauges(cluster, f"{name}_bytes")) < FILE_BYTES, description=name)
    request_id = cluster.stage(["/data/1"])
    check_reclaim(cluster, contents, ["/data/0"], 40)

    for directory in small_directories:
        (directory / "other-data").unlink()
    cluster.wait_until_staged(request_id)
    assert cluster.read_file("/data/1") == contents["/data/1"]
