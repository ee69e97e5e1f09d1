-- See disk_operations.h.

CREATE FUNCTION look_up_disk(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  owner_kind text := request#>>'{owner,kind}';
  owner_name text := request#>>'{owner,name}';
  recorded_id text := (SELECT disk_id FROM disks WHERE kind = owner_kind AND name = owner_name);
  library int := (SELECT library_id FROM libraries WHERE owner_kind = 'library' AND name = owner_name);
BEGIN
  IF check_halt() IS NOT NULL THEN RETURN check_halt(); END IF;
  IF recorded_id IS NOT NULL THEN RETURN jsonb_build_object('disk_id', recorded_id); END IF;
  RETURN jsonb_build_object(
    'has_run', library IS NOT NULL OR EXISTS (SELECT FROM nodes WHERE name = owner_name AND role = owner_kind),
    'tapes', ARRAY(SELECT jsonb_build_object('name', name, 'length', least(end_position, intact_length))
                   FROM tapes WHERE library_id = library AND NOT is_removed));
END $$;

CREATE FUNCTION register_disk(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO disks (kind, name, disk_id)
  VALUES (request#>>'{owner,kind}', request#>>'{owner,name}', request->>'disk_id')
  ON CONFLICT (kind, name) DO UPDATE SET disk_id = excluded.disk_id, alarm = NULL, alarm_at_s = NULL
  WHERE disks.disk_id = excluded.disk_id OR disks.disk_id IS NOT DISTINCT FROM request->>'previous_disk_id';
  IF NOT FOUND THEN RETURN make_error('precondition_failed', 'another disk has just been registered'); END IF;
  RETURN '{}';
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
