-- Tapes whose mounts fail, and cartridges of other clusters.

-- The number of consecutive failed mounts from which a tape counts as failing.
CREATE FUNCTION get_failing_mount_count() RETURNS int LANGUAGE sql IMMUTABLE RETURN 4;

-- Precondition: the tape is locked. `outcome` is an EndMount with an error.
CREATE FUNCTION record_mount_failure(mount mounts, outcome jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  max_failure_count CONSTANT int := 16;
  max_doubling_count CONSTANT int := 4;
  tape tapes := (SELECT tapes FROM tapes WHERE has_key(tape_id, mount.tape_id) LIMIT 1);
  is_buffer_failure boolean := outcome @> '{"is_buffer_failure": true}';
  is_load_failure boolean := NOT mount.has_begun OR outcome @> '{"is_check_failure": true}';
  -- report_read_failure limits the attempts on one copy, so a tape with many bad sectors does make progress.
  drive_ids int[] := mount.drive_id || CASE WHEN is_buffer_failure OR tape.read_error_mount_id = mount.mount_id
                                            THEN '{}' ELSE tape.failed_drive_ids[:max_failure_count - 1] END;
  doubling_count int := least(max_doubling_count, cardinality(drive_ids) - get_failing_mount_count());
BEGIN
  UPDATE tapes
  SET failed_at_s = get_time(), failed_drive_id = mount.drive_id, failed_drive_ids = drive_ids,
      last_error = outcome->>'error',
      retry_at_s = get_time() + greatest((outcome->'retry_delay_s')::float8,
                                         CASE WHEN doubling_count >= 0
                                              THEN (outcome->'backoff_s')::float8 * 2 ^ doubling_count END),
      failed_load_count = CASE WHEN is_load_failure THEN failed_load_count + 1 ELSE 0 END,
      write_failure_count = write_failure_count
                            + (mount.kind IN ('write', 'erase') AND NOT (is_load_failure OR is_buffer_failure))::int
  WHERE has_key(tape_id, mount.tape_id);
END $$;

CREATE FUNCTION report_foreign_cartridge(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  IF is_reporter_fenced(request) THEN RETURN make_fenced_error('incarnation'); END IF;
  UPDATE tapes SET is_foreign = NOT is_foreign
  WHERE has_key(tape_id, (request->>'tape_id')::int) AND generation = (request->>'generation')::bigint
        AND is_foreign <> (request->'is_foreign')::boolean;
  IF NOT (request->'is_foreign')::boolean THEN RETURN '{}'; END IF;
  -- The tape's own cartridge can return.
  RETURN report_tape_loss(request || '{"intact_length": 0, "has_salvageable_data": true}');
END $$;

CREATE FUNCTION report_scan_error(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  IF is_reporter_fenced(request) THEN RETURN make_fenced_error('incarnation'); END IF;
  UPDATE tapes SET scan_error = request->>'error' WHERE has_key(tape_id, (request->>'tape_id')::int);
  RETURN '{}';
END $$;

-- The alarm of a failing tape ends once no work has needed the tape for alarm_lifetime_s.
CREATE FUNCTION list_tape_alarms() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
DECLARE alarm_lifetime_s CONSTANT float8 := 30;
BEGIN
  RETURN QUERY
  SELECT format('tape %s keeps failing, in %s: %s', name,
                (SELECT string_agg(name, ', ' ORDER BY name) FROM drives WHERE drive_id = ANY (failed_drive_ids)),
                last_error)
  FROM tapes
  WHERE failed_at_s IS NOT NULL AND failed_drive_ids <> '{}' AND NOT is_disabled
        AND greatest(cardinality(failed_drive_ids), write_failure_count) >= get_failing_mount_count()
        AND (get_time() < retry_at_s + alarm_lifetime_s OR (SELECT true FROM mounts WHERE tape_id = tapes.tape_id))
  UNION ALL
  SELECT format('the cartridge of tape %s is another cluster''s, and is not used; move it out of the library', name)
  FROM tapes WHERE is_foreign AND NOT is_removed
  UNION ALL
  SELECT format('the last scan of its library could not read tape %s: %s', name, scan_error)
  FROM tapes WHERE scan_error IS NOT NULL AND NOT is_disabled;
END $$;
