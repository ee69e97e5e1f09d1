-- Users who hold pins, and have a file that waits for pin budget. Sorted; written by grant_pins.
ALTER TABLE scheduler_state ADD over_budget_users text[] NOT NULL DEFAULT '{}';

-- Read errors are counted by copy; see report_read_failure.
ALTER TABLE recall_jobs ADD read_error_tape_ids int[];
ALTER TABLE tapes ADD read_error_file_id bigint, ADD read_error_mount_id bigint;

-- The files whose locality is 'lost'; see lost_files.sql.
CREATE TABLE lost_files (
  file_id bigint PRIMARY KEY,
  detected_at_s float8 NOT NULL
) WITH (vacuum_truncate = off);

-- Only a file that is unarchived, or that has an unhealthy copy, can be lost. No view exists during a migration.
WITH copies AS NOT MATERIALIZED (SELECT * FROM segments JOIN tapes USING (tape_id))
INSERT INTO lost_files
SELECT file_id, date_part('epoch', statement_timestamp())
FROM (SELECT file_id FROM files WHERE NOT is_archived AND size > 0
      UNION SELECT file_id FROM segments WHERE is_damaged
      UNION SELECT file_id FROM tapes, LATERAL (
              SELECT file_id FROM segments
              WHERE tape_id = tapes.tape_id AND position + length > intact_length OFFSET 0) lost
            WHERE intact_length IS NOT NULL) candidate
WHERE (SELECT count(*) = 0 FROM replicas WHERE file_id = candidate.file_id)
      AND (SELECT count(*) = 0 FROM copies
           WHERE file_id = candidate.file_id AND NOT is_damaged AND coalesce(position + length <= intact_length, true));
