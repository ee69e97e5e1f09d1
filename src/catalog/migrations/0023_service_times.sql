-- Service times for the periods whose end permits destruction, so that no clock step ends them (R5).

-- See TapeInfo in tape_operations.h.
ALTER TABLE tapes ADD last_purge_uptime_s float8, ADD oldest_delete_uptime_s float8, ADD tail_since_uptime_s float8,
                  ADD prefix_delete_uptime_s float8;
UPDATE tapes SET last_purge_uptime_s = CASE WHEN dead_bytes > 0 OR end_position = 0 THEN last_purge_at_s + offset_s END,
                 oldest_delete_uptime_s = oldest_delete_at_s + offset_s, tail_since_uptime_s = tail_since_s + offset_s,
                 prefix_delete_uptime_s = prefix_delete_at_s + offset_s
FROM (SELECT uptime_s - date_part('epoch', statement_timestamp()) offset_s FROM scheduler_state) clock
WHERE coalesce(last_purge_at_s, oldest_delete_at_s, tail_since_s) IS NOT NULL;
UPDATE scheduler_state SET tick = 0;  -- A running leader reloads its tapes.

-- The start of each record's lifetime; see expiry.sql. Existing records start now, which needs no rewrite of a table.
DO $$
DECLARE table_name text;
BEGIN
  FOREACH table_name IN ARRAY '{delete_log, stage_requests, purged_names, purged_copies}'::text[] LOOP
    EXECUTE format('ALTER TABLE %I ADD uptime_s float8 NOT NULL DEFAULT %s', table_name,
                   (SELECT uptime_s FROM scheduler_state));
    EXECUTE format('ALTER TABLE %I ALTER uptime_s DROP DEFAULT', table_name);
  END LOOP;
END $$;
CREATE INDEX ON stage_requests (uptime_s);
CREATE INDEX ON purged_names (uptime_s);
DROP INDEX stage_requests_checked_at_s_idx, purged_names_purged_at_s_idx;
