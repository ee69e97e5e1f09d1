-- See auth/revocation.h. The existing rows cover the same tokens as before.
ALTER TABLE revocations ADD version bigint NOT NULL DEFAULT 1, ADD clock_skew_s float8 NOT NULL DEFAULT 0;
UPDATE revocations SET clock_skew_s = 60 WHERE kind = 'subject' AND name LIKE '%#%';

-- See open_transfers.sql.
CREATE TABLE open_transfers (
  reader_key uuid NOT NULL,  -- As in cut_reads.
  read_id text NOT NULL,  -- Empty for an upload.
  file_id bigint NOT NULL,
  start_offset bigint NOT NULL,
  end_offset bigint NOT NULL,
  uptime_s float8 NOT NULL
) WITH (vacuum_truncate = off);
CREATE INDEX ON open_transfers (reader_key);
CREATE INDEX ON open_transfers (uptime_s);
