"""Which index statement is due."""

import psycopg2
import pytest


def get_statement(catalog):
    return catalog.require("get_index_statement", term=catalog.term)["sql"]


def insert_entries(catalog, name_length=8):
    catalog.query("INSERT INTO entries SELECT id, 1, 0, NULL, true, false, lpad(id::text, %s, 'x') "
                  "FROM generate_series(1000, 40999) id", name_length)
    catalog.query("ANALYZE entries")


def delete_most_entries(catalog):
    catalog.query("DELETE FROM entries WHERE entry_id >= 1000 AND mod(entry_id, 10) > 0")
    catalog.query("DELETE FROM entry_links WHERE is_deleted")
    catalog.query("VACUUM ANALYZE entries, entry_links")


def get_index_bytes(catalog):
    return catalog.get_value("SELECT pg_indexes_size('entries') + pg_indexes_size('entry_links')")


@pytest.mark.parametrize("name_length", [5, 200])
def test_sparse_indexes_are_rebuilt_once(catalog, name_length):
    insert_entries(catalog, name_length)
    assert get_statement(catalog) is None
    delete_most_entries(catalog)
    sparse_bytes = get_index_bytes(catalog)
    for _ in range(3):
        catalog.query(get_statement(catalog))
    assert get_statement(catalog) is None
    assert get_index_bytes(catalog) < sparse_bytes / 5


def test_growth_since_the_last_analyze_causes_no_rebuild(catalog):
    catalog.query("ALTER TABLE entries SET (autovacuum_enabled = off)")
    insert_entries(catalog)
    catalog.query("INSERT INTO entries SELECT id, 1, 0, NULL, true, false, 'y' || id "
                  "FROM generate_series(100000, 299999) id")
    assert get_statement(catalog) is None


def test_rebuild_waits_for_the_purge(catalog):
    insert_entries(catalog)
    delete_most_entries(catalog)
    catalog.put("/file")
    catalog.delete("/file")
    assert get_statement(catalog) is None
    catalog.maintain()
    assert get_statement(catalog).startswith("REINDEX")


def test_remains_of_an_interrupted_rebuild_are_dropped(catalog):
    writer, rebuilder = catalog.open_session(), catalog.open_session()
    writer.query("BEGIN; LOCK files IN ROW EXCLUSIVE MODE")
    rebuilder.query("SET lock_timeout = '100ms'")
    with pytest.raises(psycopg2.errors.LockNotAvailable):
        rebuilder.query("REINDEX INDEX CONCURRENTLY files_pkey")
    writer.query("COMMIT")
    catalog.query(get_statement(catalog))
    assert catalog.query("SELECT indisvalid FROM pg_index WHERE indrelid = 'files'::regclass") == [(True,), (True,)]
    assert get_statement(catalog) is None
