-- Schema version 1. docs/catalog.md explains the lock order. There are no foreign keys: each function keeps the
-- references consistent under the file's row lock, and the audit checks them.

CREATE TABLE cluster (
  cluster_id text NOT NULL,
  halt_reason text
);

-- One row. Fenced transactions lock it FOR SHARE.
CREATE TABLE leader (
  term bigint NOT NULL,
  incarnation bigint
);
INSERT INTO leader VALUES (0, NULL);

-- One row, written by the leader on every tick.
CREATE TABLE scheduler_state (
  tick bigint NOT NULL DEFAULT 0,
  ticked_at_s float8 NOT NULL DEFAULT 0,
  uptime_s float8 NOT NULL DEFAULT 0,  -- Time with a leader. It never jumps, so it can expire idempotency keys.
  pin_limit_bytes bigint,  -- The recall share of the live nodes. Null until one has reported.
  blocked_users text[] NOT NULL DEFAULT '{}',
  expedited_tape_ids int[] NOT NULL DEFAULT '{}',
  small_request_file_count bigint NOT NULL DEFAULT 0
);
INSERT INTO scheduler_state DEFAULT VALUES;

CREATE TABLE nodes (
  node_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE,
  role text NOT NULL,
  url text NOT NULL,
  failure_domain text NOT NULL,
  incarnation bigint NOT NULL UNIQUE,
  is_alive boolean NOT NULL,
  is_ready boolean NOT NULL,
  is_draining boolean NOT NULL DEFAULT false,
  is_removed boolean NOT NULL DEFAULT false  -- The row stays, so that check_catalog knows the node if it returns.
);

-- One row for each process start. Heartbeats write here, so that they never wait for a lock on the node's row.
CREATE TABLE incarnations (
  incarnation bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  node_id int,
  process_token text UNIQUE,
  heartbeat_count bigint NOT NULL DEFAULT 0,  -- Continues from the node's previous incarnation.
  past_counters jsonb,  -- The sums of the counters that the node's previous incarnations last reported.
  report jsonb NOT NULL DEFAULT '{}'
) WITH (fillfactor = 20);

-- The highest file id that each incarnation has registered. An id up to it with no row was deleted or aborted (R7).
CREATE TABLE issued_file_ids (
  incarnation bigint PRIMARY KEY,
  max_file_id bigint NOT NULL
) WITH (fillfactor = 20);

-- Nodes whose availability changed, and how far their replicas have been reconciled since.
CREATE TABLE repair_cursors (
  node_id int PRIMARY KEY,
  after_replica_id bigint NOT NULL
);

CREATE TABLE pools (
  pool_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE
);

-- Immutable once created. Copy N goes to pool_ids[N].
CREATE TABLE storage_classes (
  class_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE,
  pool_ids int[] NOT NULL
);

CREATE TABLE libraries (
  library_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE,
  failure_domain text NOT NULL,
  read_cost int NOT NULL DEFAULT 0,
  has_spare_drives boolean NOT NULL DEFAULT false
);

-- The name tree. entry_id is the file id, or a directory id from the sequence, which stays below all file ids.
CREATE SEQUENCE directory_ids START 2 MAXVALUE 68719476735;
CREATE TABLE entries (
  entry_id bigint PRIMARY KEY,
  parent_id bigint NOT NULL,
  created_at_s float8 NOT NULL,
  class_id int,  -- Directories only; null inherits.
  is_directory boolean NOT NULL,
  is_protected boolean NOT NULL DEFAULT false,
  name text COLLATE "C" NOT NULL,
  UNIQUE (parent_id, name)
);
CREATE INDEX ON entries (entry_id) WHERE is_protected;

CREATE TABLE files (
  file_id bigint PRIMARY KEY,
  size bigint NOT NULL,
  adler32 bigint NOT NULL,
  dataset_id bigint NOT NULL,
  class_id int NOT NULL,
  is_archived boolean NOT NULL,  -- It has had all its tape copies once. Later jobs are rewrites.
  crc32c bigint                  -- Null for an imported file.
) WITH (fillfactor = 95);

-- Detached entries that await the purge.
CREATE TABLE purge_queue (
  purge_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  deleted_at_s float8 NOT NULL,
  file_ids bigint[] COMPRESSION lz4,  -- Either files, or a directory with the cursor of its walk.
  directory_id bigint,
  after_name text COLLATE "C" NOT NULL DEFAULT ''
);

CREATE TABLE delete_log (
  log_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  deleted_at_s float8 NOT NULL,
  user_name text NOT NULL,
  operation text NOT NULL,  -- delete, delete_directory or replace
  paths text[] COMPRESSION lz4 NOT NULL
);

CREATE TABLE request_outcomes (
  request_key uuid PRIMARY KEY,
  fingerprint uuid NOT NULL,
  uptime_s float8 NOT NULL,
  is_client_key boolean NOT NULL,
  outcome jsonb NOT NULL
);
CREATE INDEX ON request_outcomes (is_client_key, uptime_s);

CREATE TABLE uploads (
  file_id bigint PRIMARY KEY,  -- Its high bits are the gateway's incarnation.
  replica_ids bigint[] NOT NULL,
  node_ids int[] NOT NULL,
  is_aborted boolean NOT NULL,  -- The row stays for a while, so that a delayed duplicate cannot register it again.
  uptime_s float8 NOT NULL
);

CREATE TABLE replicas (
  file_id bigint NOT NULL,
  replica_id bigint NOT NULL,
  node_id int NOT NULL,
  is_eviction_requested boolean NOT NULL DEFAULT false,
  PRIMARY KEY (file_id, replica_id)
);
CREATE INDEX ON replicas (node_id, replica_id);

-- Each node's outbox. A notice for a replica that has no row is the order to unlink it.
CREATE TABLE replica_notices (
  notice_id bigint GENERATED ALWAYS AS IDENTITY,
  replica_id bigint NOT NULL,
  file_id bigint NOT NULL,
  node_id int NOT NULL,
  PRIMARY KEY (node_id, notice_id)
);

-- See TapeInfo in tape_operations.h.
CREATE TABLE tapes (
  tape_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE,
  library_id int NOT NULL,
  pool_id int NOT NULL,
  capacity_bytes bigint NOT NULL,
  generation bigint NOT NULL DEFAULT 1,
  truncated_lengths bigint[] NOT NULL DEFAULT '{}',
  end_position bigint NOT NULL DEFAULT 0,
  last_file_id bigint,
  live_file_count bigint NOT NULL DEFAULT 0 CHECK (live_file_count >= 0),
  live_bytes bigint NOT NULL DEFAULT 0,
  dead_bytes bigint NOT NULL DEFAULT 0,
  detached_bytes bigint NOT NULL DEFAULT 0,
  max_file_bytes bigint NOT NULL DEFAULT 0,
  is_scratch boolean NOT NULL DEFAULT true,
  is_full boolean NOT NULL DEFAULT false,
  is_repacking boolean NOT NULL DEFAULT false,
  is_disabled boolean NOT NULL DEFAULT false,
  intact_length bigint,
  has_salvageable_data boolean NOT NULL DEFAULT false,  -- See ReportTapeLoss.
  oldest_delete_at_s float8,
  tail_since_s float8,
  retry_at_s float8,
  failed_at_s float8,
  failed_drive_id int,
  failed_load_count int NOT NULL DEFAULT 0,  -- Consecutive mounts that failed before they began.
  verified_at_s float8 NOT NULL DEFAULT 0,
  verify_position bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 50);
CREATE INDEX ON tapes (failed_at_s) WHERE failed_at_s IS NOT NULL;

-- The sweep that turns a repacking tape's segments, or any tape's damaged and lost ones, into jobs. It restarts,
-- ever more slowly, while any remain.
CREATE TABLE repack_cursors (
  tape_id int PRIMARY KEY,
  start_position bigint NOT NULL DEFAULT 0,
  sweep_count int NOT NULL DEFAULT 0,
  resume_at_uptime_s float8 NOT NULL DEFAULT 0
);

-- Live segments only. Dead ones are the tape's dead_bytes.
CREATE TABLE segments (
  file_id bigint NOT NULL,
  position bigint NOT NULL,
  length bigint NOT NULL,
  tape_id int,
  detached_tape_id int,  -- Replaces tape_id when detach_lost_segments takes the segment off its tape, as damaged.
  copy_number smallint NOT NULL,
  is_damaged boolean NOT NULL DEFAULT false,
  PRIMARY KEY (file_id, copy_number)
);
CREATE INDEX ON segments (tape_id, position);
CREATE INDEX ON segments (file_id) WHERE is_damaged;

CREATE TABLE drives (
  drive_id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  name text NOT NULL UNIQUE,
  node_id int NOT NULL,
  library_id int NOT NULL,
  is_up boolean NOT NULL DEFAULT true,  -- The operator's setting.
  is_faulty boolean NOT NULL DEFAULT false,
  sequence_number bigint NOT NULL DEFAULT 0,
  loaded_tape_id int,
  head_position bigint NOT NULL DEFAULT 0,
  activity text NOT NULL DEFAULT 'idle'
) WITH (fillfactor = 30);
CREATE INDEX ON drives (loaded_tape_id);
CREATE INDEX ON drives (node_id);

-- Running mounts only. Deleting the row revokes the fencing token.
CREATE TABLE mounts (
  mount_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  drive_id int NOT NULL UNIQUE,
  tape_id int NOT NULL UNIQUE,
  node_id int NOT NULL,
  kind text NOT NULL,
  is_repack boolean NOT NULL,
  has_begun boolean NOT NULL DEFAULT false,
  should_stop boolean NOT NULL DEFAULT false,
  created_at_s float8 NOT NULL
);
CREATE INDEX ON mounts (node_id);

-- The last datasets of which each tape was given a file, oldest first. Only a hint for placement.
CREATE TABLE tape_datasets (tape_id int PRIMARY KEY, dataset_ids bigint[] NOT NULL);

CREATE TABLE archive_jobs (
  file_id bigint NOT NULL,
  size bigint NOT NULL,
  dataset_id bigint NOT NULL,
  created_at_s float8 NOT NULL,
  mount_id bigint,
  claim_id bigint,
  retry_at_s float8,  -- Set while the job is deferred.
  pool_id int NOT NULL,
  attempt_count int NOT NULL DEFAULT 0,
  copy_number smallint NOT NULL,
  is_repack boolean NOT NULL,
  PRIMARY KEY (file_id, copy_number)
);
CREATE INDEX ON archive_jobs (pool_id, is_repack, created_at_s) WHERE mount_id IS NULL AND retry_at_s IS NULL;
-- The expressions keep a query for one of these two indexes from matching the other.
CREATE INDEX ON archive_jobs (dataset_id, (pool_id + 0), is_repack, (created_at_s + 0))
  WHERE mount_id IS NULL AND retry_at_s IS NULL;
CREATE INDEX ON archive_jobs (mount_id, claim_id) WHERE mount_id IS NOT NULL;
CREATE INDEX ON archive_jobs (retry_at_s) WHERE retry_at_s IS NOT NULL;

CREATE TABLE recall_jobs (
  file_id bigint PRIMARY KEY,
  position bigint NOT NULL,
  size bigint NOT NULL,
  created_at_s float8 NOT NULL,
  request_file_count bigint NOT NULL,
  failed_mount_id bigint,
  tape_id int NOT NULL,
  attempt_count int NOT NULL DEFAULT 0,
  user_name text NOT NULL,  -- Empty for repack and repair.
  shared_users text[]  -- All who wait for the file, if they are several.
);
CREATE INDEX ON recall_jobs (user_name) WHERE shared_users IS NOT NULL;
CREATE INDEX ON recall_jobs (tape_id, position);

CREATE TABLE stage_requests (
  request_id uuid PRIMARY KEY,
  user_name text NOT NULL,
  created_at_s float8 NOT NULL,
  checked_at_s float8 NOT NULL,  -- When it was created, or last seen with a waiting or pinned file.
  file_count bigint NOT NULL
);
CREATE INDEX ON stage_requests (checked_at_s);

-- file_id is set while the file is waiting (submitted) or pinned (completed, with pin_expires_at_s).
CREATE TABLE stage_files (
  request_id uuid NOT NULL,
  path_key uuid NOT NULL,  -- MD5 of the canonical path, which can exceed the size of an index entry.
  file_id bigint,
  size bigint,
  pin_lifetime_s float8 NOT NULL,
  pin_expires_at_s float8,  -- Compared with uptime_s, so that a step of the clock neither ends nor extends a pin.
  finished_at_s float8,
  state text NOT NULL,
  user_name text NOT NULL,
  path text NOT NULL,
  other_spellings jsonb,
  error text,
  PRIMARY KEY (request_id, path_key)
);
CREATE INDEX ON stage_files (file_id) WHERE file_id IS NOT NULL;
CREATE INDEX ON stage_files (pin_expires_at_s) WHERE pin_expires_at_s IS NOT NULL;

-- Files on disk whose stage requests wait for pin budget. A row can outlive its request; grant_pins drops it.
CREATE TABLE pin_waiters (
  user_name text NOT NULL,
  file_id bigint NOT NULL,
  size bigint NOT NULL,
  PRIMARY KEY (user_name, file_id)
);

-- See QueueSummary in scheduler_operations.h. Writers only append deltas; the leader folds them into the summaries.
CREATE TABLE queue_summaries (
  kind text NOT NULL,
  key bigint NOT NULL,
  user_name text NOT NULL,
  job_count bigint NOT NULL,
  byte_count bigint NOT NULL,
  oldest_at_s float8,
  max_file_bytes bigint,
  min_position bigint,
  max_position bigint,
  min_request_file_count bigint,
  min_file_bytes bigint,  -- A delta with -1 makes the leader recompute it.
  PRIMARY KEY (kind, key, user_name)
) WITH (fillfactor = 50);
CREATE TABLE queue_deltas (LIKE queue_summaries);
CREATE TABLE changed_tapes (tape_id int NOT NULL);
-- These two are read whole, but by index: a heap never shrinks after a burst, whereas vacuum unlinks empty index pages.
CREATE INDEX ON queue_deltas (kind);
CREATE INDEX ON changed_tapes (tape_id);

-- A ring of one hour. See TrafficSample in status_operations.h.
CREATE TABLE traffic_samples (
  slot int PRIMARY KEY,
  started_at_s bigint NOT NULL,
  ingested_bytes bigint NOT NULL,
  drained_bytes bigint NOT NULL
) WITH (fillfactor = 50);

DO $$
DECLARE table_name text;
BEGIN
  -- Truncation takes an exclusive lock, and would look like damage; see cluster/table_lengths.h.
  FOR table_name IN SELECT tablename FROM pg_tables WHERE schemaname = current_schema LOOP
    EXECUTE format('ALTER TABLE %I SET (vacuum_truncate = off, toast.vacuum_truncate = off)', table_name);
  END LOOP;
  -- The rows of these tables are short-lived. Vacuum them by dead row count, not by fraction. With its own cost limit, a
  -- table does not share that of the large tables' vacuums.
  FOREACH table_name IN ARRAY '{scheduler_state, purge_queue, uploads, replica_notices, tapes, drives, mounts,
                                archive_jobs, recall_jobs, queue_summaries, queue_deltas, changed_tapes}'::text[] LOOP
    EXECUTE format('ALTER TABLE %I SET (autovacuum_vacuum_threshold = 2000, autovacuum_vacuum_scale_factor = 0.05,
                    autovacuum_vacuum_cost_limit = 400, vacuum_index_cleanup = on)', table_name);
  END LOOP;
END $$;
