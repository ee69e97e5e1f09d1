"""A poll returns what has changed since its version, in whatever order the changes commit."""


def stage_tape_files(catalog, *paths):
    """Returns the file ids, and the poll of their stage request at its current version."""
    file_ids = [catalog.put(path) for path in paths]
    catalog.archive()
    catalog.evict_all()
    poll = {"request_id": catalog.stage(*paths), "user": "user", "limit": 100}
    return file_ids, poll | {"version": catalog.require("get_stage_request", **poll)["version"]}


def poll_changes(catalog, poll):
    changes = catalog.require("get_stage_changes", **poll)
    assert not changes.get("needs_reload")
    poll["version"] = changes.get("version", poll["version"])
    return {file["path"]: file["state"] for file in changes.get("files", [])}


def test_each_change_is_returned_once(catalog):
    file_ids, poll = stage_tape_files(catalog, "/a", "/b", "/c", "/d")
    assert poll_changes(catalog, poll) == {}
    session = catalog.open_session()
    session.query("BEGIN")
    session.require("cancel_stage_files", **poll, paths=["/b"])
    catalog.publish(file_ids[0])
    assert poll_changes(catalog, poll) == {"/a": "completed"}
    session.query("COMMIT")
    assert poll_changes(catalog, poll) == {"/b": "cancelled"}
    catalog.delete("/c")
    catalog.maintain()
    catalog.require("release_files", **poll, paths=["/a"])
    assert poll_changes(catalog, poll) == {"/c": "failed"}
    assert poll_changes(catalog, poll) == {}


def test_new_members_removed_members_and_many_changes_need_a_reload(catalog):
    _, poll = stage_tape_files(catalog, "/a", "/b", "/c")
    for function, request in [("cancel_stage_files", {"paths": ["/a", "/b"]}),
                              ("stage_files", catalog.build_stage("/absent"))]:
        catalog.require(function, **request | poll | {"limit": 1})
        assert catalog.require("get_stage_changes", **poll | {"limit": 1}) == {"needs_reload": True}
        poll["version"] = catalog.require("get_stage_request", **poll)["version"]
    catalog.require("delete_stage_request", **poll | {"limit": 1})
    assert catalog.call("get_stage_changes", **poll)["error_code"] == "not_found"


def test_each_poll_of_a_batch_is_authorized(catalog):
    _, poll = stage_tape_files(catalog, "/a")
    responses = catalog.call_batch("get_stage_changes", [poll | {"user": user} for user in ("other", "user", "")])
    assert [response.get("error_code") for response in responses] == ["permission_denied", None, None]
    catalog.require("delete_stage_request", **poll)
    assert catalog.call("get_stage_changes", **poll)["error_code"] == "not_found"
    assert catalog.query("TABLE stage_changes") == []


def test_request_that_joins_a_job_leaves_it_as_a_full_reconcile_would(catalog):
    file_ids, _ = stage_tape_files(catalog, "/a")
    catalog.query("UPDATE scheduler_state SET blocked_users = '{user, blocked}'")
    query = "SELECT user_name, request_file_count, ARRAY(SELECT unnest(shared_users) ORDER BY 1) FROM recall_jobs"
    for user, file_count in [("user", 1), ("large", 9), ("larger", 10), ("blocked", 1), ("small", 2), ("large", 2)]:
        catalog.require("stage_files", **catalog.build_stage("/a") | {"user": user, "request_file_count": file_count})
        joined = catalog.query(query)
        catalog.query("SELECT queue_recalls(%s)", file_ids)
        assert joined == catalog.query(query)
