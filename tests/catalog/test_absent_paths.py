"""A bulk delete locks an absent path with one placeholder, however deep the path is."""

from test_races import build_bulk_delete, run_overlapping


def test_absent_path_costs_one_placeholder(catalog):
    catalog.put("/a/file")
    function, request = build_bulk_delete(catalog, "/a/file", *(f"/a/{index}" + "/d" * 61 for index in range(50)))
    first_id = catalog.get_value("SELECT nextval('directory_ids')")
    outcome = catalog.require(function, **request)
    assert (outcome["deleted_count"], outcome["not_found_indexes"]) == (1, list(range(1, 51)))
    assert catalog.get_value("SELECT currval('directory_ids')") - first_id == 50


def test_upload_far_below_a_placeholder_waits(catalog):
    catalog.put("/a/file")
    upload = catalog.begin_upload("/a/absent/y/z/file")
    outcome, _ = run_overlapping(catalog, build_bulk_delete(catalog, "/a/file", "/a/absent/x/file", upload["path"]),
                                 ("commit_upload", upload))
    assert outcome["not_found_indexes"] == [1, 2]
    assert catalog.look_up(upload["path"])["file_id"] == upload["file_id"]
