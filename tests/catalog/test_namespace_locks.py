"""A change of a directory excludes the changes below it (R9), and no others."""

import concurrent.futures
import time

import pytest

from test_races import build_bulk_delete, build_delete, build_long_delete, build_move, run_overlapping


def build_protection(path, is_protected=True):
    return "set_directory_protected", {"path": path, "is_protected": is_protected}


def begin_call(catalog, call):
    """Returns the session, whose transaction stays open."""
    session = catalog.open_session()
    session.query("BEGIN")
    session.require(call[0], **call[1])
    return session


def test_directory_changes_delay_nothing_beside_them(catalog):
    for name in ("moved", "deleted", "protected", "other"):
        catalog.put(f"/lab/{name}/file")
    sessions = [begin_call(catalog, call) for call in (
        build_move(catalog, "/lab/moved", "/lab/renamed"), build_delete(catalog, "/lab/deleted"),
        build_protection("/lab/protected"), build_bulk_delete(catalog, "/lab/other/file"))]
    assert catalog.put("/lab/other/new") == catalog.look_up("/lab/other/new")["file_id"]
    for session in sessions:
        session.query("COMMIT")


def test_upload_passes_a_move_that_waits_for_a_long_delete(catalog):
    catalog.put("/lab/a/0")
    session = begin_call(catalog, build_long_delete(catalog, "/lab/a"))
    function, request = build_move(catalog, "/lab", "/moved")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        move = executor.submit(catalog.open_session().require, function, **request)
        while not catalog.get_value("SELECT count(*) FROM pg_locks WHERE NOT granted"):
            assert not move.done()
            time.sleep(0.005)
        file_id = catalog.put("/lab/a/new")
        assert not move.done()
        session.query("COMMIT")
        move.result()
    assert catalog.look_up("/moved/a/new")["file_id"] == file_id


@pytest.mark.parametrize("directory", ["/a", "/a/b", "/a/b/c"])
def test_delete_of_any_ancestor_waits_for_an_upload(catalog, directory):
    catalog.put("/a/b/c/old")
    run_overlapping(catalog, ("commit_upload", catalog.begin_upload("/a/b/c/d/new")), build_delete(catalog, directory))
    catalog.maintain()
    assert catalog.query("TABLE files") == []


def test_upload_below_the_destination_of_a_move_gets_the_moved_class(catalog):
    catalog.put("/source/file")
    catalog.query("INSERT INTO storage_classes (name, pool_ids) VALUES ('single', '{1}')")
    catalog.require("set_directory_class", path="/source", storage_class="single")
    run_overlapping(catalog, build_move(catalog, "/source", "/destination"),
                    ("commit_upload", catalog.begin_upload("/destination/new")))
    assert catalog.look_up("/destination/new")["storage_class"] == "single"


@pytest.mark.parametrize("directory", ["/", "/a"])
@pytest.mark.parametrize("path_count", [1, 600])
def test_bulk_delete_that_waited_for_a_protection_keeps_the_file(catalog, directory, path_count):
    catalog.put("/a/0")
    _, outcome = run_overlapping(catalog, build_protection(directory),
                                 build_bulk_delete(catalog, *(f"/a/{index}" for index in range(path_count))))
    assert (outcome["deleted_count"], outcome["protected_indexes"]) == (0, [0])


def test_directory_that_a_bulk_delete_lists_stays_one_until_its_commit(catalog):
    catalog.put("/a/directory/file")
    catalog.put("/b/file")
    outcome, _ = run_overlapping(catalog, build_bulk_delete(catalog, "/b/file", "/a/directory"),
                                 build_delete(catalog, "/a/directory"))
    assert outcome["not_found_indexes"] == [1]


def test_ancestor_stays_until_its_last_protection_ends(catalog):
    directories = ["/a/b/first", "/a/second"]
    for directory in directories:
        catalog.put(directory + "/file")
    _, outcome = run_overlapping(catalog, build_protection(directories[0]), build_delete(catalog, "/a"))
    assert outcome["error_code"] == "protected_directory"
    catalog.require("set_directory_protected", path=directories[1], is_protected=True)
    for directory in directories:
        assert catalog.call("check_delete", path="/a")["error_code"] == "protected_directory"
        catalog.require("set_directory_protected", path=directory, is_protected=False)
    catalog.delete("/a")
