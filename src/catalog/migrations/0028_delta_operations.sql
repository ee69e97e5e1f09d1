-- The statement that appended the delta: INSERT, UPDATE or DELETE. See record_traffic.
ALTER TABLE queue_deltas ADD operation text;

-- The copies at or after start_position that purged_copies lists up to last_batch_number are no longer on the tape.
CREATE TABLE erased_suffixes (
  tape_id int NOT NULL,
  start_position bigint NOT NULL,
  last_batch_number bigint NOT NULL,
  PRIMARY KEY (tape_id, last_batch_number, start_position)
) WITH (vacuum_truncate = off);
CREATE INDEX ON erased_suffixes (last_batch_number);

-- See DiskRecord in disk_operations.h.
ALTER TABLE disks ADD machine text, ADD generation bigint NOT NULL DEFAULT 0;
ALTER TABLE incarnations ADD library_name text;  -- Of a tape server. Null if it runs an earlier version.
