"""Leader election, leases, fairness and reclaim on a real cluster."""

import os
import signal
import time

import pytest

from harness import wait_until


def get_term(cluster):
    return cluster.query_catalog("SELECT term FROM leader")[0][0]


def list_expired_nodes(cluster):
    return [name for name, in cluster.query_catalog("SELECT name FROM nodes WHERE NOT is_alive")]


def check_archiving(cluster, path):
    cluster.write_file(path, b"data")
    cluster.wait_until_archived([path])


@pytest.mark.parametrize("stop, restart", [("kill", "start"), ("pause", "resume")])
def test_standby_takes_over_and_old_leader_becomes_standby(cluster, stop, restart):
    old_leader = cluster.wait_for_leader("scheduler")
    getattr(cluster, stop)(old_leader)
    new_leader = cluster.wait_for_leader("scheduler", excluded_name=old_leader)
    wait_until(lambda: old_leader in list_expired_nodes(cluster))
    term = get_term(cluster)
    getattr(cluster, restart)(old_leader)
    wait_until(lambda: not list_expired_nodes(cluster))
    check_archiving(cluster, "/first")
    assert get_term(cluster) == term

    cluster.kill(new_leader)
    check_archiving(cluster, "/second")
    assert get_term(cluster) == term + 1


def test_catalog_failover_expires_no_lease(cluster):
    cluster.wait_for_leader("scheduler")
    term = get_term(cluster)
    cluster.kill(cluster.wait_for_leader("catalog"))
    check_archiving(cluster, "/file")
    time.sleep(4)  # Longer than lease_timeout_s.
    assert get_term(cluster) == term
    assert not any("expiring node" in cluster.read_log(name) for name in cluster.get_node_names())


@pytest.mark.settings(schedulers=1)
def test_only_the_dead_node_expires_although_observations_keep_having_gaps(cluster):
    leader = cluster.wait_for_leader("scheduler")
    cluster.kill("tape-0")

    def pause_leader_and_list_expired_nodes():
        cluster.pause(leader)
        time.sleep(1.2)  # Over a third of lease_timeout_s.
        cluster.resume(leader)
        time.sleep(0.5)
        return list_expired_nodes(cluster)
    assert wait_until(pause_leader_and_list_expired_nodes) == ["tape-0"]


def test_service_time_stops_while_nothing_replicates(cluster):
    def get_service_time():
        return cluster.query_catalog("SELECT uptime_s FROM scheduler_state")[0][0]

    check_archiving(cluster, "/first")
    sender_pids = [pid for pid, in cluster.query_catalog("SELECT pid FROM pg_stat_replication")]
    try:
        for pid in sender_pids:
            os.kill(pid, signal.SIGSTOP)
        uptime_s = get_service_time()
        time.sleep(5)
        assert get_service_time() - uptime_s < 2.5  # Unreplicated ticks continue for 1 s, and each adds at most 1 s.
    finally:
        for pid in sender_pids:
            os.kill(pid, signal.SIGCONT)
    check_archiving(cluster, "/second")


@pytest.mark.settings(drives=2, tape_servers=2, drive_rate_bytes_per_s="200kB/s", catalog_members=1)
def test_small_request_passes_a_campaign_on_its_tape(cluster):
    paths = [f"/dataset/{index:02}" for index in range(60)]
    for path in paths:
        cluster.write_file(path, os.urandom(50_000))
    cluster.evict(paths)
    cluster.stage(paths[:-1], token=cluster.create_token("campaign", "storage.stage:/"))
    cluster.wait_for_locality(paths[:1], ["DISK_AND_TAPE"])
    cluster.wait_until_staged(cluster.stage(paths[-1:]))
    assert cluster.get_locality(paths[-2]) == "TAPE"


@pytest.mark.settings(reclaim_deadline_s=20, catalog_members=1)
def test_deadline_reclaims_a_tape_that_is_mostly_live(cluster):
    contents = {f"/dataset/{index}": os.urandom(10_000) for index in range(20)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.evict(list(contents))
    deleted_content = contents.pop("/dataset/7")
    assert cluster.delete("/dataset/7").status_code == 204

    def get_dead_bytes():
        return cluster.run_fta_json("status")["tape"]["dead_bytes"]
    wait_until(lambda: get_dead_bytes() > 0)
    wait_until(lambda: get_dead_bytes() == 0)
    assert not any(deleted_content in path.read_bytes()
                   for directory in cluster.library_directories for path in directory.rglob("*") if path.is_file())
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents


def test_leader_rebuilds_a_sparse_index(cluster):
    def get_index_bytes():
        return cluster.query_catalog("SELECT pg_relation_size('entries_pkey')")[0][0]

    cluster.query_catalog("INSERT INTO entries SELECT id, 1, 0, NULL, true, false, id "
                          "FROM generate_series(1000000, 1039999) id")
    # An ANALYZE that overlaps the DELETE resets the change counters, and an idle table would get no further one.
    wait_until(lambda: cluster.query_catalog(
        "SELECT n_live_tup >= 40000 AND n_mod_since_analyze < 100 FROM pg_stat_user_tables WHERE relname = 'entries'"
    )[0][0])
    sparse_bytes = get_index_bytes()
    cluster.query_catalog("DELETE FROM entries WHERE entry_id BETWEEN 1000000 AND 1039999 AND mod(entry_id, 10) > 0; "
                          "DELETE FROM entry_links WHERE is_deleted")
    wait_until(lambda: get_index_bytes() < sparse_bytes / 5)
    check_archiving(cluster, "/1000000/file")
    cluster.check_audit()


def test_maintenance_task_that_keeps_failing_raises_an_alarm(cluster):
    def has_alarm():
        alarms = cluster.run_fta_json("status", check=False)["alarms"]
        return any("maintenance task expire_pins keeps failing" in alarm["message"] for alarm in alarms)
    cluster.query_catalog("ALTER FUNCTION fta.expire_pins RENAME TO renamed_function")
    wait_until(has_alarm, description="the alarm")
    cluster.query_catalog("ALTER FUNCTION fta.renamed_function RENAME TO expire_pins")
    wait_until(lambda: not has_alarm(), description="the end of the alarm")


def archive_on_one_tape(cluster, sizes):
    for path, size in sizes.items():
        cluster.write_file(path, bytes(size))
        cluster.evict([path])
        wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM mounts"))
    assert len(cluster.query_catalog("SELECT DISTINCT tape_id FROM segments")) == 1


def pin_new_files(cluster):
    """Pins at least 110 kB on each buffer node."""
    paths = [f"/pinned/{index}" for index in range(16)]
    for path in paths:
        cluster.write_file(path, bytes(110_000))
    cluster.evict(paths)
    request_id = cluster.stage(paths)
    cluster.wait_until_staged(request_id)
    query = "SELECT name FROM node_reports WHERE (report#>'{buffer,recall_bytes}')::bigint > 0"
    wait_until(lambda: len(cluster.query_catalog(query)) == 2, description="the report of the pins")
    time.sleep(1)  # The leader reads the reports periodically.
    return request_id, paths


@pytest.mark.settings(buffer_nodes=2, libraries=1, tape_copies=1, buffer_capacity_bytes=10_000_000)
def test_file_above_the_recall_share_is_recalled_beside_pins(cluster):
    archive_on_one_tape(cluster, {"/large": 8_000_000})
    pin_new_files(cluster)
    cluster.stage(["/large"])
    cluster.wait_for_locality(["/large"], ["DISK_AND_TAPE"])


@pytest.mark.settings(buffer_nodes=2, libraries=1, tape_copies=1, buffer_capacity_bytes=10_000_000)
def test_small_recall_passes_a_file_that_does_not_fit(cluster):
    def get_mount_count():
        return cluster.query_catalog("SELECT pg_sequence_last_value(pg_get_serial_sequence('mounts', 'mount_id'))")

    archive_on_one_tape(cluster, {"/large": 9_900_000, "/small": 1000})
    request_id, paths = pin_new_files(cluster)
    recall_id = cluster.stage(["/large", "/small"])
    cluster.wait_for_locality(["/small"], ["DISK_AND_TAPE"])
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM mounts"))
    mount_count = get_mount_count()
    time.sleep(3)  # Longer than a mount that finds no space.
    assert (get_mount_count(), cluster.get_locality("/large")) == (mount_count, "TAPE")
    cluster.release(recall_id, ["/small"])  # Only a user's first pin may be this large.
    cluster.release(request_id, paths)
    cluster.wait_for_locality(["/large"], ["DISK_AND_TAPE"])


@pytest.mark.settings(libraries=1, tape_copies=1, drives=1,
                      drive_rate_bytes_per_s=1_000_000, tape_verify_interval_s=1000)
def test_verification_finishes_although_it_is_preempted(cluster):
    paths = [f"/data/{index}" for index in range(16)]
    for path in paths:
        cluster.write_file(path, bytes(250_000))
    cluster.wait_until_archived(paths)
    (tape_id,), = cluster.query_catalog(
        "UPDATE tapes SET verified_at_s = 0, is_full = true WHERE live_file_count = 16 RETURNING tape_id")

    def is_verified():
        return cluster.query_catalog("SELECT verified_at_s > 0 FROM tapes WHERE tape_id = %s", tape_id)[0][0]

    # A pass takes 4 s, and each put preempts it after about 1.5 s.
    for index in range(12):
        wait_until(lambda: is_verified() or cluster.query_catalog("SELECT 1 FROM mounts WHERE kind = 'verify'"))
        if is_verified():
            assert index > 0
            return
        time.sleep(1.5)
        check_archiving(cluster, f"/new/{index}")
    pytest.fail("12 verify mounts did not finish the tape")
