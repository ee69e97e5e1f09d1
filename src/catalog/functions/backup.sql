-- The state of the backup nodes. See docs/backup.md.

-- Called by a backup node, outside execute_batch. The WAL record makes it a quorum commit even if no row changes.
CREATE FUNCTION record_base_backup(backup_name text, has_base boolean) RETURNS void LANGUAGE plpgsql
SET search_path = fta, public AS $$
BEGIN
  IF has_base THEN
    INSERT INTO base_backups VALUES (backup_name) ON CONFLICT DO NOTHING;
  ELSE
    DELETE FROM base_backups WHERE node_name = backup_name;
  END IF;
  SET LOCAL synchronous_commit = on;
  PERFORM pg_logical_emit_message(true, 'fta', '');
END $$;

-- Called by BackupWaiter, outside execute_batch. A commit that ends at or before `lsn` may be acknowledged.
-- `node_names` are the configured backup nodes. A node has a slot only while its WAL can be restored.
CREATE FUNCTION get_backup_position(node_names jsonb) RETURNS jsonb LANGUAGE plpgsql
SET search_path = fta, public AS $$
DECLARE
  -- Read before base_backups, so that it precedes the position that a node reads after it has inserted its row.
  flushed_lsn pg_lsn := pg_current_wal_flush_lsn();
  backup_lsn pg_lsn := (SELECT max(restart_lsn) FROM pg_get_replication_slots()
                        WHERE starts_with(slot_name, 'fta_backup_'));
BEGIN
  IF backup_lsn IS NULL AND NOT EXISTS (SELECT FROM base_backups WHERE node_names ? node_name) THEN
    backup_lsn := flushed_lsn;  -- Without a base backup, no wait would make a commit restorable.
  END IF;
  -- After a halt the backup nodes have exited.
  RETURN jsonb_build_object('lsn', coalesce(backup_lsn - '0/0', 0), 'halt_message', check_halt()->'error_message');
END $$;

-- See BackupStatus in status_operations.h. The last report of a node that is down stays, so its age keeps growing.
CREATE FUNCTION get_backup_status() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('node', name, 'age_s', get_age((report#>>'{backup,completed_at_s}')::float8),
                              'max_age_s', report#>'{backup,max_age_s}')
    FROM node_reports WHERE role = 'backup' AND NOT is_removed ORDER BY name));
END $$;
