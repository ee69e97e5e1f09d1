"""R2: an abandoned attempt can run after its repeat and after later calls, and must then do no harm."""

import re

import pytest

from catalog_session import OUTCOME_OPERATIONS, SOURCE_DIRECTORY

# These call find_outcome themselves.
KEYED_OPERATIONS = {"begin_upload", "commit_upload", "delete_entry", "delete_files", "make_directory", "move_entry",
                    "record_push"}

HARMLESS_OPERATIONS = {
    "changes no name, copy, pin or setting": """
        check_delete check_tape_records describe_tapes explain_file get_directory_usage get_index_statement
        get_localities get_stage_changes get_stage_request get_status get_tape_usage get_traffic list_deleted_files
        list_deletes list_directory list_drives list_libraries list_lost_files list_migrations list_nodes list_pools
        list_protected_directories list_queues list_replicas list_revocations list_segments list_stage_requests
        list_storage_classes list_tapes load_membership look_up_disk look_up_entry open_session begin_import
        check_resumed_read check_cleanup_delete list_erase_permits scan_deletes check_backup_wait
        check_upload_intents check_listed_version get_data_change_end
        list_restricted_names""",
    "is a report that the next one replaces, or that expires": """
        get_node_changes report_drives send_heartbeat store_reports sync_drives raise_disk_alarm record_cut_read
        record_failed_replacement report_scan_error open_transfer close_transfer renew_upload record_upload_intent
        match_upload_intent clear_upload_intents exempt_from_upload_intents record_listing""",
    "is fenced by its term, mount or generation, and checks its facts under their locks": """
        acquire_leadership apply_decisions expire_records get_scheduler_view reroute_recalls begin_term begin_mount
        claim_archive_jobs defer_archive_job end_mount get_prefetch_offer get_recall_jobs record_segments
        report_read_failure report_tape_loss report_tape_tail report_foreign_cartridge import_tapes register_disk
        finish_erase offer_segment""",
    "has a version, and changes nothing unless that is higher than the recorded one": "record_backup_inventory",
    "names ids that are never reused, and checks their state again": """
        abort_upload register_uploads replace_upload_replica evict_replicas poll_replica_notices publish_replica
        report_lost_replicas request_replica_eviction resolve_replicas mark_node_ready register_drives
        report_unreadable_replica""",
    "names the incarnation that it replaces, and changes nothing once another has replaced that": "register_node",
    "can only stop or resume the work of processes, as a crash or a restart does": """
        expire_node revive_node halt_cluster""",
}


def read_operation_structs():
    """Returns the text of each operation's C++ struct, by function name."""
    source = "".join(path.read_text() for path in SOURCE_DIRECTORY.parent.glob("*/*") if path.suffix in (".h", ".cc"))
    return dict(re.findall(r"^  FTA_OPERATION\((\w+),(.*?)^};", source, re.DOTALL | re.MULTILINE))


def test_every_operation_has_a_stored_outcome_or_is_harmless():
    structs = read_operation_structs()
    stored = OUTCOME_OPERATIONS | KEYED_OPERATIONS
    assert sorted(structs) == sorted([*stored, *" ".join(HARMLESS_OPERATIONS.values()).split()])
    assert {name for name, text in structs.items() if "RequestIdentity identity;" in text} == stored


@pytest.mark.parametrize("function, fields, flag, sql", [
    ("set_directory_protected", {"path": "/data"}, "is_protected", "SELECT bool_or(is_protected) FROM entries"),
    ("set_drives_up", {"names": [], "selects_all": True}, "is_up", "SELECT bool_and(is_up) FROM drives"),
    ("set_tapes_disabled", {"names": ["L0-000001"]}, "is_disabled", "SELECT bool_or(is_disabled) FROM tapes"),
    ("set_nodes_draining", {"names": ["buffer-0"]}, "is_draining", "SELECT bool_or(is_draining) FROM nodes")])
def test_late_setter_does_not_undo_a_later_one(catalog, function, fields, flag, sql):
    attempt = {"identity": catalog.create_identity(), **fields, flag: False}
    catalog.put("/data/file")
    outcome = catalog.require(function, **attempt)
    catalog.require(function, **fields, **{flag: True})
    assert catalog.require(function, **attempt) == outcome
    assert catalog.get_value(sql)


def test_late_attempt_of_a_refused_call_is_refused_too(catalog):
    attempt = {"identity": catalog.create_identity(), "name": "new"}
    refusal = catalog.call("remove_pool", **attempt)
    assert refusal["error_code"] == "not_found"
    catalog.require("create_pool", name="new")
    assert catalog.call("remove_pool", **attempt) == refusal


def test_late_release_keeps_a_later_pin(catalog):
    catalog.put("/file")
    attempt = {"identity": catalog.create_identity(), "request_id": "none", "user": "user", "paths": ["/file"]}
    catalog.require("release_files", **attempt)
    catalog.stage("/file")
    catalog.require("release_files", **attempt)
    assert catalog.look_up("/file")["is_pinned"]


def test_late_stage_does_not_recreate_a_deleted_request(catalog):
    catalog.put("/file")
    attempt = {"identity": catalog.create_identity(), **catalog.build_stage("/file")}
    catalog.require("stage_files", **attempt)
    catalog.require("delete_stage_request", request_id=attempt["request_id"], user="user", limit=10)
    catalog.require("stage_files", **attempt)
    assert catalog.get_value("SELECT count(*) FROM stage_requests") == 0
