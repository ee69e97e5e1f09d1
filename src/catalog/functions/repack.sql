-- Empties tapes and makes them scratch, and returns lost ones to use. See maintenance_operations.h.

-- With keeps_prefix, the files before the first dead byte stay. Without it, a repack of a suffix extends to the tape.
-- Precondition: the leader has admitted the repack.
CREATE FUNCTION start_repack(id int, keeps_prefix boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  keeps_prefix := keeps_prefix AND NOT (SELECT is_repack_requested FROM tapes WHERE has_key(tape_id, id));
  UPDATE tapes SET is_repacking = true, is_repack_suspended = false, prefix_delete_at_s = NULL,
                   repack_position = coalesce(CASE WHEN keeps_prefix THEN first_dead_position END, 0)
  WHERE has_key(tape_id, id) AND (NOT is_repacking OR (repack_position > 0 AND NOT keeps_prefix))
        AND NOT is_scratch AND NOT is_tape_disputed(id);
  IF FOUND THEN PERFORM start_sweep(id); END IF;
END $$;

-- Precondition: the tapes are locked. Queues their repacks for the leader's admission. A running repack of a suffix
-- extends at once, because it was admitted with the space for the whole tape.
CREATE FUNCTION request_repacks(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tapes SET is_repack_requested = true WHERE has_any_key(tape_id, tape_ids) AND NOT is_scratch;
  PERFORM start_repack(tape_id) FROM tapes WHERE has_any_key(tape_id, tape_ids) AND is_repacking;
END $$;

-- Precondition: the tape is locked. Returns a running repack to the leader's admission. The sweep drops its jobs.
CREATE FUNCTION suspend_repack(id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tapes SET is_repacking = false, is_repack_suspended = true, is_repack_requested = repack_position = 0,
                   repack_position = 0, prefix_delete_at_s = NULL
  WHERE has_key(tape_id, id) AND is_repacking AND intact_length IS NULL AND live_file_count > 0;
  IF FOUND THEN PERFORM start_sweep(id); END IF;
END $$;

-- Precondition: the files are locked. Takes lost segments off their tape, so that their space can take their rewrites.
-- If a segment's bytes are absent, its file must be on disk or have a healthy copy that can be read now. Otherwise the
-- file must be on disk, and survive the loss of one node without the segment. A copy that has been read back suffices
-- for that case once the pool has no space, because the rewrites that wait for it can fill the buffer's repack space.
-- While the pool has a scratch tape, the segments of a tape that is being emptied stay until they are replaced, as a
-- last resort for reads.
CREATE FUNCTION detach_lost_segments(tape tapes, file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  needs_replica boolean;
  detached record;
BEGIN
  IF tape.intact_length IS NULL OR tape.is_disabled OR is_tape_disputed(tape.tape_id) THEN RETURN; END IF;
  IF tape.is_repacking
     AND EXISTS (SELECT FROM tapes
                 WHERE pool_id = tape.pool_id AND is_scratch AND NOT (is_disabled OR is_retired OR is_foreign)) THEN
    RETURN;
  END IF;
  needs_replica := tape.has_salvageable_data
                   AND EXISTS (SELECT FROM tapes
                               WHERE pool_id = tape.pool_id
                                     AND NOT (is_full OR is_repacking OR is_disabled OR is_foreign));
  IF tape.has_salvageable_data AND NOT needs_replica THEN
    -- A read-back from before the loss can be years old, so it does not count.
    WITH marked AS (
      UPDATE segments SET has_requested_read_backs = true
      WHERE file_id = ANY (file_ids) AND bypass_index(tape_id) = tape.tape_id AND has_requested_read_backs IS NULL
            AND position + length > tape.intact_length
      RETURNING file_id)
    UPDATE segments SET is_read_back = NULL
    WHERE file_id = ANY (ARRAY(TABLE marked)) AND bypass_index(tape_id) <> tape.tape_id AND is_read_back;
    PERFORM request_read_backs(array_agg(file_id), array_agg(tape_id)) FROM tape_copies
    WHERE file_id = ANY (file_ids) AND is_healthy;
  END IF;
  WITH updated AS (
    UPDATE segments SET tape_id = NULL, detached_tape_id = tape_id, is_damaged = true
    WHERE file_id = ANY (file_ids) AND bypass_index(tape_id) = tape.tape_id AND position + length > tape.intact_length
          AND ((SELECT count(*) > 0 FROM located_replicas
                WHERE file_id = segments.file_id AND is_available
                      AND NOT (tape.has_salvageable_data AND needs_copy(file_id, node_id)))
               OR (NOT needs_replica AND (SELECT count(*) > 0 FROM tape_copies
                                          WHERE file_id = segments.file_id AND is_healthy
                                                AND (is_read_back OR NOT tape.has_salvageable_data)
                                                AND is_readable_cost(get_read_cost(tape_id)))))
    RETURNING file_id, position, (SELECT size FROM files WHERE file_id = segments.file_id))
  SELECT array_agg(file_id) file_ids, array_agg(tape.tape_id) tape_ids, array_agg(position) positions,
         array_agg(size) sizes, sum(size) byte_count
  INTO detached FROM updated;
  IF detached.file_ids IS NULL THEN RETURN; END IF;
  PERFORM reconcile_locked_files(detached.file_ids),
          record_dead_segments(detached.tape_ids, '{}', detached.positions, detached.sizes, get_time());
  UPDATE tapes SET detached_bytes = detached_bytes + detached.byte_count WHERE tape_id = tape.tape_id;
END $$;

CREATE FUNCTION sweep_repacks(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  service_time_s float8 := get_service_time();
  sweep repack_cursors;
  tape tapes;
  is_emptying boolean;
  page record;
  item_count int;
  swept_lost_bytes bigint;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  item_count := sweep_stalled_pools(row_limit);
  IF item_count > 0 THEN RETURN make_item_count(item_count); END IF;
  SELECT * INTO sweep FROM repack_cursors WHERE resume_at_uptime_s <= service_time_s
  ORDER BY sweep_count, start_position LIMIT 1;
  IF NOT FOUND THEN RETURN make_item_count(0); END IF;
  SELECT * INTO tape FROM tapes WHERE has_key(tape_id, sweep.tape_id);
  is_emptying := tape.is_repacking AND NOT is_tape_disputed(tape.tape_id);
  SELECT count(*) row_count, array_agg(file_id) file_ids, max(position) last_position,
         array_agg(file_id) FILTER (WHERE position >= tape.repack_position OR NOT tape.is_repacking) suffix_file_ids
  INTO page
  FROM (SELECT * FROM segments WHERE tape_id = sweep.tape_id AND position >= sweep.start_position
                                     AND ((is_emptying AND position >= tape.repack_position) OR is_damaged
                                          OR position + length > tape.intact_length OR tape.is_repack_suspended)
        ORDER BY position LIMIT row_limit) listed;
  IF tape.is_repack_suspended THEN
    PERFORM lock_files(page.file_ids);
    DELETE FROM archive_jobs job
    WHERE file_id = ANY (page.file_ids) AND bypass_index(mount_id) IS NULL
          AND (SELECT tape_id = tape.tape_id AND is_healthy AND NOT is_repacking FROM tape_copies
               WHERE file_id = job.file_id AND copy_number = job.copy_number);
  END IF;
  PERFORM reconcile_files(page.file_ids);
  PERFORM detach_lost_segments((SELECT tapes FROM tapes WHERE tape_id = sweep.tape_id), page.file_ids);
  SELECT coalesce(sum((SELECT size FROM files WHERE file_id = lost_files.file_id)), 0)
         + CASE sweep.start_position WHEN 0 THEN 0 ELSE sweep.lost_bytes END
  INTO swept_lost_bytes FROM lost_files WHERE file_id = ANY (page.suffix_file_ids);
  IF page.row_count < row_limit THEN
    UPDATE tapes SET lost_bytes = swept_lost_bytes
    WHERE has_key(tape_id, tape.tape_id) AND generation = tape.generation AND lost_bytes <> swept_lost_bytes;
  END IF;
  -- The cursor is locked last, like everywhere else. If it was restarted meanwhile, it stays as it is.
  PERFORM FROM repack_cursors WHERE tape_id = sweep.tape_id AND repack_cursors = sweep FOR UPDATE;
  IF NOT FOUND THEN
    RETURN make_item_count(1);
  ELSIF page.row_count = row_limit THEN
    UPDATE repack_cursors SET start_position = page.last_position + 1, lost_bytes = swept_lost_bytes
    WHERE tape_id = sweep.tape_id;
  ELSIF (SELECT is_repacking OR is_repack_suspended OR intact_length IS NOT NULL FROM tapes
         WHERE tape_id = sweep.tape_id)
        OR EXISTS (SELECT FROM segments WHERE tape_id = sweep.tape_id AND is_damaged) THEN
    UPDATE repack_cursors SET start_position = 0, sweep_count = sweep_count + 1,
                              resume_at_uptime_s = service_time_s + 10 * 2 ^ least(sweep_count, 8)
    WHERE tape_id = sweep.tape_id;
  ELSE
    DELETE FROM repack_cursors WHERE tape_id = sweep.tape_id;
  END IF;
  RETURN make_item_count(1 + page.row_count);
END $$;

-- An upper bound of the dead bytes before prefix_length, after which the tape must have no segment.
CREATE FUNCTION count_gap_bytes(id int, prefix_length bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT greatest(0, prefix_length - get_label_bytes() - coalesce(sum(length), 0))
          FROM segments WHERE tape_id = id);
END $$;

-- Precondition: the tape is locked and has at most a read mount. If no segment remains after its truncation limit,
-- moves its end of data back to its last live segment, and lets it take writes again. What follows is then a tail. The
-- new generation fences reports and old disks of the longer tape.
CREATE FUNCTION truncate_tape(tape tapes) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  last_segment segments := get_last_segment(tape.tape_id);
  new_end_position bigint := last_segment.position + last_segment.length;
BEGIN
  IF new_end_position <= get_truncation_limit(tape) IS NOT TRUE OR NOT agrees_with_segments(tape) THEN
    RETURN false;
  END IF;
  UPDATE tapes SET generation = generation + 1, truncated_lengths = truncated_lengths || new_end_position,
                   past_end_positions = past_end_positions || end_position,
                   end_position = new_end_position, last_file_id = last_segment.file_id, intact_length = NULL,
                   has_salvageable_data = false,
                   -- The next repack is due at once, and would only move the new files again.
                   is_full = is_retired OR (lost_bytes > 0 AND (prefix_delete_at_s IS NOT NULL OR is_repack_requested)),
                   tail_since_s = coalesce(tail_since_s, get_time())
  WHERE has_key(tape_id, tape.tape_id);
  IF tape.is_repacking THEN  -- The dead bytes and their age stay until the tail is erased.
    UPDATE tapes SET is_repacking = false, repack_position = end_position,
                     verify_position = least(verify_position, end_position)
    WHERE has_key(tape_id, tape.tape_id);
  ELSE
    UPDATE tapes SET verified_at_s = 0, verify_position = 0,
                     dead_bytes = least(dead_bytes, count_gap_bytes(tape_id, end_position))
    WHERE has_key(tape_id, tape.tape_id);
  END IF;
  RETURN true;
END $$;

-- Precondition: a mount has erased the locked tape's tail, and has recorded no segment since. If a repack left that
-- tail, only the deletes in the prefix remain to be reclaimed.
CREATE FUNCTION finish_suffix_repack(id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tapes SET (dead_bytes, oldest_delete_at_s, first_dead_position) = (
                     SELECT least(dead_bytes, count_gap_bytes(id, repack_position)), prefix_delete_at_s,
                            first_dead_position
                     WHERE first_dead_position < repack_position
                     UNION ALL SELECT 0, NULL, NULL WHERE first_dead_position < repack_position IS NOT TRUE),
                   oldest_delete_uptime_s = prefix_delete_uptime_s,
                   last_purge_uptime_s = CASE WHEN first_dead_position < repack_position THEN last_purge_uptime_s END,
                   repack_position = 0, prefix_delete_at_s = NULL, tail_since_s = NULL
  WHERE has_key(tape_id, id) AND repack_position > 0 AND NOT is_repacking;
END $$;

CREATE FUNCTION reclaim_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  disputed_ids int[] := ARRAY(SELECT tape_id FROM disputed_tapes WHERE source = '');
  tape_ids int[];
  reclaimed_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  IF disputed_ids <> '{}' THEN PERFORM restore_stale_tapes(disputed_ids); END IF;
  tape_ids := ARRAY(SELECT tape_id FROM tapes
                    WHERE is_repacking OR intact_length IS NOT NULL OR (live_file_count = 0 AND NOT is_scratch)
                          OR (is_retired AND CASE WHEN is_erased(tapes) THEN NOT is_retirement_complete
                                                  ELSE is_disabled OR NOT is_scratch END)) || disputed_ids;
  IF tape_ids = '{}' THEN RETURN make_item_count(0); END IF;
  PERFORM check_tape_agreement(tape_ids), advance_retired_tapes(tape_ids), keep_lost_prefixes(tape_ids);
  tape_ids := ARRAY(SELECT tape_id FROM tapes
                    WHERE has_any_key(tape_id, tape_ids)
                          AND CASE WHEN live_file_count = 0 THEN is_repacking OR NOT is_scratch
                                   WHEN get_truncation_limit(tapes) > 0 AND NOT is_disabled
                                   THEN (get_last_segment(tape_id)).position < get_truncation_limit(tapes) END
                    FOR UPDATE SKIP LOCKED);
  -- Recalls of a prefix can keep a tape mounted for ever. They continue, because a truncation moves no data. The
  -- mount of a lost tape may still report a shorter prefix, which a new generation would fence.
  tape_ids := ARRAY(SELECT tape_id FROM tapes
                    WHERE has_any_key(tape_id, tape_ids) AND NOT is_tape_disputed(tape_id)
                          AND (SELECT kind = 'read' AND live_file_count > 0 AND intact_length IS NULL FROM mounts
                               WHERE tape_id = tapes.tape_id) IS NOT FALSE);
  -- The dead bytes and their age stay until the relabel is recorded.
  UPDATE tapes SET generation = generation + 1, past_end_positions = past_end_positions || end_position,
                   truncated_lengths = '{}', end_position = 0, last_file_id = NULL, is_scratch = true,
                   is_full = is_retired, is_repack_requested = false, is_repack_suspended = false, lost_bytes = 0,
                   max_file_bytes = 0,
                   is_repacking = false, intact_length = NULL, has_salvageable_data = false, verify_position = 0,
                   first_dead_position = NULL, repack_position = 0, prefix_delete_at_s = NULL
  WHERE has_any_key(tape_id, tape_ids) AND live_file_count = 0 AND agrees_with_segments(tapes);
  GET DIAGNOSTICS reclaimed_count = ROW_COUNT;
  RETURN make_item_count(reclaimed_count + (SELECT count(*) FILTER (WHERE truncate_tape(tapes)) FROM tapes
                                            WHERE has_any_key(tape_id, tape_ids) AND live_file_count > 0));
END $$;
