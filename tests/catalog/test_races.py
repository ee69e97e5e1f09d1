"""Pairs of transactions, in which the second starts while the first holds its locks."""

import concurrent.futures
import time

import pytest


def run_overlapping(catalog, first, second, preceding=None):
    """Each argument is (function, request). Returns both responses. Fails unless `second` waits for `first`.
    `preceding` runs before `first`, in its transaction."""
    first_session, second_session = catalog.open_session(), catalog.open_session()
    first_session.query("BEGIN")
    if preceding:
        first_session.require(preceding[0], **preceding[1])
    first_response = first_session.call(first[0], **first[1])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        second_response = executor.submit(second_session.call, second[0], **second[1])
        while not catalog.get_value("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            assert not second_response.done(), second_response.result()
            time.sleep(0.005)
        first_session.query("COMMIT")
        return first_response, second_response.result()


def build_delete(catalog, path):
    return "delete_entry", {"identity": catalog.create_identity(), "path": path, "is_recursive": True}


def build_move(catalog, source, destination):
    return "move_entry", {"identity": catalog.create_identity(), "source": source, "destination": destination,
                          "may_replace": True}


def test_eviction_that_waited_for_a_pin_keeps_the_replica(catalog):
    catalog.put("/f")
    catalog.archive()
    _, states = run_overlapping(catalog, ("stage_files", catalog.build_stage("/f")),
                                ("evict_replicas", catalog.build_eviction(0)))
    assert states == ["recall"]


def test_pin_that_waited_for_an_eviction_queues_a_recall(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.require("evict_replicas", **catalog.build_eviction(1))
    stage = catalog.build_stage("/f")
    run_overlapping(catalog, ("evict_replicas", catalog.build_eviction(0)), ("stage_files", stage))
    assert catalog.get_stage_states(stage["request_id"]) == {"/f": "submitted"}


def test_pin_that_waited_for_another_sees_the_budget_that_is_left(catalog):
    catalog.put("/f")
    catalog.put("/g")
    catalog.set_pin_limit(100)
    stage = catalog.build_stage("/g")
    run_overlapping(catalog, ("stage_files", catalog.build_stage("/f")), ("stage_files", stage))
    assert catalog.get_stage_states(stage["request_id"]) == {"/g": "submitted"}


def test_commit_that_waited_for_the_cleanup_fails(catalog):
    upload = catalog.begin_upload("/f")
    _, outcome = run_overlapping(catalog, ("abort_upload", upload), ("commit_upload", upload))
    assert outcome["error_code"] == "fenced"


def test_cleanup_that_waited_for_the_commit_keeps_the_replica(catalog):
    upload = catalog.begin_upload("/f")
    _, states = run_overlapping(catalog, ("commit_upload", upload), ("resolve_replicas", {
        "incarnation": upload["incarnation"], "aborts_uploads": True,
        "replicas": [upload["replicas"][0] | {"file_id": upload["file_id"]}]}))
    assert states == ["ingest"]


def test_put_that_waited_for_a_directory_delete_survives_the_purge(catalog):
    catalog.put("/a/old")
    upload = catalog.begin_upload("/a/new")
    run_overlapping(catalog, build_delete(catalog, "/a"), ("commit_upload", upload))
    catalog.maintain()
    assert catalog.look_up("/a/new")["file_id"] == upload["file_id"]
    assert catalog.look_up("/a/old")["error_code"] == "not_found"


def test_move_that_waited_for_a_directory_delete_finds_nothing(catalog):
    catalog.put("/a/f")
    _, outcome = run_overlapping(catalog, build_delete(catalog, "/a"), build_move(catalog, "/a/f", "/f"))
    assert outcome["error_code"] == "not_found"


def test_opposite_directory_moves_form_no_cycle(catalog):
    file_ids = [catalog.put("/a/f"), catalog.put("/b/f")]
    run_overlapping(catalog, build_move(catalog, "/a", "/b/a"), build_move(catalog, "/b", "/a/b"))
    assert [catalog.get_value("SELECT get_path(%s)", file_id) for file_id in file_ids] == ["/a/b/a/f", "/a/b/f"]


def test_delete_that_waited_for_a_replace_deletes_the_new_file(catalog):
    catalog.put("/f")
    _, outcome = run_overlapping(catalog, ("commit_upload", catalog.begin_upload("/f")), build_delete(catalog, "/f"))
    assert outcome == {}
    assert catalog.look_up("/f")["error_code"] == "not_found"


def test_swap_that_waited_for_the_purge_records_dead_bytes(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.require("apply_decisions", term=catalog.term, repack_tape_ids=[1], mounts=[], library_costs=[])
    catalog.maintain()
    record = catalog.write_jobs(catalog.mount(2, "write", is_repack=True))
    catalog.delete("/f")
    run_overlapping(catalog, ("purge_deleted", {"term": catalog.term, "limit": 10}), ("record_segments", record))
    assert catalog.query("SELECT live_bytes, dead_bytes FROM tapes WHERE tape_id <= 2") == [(0, 100), (0, 100)]


def test_record_that_waited_for_the_expiry_is_fenced(catalog):
    catalog.put("/f")
    record = catalog.write_jobs(catalog.mount(1, "write"))
    expiry = {"incarnation": catalog.servers[0]["incarnation"]}
    _, outcome = run_overlapping(catalog, ("expire_node", expiry), ("record_segments", record))
    assert outcome["error_code"] == "fenced"


def test_step_that_waited_for_an_election_is_fenced(catalog):
    election = catalog.register("standby", "scheduler") | {"observed_term": catalog.term}
    _, outcome = run_overlapping(catalog, ("acquire_leadership", election), ("reclaim_tapes", {"term": catalog.term}))
    assert outcome["error_code"] == "fenced"


def build_bulk_delete(catalog, *paths):
    return "delete_files", {"identity": catalog.create_identity(), "paths": paths}


@pytest.mark.parametrize("destination", ["/a/file", "/absent/file", "/b/a", "/c/file"])
def test_bulk_delete_finds_a_file_that_moves_between_its_paths(catalog, destination):
    catalog.put("/a/other")
    catalog.put("/b/file")
    _, outcome = run_overlapping(catalog, build_move(catalog, "/b/file", destination),
                                 build_bulk_delete(catalog, "/b/file", destination))
    assert outcome == {"deleted_count": 1, "not_found_indexes": [0]}
    assert catalog.look_up(destination)["error_code"] == "not_found"


@pytest.mark.parametrize("path", ["/a/new", "/absent/directory/new"])
def test_upload_waits_for_a_bulk_delete_that_found_its_path_absent(catalog, path):
    catalog.put("/a/file")
    outcome, upload = run_overlapping(catalog, build_bulk_delete(catalog, "/a/file", path, "/never/created"),
                                      ("commit_upload", catalog.begin_upload(path)))
    assert outcome == {"deleted_count": 1, "not_found_indexes": [1, 2]}
    assert catalog.look_up(path)["file_id"] == upload["file_id"]
    assert catalog.look_up("/never")["error_code"] == "not_found"


def test_bulk_delete_of_no_file_reports_every_path(catalog):
    catalog.put("/directory/file")
    for paths in ([], ["/absent/file", "/directory", "/directory/file/below", "/"]):
        function, request = build_bulk_delete(catalog, *paths)
        assert catalog.require(function, **request) == {"deleted_count": 0,
                                                        "not_found_indexes": list(range(len(paths)))}


def test_bulk_delete_that_waited_for_a_replacement_deletes_the_new_file(catalog):
    catalog.put("/a/file")
    catalog.put("/b/file")
    _, outcome = run_overlapping(catalog, build_move(catalog, "/b/file", "/a/file"),
                                 build_bulk_delete(catalog, "/a/file"))
    assert outcome == {"deleted_count": 1, "not_found_indexes": []}
    catalog.maintain()
    assert catalog.query("TABLE files") == []


def test_bulk_delete_reports_each_path_that_is_no_file_once(catalog):
    for path in ("/a/file", "/a/kept", "/a/directory/file", "/z"):
        catalog.put(path)
    function, request = build_bulk_delete(catalog, "/z", "/a/directory", "/a/file", "/a/absent", "/a/file", "/a/absent",
                                          "/a/kept/below", "/z/below", "/")
    assert catalog.require(function, **request) == {"deleted_count": 2, "not_found_indexes": [1, 3, 6, 7, 8]}
    assert sorted(catalog.query("SELECT get_path(entry_id) FROM entries")) == [
        ("/",), ("/a",), ("/a/directory",), ("/a/directory/file",), ("/a/kept",)]


def build_long_delete(catalog, directory):
    return build_bulk_delete(catalog, *(f"{directory}/{index}" for index in range(1001)))


def test_long_bulk_deletes_run_two_at_a_time(catalog):
    def delete_directory_files(session, directory):
        function, request = build_long_delete(catalog, directory)
        assert session.require(function, **request)["deleted_count"] == 1

    sessions = {directory: catalog.open_session() for directory in ("/a", "/b")}
    for directory in (*sessions, "/c"):
        catalog.put(directory + "/0")
    for directory, session in sessions.items():
        session.query("BEGIN")
        delete_directory_files(session, directory)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        third = executor.submit(delete_directory_files, catalog.open_session(), "/c")
        while not catalog.get_value("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            assert not third.done()
            time.sleep(0.005)
        for session in sessions.values():
            session.query("COMMIT")
        third.result()


def test_long_bulk_delete_postpones_no_short_one_and_the_purge_for_a_minute(catalog):
    catalog.put("/short")
    session = catalog.open_session()
    session.query("BEGIN")
    function, request = build_long_delete(catalog, "/a")
    session.require(function, **request)
    function, request = build_bulk_delete(catalog, "/short")
    assert catalog.require(function, **request)["deleted_count"] == 1
    assert catalog.require("purge_deleted", term=catalog.term, limit=10)["item_count"] == 0
    catalog.query("UPDATE purge_queue SET deleted_at_s = deleted_at_s - 60")
    assert catalog.require("purge_deleted", term=catalog.term, limit=10)["item_count"] == 1
    session.query("COMMIT")


def test_stage_follows_a_replacement_that_it_waits_for(catalog):
    catalog.put("/f")
    stage = catalog.build_stage("/f")
    run_overlapping(catalog, ("purge_deleted", {"term": catalog.term, "limit": 10}), ("stage_files", stage),
                    preceding=("commit_upload", catalog.begin_upload("/f")))
    assert catalog.get_stage_states(stage["request_id"]) == {"/f": "completed"}
