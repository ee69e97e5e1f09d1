-- Null for an outcome that was stored without it, which any conditions match.
ALTER TABLE request_outcomes ADD conditions_digest uuid;

-- Set by the first of the transactions that remove a large request.
ALTER TABLE stage_requests ADD is_ending boolean NOT NULL DEFAULT false;

-- The times at which the batch's files were deleted, parallel to queued_file_ids. Null for a batch without that record.
ALTER TABLE purged_copies ADD last_deleted_at_s float8,
                          ADD queued_file_ids bigint[] COMPRESSION lz4,
                          ADD delete_times_s float8[] COMPRESSION lz4;

-- See cut_reads.sql.
CREATE TABLE cut_reads (
  reader_key uuid NOT NULL,  -- MD5 of the user and the path.
  file_id bigint NOT NULL,
  start_offset bigint NOT NULL,
  cut_offset bigint NOT NULL,
  end_offset bigint NOT NULL,
  uptime_s float8 NOT NULL
) WITH (vacuum_truncate = off);
CREATE INDEX ON cut_reads (reader_key);
CREATE INDEX ON cut_reads (uptime_s);

-- See failed_replacements.sql.
CREATE TABLE failed_replacements (
  file_id bigint NOT NULL,
  user_name text NOT NULL,
  uptime_s float8 NOT NULL
) WITH (vacuum_truncate = off);
CREATE INDEX ON failed_replacements (file_id);
CREATE INDEX ON failed_replacements (uptime_s);
