"""Restarts, returning disks, clock jumps and other events that must not lose a file or strand a job."""

import pytest


def poll_notices(catalog, node):
    """Returns and confirms the node's notices."""
    notices = catalog.require("poll_replica_notices", incarnation=node["incarnation"], limit=100)
    catalog.require("poll_replica_notices", incarnation=node["incarnation"], limit=0,
                    confirmed_notice_ids=[notice["notice_id"] for notice in notices])
    return notices


def report_empty_disk(catalog, node_index):
    """Returns the request that resolves the node's former replicas."""
    request = catalog.build_eviction(node_index)
    catalog.require("report_lost_replicas", **request)
    return request | {"aborts_uploads": True}


def test_node_that_restarts_without_becoming_ready_has_its_files_copied(catalog):
    catalog.maintain()
    catalog.put("/f")
    catalog.register("buffer-1", "buffer")
    catalog.maintain()
    assert [notice["needs_copy"] for notice in poll_notices(catalog, catalog.buffers[0])] == [True]


def test_replicas_in_one_failure_domain_need_a_copy(catalog):
    file_id = catalog.put("/f")
    neighbor = catalog.require("register_node", name="buffer-2", role="buffer", url="", failure_domain="buffer-1",
                               process_token="token")
    catalog.require("mark_node_ready", **neighbor)
    catalog.require("publish_replica", **neighbor, replica_id=catalog.generate_id(), file_id=file_id, size=100,
                    adler32=7)
    report_empty_disk(catalog, 0)
    assert {notice["needs_copy"] for notice in poll_notices(catalog, neighbor)} == {True}


def test_returning_disk_keeps_the_last_copy_of_a_file(catalog):
    catalog.put("/archived")
    catalog.archive()
    catalog.put("/last")
    catalog.put("/deleted")
    returning_disk = report_empty_disk(catalog, 0)
    report_empty_disk(catalog, 1)
    catalog.delete("/deleted")
    assert catalog.look_up("/last")["locality"] == "lost"
    assert catalog.require("resolve_replicas", **returning_disk) == ["removed", "ingest", "ingest"]
    catalog.maintain()  # Only the purge records that a file without a name is deleted.
    assert catalog.require("resolve_replicas", **returning_disk) == ["removed", "ingest", "removed"]
    catalog.archive()
    assert catalog.look_up("/last")["locality"] == "disk_and_tape"


def test_copy_that_is_being_written_survives_the_loss_of_both_replicas(catalog):
    file_id = catalog.put("/f")
    record = catalog.write_jobs(catalog.mount(1, "write"))
    for node_index in range(2):
        report_empty_disk(catalog, node_index)
    catalog.require("record_segments", **record)
    assert catalog.query("SELECT file_id, tape_id FROM recall_jobs") == [(file_id, 1)]
    catalog.publish(file_id)
    catalog.archive(tape_ids=[4])
    assert catalog.look_up("/f")["locality"] == "disk_and_tape"


def test_mount_of_a_drive_that_a_restart_removes_is_revoked(catalog):
    server = catalog.register("tape-0", "tape")
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[
        {"drive_id": catalog.servers[0]["drive_ids"][0], "tape_id": 1, "kind": "read", "is_repack": False}])
    catalog.require("register_drives", **server, library="L0", failure_domain="L0", drive_names=["other-drive"])
    assert catalog.query("TABLE mounts") == []


def test_backward_clock_jump_ends_retry_delays(catalog):
    file_id = catalog.put("/f")
    mount = catalog.mount(1, "write")
    catalog.claim(mount)
    catalog.require("defer_archive_job", mount_id=mount["mount_id"], file_id=file_id, copy_number=1, retry_delay_s=30)
    catalog.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=False, is_tail_erased=True,
                    is_verified=False, error="medium error", retry_delay_s=600)

    def count_delays():
        for function in ("resume_deferred", "lower_future_times"):
            catalog.require(function, term=catalog.term, limit=10)
        return catalog.query("SELECT (SELECT count(retry_at_s) FROM tapes), count(retry_at_s) FROM archive_jobs")[0]
    assert count_delays() == (1, 1)
    catalog.query("CREATE OR REPLACE FUNCTION get_time() RETURNS float8 LANGUAGE sql STABLE "
                  "RETURN date_part('epoch', statement_timestamp()) - 300")
    assert count_delays() == (0, 0)


def test_backward_clock_jump_does_not_postpone_the_reclaim_deadline(catalog):
    catalog.put("/deleted")
    catalog.put("/live")
    catalog.archive()
    catalog.delete("/deleted")
    catalog.maintain()
    catalog.query("CREATE OR REPLACE FUNCTION get_time() RETURNS float8 LANGUAGE sql STABLE "
                  "RETURN date_part('epoch', statement_timestamp()) - 3600")
    catalog.require("lower_future_times", term=catalog.term, limit=10)
    assert catalog.query("SELECT oldest_delete_at_s <= get_time(), verified_at_s <= get_time(), "
                         "last_purge_at_s <= get_time() FROM tapes WHERE dead_bytes > 0") == [(True, True, True)] * 2


def test_file_larger_than_the_tape_blocks_no_other(catalog):
    catalog.require("commit_upload", **catalog.begin_upload("/large") | {"size": 2 * 10**6})
    catalog.put("/small")
    claim = catalog.claim(catalog.mount(1, "write"))
    assert ([job["path"] for job in claim["jobs"]], claim["is_tape_full"]) == (["/small"], False)


@pytest.mark.parametrize("excess_bytes", [0, 1])
def test_only_a_file_that_fits_a_blank_tape_closes_a_partly_written_one(catalog, excess_bytes):
    size = 10**6 - 67 - 2 * len("/large") + excess_bytes  # Less the label, and twice the path.
    catalog.require("commit_upload", **catalog.begin_upload("/large") | {"size": size})
    claim = catalog.claim(catalog.mount(1, "write"), tape_free_bytes=1000)
    assert claim["is_tape_full"] == (excess_bytes == 0)


def test_claimed_job_of_a_lost_file_ends_when_its_read_fails(catalog):
    file_id = catalog.put("/f")
    mount = catalog.mount(1, "write")
    catalog.claim(mount)
    for node_index in range(2):
        report_empty_disk(catalog, node_index)
    catalog.require("defer_archive_job", mount_id=mount["mount_id"], file_id=file_id, copy_number=1, retry_delay_s=1)
    assert catalog.query("TABLE archive_jobs") == []
    catalog.delete("/f")


def test_blocked_user_does_not_hold_up_a_shared_recall(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    catalog.stage("/f")
    catalog.require("apply_decisions", term=catalog.term, blocked_users=["user"], mounts=[], library_costs=[])
    catalog.require("stage_files", **catalog.build_stage("/f", "/missing") | {"user": "other"})
    mount = catalog.mount(catalog.get_value("SELECT tape_id FROM recall_jobs"), "read")
    assert len(catalog.require("get_recall_jobs", mount_id=mount["mount_id"], start_position=0, limit=10)) == 1


def test_single_copy_files_do_not_keep_others_on_an_unusable_tape(catalog):
    catalog.require("define_storage_class", name="single", pools=["pool-0"])
    catalog.require("make_directory", identity=catalog.create_identity(), path="/single")
    catalog.require("set_directory_class", path="/single", storage_class="single")
    paths = [f"/single/{index}" for index in range(2000)] + ["/double"]
    for path in paths:
        catalog.put(path)
    for tape_id in [1] * 21 + [4]:
        catalog.archive(tape_ids=[tape_id])
    for _ in range(21):
        catalog.evict_all()
    catalog.require("set_tapes_disabled", names=["L1-000001"], is_disabled=True)
    catalog.stage(*paths)
    catalog.query("UPDATE tapes SET is_disabled = tape_id = 1")
    catalog.require("reroute_recalls", term=catalog.term, tape_id=1)
    assert catalog.query("SELECT get_path(file_id) FROM recall_jobs WHERE tape_id = 4") == [("/double",)]


def put_tape_only_file(catalog, path):
    file_id = catalog.put(path)
    catalog.archive()
    catalog.evict_all()
    return file_id


def test_shared_recall_leaves_an_owner_who_is_blocked_later(catalog):
    put_tape_only_file(catalog, "/f")
    catalog.stage("/f")
    catalog.require("stage_files", **catalog.build_stage("/f", "/missing") | {"user": "other"})
    for blocked_users, expected_owner in (([], "user"), (["user"], "other"), (["other", "user"], "other"),
                                          (["other"], "user")):
        catalog.require("apply_decisions", term=catalog.term, blocked_users=blocked_users, mounts=[], library_costs=[])
        catalog.maintain()
        assert catalog.get_value("SELECT user_name FROM recall_jobs") == expected_owner


def test_recall_fails_once_every_copy_has_failed_to_load_since_the_request(catalog):
    def fail_loads(tape_id, load_count):
        for _ in range(load_count):
            catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[
                {"drive_id": tape_id // 3 + 1, "tape_id": tape_id, "kind": "read", "is_repack": False}])
            catalog.require("end_mount", mount_id=catalog.get_value("SELECT mount_id FROM mounts"), status={},
                            is_tape_full=False, is_tail_erased=False, is_verified=False, error="jam", retry_delay_s=0)
        catalog.maintain()

    put_tape_only_file(catalog, "/f")
    for load_counts in ((4, 3), (1, 0)):
        request_id = catalog.stage("/f")
        fail_loads(1, load_counts[0])
        fail_loads(4, load_counts[1])
        assert catalog.get_stage_states(request_id) == {"/f": "submitted"}
        fail_loads(4, 1)
        assert catalog.get_stage_states(request_id) == {"/f": "failed"}
        assert catalog.query("TABLE recall_jobs") == []


def test_repack_recalls_a_cached_file_that_is_evicted(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.repack_tape("L0-000001")
    catalog.maintain()
    assert [poll_notices(catalog, node)[-1]["state"] for node in catalog.buffers] == ["repack_queued", "spare"]
    assert catalog.evict_all() == ["removed", "removed"]
    assert catalog.query("TABLE archive_jobs") == []
    catalog.publish(catalog.get_value("SELECT file_id FROM recall_jobs"))
    catalog.archive(tape_ids=[2], is_repack=True)
    assert catalog.query("SELECT file_id, tape_id FROM segments ORDER BY 2") == [(file_id, 2), (file_id, 4)]


def test_removed_node_keeps_no_rows_and_can_return_with_a_last_copy(catalog):
    catalog.put("/deleted")
    catalog.put("/last")
    catalog.delete("/deleted")
    node = catalog.buffers[1]
    disk = catalog.build_eviction(1)
    assert "is alive" in catalog.call("remove_nodes", names=["buffer-1"])["error_message"]
    catalog.require("expire_node", incarnation=node["incarnation"])
    catalog.require("remove_nodes", names=["buffer-1"])
    catalog.maintain()
    for table in ("replicas", "replica_notices"):
        assert catalog.query(f"SELECT 1 FROM {table} WHERE node_id = %s", node["node_id"]) == []
    catalog.require("revive_node", **node)
    assert not catalog.get_value("SELECT is_alive FROM nodes WHERE name = 'buffer-1'")
    assert catalog.call("poll_replica_notices", **node, limit=1)["error_code"] == "fenced"

    report_empty_disk(catalog, 0)
    node = catalog.register("buffer-1", "buffer")
    assert catalog.require("resolve_replicas", **disk | node, aborts_uploads=True) == ["removed", "ingest"]
    catalog.require("mark_node_ready", **node)
    catalog.maintain()
    assert catalog.look_up("/last")["locality"] == "disk"


@pytest.mark.parametrize("has_begun, activity", [(True, "idle"), (False, "mount")])
def test_tape_of_an_expired_server_is_avoided_at_first(catalog, has_begun, activity):
    catalog.mount(2, "write")
    catalog.query("UPDATE mounts SET has_begun = %s", has_begun)
    catalog.query("UPDATE drives SET loaded_tape_id = NULL, activity = %s", activity)
    catalog.require("expire_node", incarnation=catalog.servers[0]["incarnation"])
    assert catalog.query("SELECT tape_id FROM tapes WHERE retry_at_s > failed_at_s") == [(2,)]


def test_repair_copy_that_arrives_after_the_eviction_of_its_file_is_evicted(catalog):
    file_id = catalog.put("/a")
    catalog.archive()
    catalog.evict_all()
    catalog.publish(file_id)
    assert catalog.require("get_replica_states", **catalog.build_eviction(0)) == ["eviction_requested"]
