"""R10: a row of `tapes` that has lost a write is disputed and restored, and is not taken for an older catalog."""

from test_damaged_records import clone_catalog, clone_with_hidden_call, read_pages

END_COLUMNS = "tape_id, generation, end_position, last_file_id, truncated_lengths, past_end_positions, live_file_count"


def read_tapes_page(catalog):
    return next(item for item in read_pages(catalog).items() if item[0][1] == "tapes")


def list_tape_ends(catalog):
    return catalog.query(f"SELECT {END_COLUMNS} FROM tapes ORDER BY 1")


def is_disputed(catalog, tape_id):
    is_stale = catalog.require("check_tape_records", tape_id=tape_id)["is_stale"]
    assert catalog.get_value("SELECT fta.is_tape_disputed(%s)", tape_id) == is_stale
    return is_stale


def test_all_rows_of_a_stale_page_are_restored_and_their_tapes_repacked(catalog):
    for path in ("/kept", "/deleted"):
        catalog.put(path)
    catalog.archive([2, 5])
    page, content = read_tapes_page(catalog)
    catalog.put("/new")
    catalog.archive()
    catalog.delete("/deleted")
    catalog.maintain()
    assert not is_disputed(catalog, 1)
    with clone_catalog(catalog, page, content) as clone:
        assert is_disputed(clone, 1)
        clone.maintain()
        assert list_tape_ends(clone) == list_tape_ends(catalog) and not is_disputed(clone, 1)
        clone.maintain()
        clone.archive([3, 6], is_repack=True)
        clone.maintain()
        assert clone.query("SELECT tape_id, live_file_count FROM tapes WHERE NOT is_scratch ORDER BY 1") == [
            (3, 2), (6, 2)]
        assert clone.require("check_invariants")["violations"] is None


def test_row_from_before_a_reuse_is_restored(catalog):
    catalog.put("/deleted")
    catalog.archive()
    page, content = read_tapes_page(catalog)
    catalog.delete("/deleted")
    catalog.maintain()
    catalog.put("/new")  # Its segment has the same position and length.
    catalog.archive()
    with clone_catalog(catalog, page, content) as clone:
        assert is_disputed(clone, 1)
        clone.maintain()
        assert list_tape_ends(clone) == list_tape_ends(catalog)
        assert not [notice for notice in clone.connection.notices if notice.startswith("WARNING")]


def test_row_whose_batch_is_hidden_is_disputed_and_not_restored(catalog):
    catalog.put("/hidden")
    with clone_with_hidden_call(catalog, "record_segments", catalog.write_jobs(catalog.mount(1, "write"))) as clone:
        assert is_disputed(clone, 1)
        clone.maintain()
        assert is_disputed(clone, 1) and not is_disputed(clone, 4)
