"""Garbage stays explained, and so is unlinked, long after its order was confirmed."""

import pathlib

MIGRATION_DIRECTORY = pathlib.Path(__file__).parents[2] / "src" / "catalog" / "migrations"


def expire_uploads(catalog):
    catalog.query("UPDATE scheduler_state SET uptime_s = uptime_s + 1000")
    catalog.require("expire_records", term=catalog.term, limit=100, idempotency_key_lifetime_s=1,
                    stage_request_lifetime_s=1, delete_log_lifetime_s=1)
    assert catalog.query("TABLE uploads") == []


def test_aborted_upload_is_removed_after_its_row_has_expired(catalog):
    upload = catalog.begin_upload("/f")
    catalog.require("abort_upload", file_id=upload["file_id"])
    expire_uploads(catalog)
    replica = upload["replicas"][0] | {"file_id": upload["file_id"]}
    assert catalog.require("resolve_replicas", **catalog.buffers[0], replicas=[replica]) == ["removed"]


def test_abort_after_the_commit_leaves_no_tombstone(catalog):
    file_id = catalog.put("/f")
    catalog.require("abort_upload", file_id=file_id)
    expire_uploads(catalog)
    assert not catalog.get_value("SELECT has_tombstone(%s)", file_id)


def test_unpublished_recall_and_repeated_eviction_are_removed(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    eviction = catalog.build_eviction(0)
    assert [catalog.require("evict_replicas", **eviction) for _ in range(2)] == [["removed"]] * 2
    assert catalog.require("resolve_replicas", **catalog.buffers[0], aborts_uploads=True,
                           replicas=[{"file_id": file_id, "replica_id": catalog.generate_id()}]) == ["removed"]


def test_tombstones_take_less_than_a_byte_for_each_file(catalog):
    file_count = 300_000
    catalog.query("SELECT add_tombstones(ARRAY(SELECT 3 * generate_series(1, %s)::bigint))", file_count)
    assert catalog.get_value("SELECT pg_total_relation_size('tombstones')") < file_count
    assert catalog.query("SELECT id FROM generate_series(1020, 1027) id WHERE has_tombstone(id)") == [
        (1020,), (1023,), (1026,)]


def test_migration_records_what_the_first_schema_implied(catalog):
    gateway, importer = 1 << 36, 2 << 36
    catalog.query("BEGIN; CREATE SCHEMA upgraded; SET LOCAL search_path = upgraded, fta")
    catalog.query((MIGRATION_DIRECTORY / "0001_tables.sql").read_text())
    catalog.query(f"""
        INSERT INTO issued_file_ids VALUES (1, {gateway + 3000}), (2, {(3 << 36) - 1}), (3, {(4 << 36) - 1});
        INSERT INTO files SELECT unnest(ARRAY[{gateway + 1024}, {importer + 2}]), 1, 1, 1, 1, true;
        INSERT INTO uploads VALUES ({gateway + 7}, '{{}}', '{{}}', false, 0);
        INSERT INTO replicas VALUES ({gateway + 1024}, 1, 1);
        INSERT INTO replica_notices (replica_id, file_id, node_id) SELECT generate_series(1, 2), {gateway + 1024}, 1""")
    catalog.query((MIGRATION_DIRECTORY / "0002_unlink_records.sql").read_text())

    def list_unmarked_ids(prefix, count):
        return catalog.get_value("SELECT ARRAY(SELECT id FROM generate_series(1, %s) id "
                                 "WHERE NOT has_tombstone(%s + id))", count, prefix)
    assert (list_unmarked_ids(gateway, 3001), list_unmarked_ids(importer, 3)) == ([7, 1024, 3001], [2, 3])
    assert catalog.query("SELECT replica_id FROM replica_notices WHERE is_unlink_order") == [(2,)]
    catalog.query("ROLLBACK")
