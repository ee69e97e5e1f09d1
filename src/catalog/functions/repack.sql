-- Empties tapes, and makes them scratch. See maintenance_operations.h.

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
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  SELECT * INTO sweep FROM repack_cursors WHERE resume_at_uptime_s <= uptime_s ORDER BY sweep_count, start_position LIMIT 1;
  IF NOT FOUND THEN RETURN make_item_count(0); END IF;
  is_repacking := (SELECT tapes.is_repacking FROM tapes WHERE tape_id = sweep.tape_id);
  SELECT count(*) row_count, array_agg(file_id) file_ids, max(position) last_position INTO page
  FROM (SELECT * FROM segments WHERE tape_id = sweep.tape_id AND position >= sweep.start_position AND (is_repacking OR is_damaged)
        ORDER BY position LIMIT row_limit) listed;
  PERFORM reconcile_files(page.file_ids);
  PERFORM detach_lost_segments((SELECT tapes FROM tapes WHERE tape_id = sweep.tape_id), page.file_ids);
  -- The cursor is locked last, like everywhere else. If it was restarted meanwhile, it stays as it is.
  PERFORM FROM repack_cursors WHERE tape_id = sweep.tape_id AND repack_cursors = sweep FOR UPDATE;
  IF NOT FOUND THEN
    RETURN make_item_count(1);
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
  RETURN make_item_count(1 + page.row_count);
END $$;

CREATE FUNCTION reclaim_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  tape_ids int[];
  reclaimed_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  tape_ids := ARRAY(SELECT tape_id FROM tapes WHERE live_file_count = 0 AND (is_repacking OR NOT is_scratch) FOR UPDATE SKIP LOCKED);
  -- The dead bytes and their age stay until the relabel is recorded.
  UPDATE tapes SET generation = generation + 1, end_position = 0, last_file_id = NULL, is_scratch = true, is_full = false,
                   is_repacking = false, intact_length = NULL, has_salvageable_data = false
  WHERE tape_id = ANY (tape_ids) AND (SELECT true FROM mounts WHERE tape_id = tapes.tape_id) IS NULL
        AND (SELECT true FROM segments WHERE tape_id = tapes.tape_id LIMIT 1) IS NULL;
  GET DIAGNOSTICS reclaimed_count = ROW_COUNT;
  RETURN make_item_count(reclaimed_count);
END $$;
