-- See scheduler_operations.h.

-- Returns the summaries that changed, those that became empty included.
CREATE FUNCTION fold_queue_deltas() RETURNS queue_summaries[] LANGUAGE plpgsql AS $$
DECLARE
  changed queue_summaries[];
  summary queue_summaries;
BEGIN
  WITH deltas AS (DELETE FROM queue_deltas WHERE kind > '' RETURNING *), folded AS (
    INSERT INTO queue_summaries AS old
    SELECT kind, key, user_name, sum(job_count), sum(byte_count), min(oldest_at_s), max(max_file_bytes),
           min(min_position),
           max(max_position), min(min_request_file_count), min(min_file_bytes)
    FROM deltas GROUP BY kind, key, user_name
    ON CONFLICT (kind, key, user_name) DO UPDATE
    SET job_count = old.job_count + excluded.job_count, byte_count = old.byte_count + excluded.byte_count,
        oldest_at_s = least(old.oldest_at_s, excluded.oldest_at_s),
        max_file_bytes = greatest(old.max_file_bytes, excluded.max_file_bytes),
        min_position = least(old.min_position, excluded.min_position),
        max_position = greatest(old.max_position, excluded.max_position),
        min_request_file_count = least(old.min_request_file_count, excluded.min_request_file_count),
        min_file_bytes = least(old.min_file_bytes, excluded.min_file_bytes)
    RETURNING old AS summary)
  SELECT coalesce(array_agg(folded.summary), '{}') INTO changed FROM folded;
  FOR summary_index IN 1..cardinality(changed) LOOP
    summary := changed[summary_index];
    IF summary.job_count = 0 THEN
      DELETE FROM queue_summaries WHERE kind = summary.kind AND key = summary.key AND user_name = summary.user_name;
    ELSIF summary.min_file_bytes < 0 THEN
      UPDATE queue_summaries SET min_file_bytes = (SELECT coalesce(min(size), 0) FROM recall_jobs job
                                                   WHERE tape_id = summary.key::int
                                                         AND job.user_name || '' = summary.user_name)
      WHERE kind = summary.kind AND key = summary.key AND user_name = summary.user_name RETURNING * INTO summary;
      changed[summary_index] := summary;
    END IF;
  END LOOP;
  RETURN changed;
END $$;

CREATE FUNCTION get_oldest_archive_time(pool int, is_repack_queue boolean) RETURNS float8
LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
BEGIN
  RETURN (SELECT created_at_s FROM archive_jobs
          WHERE pool_id = pool AND is_repack = is_repack_queue AND mount_id IS NULL AND retry_at_s IS NULL
          ORDER BY created_at_s LIMIT 1);
END $$;

-- Returns json, which is several times cheaper to build than jsonb.
CREATE FUNCTION get_scheduler_view(request jsonb) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  state scheduler_state;
  is_snapshot boolean;
  new_tick bigint;
  summaries queue_summaries[];
  tape_ids int[];
  drive_ids int[];
  has_all_drives boolean;
  purge_lag_s float8 := get_purge_lag();
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term')::json; END IF;
  SELECT * INTO state FROM scheduler_state FOR UPDATE;
  is_snapshot := state.tick = 0 OR state.tick <> (request->>'last_tick')::bigint;
  -- A failover can undo ticks. Reusing the number that the leader holds would turn a repeat of this call into a delta.
  new_tick := greatest(state.tick, (request->>'last_tick')::bigint) + 1;
  summaries := fold_queue_deltas();
  WITH changes AS (DELETE FROM changed_tapes WHERE tape_id > 0 RETURNING tape_id)
  SELECT array_agg(DISTINCT tape_id) INTO tape_ids FROM changes;
  WITH changes AS (DELETE FROM changed_drives WHERE drive_id >= 0 RETURNING drive_id)
  SELECT ARRAY(TABLE changes) INTO drive_ids;
  has_all_drives := is_snapshot OR 0 = ANY (drive_ids);
  IF has_all_drives THEN drive_ids := ARRAY(SELECT drive_id FROM drives); END IF;
  IF is_snapshot THEN
    summaries := ARRAY(SELECT queue_summaries FROM queue_summaries);
    tape_ids := ARRAY(SELECT tape_id FROM tapes);
  END IF;
  UPDATE scheduler_state
  SET tick = new_tick, ticked_at_s = get_time(), uptime_s = uptime_s + least(greatest(get_time() - ticked_at_s, 0), 1),
      pin_limit_bytes = nullif((request->>'pin_limit_bytes')::bigint, 0);
  PERFORM wake_postponed_tasks(purge_lag_s);
  RETURN json_build_object(
    'tick', new_tick, 'is_snapshot', is_snapshot, 'now_s', get_time(), 'purge_lag_s', purge_lag_s,
    'uptime_s', get_service_time(),
    'queues', ARRAY(SELECT queue FROM (
      SELECT kind, key, user_name "user", job_count, byte_count, max_file_bytes, min_position, max_position,
             min_request_file_count,
             min_file_bytes,
             CASE WHEN kind IN ('archive', 'repack_archive')
                  THEN coalesce(get_oldest_archive_time(key::int, kind = 'repack_archive'), get_time())
                  ELSE oldest_at_s END oldest_at_s
      FROM unnest(summaries)) queue),
    'tapes', ARRAY(SELECT described_tapes FROM described_tapes WHERE tape_id = ANY (tape_ids)),
    'over_budget_users', state.over_budget_users,
    'pools', ARRAY(SELECT pool FROM (SELECT *, pool_id = ANY (list_stalled_pools()) is_stalled FROM pools) pool),
    'omits_unchanged_drives', NOT has_all_drives,
    'drives', ARRAY(SELECT drive FROM (
      SELECT drive_id, library_id, sequence_number, activity, head_position,
             is_up AND NOT is_faulty AND is_alive is_usable,
             CASE WHEN is_alive THEN loaded_tape_id END loaded_tape_id,
             CASE WHEN NOT is_alive THEN loaded_tape_id END locked_tape_id,
             (SELECT mounts FROM mounts WHERE drive_id = drives.drive_id) mount
      FROM drives, LATERAL (SELECT (SELECT is_alive FROM nodes WHERE node_id = drives.node_id) OFFSET 0) node
      WHERE drive_id = ANY (drive_ids) ORDER BY drive_id) drive));
END $$;

-- Skips the decision rather than wait for a lock, so that no writer can delay the leader.
CREATE FUNCTION create_mount(decision jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mount_kind text := decision->>'kind';
  drive drives;
  tape tapes;
BEGIN
  PERFORM FROM nodes
  WHERE node_id = (SELECT node_id FROM drives WHERE drive_id = (decision->>'drive_id')::int) AND is_alive
  FOR SHARE SKIP LOCKED;
  IF NOT FOUND THEN RETURN; END IF;
  SELECT * INTO drive FROM drives WHERE drive_id = (decision->>'drive_id')::int AND (is_up OR mount_kind = 'unload');
  SELECT * INTO tape FROM tapes WHERE tape_id = (decision->>'tape_id')::int AND library_id = drive.library_id
  FOR UPDATE SKIP LOCKED;
  IF NOT FOUND OR (tape.is_disabled AND mount_kind <> 'unload')
     OR (mount_kind = 'write' AND (tape.is_full OR tape.is_repacking))
     -- Only a new generation moves deleted files behind the end of data, and it cannot begin during the mount.
     OR (mount_kind IN ('write', 'erase')
         AND (is_tape_disputed(tape.tape_id) OR tape.generation <> (decision->>'generation')::bigint
              OR is_in_grace_period(tape, (decision->>'grace_period_s')::float8)))
     OR EXISTS (SELECT FROM mounts WHERE drive_id = drive.drive_id)
     OR EXISTS (SELECT FROM mounts WHERE tape_id = tape.tape_id) THEN
    RETURN;
  END IF;
  INSERT INTO mounts (drive_id, tape_id, node_id, kind, is_repack, created_at_s)
  VALUES (drive.drive_id, tape.tape_id, drive.node_id, mount_kind, (decision->'is_repack')::boolean, get_time())
  ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION reroute_recalls(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  id int := request->>'tape_id';
  max_job_count CONSTANT int := 2000;
  -- Jobs that cannot move must not count against max_job_count, or they would hide the others in every call.
  file_ids bigint[] := ARRAY(
    WITH alternatives AS (
      SELECT file_id, position, other.tape_id
      FROM recall_jobs job, LATERAL (SELECT tape_id FROM segments WHERE file_id = job.file_id OFFSET 0) other
      WHERE job.tape_id = id AND other.tape_id <> id ORDER BY position)
    SELECT file_id FROM alternatives
    WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM (SELECT DISTINCT tape_id FROM alternatives OFFSET 0) used
                               WHERE is_readable_cost(get_read_cost(tape_id))))
          AND (SELECT bool_or(is_healthy AND tape_id = alternatives.tape_id) OR NOT bool_or(is_healthy)
               FROM tape_copies WHERE has_key(file_id, alternatives.file_id))
    LIMIT max_job_count);
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  file_ids := ARRAY(SELECT file_id FROM files WHERE file_id = ANY (file_ids) FOR UPDATE SKIP LOCKED);
  PERFORM queue_recalls(ARRAY(SELECT file_id FROM recall_jobs
                              WHERE file_id = ANY (file_ids) AND bypass_index(tape_id) = id), true);
  RETURN '{}';
END $$;

CREATE FUNCTION apply_decisions(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  stopped_ids bigint[] := select_ids(request, '$.stopped_mount_ids[*]');
  repack_ids int[] := select_ids(request, '$.repack_tape_ids[*]');
  borrowing_ids int[] := select_ids(request, '$.borrowing_tape_ids[*]');
  suffix_ids int[] := select_ids(request, '$.suffix_repack_tape_ids[*]');
  suspended_ids int[] := select_ids(request, '$.suspended_tape_ids[*]');
  expedited_ids int[] := select_ids(request, '$.expedited_tape_ids[*]');
  unblocked_ids int[] := select_ids(request, '$.unblocked_tape_ids[*]');
  overflow_id int := request->>'overflow_tape_id';
  small_count bigint := coalesce((request->>'small_request_file_count')::bigint, 0);
  window_s float8 := coalesce((request->>'popularity_window_s')::float8, 0);
  max_recall_bytes bigint := request->>'max_recall_file_bytes';
  cost jsonb;
  horizon_s float8;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  IF request->'blocked_users' <> 'null' THEN
    UPDATE scheduler_state SET blocked_users = to_text_array(request->'blocked_users');
  END IF;
  UPDATE scheduler_state SET max_recall_file_bytes = max_recall_bytes
  WHERE max_recall_file_bytes IS DISTINCT FROM max_recall_bytes;
  IF FOUND THEN PERFORM wake_subscribers('pins'); END IF;
  UPDATE scheduler_state
  SET expedited_tape_ids = expedited_ids, small_request_file_count = small_count, popularity_window_s = window_s
  WHERE (expedited_tape_ids, small_request_file_count, popularity_window_s) <> (expedited_ids, small_count, window_s);
  UPDATE scheduler_state SET unblocked_tape_ids = unblocked_ids, borrowing_tape_ids = borrowing_ids
  WHERE (unblocked_tape_ids, borrowing_tape_ids) <> (unblocked_ids, borrowing_ids);
  UPDATE scheduler_state SET overflow_tape_id = overflow_id, overflow_user = request->>'overflow_user'
  WHERE (overflow_tape_id, overflow_user) IS DISTINCT FROM (overflow_id, request->>'overflow_user');
  FOR cost IN SELECT jsonb_array_elements(request->'library_costs') LOOP
    horizon_s := coalesce((cost->'prefetch_horizon_s')::float8, 0);
    UPDATE libraries SET read_cost = (cost->'read_cost')::int, has_spare_drives = cost @> '{"has_spare_drives": true}',
                         prefetch_horizon_s = horizon_s, writes_batches = cost @> '{"writes_batches": true}'
    WHERE library_id = (cost->'library_id')::int
          AND (read_cost, has_spare_drives, prefetch_horizon_s, writes_batches)
              <> ((cost->'read_cost')::int, cost @> '{"has_spare_drives": true}', horizon_s,
                  cost @> '{"writes_batches": true}');
  END LOOP;
  UPDATE mounts SET should_stop = true
  WHERE mount_id = ANY (ARRAY(SELECT mount_id FROM mounts WHERE mount_id = ANY (stopped_ids) FOR UPDATE SKIP LOCKED));
  PERFORM start_repack(id, id = ANY (suffix_ids))
  FROM unnest(ARRAY(SELECT tape_id FROM tapes WHERE tape_id = ANY (repack_ids) FOR UPDATE SKIP LOCKED)) id;
  PERFORM suspend_repack(id)
  FROM unnest(ARRAY(SELECT tape_id FROM tapes WHERE tape_id = ANY (suspended_ids) FOR UPDATE SKIP LOCKED)) id;
  PERFORM set_stalled_pools(select_ids(request, '$.stalled_pool_ids[*]')::int[]);
  PERFORM create_mount(decision) FROM jsonb_array_elements(request->'mounts') decision;
  RETURN '{}';
END $$;
