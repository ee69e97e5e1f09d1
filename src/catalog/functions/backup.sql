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

-- Called after a commit, outside execute_batch. Returns once a backup node has flushed the WAL written so far.
-- A standby must have it too: while Patroni has named none, a backup node's stream could confirm the commit (R8).
CREATE FUNCTION wait_for_backup(needs_backup boolean, needs_standby boolean) RETURNS jsonb LANGUAGE plpgsql
SET search_path = fta, public AS $$
DECLARE
  target_lsn pg_lsn := pg_current_wal_flush_lsn();
  is_on_backup boolean;
  is_on_standby boolean;
BEGIN
  WHILE clock_timestamp() < statement_timestamp() + interval '1.5 s' LOOP
    SELECT bool_or(starts_with(slot_name, 'fta_backup_')), bool_or(NOT starts_with(slot_name, 'fta_backup_'))
    INTO is_on_backup, is_on_standby FROM pg_get_replication_slots() WHERE restart_lsn >= target_lsn;
    IF (is_on_backup OR NOT needs_backup) AND (is_on_standby OR NOT needs_standby) THEN RETURN '{}'; END IF;
    IF check_halt() IS NOT NULL THEN RETURN check_halt(); END IF;  -- The backup nodes have exited.
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN make_error('unavailable', CASE WHEN needs_backup AND is_on_backup IS NOT TRUE THEN 'no backup node' ELSE 'no standby' END
                                   || ' has received the commit');
END $$;

-- See BackupStatus in status_operations.h. The last report of a node that is down stays, so its age keeps growing.
CREATE FUNCTION get_backup_status() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('node', name, 'age_s', get_age((report#>>'{backup,completed_at_s}')::float8),
                              'max_age_s', report#>'{backup,max_age_s}')
    FROM node_reports WHERE role = 'backup' AND NOT is_removed ORDER BY name));
END $$;
