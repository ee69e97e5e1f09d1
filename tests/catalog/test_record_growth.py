"""Records with a lifetime expire as fast as they are written, and their space is reused."""

import pytest

from test_grace_period import LIFETIME_S, advance_service_time

ROW_COUNT = 1200  # Exceeds the limit of one expiry step.
INSERT_SQL = {
    "purged_names": "INSERT INTO purged_names SELECT id, 0, ARRAY[id], ARRAY[id], '{name}'",
    "purged_copies": "INSERT INTO purged_copies (batch_id, deleted_at_s, purged_at_s, file_ids, sizes) "
                     "SELECT id, 0, 0, ARRAY[id], ARRAY[id]",
    "delete_log": "INSERT INTO delete_log OVERRIDING SYSTEM VALUE "
                  "SELECT (jsonb_populate_record((SELECT entry::delete_log FROM log_template), "
                  "jsonb_build_object('log_id', id))).*",
    "uploads": "INSERT INTO uploads SELECT id, '{}', '{}', true, get_service_time()",
}


@pytest.mark.parametrize("table", INSERT_SQL)
def test_table_levels_off_if_expiry_pauses_after_an_empty_step(catalog, table):
    catalog.put("/file")
    catalog.delete("/file")
    catalog.query("CREATE TEMPORARY TABLE log_template AS SELECT delete_log entry FROM delete_log")
    sizes = []
    for first_id in range(ROW_COUNT, 7 * ROW_COUNT, ROW_COUNT):
        catalog.query(INSERT_SQL[table] + " FROM generate_series(%s, %s) id", first_id, first_id + ROW_COUNT - 1)
        advance_service_time(catalog, LIFETIME_S + 1)
        while catalog.require("expire_records", term=catalog.term, limit=100, idempotency_key_lifetime_s=LIFETIME_S,
                              stage_request_lifetime_s=LIFETIME_S, delete_log_lifetime_s=LIFETIME_S,
                              reclaim_deadline_s=LIFETIME_S)["item_count"]:
            pass
        assert catalog.get_value(f"SELECT count(*) FROM {table}") == 0
        catalog.query(f"VACUUM {table}")
        sizes.append(catalog.get_value("SELECT pg_relation_size(%s)", table))
    assert sizes[-1] <= 3 * sizes[0]  # Without reuse it is 6 times. A concurrent ANALYZE can delay the reuse.
