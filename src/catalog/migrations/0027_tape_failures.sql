-- See TapeInfo in tape_operations.h. last_error is that of the last failed mount.
ALTER TABLE tapes ADD failed_drive_ids int[] NOT NULL DEFAULT '{}', ADD write_failure_count int NOT NULL DEFAULT 0,
                  ADD last_error text, ADD is_foreign boolean NOT NULL DEFAULT false;
CREATE INDEX ON tapes (is_foreign) WHERE is_foreign;

-- See erase_permits.sql.
CREATE TABLE erase_permits (
  tape_id int PRIMARY KEY,
  mount_id bigint NOT NULL UNIQUE,
  node_id int NOT NULL,
  has_ended boolean NOT NULL DEFAULT false
);

-- Of a damaged segment: false if its reads have only failed with I/O errors. Null if the cause was not recorded.
ALTER TABLE segments ADD has_wrong_data boolean;

ALTER TABLE tapes ADD scan_error text;
CREATE INDEX ON tapes ((scan_error IS NOT NULL)) WHERE scan_error IS NOT NULL;

-- `pool remove` used to ignore lost files. Restores the classes of such files and their pools, whose names are gone.
UPDATE storage_classes SET is_removed = false, name = 'restored-class-' || class_id
WHERE is_removed AND class_id IN (SELECT class_id FROM files
                                  WHERE file_id IN (SELECT file_id FROM lost_files
                                                    UNION SELECT file_id FROM archive_jobs));
INSERT INTO pools (pool_id, name) OVERRIDING SYSTEM VALUE
SELECT DISTINCT pool_id, 'restored-pool-' || pool_id FROM storage_classes, unnest(pool_ids) pool_id WHERE NOT is_removed
ON CONFLICT DO NOTHING;
