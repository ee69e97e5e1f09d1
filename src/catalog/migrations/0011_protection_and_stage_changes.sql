-- The directories above each protected one, except the root; see protection.sql.
CREATE TABLE protected_ancestors (
  directory_id bigint NOT NULL,
  protected_id bigint NOT NULL
) WITH (vacuum_truncate = off);

WITH RECURSIVE walk (directory_id, protected_id) AS (
  SELECT parent_id, entry_id FROM entries WHERE is_protected
  UNION
  SELECT parent_id, protected_id FROM walk JOIN entries ON entry_id = directory_id)
INSERT INTO protected_ancestors SELECT * FROM walk WHERE directory_id > 1;

CREATE INDEX ON protected_ancestors (directory_id);
CREATE INDEX ON protected_ancestors (protected_id);

-- What each statement changed in a stage request; see stage_polls.sql.
CREATE TABLE stage_changes (
  request_id uuid NOT NULL,
  transaction_id xid8 NOT NULL,
  path_keys uuid[]  -- The files that finished, or null if files were added or removed.
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE stage_changes ALTER path_keys SET STORAGE EXTERNAL;  -- Hashes do not compress.
CREATE INDEX ON stage_changes (request_id, transaction_id);
