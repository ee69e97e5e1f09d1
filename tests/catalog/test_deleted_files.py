"""A delete lists exactly the files that it deleted, however the purge batches them."""

import pytest

from test_suffix_repack import delete_file, start_suffix_repack


def list_deleted_files(catalog, path):
    delete_id = catalog.get_value("SELECT max(log_id) FROM delete_log WHERE paths = %s", [path])
    return catalog.require("list_deleted_files", delete_id=delete_id)["files"]


def list_deleted_ids(catalog, path):
    return [file["file_id"] for file in list_deleted_files(catalog, path)]


def count_copies(catalog, *paths):
    return [len(list_deleted_files(catalog, path)[0]["copies"]) for path in paths]


def archive_files(catalog, indexes):
    for index in indexes:
        catalog.put(f"/{index}")
    catalog.archive()


def purge_in_one_batch(session, term):
    session.require("purge_deleted", term=term, limit=100)


def test_directory_does_not_list_a_version_that_was_replaced_before(catalog):
    old_id, new_id = catalog.put("/run/file"), catalog.put("/run/file")
    catalog.delete("/run")
    purge_in_one_batch(catalog, catalog.term)
    assert (list_deleted_ids(catalog, "/run/file"), list_deleted_ids(catalog, "/run")) == ([old_id], [new_id])


def test_delete_that_begins_during_a_purge_transaction_is_listed(catalog):
    file_ids = {path: catalog.put(path) for path in ("/early", "/late")}
    for path in file_ids:
        catalog.delete(path)
    # Its time is later than that of the purge's statement.
    for table in ("purge_queue", "delete_log"):
        catalog.query(f"UPDATE {table} SET deleted_at_s = deleted_at_s + 600"
                      f" WHERE deleted_at_s = (SELECT max(deleted_at_s) FROM {table})")
    purge_in_one_batch(catalog, catalog.term)
    assert {path: list_deleted_ids(catalog, path) for path in file_ids} == {
        path: [file_id] for path, file_id in file_ids.items()}


@pytest.mark.parametrize("has_erase_mount", [False, True])
def test_copy_in_a_truncated_suffix_is_listed_until_it_is_erased(catalog, has_erase_mount):
    archive_files(catalog, range(5))
    delete_file(catalog, "/3")
    start_suffix_repack(catalog)
    for path in ("/1", "/4"):  # The delete in the prefix stays unreclaimed, and precedes the last one in the suffix.
        delete_file(catalog, path)
    assert catalog.get_value("SELECT generation FROM tapes WHERE tape_id = 1") == 2
    assert count_copies(catalog, "/1", "/3", "/4") == [2, 2, 2]
    if has_erase_mount:
        catalog.unmount(catalog.mount(1, "erase"))
        assert count_copies(catalog, "/1", "/3", "/4") == [2, 1, 1]
    archive_files(catalog, [5, 6])
    delete_file(catalog, "/5")
    assert count_copies(catalog, "/1", "/3", "/4", "/5") == [2, 1, 1, 2]

    catalog.query("SELECT expire_purged_files('-infinity')")
    assert count_copies(catalog, "/4") == [1]
    catalog.query("SELECT expire_purged_files('infinity')")
    assert catalog.get_value("SELECT count(*) FROM erased_suffixes") == 0


def test_copy_in_a_lost_suffix_is_not_listed_after_the_truncation(catalog):
    archive_files(catalog, range(3))
    for path in ("/1", "/2"):
        delete_file(catalog, path)
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=410)
    catalog.maintain()
    assert catalog.get_value("SELECT generation FROM tapes WHERE tape_id = 1") == 2
    assert count_copies(catalog, "/1", "/2") == [2, 1]
    archive_files(catalog, [3])
    assert count_copies(catalog, "/1", "/2") == [1, 1]


@pytest.mark.parametrize("intact_length, expected_counts", [(0, [1, 1]), (210, [2, 1])])
def test_absent_copy_is_not_listed_after_its_tape_becomes_scratch(catalog, intact_length, expected_counts):
    archive_files(catalog, range(2))
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=intact_length)
    catalog.delete("/0")
    delete_file(catalog, "/1")
    assert catalog.get_value("SELECT is_scratch FROM tapes WHERE tape_id = 1")
    assert count_copies(catalog, "/0", "/1") == expected_counts


@pytest.mark.parametrize("intact_length", [0, 210], ids=["label", "suffix"])
def test_salvageable_copy_is_listed_until_it_is_erased(catalog, intact_length):
    archive_files(catalog, range(2))
    delete_file(catalog, "/1")
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=intact_length, has_salvageable_data=True)
    assert count_copies(catalog, "/1") == [2]
    catalog.maintain()
    assert count_copies(catalog, "/1") == [2]
    if intact_length > 0:
        assert catalog.get_value("SELECT generation FROM tapes WHERE tape_id = 1") == 2
        catalog.unmount(catalog.mount(1, "erase"))
        assert count_copies(catalog, "/1") == [1]
