-- See maintenance_operations.h.

CREATE FUNCTION purge_files(file_ids bigint[], deleted_at_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE dead record;
BEGIN
  PERFORM lock_files(file_ids);
  DELETE FROM recall_jobs WHERE file_id = ANY (file_ids);
  PERFORM fail_stage_files(file_ids, 'the file does not exist: it was deleted'), notify_replicas(file_ids);
  DELETE FROM replicas WHERE file_id = ANY (file_ids);
  WITH removed AS (DELETE FROM segments WHERE file_id = ANY (file_ids) RETURNING file_id, tape_id, detached_tape_id)
  SELECT array_agg(tape_id) tape_ids, array_agg(detached_tape_id) detached_tape_ids,
         array_agg((SELECT size FROM files WHERE file_id = removed.file_id)) sizes INTO dead FROM removed;
  DELETE FROM files WHERE file_id = ANY (file_ids);
  PERFORM record_dead_segments(dead.tape_ids, dead.detached_tape_ids, dead.sizes, deleted_at_s);
  DELETE FROM archive_jobs WHERE file_id = ANY (file_ids);
END $$;

-- Detaches one page of a deleted directory's children. The rest goes to the back of the queue, behind that page.
CREATE FUNCTION purge_directory(task purge_queue, row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  child_ids bigint[];
  last_name text;
BEGIN
  SELECT coalesce(array_agg(entry_id), '{}'), max(name) INTO child_ids, last_name
  FROM (SELECT entry_id, name FROM entries WHERE parent_id = task.directory_id AND name > task.after_name
        ORDER BY name LIMIT row_limit) page;
  DELETE FROM entries WHERE entry_id = ANY (child_ids);
  PERFORM queue_purge(ARRAY(SELECT id FROM unnest(child_ids) id WHERE is_file_id(id)), task.deleted_at_s);
  INSERT INTO purge_queue (deleted_at_s, directory_id, after_name)
  SELECT task.deleted_at_s, id, '' FROM unnest(child_ids) id WHERE NOT is_file_id(id)
  UNION ALL SELECT task.deleted_at_s, task.directory_id, last_name WHERE cardinality(child_ids) = row_limit;
  RETURN cardinality(child_ids);
END $$;

-- The age of the next delete in the queue, or zero.
CREATE FUNCTION get_purge_lag() RETURNS float8 LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN greatest(get_time() - (SELECT deleted_at_s FROM purge_queue ORDER BY purge_id LIMIT 1), 0);
END $$;

CREATE FUNCTION purge_deleted(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  task purge_queue;
  file_ids bigint[] := '{}';
  deleted_at_s float8;
  item_count int := 0;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  IF get_purge_lag() < (request->>'min_lag_s')::float8 THEN RETURN count_items(0); END IF;
  -- The long lists of delete_files go first, for up to a minute.
  IF get_purge_lag() < 60 AND NOT pg_try_advisory_xact_lock_shared(4, 0) THEN RETURN count_items(0); END IF;
  WHILE item_count < row_limit LOOP
    DELETE FROM purge_queue WHERE purge_id = (SELECT purge_id FROM purge_queue ORDER BY purge_id LIMIT 1 FOR UPDATE SKIP LOCKED)
    RETURNING * INTO task;
    EXIT WHEN NOT FOUND;
    IF task.directory_id IS NOT NULL THEN
      item_count := item_count + 1 + purge_directory(task, 4 * row_limit);
    ELSE
      file_ids := file_ids || task.file_ids;
      deleted_at_s := least(deleted_at_s, task.deleted_at_s);
      item_count := item_count + cardinality(task.file_ids);
    END IF;
  END LOOP;
  IF file_ids <> '{}' THEN PERFORM purge_files(file_ids, deleted_at_s); END IF;
  RETURN count_items(item_count);
END $$;

CREATE FUNCTION sweep_repairs(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  sweep repair_cursors;
  file_ids bigint[];
  last_replica_id bigint;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  SELECT * INTO sweep FROM repair_cursors ORDER BY random() LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN count_items(0); END IF;
  SELECT array_agg(file_id), max(replica_id) INTO file_ids, last_replica_id
  FROM (SELECT * FROM replicas WHERE node_id = sweep.node_id AND replica_id > sweep.after_replica_id
        ORDER BY replica_id LIMIT (request->>'limit')::int) page;
  IF file_ids IS NULL THEN
    DELETE FROM repair_cursors WHERE node_id = sweep.node_id;
  ELSE
    PERFORM reconcile_files(file_ids);
    UPDATE repair_cursors SET after_replica_id = last_replica_id WHERE node_id = sweep.node_id;
  END IF;
  RETURN count_items(1 + coalesce(cardinality(file_ids), 0));
END $$;

-- The lock on the node's row keeps it from registering during a step.
CREATE FUNCTION purge_removed_nodes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  node int;
  file_ids bigint[];
  notice_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  FOREACH node IN ARRAY ARRAY(SELECT node_id FROM nodes WHERE is_removed FOR SHARE) LOOP
    file_ids := lock_files(ARRAY(SELECT file_id FROM replicas WHERE node_id = node LIMIT row_limit));
    DELETE FROM replicas WHERE file_id = ANY (file_ids) AND node_id + 0 = node;
    PERFORM reconcile_files(file_ids);
    DELETE FROM replica_notices WHERE ctid = ANY (ARRAY(SELECT ctid FROM replica_notices WHERE node_id = node LIMIT 10 * row_limit));
    GET DIAGNOSTICS notice_count = ROW_COUNT;
    IF notice_count + cardinality(file_ids) > 0 THEN RETURN count_items(notice_count + cardinality(file_ids)); END IF;
  END LOOP;
  RETURN count_items(0);
END $$;

-- Precondition: the files are locked. A lost segment normally stays on its tape until it is replaced, as a last resort
-- for reads. A pool with no scratch tape may have no space for the replacement, so there it is detached to free the
-- tape. If the segment's bytes are absent, its file must be on disk or have a healthy copy that can be read now.
-- Otherwise the file must be on disk, and survive the loss of one node without the segment.
CREATE FUNCTION detach_lost_segments(tape tapes, file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE detached record;
BEGIN
  IF tape.intact_length IS NULL OR tape.is_disabled THEN RETURN; END IF;
  IF EXISTS (SELECT FROM tapes WHERE pool_id = tape.pool_id AND is_scratch AND NOT is_disabled) THEN RETURN; END IF;
  WITH updated AS (
    UPDATE segments SET tape_id = NULL, detached_tape_id = tape_id, is_damaged = true
    WHERE file_id = ANY (file_ids) AND tape_id + 0 = tape.tape_id AND position + length > tape.intact_length
          AND ((SELECT count(*) > 0 FROM located_replicas
                WHERE file_id = segments.file_id AND is_available AND NOT (tape.has_salvageable_data AND needs_copy(file_id, node_id)))
               OR (NOT tape.has_salvageable_data AND (SELECT count(*) > 0 FROM tape_copies
                                                      WHERE file_id = segments.file_id AND is_healthy AND get_read_cost(tape_id) < 900)))
    RETURNING file_id, (SELECT size FROM files WHERE file_id = segments.file_id))
  SELECT array_agg(file_id) file_ids, array_agg(tape.tape_id) tape_ids, array_agg(size) sizes, sum(size) byte_count
  INTO detached FROM updated;
  IF detached.file_ids IS NULL THEN RETURN; END IF;
  PERFORM reconcile_locked_files(detached.file_ids), record_dead_segments(detached.tape_ids, '{}', detached.sizes, get_time());
  UPDATE tapes SET detached_bytes = detached_bytes + detached.byte_count WHERE tape_id = tape.tape_id;
END $$;

CREATE FUNCTION sweep_repacks(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  uptime_s float8 := get_uptime();
  sweep repack_cursors;
  is_repacking boolean;
  page record;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  SELECT * INTO sweep FROM repack_cursors WHERE resume_at_uptime_s <= uptime_s ORDER BY sweep_count, start_position LIMIT 1;
  IF NOT FOUND THEN RETURN count_items(0); END IF;
  is_repacking := (SELECT tapes.is_repacking FROM tapes WHERE tape_id = sweep.tape_id);
  SELECT count(*) row_count, array_agg(file_id) file_ids, max(position) last_position INTO page
  FROM (SELECT * FROM segments WHERE tape_id = sweep.tape_id AND position >= sweep.start_position AND (is_repacking OR is_damaged)
        ORDER BY position LIMIT row_limit) listed;
  PERFORM reconcile_files(page.file_ids);
  PERFORM detach_lost_segments((SELECT tapes FROM tapes WHERE tape_id = sweep.tape_id), page.file_ids);
  -- The cursor is locked last, like everywhere else. If it was restarted meanwhile, it stays as it is.
  PERFORM FROM repack_cursors WHERE tape_id = sweep.tape_id AND repack_cursors = sweep FOR UPDATE;
  IF NOT FOUND THEN
    RETURN count_items(1);
  ELSIF page.row_count = row_limit THEN
    UPDATE repack_cursors SET start_position = page.last_position + 1 WHERE tape_id = sweep.tape_id;
  ELSIF (SELECT tapes.is_repacking FROM tapes WHERE tape_id = sweep.tape_id)
        OR EXISTS (SELECT FROM segments WHERE tape_id = sweep.tape_id AND is_damaged) THEN
    UPDATE repack_cursors SET start_position = 0, sweep_count = sweep_count + 1,
                              resume_at_uptime_s = uptime_s + 10 * 2 ^ least(sweep_count, 8)
    WHERE tape_id = sweep.tape_id;
  ELSE
    DELETE FROM repack_cursors WHERE tape_id = sweep.tape_id;
  END IF;
  RETURN count_items(1 + page.row_count);
END $$;

CREATE FUNCTION reclaim_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  tape_ids int[];
  reclaimed_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  tape_ids := ARRAY(SELECT tape_id FROM tapes WHERE live_file_count = 0 AND (is_repacking OR NOT is_scratch) FOR UPDATE SKIP LOCKED);
  -- The dead bytes and their age stay until the relabel is recorded.
  UPDATE tapes SET generation = generation + 1, end_position = 0, last_file_id = NULL, is_scratch = true, is_full = false,
                   is_repacking = false, intact_length = NULL, has_salvageable_data = false
  WHERE tape_id = ANY (tape_ids) AND (SELECT true FROM mounts WHERE tape_id = tapes.tape_id) IS NULL
        AND (SELECT true FROM segments WHERE tape_id = tapes.tape_id LIMIT 1) IS NULL;
  GET DIAGNOSTICS reclaimed_count = ROW_COUNT;
  RETURN count_items(reclaimed_count);
END $$;

CREATE FUNCTION expire_pins(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  now_s float8 := get_uptime();
  file_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  file_ids := lock_files(ARRAY(SELECT file_id FROM stage_files WHERE pin_expires_at_s <= now_s LIMIT (request->>'limit')::int));
  UPDATE stage_files SET file_id = NULL, pin_expires_at_s = NULL WHERE file_id = ANY (file_ids) AND coalesce(pin_expires_at_s <= now_s, false);
  PERFORM finish_pins(file_ids);
  RETURN count_items(cardinality(file_ids));
END $$;

CREATE FUNCTION resume_deferred(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  now_s float8 := get_time();
  resumed_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  UPDATE archive_jobs SET retry_at_s = NULL
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM archive_jobs WHERE retry_at_s < now_s
                          LIMIT (request->>'limit')::int FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS resumed_count = ROW_COUNT;
  RETURN count_items(resumed_count);
END $$;

-- Repairs the timers after a backward clock step. No job is deferred for over a minute. The creation times of jobs are
-- too many to rewrite; see ClusterState::get_age_s.
CREATE FUNCTION lower_future_times(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  now_s float8 := get_time();
  tape_count int;
  job_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  UPDATE tapes SET oldest_delete_at_s = CASE WHEN oldest_delete_at_s > now_s THEN now_s ELSE oldest_delete_at_s END,
                   tail_since_s = CASE WHEN tail_since_s > now_s THEN now_s ELSE tail_since_s END,
                   verified_at_s = least(verified_at_s, now_s),
                   retry_at_s = CASE WHEN failed_at_s > now_s + 1 THEN NULL ELSE retry_at_s END,
                   failed_at_s = CASE WHEN failed_at_s > now_s + 1 THEN NULL ELSE failed_at_s END
  WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM tapes
                             WHERE tape_id > 0 AND greatest(oldest_delete_at_s, tail_since_s, verified_at_s, failed_at_s) > now_s + 1
                             LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS tape_count = ROW_COUNT;
  UPDATE archive_jobs SET retry_at_s = NULL
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM archive_jobs WHERE retry_at_s > now_s + 61 LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS job_count = ROW_COUNT;
  RETURN count_items(tape_count + job_count);
END $$;

CREATE FUNCTION expire_records(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  now_uptime_s float8 := get_uptime();
  client_key_cutoff_s float8 := now_uptime_s - (request->'idempotency_key_lifetime_s')::float8;
  retry_cutoff_s float8 := now_uptime_s - 600;
  stage_cutoff_s float8 := get_time() - (request->'stage_request_lifetime_s')::float8;
  item_count int;
  id uuid;
BEGIN
  IF NOT lock_term(request) THEN RETURN fail_fenced('term'); END IF;
  DELETE FROM request_outcomes WHERE request_key = ANY (
    ARRAY(SELECT request_key FROM request_outcomes WHERE is_client_key AND uptime_s < client_key_cutoff_s LIMIT row_limit)
    || ARRAY(SELECT request_key FROM request_outcomes WHERE NOT is_client_key AND uptime_s < retry_cutoff_s LIMIT row_limit));
  GET DIAGNOSTICS item_count = ROW_COUNT;
  DELETE FROM delete_log WHERE log_id = ANY (ARRAY(SELECT log_id FROM delete_log ORDER BY log_id LIMIT row_limit))
                               AND deleted_at_s < get_time() - (request->'delete_log_lifetime_s')::float8;
  DELETE FROM uploads WHERE is_aborted AND uptime_s < retry_cutoff_s;
  PERFORM abort_uploads(ARRAY(SELECT file_id FROM uploads WHERE NOT is_aborted AND uptime_s < now_uptime_s - 86400));
  FOR id IN SELECT request_id FROM stage_requests WHERE checked_at_s < stage_cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED LOOP
    IF EXISTS (SELECT FROM stage_files WHERE request_id = id AND coalesce(file_id, 0) <> 0) THEN
      UPDATE stage_requests SET checked_at_s = get_time() WHERE request_id = id;
    ELSE
      item_count := item_count + remove_stage_files(id, row_limit);
    END IF;
    EXIT WHEN item_count >= row_limit;
  END LOOP;
  RETURN count_items(item_count);
END $$;
