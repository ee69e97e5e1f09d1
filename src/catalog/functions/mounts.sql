-- The operations of tape_operations.h on drives, mounts and whole tapes.

-- Returns the error if new tapes would let a sum of capacities overflow 64 bits.
-- Precondition: the cluster's row is locked.
CREATE FUNCTION check_total_capacity(tape_count int, tape_capacity_bytes bigint) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  total_bytes numeric := tape_count::numeric * tape_capacity_bytes
                         + (SELECT coalesce(sum(capacity_bytes), 0) FROM tapes);
BEGIN
  RETURN CASE WHEN total_bytes > 4e18 THEN make_error('invalid_argument', format(
    'all tapes together would have %s bytes; expected at most 4 EB', total_bytes)) END;
END $$;

CREATE FUNCTION add_tapes(library libraries, pool int, tape_count int, capacity_bytes bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM libraries WHERE library_id = library.library_id FOR UPDATE;
  INSERT INTO tapes (name, library_id, pool_id, capacity_bytes)
  SELECT library.name || '-' || to_char(existing.count + number, 'FM9999000000'), library.library_id, pool,
         capacity_bytes
  FROM (SELECT count(*) FROM tapes WHERE library_id = library.library_id) existing,
       generate_series(1, tape_count) number;
END $$;

-- A new process runs no mount before its scan of the library. See RegisterDrives::is_starting.
CREATE FUNCTION suspend_starting_drives() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE drives SET is_faulty = true WHERE node_id = NEW.node_id;
  RETURN NULL;
END $$;
CREATE TRIGGER on_tape_server_restart AFTER UPDATE OF incarnation ON nodes FOR EACH ROW
  WHEN (NEW.role = 'tape' AND NEW.incarnation <> OLD.incarnation) EXECUTE FUNCTION suspend_starting_drives();

CREATE FUNCTION register_drives(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int;
  drive_names text[] := to_text_array(request->'drive_names');
  is_starting boolean := request @> '{"is_starting": true}';
  library libraries;
  refusal jsonb;
BEGIN
  IF (request->>'tape_count')::int > 0 AND NOT EXISTS (SELECT FROM libraries WHERE name = request->>'library') THEN
    PERFORM FROM cluster FOR UPDATE;
    refusal := coalesce(
      check_tape_placement((SELECT pool_id FROM pools WHERE name = request->>'pool'), request->>'failure_domain'),
      check_total_capacity((request->>'tape_count')::int, (request->>'tape_capacity_bytes')::bigint));
    IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  END IF;
  node := (SELECT node_id FROM nodes WHERE incarnation = (request->>'incarnation')::bigint FOR UPDATE);
  IF node IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  INSERT INTO libraries (name, failure_domain) VALUES (request->>'library', request->>'failure_domain')
  ON CONFLICT DO NOTHING RETURNING * INTO library;
  IF FOUND THEN
    INSERT INTO pools (name) VALUES (request->>'pool') ON CONFLICT DO NOTHING;
    PERFORM add_tapes(library, pool_id, (request->>'tape_count')::int, (request->>'tape_capacity_bytes')::bigint)
    FROM pools WHERE name = request->>'pool';
  END IF;
  UPDATE libraries SET is_removed = false WHERE name = request->>'library' AND is_removed;
  SELECT * INTO library FROM libraries WHERE name = request->>'library';
  -- Since the node's registration the leader may have ordered mounts for the drives of its previous configuration.
  PERFORM remove_mounts(ARRAY(
    SELECT mount_id FROM mounts WHERE node_id = node
    AND (SELECT name <> ALL (drive_names) OR library_id <> library.library_id FROM drives
         WHERE drive_id = mounts.drive_id)));
  DELETE FROM drives WHERE node_id = node AND name <> ALL (drive_names);
  INSERT INTO drives (name, node_id, library_id, is_faulty)
  SELECT unnest(drive_names), node, library.library_id, is_starting
  ON CONFLICT (name) DO UPDATE SET node_id = node, library_id = library.library_id;
  -- A late attempt changes no status that the server has reported since.
  UPDATE drives SET is_faulty = false WHERE node_id = node AND is_faulty AND sequence_number = 0 AND NOT is_starting;
  RETURN jsonb_build_object('library_id', library.library_id, 'drive_ids', ARRAY(
    SELECT (SELECT drive_id FROM drives WHERE name = drive_name) FROM unnest(drive_names) drive_name));
END $$;

CREATE FUNCTION store_drive_status(status jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE drives
  SET sequence_number = (status->>'sequence_number')::bigint, loaded_tape_id = (status->>'loaded_tape_id')::int,
                    head_position = (status->>'head_position')::bigint, activity = status->>'activity',
                    is_faulty = (status->'is_faulty')::boolean
  WHERE drive_id = (status->>'drive_id')::int AND sequence_number < (status->>'sequence_number')::bigint;
END $$;

CREATE FUNCTION sync_drives(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE node int := lock_incarnation(request);
BEGIN
  IF node IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  -- The catalog server's memory has the positions and activities. expire_node needs only the activity 'mount'.
  PERFORM store_drive_status(status) FROM jsonb_array_elements(request->'statuses') status
  WHERE (SELECT (loaded_tape_id, is_faulty, activity = 'mount') IS DISTINCT FROM
                ((status->>'loaded_tape_id')::int, (status->'is_faulty')::boolean, status->>'activity' = 'mount')
         FROM drives WHERE drive_id = (status->>'drive_id')::int)
  ORDER BY status->'drive_id';
  RETURN to_jsonb(ARRAY(
    SELECT (SELECT jsonb_build_object(
              'mount_id', mount_id, 'drive_id', drive_id, 'kind', kind, 'tape_id', tape_id, 'tape_name', name,
              'capacity_bytes', capacity_bytes, 'failed_drive_ids', failed_drive_ids,
              'is_streaming', kind = 'read' AND is_repack,
              'should_stop', should_stop OR is_disabled
              OR (kind = 'write' AND (is_repacking OR intact_length IS NOT NULL))
                             OR (kind = 'write' AND is_retired)
                             OR NOT (SELECT is_up FROM drives WHERE drive_id = mounts.drive_id))
            FROM tapes WHERE has_key(tape_id, mounts.tape_id))
    FROM mounts WHERE node_id = node));
END $$;

CREATE FUNCTION lock_mounts_and_tapes(mount_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lock_tapes(ARRAY(SELECT tape_id FROM mounts WHERE mount_id = ANY (mount_ids) ORDER BY mount_id FOR UPDATE));
END $$;

CREATE FUNCTION lock_for_begin_mount(requests jsonb) RETURNS void LANGUAGE sql
RETURN lock_mounts_and_tapes(select_ids(requests, '$[*].mount_id'));

CREATE FUNCTION begin_mount(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts;
  tape described_tapes;
BEGIN
  SELECT * INTO mount FROM mounts WHERE has_key(mount_id, (request->>'mount_id')::bigint) FOR UPDATE;
  PERFORM lock_tapes(ARRAY[mount.tape_id]);
  IF mount.kind IN ('write', 'erase') THEN PERFORM check_tape_agreement(ARRAY[mount.tape_id]); END IF;
  SELECT * INTO tape FROM described_tapes WHERE has_key(tape_id, mount.tape_id);
  IF NOT FOUND THEN RETURN make_fenced_error('mount'); END IF;
  IF tape.is_disabled THEN RETURN make_error('fenced', format('tape %s is disabled', tape.name)); END IF;
  -- The caller has the cartridge's lock, so no earlier mount can erase any more.
  DELETE FROM erase_permits WHERE tape_id = mount.tape_id AND mount_id <> mount.mount_id;
  IF request @> '{"will_erase": true}' AND NOT tape.is_disputed THEN PERFORM grant_erase_permit(mount); END IF;
  UPDATE mounts SET has_begun = true WHERE has_key(mount_id, mount.mount_id);
  RETURN jsonb_build_object('tape', tape, 'last_file_id', tape.last_file_id,
                            'is_last_file_lost', is_last_file_lost(tape.tape_id, tape.end_position));
END $$;

-- Revokes the mounts and returns their claims to the queue. What they wrote after the recorded end is to be erased.
CREATE FUNCTION remove_mounts(mount_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE written_tape_ids int[];
BEGIN
  PERFORM lock_mounts_and_tapes(mount_ids);
  WITH removed AS (DELETE FROM mounts WHERE mount_id = ANY (mount_ids) RETURNING *)
  SELECT array_agg(tape_id) INTO written_tape_ids FROM removed WHERE kind = 'write' AND has_begun;
  IF written_tape_ids IS NOT NULL THEN
    UPDATE tapes SET tail_since_s = coalesce(tail_since_s, get_time()) WHERE tape_id = ANY (written_tape_ids);
    UPDATE archive_jobs SET mount_id = NULL, claim_id = NULL WHERE mount_id = ANY (mount_ids);
  END IF;
END $$;

CREATE FUNCTION lock_for_end_mount(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lock_for_begin_mount(requests);
  PERFORM FROM drives WHERE drive_id = ANY (select_ids(requests, '$[*].status.drive_id ? (@ != null)')::int[])
  ORDER BY drive_id FOR UPDATE;
END $$;

-- Makes the leader recompute the smallest file of the tape's recall queues, because a mount may have read it.
CREATE FUNCTION invalidate_min_file_bytes(id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO queue_deltas
  SELECT kind, key, user_name, 0, 0, oldest_at_s, max_file_bytes, min_position, max_position, min_request_file_count, -1
  FROM queue_summaries WHERE kind = 'recall' AND key = id AND min_file_bytes < max_file_bytes;
END $$;

-- Ends the delay of the sweeps of salvageable tapes, because a pool without space detaches more; see
-- detach_lost_segments.
CREATE FUNCTION resume_salvage_sweeps() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE repack_cursors SET resume_at_uptime_s = 0
  WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM repack_cursors sweep
                             WHERE tape_id > 0
                                   AND (SELECT has_salvageable_data FROM tapes WHERE tape_id = sweep.tape_id)
                             FOR UPDATE SKIP LOCKED));
END $$;

CREATE FUNCTION end_mount(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts;
  has_failed boolean := request->>'error' <> '';
  has_succeeded boolean;
BEGIN
  SELECT * INTO mount FROM mounts WHERE has_key(mount_id, (request->>'mount_id')::bigint) FOR UPDATE;
  PERFORM finish_erase(request);  -- Also for a revoked mount.
  IF mount.mount_id IS NULL THEN RETURN '{}'; END IF;
  has_succeeded := mount.has_begun AND has_failed IS NOT TRUE;
  PERFORM remove_mounts(ARRAY[mount.mount_id]);
  IF (request->'is_tail_erased')::boolean THEN PERFORM finish_suffix_repack(mount.tape_id); END IF;
  UPDATE tapes SET is_full = is_full OR ((request->'is_tape_full')::boolean AND NOT is_scratch),
                   tail_since_s = CASE WHEN NOT (request->'is_tail_erased')::boolean THEN tail_since_s END,
                   oldest_delete_at_s = CASE WHEN NOT (request->'is_tail_erased')::boolean OR dead_bytes > 0
                                             THEN oldest_delete_at_s END,
                   verified_at_s = CASE WHEN (request->'is_verified')::boolean THEN get_time() ELSE verified_at_s END,
                   verify_position = CASE WHEN (request->'is_verified')::boolean THEN 0
                                          ELSE greatest(verify_position, (request->'verify_position')::bigint) END,
                   retry_at_s = NULL, failed_at_s = NULL, failed_drive_id = NULL,
                   failed_load_count = CASE WHEN has_succeeded THEN 0 ELSE failed_load_count END,
                   failed_drive_ids = CASE WHEN has_succeeded THEN '{}' ELSE failed_drive_ids END
  WHERE has_key(tape_id, mount.tape_id) AND mount.kind <> 'unload';
  IF has_failed AND mount.kind <> 'unload' THEN PERFORM record_mount_failure(mount, request); END IF;
  IF mount.kind = 'read' THEN PERFORM invalidate_min_file_bytes(mount.tape_id); END IF;
  PERFORM confirm_read_backs(mount.tape_id, select_ids(request, '$.read_back_positions[*]'));
  PERFORM store_drive_status(request->'status');
  IF (request->'is_tape_full')::boolean THEN PERFORM resume_salvage_sweeps(); END IF;
  RETURN '{}';
END $$;

-- Starts, or restarts, the sweep that rewrites a tape's segments.
CREATE FUNCTION start_sweep(id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO repack_cursors (tape_id) VALUES (id)
  ON CONFLICT (tape_id) DO UPDATE SET start_position = 0, sweep_count = 0, resume_at_uptime_s = 0;
END $$;

-- See ReportTapeLoss::has_returned. Reads beyond the end of the short cartridge had found wrong data.
CREATE FUNCTION record_tape_return(id int, reported_generation bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  file_ids bigint[] := lock_files(ARRAY(SELECT file_id FROM segments WHERE tape_id = id AND has_wrong_data));
  lost_position bigint;
BEGIN
  UPDATE tapes SET has_salvageable_data = true
  WHERE has_key(tape_id, id) AND generation = reported_generation AND intact_length IS NOT NULL
        AND NOT has_salvageable_data
  RETURNING intact_length INTO lost_position;
  IF NOT FOUND THEN RETURN; END IF;
  UPDATE segments SET has_wrong_data = false
  WHERE file_id = ANY (file_ids) AND bypass_index(tape_id) = id AND position + length > lost_position;
  PERFORM start_sweep(id);
END $$;

CREATE FUNCTION report_tape_loss(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE new_length bigint := request->>'intact_length';
BEGIN
  IF is_reporter_fenced(request) THEN RETURN make_fenced_error('incarnation'); END IF;
  IF request @> '{"has_returned": true}' THEN
    PERFORM record_tape_return((request->>'tape_id')::int, (request->>'generation')::bigint);
    RETURN '{}';
  END IF;
  -- An old disk can hold deleted files that no total counts, so the tape is due for an erase even if it is scratch.
  -- An intact prefix stays where it is, because its pool may have no other space for it.
  UPDATE tapes
  SET intact_length = new_length, is_repacking = is_repacking OR is_scratch OR new_length = 0, is_full = true,
                   first_dead_position = 0, repack_position = 0, prefix_delete_at_s = NULL,
                   tail_since_s = coalesce(tail_since_s, get_time()),
                   oldest_delete_at_s = coalesce(oldest_delete_at_s, get_time()),
                   has_salvageable_data = has_salvageable_data OR request @> '{"has_salvageable_data": true}'
  WHERE has_key(tape_id, (request->>'tape_id')::int) AND generation = (request->>'generation')::bigint
        AND new_length < coalesce(intact_length, end_position);
  IF FOUND THEN PERFORM start_sweep((request->>'tape_id')::int); END IF;
  RETURN '{}';
END $$;

CREATE FUNCTION report_tape_tail(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  IF is_reporter_fenced(request) THEN RETURN make_fenced_error('incarnation'); END IF;
  UPDATE tapes SET tail_since_s = get_time()
  WHERE tape_id = (request->>'tape_id')::int AND end_position < (request->>'end_of_data')::bigint
        AND tail_since_s IS NULL
        AND generation = (request->>'generation')::bigint AND NOT (is_retired AND is_disabled)
        AND (SELECT true FROM mounts WHERE tape_id = tapes.tape_id AND kind = 'write') IS NULL;
  RETURN '{}';
END $$;

CREATE FUNCTION list_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  library int := (SELECT library_id FROM libraries WHERE name = request->>'library');
  first_id int := coalesce((request->>'tape_id')::int, (request->>'after_tape_id')::int + 1, 0);
  max_id CONSTANT int := 2147483647;
  last_id int := coalesce((request->>'tape_id')::int, max_id);
BEGIN
  RETURN to_jsonb(ARRAY(SELECT described_tapes FROM described_tapes
                        WHERE tape_id BETWEEN first_id AND last_id
                              AND (request->>'library' = '' OR library_id = library)
                              AND (first_id = last_id OR NOT is_removed)
                        ORDER BY tape_id LIMIT (request->>'limit')::int));
END $$;
