-- The state of the backup nodes. See docs/backup.md.

CREATE VIEW listed_backup_nodes AS SELECT name FROM backup_inventory, unnest(node_names) name;

-- The nodes that confirm commits.
CREATE VIEW counted_backup_nodes AS
SELECT name, 'fta_backup_' || translate(name, '-.', '__') slot_name
FROM backup_inventory, unnest(node_names || former_node_names) name
WHERE name = ANY (node_names) OR name NOT IN (SELECT nodes.name FROM nodes WHERE is_removed);

CREATE VIEW confirmed_backup_positions AS
SELECT name, restart_lsn lsn
FROM counted_backup_nodes counted JOIN pg_get_replication_slots() slots ON slots.slot_name::text = counted.slot_name;

-- Its exclusive lock keeps get_backup_position from confirming commits.
CREATE FUNCTION get_backup_lock_class() RETURNS int LANGUAGE sql IMMUTABLE RETURN 29;

-- See backup_operations.h.
CREATE FUNCTION record_backup_inventory(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  new_version bigint := coalesce((request->>'inventory_version')::bigint, 0);
  new_names text[] := to_text_array(request->'node_names');
BEGIN
  -- Any node that has counted can hold the only copy of a commit. Only release_former_backup_nodes proves otherwise.
  UPDATE backup_inventory
  SET inventory_version = new_version, node_names = new_names, former_node_names = ARRAY(
        SELECT name FROM unnest(node_names || former_node_names) name
        WHERE name <> ALL (new_names) AND new_names <> '{}')
  WHERE inventory_version < new_version;
  IF NOT EXISTS (SELECT FROM backup_inventory) THEN  -- R10: a lost row proves nothing.
    RETURN to_jsonb(new_names || ARRAY(SELECT node_name FROM base_backups));
  END IF;
  RETURN to_jsonb(ARRAY(SELECT name FROM counted_backup_nodes));
END $$;

-- Called by a backup node, outside execute_batch. The WAL record makes it a quorum commit even if no row changes.
CREATE FUNCTION record_base_backup(backup_name text, has_base boolean) RETURNS void
LANGUAGE plpgsql SET search_path = fta, public AS $$
BEGIN
  IF has_base THEN
    INSERT INTO base_backups VALUES (backup_name) ON CONFLICT DO NOTHING;
  ELSE
    DELETE FROM base_backups WHERE node_name = backup_name;
  END IF;
  SET LOCAL synchronous_commit = on;
  PERFORM pg_logical_emit_message(true, 'fta', '');
END $$;

-- Called by a backup node, outside execute_batch. Returns the most that another node has confirmed, or 0.
CREATE FUNCTION get_peer_backup_lsn(backup_name text) RETURNS numeric LANGUAGE sql SET search_path = fta, public AS $$
  SELECT coalesce(max(lsn) - '0/0', 0) FROM confirmed_backup_positions WHERE name <> backup_name
$$;

-- Returns whether the node has confirmed, within a second, all WAL that was flushed at the call.
CREATE FUNCTION wait_for_backup_node(backup_name text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE required_lsn pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  FOR attempt IN 1..200 LOOP
    IF EXISTS (SELECT FROM confirmed_backup_positions WHERE name = backup_name AND lsn >= required_lsn) THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.005);
  END LOOP;
  RETURN false;
END $$;

-- Called outside execute_batch by a backup node that streams into a chain with a base backup. Ends the count of the
-- dropped nodes if that node is listed and has every acknowledged commit.
CREATE FUNCTION release_former_backup_nodes(backup_name text) RETURNS void LANGUAGE plpgsql
SET search_path = fta, public AS $$
BEGIN
  PERFORM FROM backup_inventory WHERE former_node_names <> '{}' AND backup_name = ANY (node_names);
  IF NOT FOUND THEN RETURN; END IF;
  -- The lock delays all answers, so a node that lags must not take it.
  IF NOT wait_for_backup_node(backup_name) THEN RETURN; END IF;
  PERFORM pg_advisory_xact_lock(get_backup_lock_class(), 0);
  IF NOT wait_for_backup_node(backup_name) THEN RETURN; END IF;
  UPDATE backup_inventory SET former_node_names = '{}' WHERE backup_name = ANY (node_names);
END $$;

-- Called by BackupWaiter, outside execute_batch. Writes options->'confirmation', if present, to the WAL. The commits
-- that ended before that call may be acknowledged once `lsn` has reached its `confirmation_lsn`. A node has a slot only
-- while its WAL can be restored.
CREATE FUNCTION get_backup_position(options jsonb) RETURNS jsonb LANGUAGE plpgsql
SET search_path = fta, public AS $$
DECLARE
  backup_lsn pg_lsn;
  must_wait boolean;
  confirmation_lsn pg_lsn := '0/0';
BEGIN
  PERFORM pg_advisory_xact_lock_shared(get_backup_lock_class(), 0);
  backup_lsn := (SELECT max(lsn) FROM confirmed_backup_positions);
  -- Without a base backup, no wait would make a commit restorable. R10: a lost row of backup_inventory proves nothing.
  must_wait := options @> '{"is_synchronous": true}'
    AND (backup_lsn IS NOT NULL OR EXISTS (
           SELECT FROM base_backups
           WHERE node_name IN (SELECT name FROM counted_backup_nodes) OR NOT EXISTS (SELECT FROM backup_inventory)));
  IF options->>'confirmation' IS NOT NULL THEN
    -- Only flushed WAL is streamed.
    PERFORM set_config('synchronous_commit', CASE WHEN must_wait THEN 'local' ELSE 'off' END, true);
    confirmation_lsn := pg_logical_emit_message(true, 'fta-confirmation', options->>'confirmation');
  END IF;
  IF NOT must_wait THEN backup_lsn := pg_current_wal_insert_lsn(); END IF;
  -- After a halt the backup nodes have exited.
  RETURN jsonb_build_object('lsn', coalesce(backup_lsn - '0/0', 0), 'confirmation_lsn', confirmation_lsn - '0/0',
                            'halt_message', check_halt()->'error_message');
END $$;

-- See BackupStatus in status_operations.h. The last report of a node that is down stays, so its age keeps growing.
CREATE FUNCTION get_backup_status() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('node', name, 'age_s', get_age((report#>>'{backup,completed_at_s}')::float8),
                              'max_age_s', report#>'{backup,max_age_s}')
    FROM listed_backup_nodes LEFT JOIN node_reports USING (name) ORDER BY name));
END $$;

CREATE VIEW backup_alarms AS
SELECT name source, 'the inventory lists this backup node, but it has not started' message
FROM listed_backup_nodes WHERE name NOT IN (SELECT name FROM nodes WHERE NOT is_removed)
UNION ALL
SELECT name, 'the most recently modified inventory does not list this backup node, so it confirms no commit'
FROM nodes WHERE role = 'backup' AND is_alive AND name NOT IN (SELECT name FROM counted_backup_nodes);
