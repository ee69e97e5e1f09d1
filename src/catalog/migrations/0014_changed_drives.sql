-- Like changed_tapes. Zero stands for all drives.
CREATE TABLE changed_drives (drive_id int NOT NULL)
WITH (vacuum_truncate = off, autovacuum_vacuum_threshold = 2000, vacuum_index_cleanup = on);
CREATE INDEX ON changed_drives (drive_id);
