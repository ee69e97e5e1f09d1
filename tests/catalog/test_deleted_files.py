"""A delete lists exactly the files that it deleted, however the purge batches them."""


def list_deleted_ids(catalog, path):
    delete_id = catalog.get_value("SELECT max(log_id) FROM delete_log WHERE paths = %s", [path])
    return [file["file_id"] for file in catalog.require("list_deleted_files", delete_id=delete_id)["files"]]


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
