-- The last stage requests for each dataset; see popularity.sql. Only a hint, so datasets that share a slot replace each
-- other, and the table needs no expiry.
CREATE TABLE dataset_requests (
  slot int PRIMARY KEY,
  dataset_id bigint NOT NULL,
  request_times_s float8[] NOT NULL
) WITH (fillfactor = 50, vacuum_truncate = off, toast.vacuum_truncate = off);

-- See ApplyDecisions and LibraryCost in scheduler_operations.h.
ALTER TABLE scheduler_state ADD popularity_window_s float8 NOT NULL DEFAULT 0;
ALTER TABLE libraries ADD prefetch_horizon_s float8 NOT NULL DEFAULT 0,
                      ADD writes_batches boolean NOT NULL DEFAULT false;
