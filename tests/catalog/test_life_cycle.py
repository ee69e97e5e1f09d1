"""The catalog's functions, one transaction after another."""

import pytest


def test_functions_pass_static_analysis(catalog):
    catalog.query("CREATE EXTENSION plpgsql_check SCHEMA public")
    assert catalog.query("""
        SELECT proname, lineno, message, detail FROM pg_proc, plpgsql_check_function_tb(oid, fatal_errors => false)
        WHERE pronamespace = 'fta'::regnamespace AND prorettype <> 'trigger'::regtype AND level = 'error'
              AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
              AND message NOT LIKE '%is not assigned yet'""") == []


def test_file_is_archived_and_evictable_only_with_every_copy(catalog):
    catalog.put("/a/f")
    catalog.archive(tape_ids=[1])
    assert catalog.look_up("/a/f")["locality"] == "disk"
    assert catalog.evict_all() == ["ingest", "ingest"]
    catalog.archive(tape_ids=[4])
    assert catalog.look_up("/a/f")["locality"] == "disk_and_tape"
    assert catalog.evict_all() == ["removed", "removed"]
    assert catalog.require("get_localities", paths=["/a/f", "/a", "/b"]) == [
        {"locality": "tape", "is_directory": False}, {"locality": None, "is_directory": True},
        {"locality": None, "is_directory": None}]


def test_requests_share_one_recall_and_pin_until_the_last_release(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    request_ids = [catalog.stage("/f", "/missing", "/"), catalog.stage("/f")]
    assert catalog.get_stage_states(request_ids[0]) == {"/f": "submitted", "/missing": "failed", "/": "failed"}
    mount = catalog.mount(catalog.get_value("SELECT tape_id FROM recall_jobs"), "read")
    (job,) = catalog.require("get_recall_jobs", mount_id=mount["mount_id"], start_position=0, limit=10)
    assert job["segment"]["file_id"] == file_id
    catalog.publish(file_id)
    for request_id, expected_state in zip(request_ids, ("recall", "removed")):
        assert catalog.get_stage_states(request_id)["/f"] == "completed"
        catalog.require("release_files", request_id=request_id, user="user", paths=["/f"])
        assert catalog.evict_all() == [expected_state]


def test_cancel_removes_the_job_and_checks_owner_and_paths(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    request = {"request_id": catalog.stage("/f"), "user": "user", "paths": ["/f"], "limit": 10}
    assert catalog.call("cancel_stage_files", **request | {"user": "other"})["error_code"] == "permission_denied"
    assert catalog.call("cancel_stage_files", **request | {"paths": ["/f", "/g"]})["error_code"] == "invalid_argument"
    catalog.require("cancel_stage_files", **request)
    assert catalog.get_stage_states(request["request_id"]) == {"/f": "cancelled"}
    assert catalog.get_value("SELECT count(*) FROM recall_jobs") == 0
    catalog.require("delete_stage_request", **request)
    assert catalog.call("get_stage_request", **request)["error_code"] == "not_found"


def test_deleted_tree_is_purged_and_its_tapes_are_reclaimed(catalog):
    file_ids = [catalog.put(f"/a/{index % 2}/f{index}") for index in range(20)]
    catalog.archive()
    catalog.delete("/a")
    assert catalog.call("look_up_entry", file_id=file_ids[0])["error_code"] == "not_found"
    assert catalog.require("check_invariants")["violations"] is None
    catalog.maintain()
    notices = catalog.require("poll_replica_notices", incarnation=catalog.buffers[0]["incarnation"], limit=1000)
    assert {notice["state"] for notice in notices} == {"removed"}
    assert catalog.query("SELECT generation, is_scratch, dead_bytes FROM tapes WHERE tape_id = 1") == [(2, True, 2000)]
    catalog.archive()
    assert catalog.query("SELECT sum(dead_bytes), min(oldest_delete_at_s) FROM tapes") == [(0, None)]


def test_repack_of_twin_tapes_shares_one_read(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    catalog.require("apply_decisions", term=catalog.term, repack_tape_ids=[1, 4], mounts=[], library_costs=[])
    catalog.maintain()
    assert catalog.query("SELECT file_id, user_name FROM recall_jobs") == [(file_id, "")]
    catalog.publish(file_id)
    assert catalog.require("get_replica_states", **catalog.build_eviction(0)) == ["repack_queued"]
    catalog.archive(tape_ids=[2, 5], is_repack=True)
    catalog.maintain()
    assert [copy["tape"] for copy in catalog.look_up("/f")["tape_copies"]] == ["L0-000002", "L1-000002"]
    assert catalog.query("SELECT tape_id FROM tapes WHERE generation = 2 ORDER BY 1") == [(1,), (4,)]


def test_failing_recall_tries_both_copies_and_then_fails(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    request_id = catalog.stage("/f")
    tape_ids = []
    while catalog.get_stage_states(request_id) == {"/f": "submitted"}:
        tape_ids.append(catalog.get_value("SELECT tape_id FROM recall_jobs"))
        mount = catalog.mount(tape_ids[-1], "read")
        catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10,
                        is_data_wrong=False, message="medium error")
        catalog.unmount(mount)
    assert tape_ids in ([1, 1, 4, 4, 1, 1], [4, 4, 1, 1, 4, 4])
    assert [violation["kind"] for violation in catalog.require("check_invariants")["violations"]] == ["lost_file"]
    catalog.publish(file_id)
    catalog.archive(tape_ids=[2, 5], is_repack=True)
    assert catalog.look_up("/f")["locality"] == "disk_and_tape"


def test_repeats_return_the_first_outcome(catalog):
    upload = catalog.begin_upload("/f")
    first_outcome = catalog.require("commit_upload", **upload)
    delete = {"identity": catalog.create_identity(), "paths": ["/missing", "/f", "/f"]}
    assert catalog.call("delete_files", **delete) == {"deleted_count": 1, "not_found_indexes": [0]}
    catalog.maintain()
    assert catalog.call("commit_upload", **upload) == first_outcome
    assert catalog.look_up("/f")["error_code"] == "not_found"
    file_id = catalog.put("/f")
    assert catalog.call("delete_files", **delete)["deleted_count"] == 1
    assert catalog.look_up("/f")["file_id"] == file_id
    assert catalog.call("delete_files", **delete | {"paths": ["/g"]})["error_code"] == "invalid_argument"


@pytest.mark.parametrize("source, destination, error_code", [
    ("/a/f", "/b/g", None), ("/a/f", "/c/d/f", None), ("/a", "/b/a", None), ("/a", "/a/b", "invalid_argument"),
    ("/a/f", "/b", "is_a_directory"), ("/a", "/b/g", "already_exists"), ("/a/f", "/b/g/h", "not_a_directory"),
    ("/x", "/y", "not_found")])
def test_move(catalog, source, destination, error_code):
    file_id = catalog.put("/a/f")
    catalog.put("/b/g")
    outcome = catalog.call("move_entry", identity=catalog.create_identity(), source=source, destination=destination,
                           may_replace=True)
    assert outcome.get("error_code") == error_code
    expected_path = "/a/f" if error_code else "/a/f".replace(source, destination)
    assert catalog.get_value("SELECT get_path(%s)", file_id) == expected_path


def test_protected_directory_refuses_every_removal(catalog):
    for path in ("/0", "/a/b/f"):
        catalog.put(path)
    catalog.query("UPDATE entries SET is_protected = true WHERE name = 'b'")
    for function, request in (("delete_entry", {"path": "/a", "is_recursive": True}),
                              ("move_entry", {"source": "/0", "destination": "/a/b/f", "may_replace": True})):
        outcome = catalog.call(function, identity=catalog.create_identity(), **request)
        assert outcome["error_code"] == "protected_directory"
    catalog.put("/1")
    outcome = catalog.require("delete_files", identity=catalog.create_identity(), paths=["/1", "/a/b/f", "/a/b/g"])
    assert outcome == {"deleted_count": 1, "protected_indexes": [1], "not_found_indexes": [2]}
    assert "file_id" in catalog.look_up("/a/b/f")
    entries = catalog.require("list_directory", path="/", after_name="", limit=9)
    assert [entry["name"] for entry in entries] == ["0", "a"]
    for skip_count in range(4):
        page = catalog.require("list_directory", path="/", after_name="", limit=9, skip_count=skip_count)
        assert page == entries[skip_count:]


def test_expiry_revokes_mounts_and_uploads_and_orders_copies(catalog):
    catalog.put("/f")
    upload = catalog.begin_upload("/g")
    record = catalog.write_jobs(catalog.mount(1, "write"))
    for node in (catalog.servers[0], catalog.buffers[1]):
        catalog.require("expire_node", incarnation=node["incarnation"])
    assert catalog.call("record_segments", **record)["error_code"] == "fenced"
    assert catalog.call("commit_upload", **upload)["error_code"] == "fenced"
    catalog.maintain()
    notices = catalog.require("poll_replica_notices", incarnation=catalog.buffers[0]["incarnation"], limit=100)
    assert {(notice["state"], notice["needs_copy"]) for notice in notices} == {("removed", False), ("ingest", True)}
    view = catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)
    assert [queue["job_count"] for queue in view["queues"] if queue["kind"] == "archive"] == [1, 1]
    assert [drive["is_usable"] for drive in view["drives"]] == [False, True]


def test_repeated_view_is_a_snapshot_after_a_failover_undid_a_tick(catalog):
    tick = catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)["tick"]
    view = catalog.require("get_scheduler_view", term=catalog.term, last_tick=tick)
    assert not view["is_snapshot"]
    catalog.query("UPDATE scheduler_state SET tick = %s", tick)
    for _ in range(2):  # The first reply is lost.
        assert catalog.require("get_scheduler_view", term=catalog.term, last_tick=view["tick"])["is_snapshot"]


def test_view_reports_the_purge_lag(catalog):
    catalog.put("/file")
    catalog.delete("/file")
    catalog.query("UPDATE purge_queue SET deleted_at_s = deleted_at_s - 100")
    assert catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)["purge_lag_s"] >= 100
    assert catalog.require("purge_deleted", term=catalog.term, limit=10, min_lag_s=1000)["item_count"] == 0
    assert catalog.require("purge_deleted", term=catalog.term, limit=10, min_lag_s=100)["item_count"] == 1
    assert catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)["purge_lag_s"] == 0


def test_claim_keeps_a_dataset_together_and_is_repeatable(catalog):
    for path in ("/a/1", "/b/1", "/a/2", "/b/2"):
        catalog.put(path)
    mount = catalog.mount(1, "write")
    for _ in range(2):
        assert [job["path"] for job in catalog.claim(mount, claim_id=1, min_bytes=0)["jobs"]] == ["/a/1", "/a/2"]
    claim = catalog.claim(mount, tape_free_bytes=150)
    assert (len(claim["jobs"]), claim["is_tape_full"]) == (1, True)


@pytest.mark.parametrize("has_later_claim", [False, True])
def test_late_attempt_of_a_claim_hides_no_job_from_its_mount(catalog, has_later_claim):
    mount = catalog.mount(1, "write")
    claim_id = catalog.generate_id()
    assert catalog.claim(mount, claim_id=claim_id)["jobs"] == []  # The repeat, whose answer the mount gets.
    if has_later_claim:
        assert catalog.claim(mount)["jobs"] == []
    catalog.put("/file")
    catalog.claim(mount, claim_id=claim_id)  # The abandoned attempt.
    assert [job["path"] for job in catalog.claim(mount)["jobs"]] == ["/file"]


def test_claim_leaves_a_dataset_to_its_tape_only_while_drives_are_spare(catalog):
    def claim_paths(mount, **overrides):
        claim = catalog.claim(mount, **({"min_bytes": 0, "max_bypass_s": 1000} | overrides))
        return [job["path"] for job in claim["jobs"]], claim["is_waiting"]

    def set_spare_drives(has_spare_drives):
        catalog.require("apply_decisions", term=catalog.term, mounts=[], library_costs=[
            {"library_id": catalog.servers[0]["library_id"], "read_cost": 0, "has_spare_drives": has_spare_drives}])

    server = catalog.servers[0]
    server |= catalog.require("register_drives", incarnation=server["incarnation"], library="L0", failure_domain="L0",
                              pool="pool-0", tape_count=3, tape_capacity_bytes=10**6, drive_names=["drive-0", "other"])
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[
        {"drive_id": drive_id, "tape_id": tape_id, "kind": "write", "is_repack": False}
        for tape_id, drive_id in enumerate(server["drive_ids"], 1)])
    first, second = catalog.require("sync_drives", incarnation=server["incarnation"], statuses=[])
    set_spare_drives(True)
    catalog.put("/a/1")
    catalog.put("/b/1")
    assert [claim_paths(first), claim_paths(second)] == [(["/a/1"], False), (["/b/1"], False)]
    catalog.put("/a/2")
    catalog.put("/b/2")
    assert [claim_paths(second), claim_paths(second)] == [(["/b/2"], False), ([], True)]
    catalog.put("/b/3")
    assert claim_paths(second, max_bypass_s=0) == (["/a/2"], False)
    set_spare_drives(False)
    assert claim_paths(first) == (["/b/3"], False)


def test_import_records_archived_files(catalog):
    prefix = catalog.require("begin_import")["incarnation"] << 36
    catalog.require("import_tapes", tape_ids=[4, 1], capacity_bytes=999, files=[
        {"file_id": prefix + index, "path": f"/old/{index}", "size": 5, "adler32": 1, "position": 10 * index,
         "length": 10} for index in (1, 2)])
    assert catalog.look_up("/old/2")["locality"] == "tape"
