-- See TapeInfo in tape_operations.h, and suspend_repack.
ALTER TABLE tapes ADD is_repack_requested boolean NOT NULL DEFAULT false,
                  ADD is_repack_suspended boolean NOT NULL DEFAULT false,
                  ADD lost_bytes bigint NOT NULL DEFAULT 0;
ALTER TABLE repack_cursors ADD lost_bytes bigint NOT NULL DEFAULT 0;  -- Of the segments before start_position.

-- See ApplyDecisions::max_recall_file_bytes and reassign_recalls.
ALTER TABLE scheduler_state ADD max_recall_file_bytes bigint;
CREATE INDEX ON recall_jobs (size) WHERE user_name <> '' AND '' = ANY (shared_users);

-- See 01_stalled_pools.sql. The files up to after_file_id have been reconciled since the stall; null once all have.
CREATE TABLE stalled_pools (pool_id int PRIMARY KEY, after_file_id bigint DEFAULT 0);
CREATE TABLE deferred_rewrites (pool_id int, file_id bigint, PRIMARY KEY (pool_id, file_id));

-- See ApplyDecisions::overflow_tape_id and overflow_user in scheduler_operations.h.
ALTER TABLE scheduler_state ADD overflow_tape_id int, ADD overflow_user text;
