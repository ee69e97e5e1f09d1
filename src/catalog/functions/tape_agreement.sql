-- R10: a tape is overwritten, truncated or reused only while its row agrees with its segments and with tape_ends. The
-- drive then compares the row with the cartridge memory, which also shows a transaction that all three have lost.

CREATE FUNCTION get_last_segment(id int) RETURNS segments LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
BEGIN
  RETURN (SELECT segments FROM segments WHERE has_key(tape_id, id) ORDER BY position DESC LIMIT 1);
END $$;

-- The position after which a loss or a repack discards the tape's data, or null.
CREATE FUNCTION get_truncation_limit(tape tapes) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN CASE WHEN (tape).is_repacking THEN (tape).repack_position ELSE (tape).intact_length END;

CREATE FUNCTION agrees_with_segments(tape tapes) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE last_end_position bigint := (SELECT position + length FROM get_last_segment(tape.tape_id));
BEGIN
  IF is_tape_stale(tape) THEN RETURN false; END IF;
  IF last_end_position IS NULL THEN RETURN tape.live_file_count = 0; END IF;
  IF last_end_position > tape.end_position THEN RETURN false; END IF;
  -- A truncation discards all that follows the last segment, so none may be missing.
  IF last_end_position <= get_truncation_limit(tape) THEN
    RETURN tape.live_file_count = (SELECT count(DISTINCT file_id) FROM segments WHERE has_key(tape_id, tape.tape_id));
  END IF;
  RETURN tape.live_file_count > 0;
END $$;

-- Disputes the tapes whose rows disagree with their segments, and ends such a dispute of the others.
CREATE FUNCTION check_tape_agreement(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  disagreeing_ids int[] := ARRAY(SELECT tape_id FROM tapes
                                 WHERE tape_id = ANY (tape_ids) AND NOT agrees_with_segments(tapes));
BEGIN
  DELETE FROM disputed_tapes
  WHERE source = '' AND bypass_index(tape_id) = ANY (tape_ids) AND tape_id <> ALL (disagreeing_ids);
  INSERT INTO disputed_tapes SELECT unnest(disagreeing_ids), 0, '' ON CONFLICT DO NOTHING;
END $$;

-- See CheckTapeRecords in tape_operations.h.
CREATE FUNCTION check_tape_records(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE id int := request->>'tape_id';
BEGIN
  PERFORM check_tape_agreement(ARRAY[id]);
  RETURN coalesce((SELECT jsonb_build_object('tape', tapes, 'is_stale', is_tape_stale(tapes) OR has_hidden_commits())
                   FROM tapes WHERE has_key(tape_id, id) LIMIT 1),
                  make_error('not_found', format('tape %s has no row', id)));
END $$;
