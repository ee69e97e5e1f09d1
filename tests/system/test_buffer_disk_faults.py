"""Buffer disks with a torn file, a damaged inode or too little space, and disks that hang."""

import concurrent.futures
import os
import time

import pytest

import test_revocation_timing
from harness import wait_until
from test_buffer_recovery import check_contents, flip_bit, list_replica_files, wait_for_two_replicas, write_files

pytestmark = pytest.mark.settings(catalog_members=1)
make_clock_environment = test_revocation_timing.make_clock_environment


def make_unlink_fail(path):
    path.unlink()
    path.mkdir()


@pytest.mark.parametrize("offset", [300_000, 700_050], ids=["block", "footer"])
def test_torn_copy_does_not_count_as_a_replica(cluster, offset):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/torn", 1, endpoint=0)
    target, peer = sorted(["buffer-1", "buffer-2"], key=lambda name: len(list_replica_files(cluster, name)))
    with cluster.arm_fault_point("recall.before_publish", "pause", node_names=[target]) as point:
        cluster.kill(peer)
        point.wait_until_reached()
        cluster.kill(target, "buffer-0")
    [torn_path] = list_replica_files(cluster, target)
    flip_bit(torn_path, offset)
    cluster.start(target)
    cluster.wait_until_healthy(target)
    assert cluster.query_catalog("SELECT 1 FROM replicas JOIN nodes USING (node_id) WHERE name = %s", target) == []

    cluster.start("buffer-0")
    wait_for_two_replicas(cluster, 1)
    cluster.kill("buffer-0")
    check_contents(cluster, contents)


def test_node_starts_with_a_replica_that_fails_stat(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/inode", 3, endpoint=0)
    cluster.kill("buffer-0")
    damaged_path = list_replica_files(cluster, "buffer-0")[0]
    damaged_path.unlink()
    damaged_path.symlink_to(damaged_path.name)  # ELOOP
    damaged_path.with_name("1-1.partial").mkdir()
    cluster.start("buffer-0")
    wait_until(lambda: not damaged_path.is_symlink(), 30, "the quarantine of the replica")
    cluster.wait_until_healthy("buffer-0")
    wait_for_two_replicas(cluster, len(contents))
    check_contents(cluster, contents, endpoint=0)
    cluster.check_audit()


@pytest.mark.settings(buffer_nodes=2)
def test_stat_error_does_not_cost_the_last_replica(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/inode", 1, endpoint=0)
    cluster.kill("buffer-0", "buffer-1")
    [path] = list_replica_files(cluster, "buffer-0")
    saved_path = path.rename(cluster.directory / "saved-replica")
    path.symlink_to(path.name)
    cluster.start("buffer-0")
    cluster.wait_until_healthy("buffer-0")
    saved_path.replace(path)
    check_contents(cluster, contents, endpoint=0)


@pytest.mark.settings(buffer_nodes=2)
def test_concurrent_read_errors_do_not_cost_both_replicas(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/unreadable", 1, endpoint=0)
    paths = [list_replica_files(cluster, f"buffer-{index}")[0] for index in range(2)]
    saved_path = cluster.directory / "saved-replica"

    def fail_reads_until_report(path, point):
        os.link(path, saved_path)
        loop_path = cluster.directory / "loop"
        loop_path.symlink_to(path.name)
        loop_path.replace(path)  # ELOOP, and never ENOENT.
        cluster.run_fta("audit", check=False)
        point.wait_until_reached()

    def is_quarantined(index):
        return os.path.lexists(cluster.get_data_directory(f"buffer-{index}") / "quarantine" / paths[index].name)

    # Each node reads the other's replica in full before either report reaches the catalog.
    with cluster.arm_fault_point("repair.before_report", "pause", node_names=["buffer-1"]) as second_point:
        with cluster.arm_fault_point("repair.before_report", "pause", node_names=["buffer-0"]) as first_point:
            fail_reads_until_report(paths[0], first_point)
            saved_path.replace(paths[0])
            fail_reads_until_report(paths[1], second_point)
        wait_until(lambda: is_quarantined(0), description="the quarantine of the first replica")
    log_path = cluster.directory / "logs" / "buffer-1.log"
    wait_until(lambda: is_quarantined(1) or "retrying a repair" in log_path.read_text(),
               description="the outcome of the second report")
    assert not is_quarantined(1)
    saved_path.replace(paths[1])
    wait_for_two_replicas(cluster, 1)
    check_contents(cluster, contents)


def test_unlink_error_keeps_no_other_deleted_replica(cluster):
    cluster.run_fta("drive", "down", "--all")
    write_files(cluster, "/deleted", 20, size=1000, endpoint=0)
    damaged_paths = list_replica_files(cluster, "buffer-0")[::7]
    for path in damaged_paths:
        make_unlink_fail(path)
    cluster.run_fta("rm", "-r", "/deleted")
    wait_until(lambda: list_replica_files(cluster, "buffer-0") == damaged_paths, 30, "the other unlinks")
    wait_until(lambda: cluster.list_alarm_sources("3 removed replicas cannot be unlinked") == {"buffer-0"})

    for path in damaged_paths:
        path.rmdir()
    wait_until(lambda: not cluster.list_alarm_sources("cannot be unlinked"))
    cluster.check_audit()


@pytest.mark.settings(buffer_nodes=2)
def test_many_failing_unlink_orders_block_no_later_notice(cluster):
    order_count = 25_000  # Exceeds the number of notices that a node defers.
    cluster.run_fta("drive", "down", "--all")
    write_files(cluster, "/damaged", 1, size=1000, endpoint=0)
    [damaged_path] = list_replica_files(cluster, "buffer-0")
    make_unlink_fail(damaged_path)
    cluster.run_fta("rm", "-r", "/damaged")
    wait_until(lambda: cluster.list_alarm_sources("cannot be unlinked") == {"buffer-0"})
    cluster.query_catalog(
        "INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order) "
        "SELECT replica_id, file_id, node_id, true FROM replica_notices JOIN nodes USING (node_id), "
        "generate_series(1, %s) WHERE name = 'buffer-0' AND is_unlink_order", order_count)
    write_files(cluster, "/later", 1, size=1000, endpoint=0)
    cluster.run_fta("rm", "-r", "/later")
    wait_until(lambda: list_replica_files(cluster, "buffer-0") == [damaged_path], 30, "the later unlink")
    assert cluster.query_catalog("SELECT count(*) > %s FROM replica_notices", order_count) == [(True,)]

    damaged_path.rmdir()
    wait_until(lambda: not cluster.query_catalog("TABLE replica_notices LIMIT 1"), description="the confirmations")


@pytest.mark.settings(buffer_nodes=2, buffer_capacity_bytes="20MB")
def test_unlink_error_does_not_stop_eviction(cluster):
    cluster.wait_until_archived(list(write_files(cluster, "/damaged", 1, size=5_000_000, endpoint=0)))
    make_unlink_fail(*list_replica_files(cluster, "buffer-0"))
    for index in range(7):
        cluster.wait_until_archived(list(write_files(cluster, f"/{index}", 1, size=3_000_000, endpoint=0, timeout=20)))
    assert len(list_replica_files(cluster, "buffer-0")) <= 6  # The damaged replica still counts toward the capacity.


@pytest.mark.settings(buffer_nodes=2)
def test_node_keeps_its_cache_within_the_space_that_the_file_system_had(cluster):
    file_count = 4
    cluster.wait_until_archived(list(write_files(cluster, "/old", file_count, endpoint=0)))
    # A real ENOSPC ends with the unlink of the failed upload, before the eviction thread has seen it.
    cluster.write_file("/marker", b"x", endpoint=0)
    cluster.wait_until_archived(["/marker"])
    with cluster.arm_fault_point("evict.before_commit", "pause", node_names=["buffer-0"]) as point:
        cluster.release("none", ["/marker"])
        point.wait_until_reached()
        with cluster.arm_fault_point("disk.full", "error", node_names=["buffer-0"]):
            assert cluster.put("/refused", os.urandom(700_000), endpoint=0).status_code == 507
        wait_until(lambda: "the disk accepts writes again" in cluster.read_log("buffer-0"))
    for index in range(3):
        cluster.wait_until_archived(list(write_files(cluster, f"/new-{index}", 1, endpoint=0)))
        assert 2 <= len(list_replica_files(cluster, "buffer-0")) <= file_count


def test_wrong_clock_does_not_empty_the_quarantine(make_clock_environment, cluster):
    directory = cluster.get_data_directory("buffer-0") / "quarantine"
    cluster.kill("buffer-0")
    with (directory / "1-1").open("wb") as oversized_file:
        oversized_file.truncate(100_000_000)
    time.sleep(0.05)  # The resolution of file times.
    (directory / "2-2").write_bytes(b"content")
    with test_revocation_timing.run_gateway(cluster, make_clock_environment("+8d")):
        wait_until(lambda: not (directory / "1-1").exists(), description="a trim of the quarantine")
    assert os.listdir(directory) == ["2-2"]


def test_small_uploads_leave_a_node_whose_syncs_hang(cluster):
    contents = {f"/small/{index}": os.urandom(100_000) for index in range(40)}
    with concurrent.futures.ThreadPoolExecutor(1) as pool, \
            cluster.arm_fault_point("disk.sync_error", "pause", node_names=["buffer-1"]) as point:
        uploads = [pool.submit(cluster.write_file, path, content, endpoint=0, timeout=40)
                   for path, content in contents.items()]
        point.wait_until_reached()
        for upload in uploads:
            upload.result()
        contents |= write_files(cluster, "/through-hung-node", 1, endpoint=1)
        wait_until(lambda: cluster.list_alarm_sources("the buffer disk hangs") == {"buffer-1"})
    wait_until(lambda: not cluster.list_alarm_sources("the buffer disk hangs"))
    wait_until(lambda: cluster.query_catalog("SELECT bool_and(is_ready) FROM nodes") == [(True,)])
    check_contents(cluster, contents)


def test_reads_and_archival_leave_a_node_whose_reads_hang(cluster):
    def read_cached_file():
        return cluster.get("/cached/0", endpoint=other_url, timeout=40).content == cached["/cached/0"]

    cached = write_files(cluster, "/cached", 1)
    cluster.evict(list(cached))
    request_id = cluster.stage(list(cached))
    cluster.wait_until_staged(request_id)
    cluster.query_catalog("UPDATE stage_files SET pin_expires_at_s = 0")
    [(name,)] = cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id)")
    url = cluster.get_node(name)["url"]
    other_url = next(endpoint for endpoint in cluster.endpoints if endpoint != url)
    cluster.run_fta("drive", "down", "--all")
    unarchived = write_files(cluster, "/new", 4, size=17_000_000, endpoint=url)
    with cluster.arm_fault_point("disk.read_error", "pause", node_names=[name]):
        cluster.run_fta("drive", "up", "--all")
        wait_until(read_cached_file, 45)
        cluster.wait_until_archived(list(unarchived), 25)
        wait_until(lambda: cluster.list_alarm_sources("the buffer disk hangs") == {name})


def test_disk_that_fails_its_reads_takes_no_replicas_until_it_reads_again(cluster):
    contents = write_files(cluster, "/data", 1, endpoint=0)
    cluster.wait_until_archived(list(contents))
    with cluster.arm_fault_point("disk.read_error", "error", node_names=["buffer-0"]):
        check_contents(cluster, contents, endpoint=0)
        wait_until(lambda: cluster.list_alarm_sources("refuses writes") == {"buffer-0"}, description="the alarm")
        contents |= write_files(cluster, "/later", 1, endpoint=0)
        cluster.evict(list(contents))
        assert cluster.recall(list(contents)) == contents
        wait_until(lambda: not list_replica_files(cluster, "buffer-0"))
        assert cluster.read_log("buffer-0").count("quarantining replica") == 1
    wait_until(lambda: not cluster.list_alarm_sources("refuses writes"))
