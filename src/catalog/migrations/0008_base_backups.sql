-- The backup nodes that have a base backup. From the first row on, answers wait for a backup node. See backup.sql.
CREATE TABLE base_backups (
  node_name text PRIMARY KEY
) WITH (vacuum_truncate = off);

-- A node that has none deletes its row when it starts.
INSERT INTO base_backups SELECT name FROM nodes WHERE role = 'backup' AND NOT is_removed;
