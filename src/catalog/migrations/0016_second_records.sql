-- The second record of each row of request_outcomes (R10); see request_keys.sql.
CREATE TABLE request_keys (
  request_key uuid NOT NULL
) WITH (vacuum_truncate = off, autovacuum_vacuum_insert_threshold = 0, autovacuum_vacuum_insert_scale_factor = 0);
INSERT INTO request_keys SELECT request_key FROM request_outcomes;
CREATE INDEX ON request_keys (request_key);

-- A frozen row does not depend on pg_xact; see hidden_commits.sql. Both ages are the lowest that PostgreSQL accepts.
ALTER TABLE request_keys SET (autovacuum_freeze_min_age = 0, autovacuum_freeze_max_age = 100000);
ALTER TABLE issued_file_ids SET (autovacuum_freeze_min_age = 0, autovacuum_freeze_max_age = 100000);

-- The first page of pg_xact on which a row of those two tables can depend. Unlike a row, a sequence depends on none.
CREATE SEQUENCE first_unfrozen_xact_page MINVALUE 0;
SELECT setval('first_unfrozen_xact_page', txid_current() / 32768);

-- The second record of where each tape's data ends (R10); see stale_tapes.sql. The index is not unique, because an
-- entry that outlives a lost page would conflict with an unrelated row.
CREATE TABLE tape_ends WITH (fillfactor = 50, vacuum_truncate = off) AS
SELECT tape_id, generation, end_position, last_file_id, truncated_lengths, past_end_positions FROM tapes;
CREATE INDEX ON tape_ends (tape_id);
