-- See disk_operations.h.

CREATE FUNCTION look_up_disk(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  owner_kind text := request#>>'{owner,kind}';
  owner_name text := request#>>'{owner,name}';
  disk disks := (SELECT disks FROM disks WHERE kind = owner_kind AND name = owner_name);
  library int := (SELECT library_id FROM libraries WHERE owner_kind = 'library' AND name = owner_name);
BEGIN
  IF check_halt() IS NOT NULL THEN RETURN check_halt(); END IF;
  IF disk.disk_id IS NOT NULL THEN
    RETURN jsonb_build_object('disk_id', disk.disk_id, 'machine', disk.machine, 'generation', disk.generation);
  END IF;
  RETURN jsonb_build_object(
    'has_run', library IS NOT NULL OR EXISTS (SELECT FROM nodes WHERE name = owner_name AND role = owner_kind),
    'tapes', ARRAY(SELECT jsonb_build_object('name', name, 'length', least(end_position, intact_length))
                   FROM tapes WHERE library_id = library AND NOT is_removed));
END $$;

-- Locks and returns the nodes whose current incarnation uses the disk.
CREATE FUNCTION lock_disk_nodes(disk disks) RETURNS SETOF nodes LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
  SELECT * FROM nodes
  WHERE NOT is_removed AND role = CASE disk.kind WHEN 'library' THEN 'tape' ELSE disk.kind END
        AND disk.name = CASE WHEN role <> 'tape' THEN name ELSE coalesce(
          (SELECT library_name FROM incarnations WHERE incarnation = nodes.incarnation),
          (SELECT (SELECT name FROM libraries WHERE library_id = drives.library_id) FROM drives
           WHERE node_id = nodes.node_id LIMIT 1)) END
  ORDER BY node_id FOR UPDATE;
END $$;

-- Gives the node an incarnation that no process has, so that its process is fenced and is never revived.
-- Precondition: the node's row is locked exclusively.
CREATE FUNCTION revoke_incarnation(node nodes) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM expire_node(jsonb_build_object('incarnation', node.incarnation));
  PERFORM revoke_node_work(node);
  WITH successor AS (
    INSERT INTO incarnations (node_id, heartbeat_count, past_counters, report)
    SELECT node_id, heartbeat_count, past_counters, report FROM incarnations WHERE incarnation = node.incarnation
    RETURNING incarnation)
  UPDATE nodes SET incarnation = (SELECT incarnation FROM successor) WHERE node_id = node.node_id;
END $$;

CREATE FUNCTION register_disk(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  milliseconds_per_second CONSTANT int := 1000;
  previous disks;
  is_same_disk boolean;
  new_generation bigint;
BEGIN
  INSERT INTO disks (kind, name) VALUES (request#>>'{owner,kind}', request#>>'{owner,name}') ON CONFLICT DO NOTHING;
  SELECT * INTO previous FROM disks
  WHERE kind = request#>>'{owner,kind}' AND name = request#>>'{owner,name}' FOR UPDATE;
  is_same_disk := coalesce(previous.disk_id = request->>'disk_id', false);
  new_generation := greatest(previous.generation, (request->>'directory_generation')::bigint);
  IF is_same_disk AND previous.machine IS NOT DISTINCT FROM request->>'machine' THEN
    NULL;  -- A restart, or another tape server of the library.
  ELSIF request->>'machine' IS NULL AND previous.machine IS NOT NULL THEN  -- The caller runs an earlier version.
    RETURN make_error('precondition_failed',
                      format('a later version serves %s on %s', previous.name, previous.machine));
  ELSIF NOT (is_same_disk OR previous.disk_id IS NOT DISTINCT FROM request->>'previous_disk_id')
        OR previous.generation <> (request->>'previous_generation')::bigint THEN
    RETURN make_error('precondition_failed', 'another disk has just been registered');
  ELSE
    -- With the time, an older catalog is unlikely to repeat a generation that it has lost.
    new_generation := greatest(new_generation + 1, (milliseconds_per_second * get_time())::bigint);
    PERFORM revoke_incarnation(node) FROM lock_disk_nodes(previous) node;
  END IF;
  UPDATE disks SET disk_id = request->>'disk_id', machine = request->>'machine', generation = new_generation,
                   alarm = NULL, alarm_at_s = NULL
  WHERE kind = previous.kind AND name = previous.name;
  RETURN jsonb_build_object('generation', new_generation);
END $$;

-- For register_node: true if the disk has changed since the caller's admission. Otherwise it cannot before the commit.
CREATE FUNCTION is_disk_superseded(request jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE is_tape_server boolean := request->>'role' = 'tape';
BEGIN
  RETURN (SELECT generation <> nullif((request->>'disk_generation')::bigint, 0) FROM disks
          WHERE kind = CASE WHEN is_tape_server THEN 'library' ELSE request->>'role' END
                AND name = request->>(CASE WHEN is_tape_server THEN 'library' ELSE 'name' END) FOR SHARE) IS TRUE;
END $$;

-- For a report about a cartridge: true if it names an incarnation that is revoked, and so may have read another disk.
CREATE FUNCTION is_reporter_fenced(request jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN request->>'incarnation' IS NOT NULL AND lock_incarnation(request) IS NULL;
END $$;

CREATE FUNCTION raise_disk_alarm(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO disks (kind, name, alarm, alarm_at_s)
  VALUES (request#>>'{owner,kind}', request#>>'{owner,name}', request->>'message', get_time())
  ON CONFLICT (kind, name) DO UPDATE SET alarm = excluded.alarm, alarm_at_s = excluded.alarm_at_s;
  RETURN '{}';
END $$;

CREATE FUNCTION get_disk_alarm_lifetime_s() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 30;

CREATE VIEW disk_alarms AS
SELECT name source, alarm message FROM disks WHERE get_time() - alarm_at_s < get_disk_alarm_lifetime_s();
