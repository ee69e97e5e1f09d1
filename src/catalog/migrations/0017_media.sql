-- Class migration; see class_scans.sql and class_migrations.sql. The columns of `files` are normally null.
ALTER TABLE files ADD is_mismatched boolean,  -- True if its class differs from its directory's.
                  ADD migration_id int,
                  -- While it changes class, copy N is in pool copy_pool_ids[N]. Its own class's pools come first.
                  ADD copy_pool_ids int[];
CREATE INDEX ON files ((file_id + 0)) WHERE copy_pool_ids IS NOT NULL;
CREATE INDEX ON entries (class_id) WHERE class_id IS NOT NULL;

CREATE TABLE class_migrations (
  migration_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  directory_id bigint NOT NULL,
  class_id int NOT NULL,
  started_at_s float8 NOT NULL,
  migrated_files bigint NOT NULL DEFAULT 0,
  migrated_bytes bigint NOT NULL DEFAULT 0,
  full_pool_id int,  -- It has skipped a file for which this pool lacked needed_bytes.
  needed_bytes bigint,
  outcome text,  -- Null while it runs, and then finished or cancelled.
  path text NOT NULL
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
CREATE UNIQUE INDEX ON class_migrations (directory_id) WHERE outcome IS NULL;

-- The files to compare with their directory's class: one file, or those below a directory from a name on.
CREATE TABLE class_scans (
  scan_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  entry_id bigint NOT NULL,
  after_name text COLLATE "C" NOT NULL DEFAULT ''
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
INSERT INTO class_scans (entry_id)
SELECT entry_id FROM entries WHERE class_id IS NOT NULL AND (SELECT count(*) > 1 FROM storage_classes);

-- Files that had all the copies of their final class when they were last reconciled.
CREATE TABLE copied_files (file_id bigint PRIMARY KEY) WITH (vacuum_truncate = off);

-- One row: the position of retry_migrating_files.
CREATE TABLE migration_cursor (
  after_file_id bigint NOT NULL,
  resume_at_uptime_s float8 NOT NULL
) WITH (vacuum_truncate = off);
INSERT INTO migration_cursor VALUES (0, 0);

-- Writers append deltas, which sweep_classes folds. The kinds are `mismatched`, `migration` for the pending files of a
-- migration_id, and `pool` for those that get a copy in a pool_id.
CREATE TABLE class_deltas (
  kind text NOT NULL,
  key int NOT NULL,
  file_count bigint NOT NULL,
  byte_count bigint NOT NULL
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off, vacuum_index_cleanup = on);
CREATE INDEX ON class_deltas (kind);

ALTER TABLE pools ADD migration_bytes bigint NOT NULL DEFAULT 0;  -- See PoolName in scheduler_operations.h.

-- Retired media; see media.sql. Removed rows stay, because cartridges and empty files can still refer to them.
ALTER TABLE tapes ADD is_retired boolean NOT NULL DEFAULT false, ADD is_removed boolean NOT NULL DEFAULT false,
                  ADD is_retirement_complete boolean NOT NULL DEFAULT false;  -- Never cleared.
ALTER TABLE libraries ADD is_removed boolean NOT NULL DEFAULT false;
ALTER TABLE storage_classes ADD is_removed boolean NOT NULL DEFAULT false;

-- Deleted files; see purged_files.sql.
ALTER TABLE tapes ADD last_purge_at_s float8,
                  ADD unerased_delete_at_s float8;  -- The oldest_delete_at_s of a tape that retired without an erase.
ALTER TABLE delete_log ADD entry_ids bigint[] COMPRESSION lz4;  -- Parallel to paths.

-- Each row is one batch of the purge, as parallel arrays. batch_id is its lowest entry id.
CREATE TABLE purged_names (
  batch_id bigint PRIMARY KEY,
  purged_at_s float8 NOT NULL,
  entry_ids bigint[] COMPRESSION lz4 NOT NULL,
  parent_ids bigint[] COMPRESSION lz4 NOT NULL,
  names text[] COMPRESSION lz4 NOT NULL
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
CREATE INDEX ON purged_names (purged_at_s);

CREATE TABLE purged_copies (
  batch_number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  batch_id bigint NOT NULL,
  deleted_at_s float8 NOT NULL,  -- The earliest of the batch.
  purged_at_s float8 NOT NULL,
  file_ids bigint[] COMPRESSION lz4 NOT NULL,
  sizes bigint[] COMPRESSION lz4 NOT NULL,
  segment_file_ids bigint[] COMPRESSION lz4,
  tape_ids int[] COMPRESSION lz4,
  positions bigint[] COMPRESSION lz4
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
