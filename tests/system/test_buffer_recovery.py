"""Buffer nodes with lost, old, corrupt and failing disks, and the races around unlinking a replica."""

import concurrent.futures
import os
import shutil

import pytest

from harness import check_problem, wait_until

FILE_BYTES = 700_000  # Three blocks.


def list_replica_files(cluster, name):
    return sorted(cluster.get_data_directory(name).glob("replicas/*/*"))


def list_all_replica_files(cluster):
    return [path for name in cluster.get_node_names("buffer") for path in list_replica_files(cluster, name)]


def count_live_replicas(cluster):
    """Returns the replica count of each file that has one."""
    rows = cluster.query_catalog("SELECT count(*) FROM replicas JOIN nodes USING (node_id) "
                                 "WHERE is_alive AND is_ready GROUP BY file_id")
    return [row[0] for row in rows]


def wait_for_two_replicas(cluster, file_count):
    wait_until(lambda: [count >= 2 for count in count_live_replicas(cluster)] == [True] * file_count,
               description=f"two live replicas of {file_count} files")


def write_files(cluster, directory, file_count, size=FILE_BYTES, **options):
    contents = {f"{directory}/{index}": os.urandom(size) for index in range(file_count)}
    for path, content in contents.items():
        cluster.write_file(path, content, **options)
    return contents


def check_contents(cluster, contents, **options):
    assert [path for path, content in contents.items() if cluster.read_file(path, **options) != content] == []


def wait_for_clean_audit(cluster):
    wait_until(lambda: cluster.run_fta_json("audit", "--deep", check=False)["violations"] == [],
               description="an audit without violations")


def flip_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def restart_with_disk(cluster, name, backup_directory=None):
    data_directory = cluster.get_data_directory(name)
    cluster.kill(name)
    shutil.rmtree(data_directory)
    if backup_directory:
        shutil.copytree(backup_directory, data_directory)
    else:
        cluster.run_fta("cluster", "replace-disk", name)
    cluster.start(name)
    cluster.wait_until_healthy(name)


@pytest.fixture
def undrained_cluster(cluster):
    """Its files exist only in the buffer."""
    cluster.run_fta("drive", "down", "--all")
    return cluster


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor() as pool:
        yield pool


def test_node_with_an_empty_disk_loses_nothing(undrained_cluster):
    cluster = undrained_cluster
    contents = write_files(cluster, "/empty", 20)
    for name in cluster.get_node_names("buffer"):
        restart_with_disk(cluster, name)
        wait_for_two_replicas(cluster, len(contents))
    check_contents(cluster, contents)
    cluster.check_audit()


def test_node_with_an_old_disk_drops_deleted_files_and_misses_no_new_one(undrained_cluster, tmp_path):
    cluster = undrained_cluster
    kept = write_files(cluster, "/kept", 5, endpoint=0)
    deleted = write_files(cluster, "/deleted", 5, endpoint=0)
    cluster.pause("buffer-0")
    shutil.copytree(cluster.get_data_directory("buffer-0"), tmp_path / "backup")
    cluster.resume("buffer-0")
    for path in deleted:
        assert cluster.delete(path).status_code == 204
    wait_until(lambda: len(list_replica_files(cluster, "buffer-0")) == len(kept))
    kept |= write_files(cluster, "/new", 5, endpoint=0)

    restart_with_disk(cluster, "buffer-0", tmp_path / "backup")
    assert [cluster.get(path, endpoint=0).status_code for path in deleted] == [404] * len(deleted)
    check_contents(cluster, kept, endpoint=0)
    wait_for_two_replicas(cluster, len(kept))
    wait_until(lambda: len(list_all_replica_files(cluster)) == sum(count_live_replicas(cluster)))
    cluster.check_audit()


@pytest.mark.parametrize("offset", [0, 400_000, FILE_BYTES + 50], ids=["first_block", "second_block", "footer"])
def test_flipped_bit_is_never_served_and_the_replica_is_replaced(undrained_cluster, offset):
    cluster = undrained_cluster
    contents = write_files(cluster, "/corrupt", 1, endpoint=0)
    [replica] = list_replica_files(cluster, "buffer-0")
    flip_bit(replica, offset)
    check_contents(cluster, contents, endpoint=0)
    wait_until((cluster.get_data_directory("buffer-0") / "quarantine" / replica.name).exists)
    wait_for_two_replicas(cluster, 1)
    cluster.check_audit()


@pytest.mark.settings(scrub_pause_s=0.2)
def test_scrubber_replaces_corrupt_and_missing_replicas(undrained_cluster):
    cluster = undrained_cluster
    contents = write_files(cluster, "/scrubbed", 2, endpoint=0)
    corrupt, missing = list_replica_files(cluster, "buffer-0")
    missing.unlink()
    flip_bit(corrupt, 300_000)
    wait_until(lambda: not corrupt.exists() and len(list_all_replica_files(cluster)) == 4)
    wait_for_two_replicas(cluster, 2)
    check_contents(cluster, contents)
    cluster.check_audit()


def test_audit_reports_corrupt_missing_and_orphan_replicas(undrained_cluster):
    cluster = undrained_cluster
    write_files(cluster, "/audited", 2, endpoint=0)
    corrupt, missing = list_replica_files(cluster, "buffer-0")
    flip_bit(corrupt, 5)
    file_id, replica_id = map(int, missing.name.split("-"))
    orphan = missing.rename(missing.with_name(f"{file_id}-{replica_id + 2**20}"))
    violations = cluster.run_fta_json("audit", "--deep", check=False)["violations"]
    assert sorted(entry["kind"] for entry in violations) == ["corrupt_replica", "missing_replica", "orphan_replica"]
    orphan.unlink()
    wait_for_clean_audit(cluster)
    wait_for_two_replicas(cluster, 2)


def test_read_errors_on_every_replica_lose_nothing(undrained_cluster):
    cluster = undrained_cluster
    contents = write_files(cluster, "/unreadable", 1)
    with cluster.arm_fault_point("disk.read_error", "error", "buffer"):
        assert cluster.get("/unreadable/0").json()["retryable"]
        wait_until(lambda: "retrying a repair" in cluster.read_log("buffer-0"))
    check_contents(cluster, contents)
    wait_for_two_replicas(cluster, 1)


def test_unreadable_replica_is_replaced_from_the_other(undrained_cluster):
    cluster = undrained_cluster
    contents = write_files(cluster, "/unreadable", 1, endpoint=0)
    [replica] = list_replica_files(cluster, "buffer-0")
    with cluster.arm_fault_point("disk.read_error", "error", node_names=["buffer-0"]):
        check_contents(cluster, contents, endpoint=0)
        wait_until(lambda: not replica.exists())
    wait_for_two_replicas(cluster, 1)


@pytest.mark.parametrize("fault_point", ["disk.write_error", "disk.sync_error", "disk.full"])
def test_writes_avoid_a_failing_disk(undrained_cluster, fault_point):
    cluster = undrained_cluster
    with cluster.arm_fault_point(fault_point, "error", node_names=["buffer-0"]):
        # With a second failing disk, no node can replace the failed replica.
        with cluster.arm_fault_point(fault_point, "error", node_names=["buffer-1"]):
            response = cluster.put("/failed", os.urandom(FILE_BYTES), endpoint=0)
        assert response.status_code == (507 if fault_point == "disk.full" else 504)
        assert response.json()["retryable"]
        assert cluster.get("/failed").status_code == 404
        wait_until(lambda: "accepts writes again" in cluster.read_log("buffer-1"))
        contents = write_files(cluster, "/elsewhere", 5, endpoint=0)
        assert list_replica_files(cluster, "buffer-0") == []
    wait_until(lambda: "accepts writes again" in cluster.read_log("buffer-0"))
    check_contents(cluster, contents)
    wait_until(lambda: len(list_all_replica_files(cluster)) == 2 * len(contents))
    cluster.check_audit()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_replicas_of_a_failed_node_are_copied_and_writes_continue(undrained_cluster, fault):
    cluster = undrained_cluster
    contents = write_files(cluster, "/before", 20, endpoint=1)
    getattr(cluster, fault)("buffer-1")
    contents |= write_files(cluster, "/after", 20, endpoint=0)
    wait_until(lambda: cluster.query_catalog("SELECT NOT is_alive FROM nodes WHERE name = 'buffer-1'")[0][0])
    wait_for_two_replicas(cluster, len(contents))
    cluster.kill("buffer-0")
    check_contents(cluster, contents, endpoint=2)


@pytest.mark.settings(buffer_nodes=2)
def test_upload_fails_retryably_when_its_peer_dies(cluster):
    with cluster.arm_fault_point("write.before_replica_sync", "crash", node_names=["buffer-1"]):
        response = cluster.put("/interrupted", os.urandom(FILE_BYTES), endpoint=0)
    assert response.status_code == 504 and response.json()["retryable"]
    cluster.up()
    assert cluster.get("/interrupted").status_code == 404
    wait_until(lambda: list_all_replica_files(cluster) == [])


def test_late_unlink_does_not_destroy_a_new_recall(cluster):
    contents = write_files(cluster, "/recalled", 6)
    paths = list(contents)
    cluster.wait_until_archived(paths)
    evicted_replicas = list_all_replica_files(cluster)
    with cluster.arm_fault_point("evict.before_unlink", "pause", "buffer") as fault_point:
        cluster.evict(paths)
        fault_point.wait_until_reached()
        cluster.wait_until_staged(cluster.stage(paths))
    wait_until(lambda: not any(replica.exists() for replica in evicted_replicas))
    check_contents(cluster, contents)
    cluster.check_audit()


def test_pin_wins_against_an_eviction_that_has_not_committed(cluster, executor):
    contents = write_files(cluster, "/pinned", 1)
    paths = list(contents)
    cluster.wait_until_archived(paths)
    cluster.run_fta("drive", "down", "--all")
    with cluster.arm_fault_point("evict.before_commit", "pause", "buffer") as fault_point:
        cluster.release("none", paths)
        wait_until(lambda: len(fault_point.get_reached_nodes()) == 2)
        cluster.wait_until_staged(cluster.stage(paths))
        read = executor.submit(check_contents, cluster, contents)
    read.result()
    check_contents(cluster, contents)
    cluster.check_audit()


@pytest.mark.settings(upload_commit_timeout_s=0.5)
def test_commit_fails_after_the_cleanup_of_its_upload(undrained_cluster, executor):
    cluster = undrained_cluster
    with cluster.arm_fault_point("write.before_cleanup", "pause", "buffer"):  # This commit may take 0.5 s too.
        contents = write_files(cluster, "/committed", 1)
    with cluster.arm_fault_point("write.before_commit", "pause", "buffer") as fault_point:
        upload = executor.submit(cluster.put, "/late", os.urandom(FILE_BYTES))
        fault_point.wait_until_reached()
        wait_until(lambda: len(list_all_replica_files(cluster)) == 2)
    assert upload.result().status_code == 504
    assert cluster.get("/late").status_code == 404
    check_contents(cluster, contents)
    cluster.check_audit()


@pytest.mark.settings(upload_commit_timeout_s=0.5)
def test_cleanup_keeps_an_upload_that_commits_first(undrained_cluster, executor):
    cluster = undrained_cluster
    content = os.urandom(FILE_BYTES)
    with cluster.arm_fault_point("write.before_cleanup", "pause", "buffer") as cleanup:
        with cluster.arm_fault_point("write.before_commit", "pause", "buffer"):
            upload = executor.submit(cluster.put, "/late", content)
            wait_until(lambda: len(cleanup.get_reached_nodes()) == 2)
        assert upload.result().status_code == 201
        finished = cluster.arm_fault_point("write.after_cleanup", "error", "buffer")
    wait_until(lambda: len(finished.get_reached_nodes()) == 2)
    check_contents(cluster, {"/late": content})
    assert count_live_replicas(cluster) == [2]
    cluster.check_audit()


@pytest.mark.settings(buffer_capacity_bytes="10MB")
def test_archived_files_are_free_space(cluster):
    for batch_index in range(10):
        contents = write_files(cluster, f"/batch-{batch_index}", 2, size=4_400_000)
        cluster.wait_until_archived(list(contents))
    assert cluster.recall(list(contents)) == contents
    assert cluster.put("/oversized", bytes(10_000_001)).status_code == 413
    cluster.check_audit()


def test_late_duplicate_of_a_publish_leaves_no_record_without_data(cluster):
    content = os.urandom(FILE_BYTES)
    cluster.write_file("/file", content)
    cluster.wait_until_archived(["/file"])
    [(duplicate,)] = cluster.query_catalog(
        "SELECT jsonb_build_array(to_jsonb(published))::text FROM (SELECT incarnation, replica_id, file_id, size, "
        "adler32 FROM replicas JOIN nodes USING (node_id) JOIN files USING (file_id) LIMIT 1) published")
    cluster.evict(["/file"])
    cluster.query_catalog("SELECT fta.execute_batch('publish_replica', %s, true)", duplicate)
    cluster.wait_for_locality(["/file"], ["TAPE"], timeout_s=20)
    assert cluster.recall(["/file"]) == {"/file": content}


def test_disks_that_return_after_a_start_without_them_lose_nothing(undrained_cluster, tmp_path):
    cluster = undrained_cluster
    contents = write_files(cluster, "/unmounted", 6)
    names = cluster.get_node_names("buffer")
    cluster.kill(*names)
    for name in names:
        shutil.move(cluster.get_data_directory(name), tmp_path / name)
        cluster.run_fta("cluster", "replace-disk", name)
    cluster.up()
    cluster.wait_for_locality(list(contents), ["LOST"])
    for name in names:
        cluster.kill(name)
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.move(tmp_path / name, cluster.get_data_directory(name))
        cluster.run_fta("cluster", "replace-disk", name)
        cluster.up()
    wait_for_two_replicas(cluster, len(contents))
    check_contents(cluster, contents)
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(list(contents))


def test_removed_node_leaves_no_trace_and_can_rejoin(undrained_cluster):
    cluster = undrained_cluster
    contents = write_files(cluster, "/data", 6)
    name = cluster.get_node_names("buffer")[0]
    assert "is alive" in cluster.run_fta("node", "remove", name, check=False).stderr
    cluster.kill(name)
    wait_until(lambda: cluster.run_fta("node", "remove", name, check=False).returncode == 0)
    wait_until(lambda: not cluster.query_catalog(
        "SELECT 1 FROM (SELECT node_id FROM replicas UNION SELECT node_id FROM replica_notices) held "
        "JOIN nodes USING (node_id) WHERE name = %s", name))
    wait_for_two_replicas(cluster, 6)
    assert cluster.run_fta_json("status")["alarms"] == []
    assert name not in cluster.run_fta("node", "ls").stdout
    cluster.check_audit()
    cluster.up()
    wait_until(lambda: len(list_all_replica_files(cluster)) == sum(count_live_replicas(cluster)))
    check_contents(cluster, contents, endpoint=0)
    cluster.check_audit()
    cluster.run_fta("drive", "up", "--all")
    cluster.evict(list(contents))
    wait_until(lambda: not list_all_replica_files(cluster))
    cluster.check_audit()


@pytest.mark.settings(buffer_nodes=2, buffer_capacity_bytes="20MB")
def test_repack_of_cached_files_leaves_the_ingest_floor(cluster):
    cluster.run_fta("drive", "down", "--all")  # With a file on tape, the repack headroom leaves space for only 17.
    contents = write_files(cluster, "/cached", 18, size=1_000_000, endpoint=0)
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(list(contents))
    cluster.run_fta("drive", "down", "--all")
    cluster.run_fta("tape", "repack", *[row[0] for row in cluster.query_catalog("SELECT tape_name FROM tape_copies")])
    wait_until(lambda: cluster.query_catalog("SELECT count(DISTINCT file_id) FROM archive_jobs") == [(18,)])
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM replica_notices"))
    contents |= write_files(cluster, "/new", 12, size=1_000_000)
    cluster.run_fta("drive", "up", "--all")
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM tapes WHERE is_repacking"))
    for path, content in contents.items():
        cluster.evict([path])
        assert cluster.recall([path]) == {path: content}
    cluster.check_audit()


@pytest.mark.settings(buffer_nodes=2, buffer_capacity_bytes="20MB")
def test_upload_whose_space_is_pinned_after_its_admission_is_refused_explicitly(cluster, executor):
    contents = write_files(cluster, "/cached", 10, size=1_000_000)
    cluster.wait_until_archived(list(contents))
    with cluster.arm_fault_point("evict.before_commit", "pause", "buffer") as before_commit:
        upload = executor.submit(cluster.put, "/large", bytes(17_000_000))
        before_commit.wait_until_reached()
        cluster.wait_until_staged(request_id := cluster.stage(list(contents)))
    assert "pinned" in check_problem(upload.result(), 507)["detail"] and upload.result().headers["Retry-After"]
    assert cluster.get("/large").status_code == 404
    check_contents(cluster, contents)
    cluster.release(request_id, list(contents))
    wait_until(lambda: cluster.put("/large", bytes(17_000_000)).status_code == 201)


def test_replica_of_a_file_that_the_catalog_never_issued_halts_the_cluster(undrained_cluster):
    """R7, for a catalog that has lost the file and yet passes the check of each new connection."""
    cluster = undrained_cluster
    write_files(cluster, "/data", 1, endpoint=0)
    replica_files = list_replica_files(cluster, "buffer-0")
    cluster.kill("buffer-0")
    cluster.query_catalog("DELETE FROM entries WHERE NOT is_directory; DELETE FROM files; DELETE FROM replicas; "
                          "DELETE FROM archive_jobs; DELETE FROM issued_file_ids")
    cluster.start("buffer-0")
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM cluster WHERE halt_reason LIKE '%never issued%'"))
    assert list_replica_files(cluster, "buffer-0") == replica_files != []


@pytest.mark.settings(catalog_members=1)
def test_pinned_file_on_a_starting_node_needs_no_stage_scope_to_return(cluster):
    token = cluster.create_token("reader", "storage.read:/")
    cluster.write_file("/file", b"content")
    cluster.evict(["/file"])
    check_problem(cluster.get("/file", token=token), 503, "needs storage.stage")
    cluster.wait_until_staged(cluster.stage(["/file"]))
    cluster.run_fta("drive", "down", "--all")
    [(holder,)] = cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id)")
    gateway = next(node["url"] for node in cluster.get_nodes("buffer") if node["name"] != holder)
    with cluster.arm_fault_point("inventory.before_ready", "pause", node_names=[holder]) as point:
        cluster.kill(holder)
        cluster.start(holder)
        point.wait_until_reached()
        assert check_problem(cluster.get("/file", endpoint=gateway), 503)["type"].endswith("not-on-disk")
        assert check_problem(cluster.get("/file", endpoint=gateway, token=token), 503)["type"].endswith("unavailable")
    cluster.wait_until_healthy(holder)
    assert cluster.read_file("/file", endpoint=gateway, token=token) == b"content"
