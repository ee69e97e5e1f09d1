-- R10 for R7: a cartridge that is ahead of its row in `tapes` means an older catalog, or else one stale page. A copy of
-- each end of data in tape_ends tells them apart, and restores the row.

CREATE FUNCTION record_tape_end() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tape_ends SET generation = NEW.generation, end_position = NEW.end_position, last_file_id = NEW.last_file_id,
                       truncated_lengths = NEW.truncated_lengths, past_end_positions = NEW.past_end_positions
  WHERE has_key(tape_id, NEW.tape_id);
  IF FOUND THEN RETURN NULL; END IF;
  INSERT INTO tape_ends VALUES (NEW.tape_id, NEW.generation, NEW.end_position, NEW.last_file_id, NEW.truncated_lengths,
                                NEW.past_end_positions);
  RETURN NULL;
END $$;
CREATE TRIGGER on_end_change AFTER INSERT OR UPDATE OF generation, end_position ON tapes FOR EACH ROW
  EXECUTE FUNCTION record_tape_end();

-- Returns the second record if it is ahead of `tape`, and otherwise null. One that only a hint bit keeps visible does
-- not count, because the segments of its transaction can be hidden.
CREATE FUNCTION find_later_end(tape tapes) RETURNS tape_ends LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT tape_ends FROM tape_ends
          WHERE has_key(tape_id, tape.tape_id)
                AND CASE WHEN (generation, end_position) > (tape.generation, tape.end_position)
                         THEN NOT is_commit_hidden(xmin) END
          ORDER BY generation DESC, end_position DESC LIMIT 1);
END $$;

-- True if a stale page of `tapes`, or damage to pg_xact, hides a later end of data than that of `tape`.
CREATE FUNCTION is_tape_stale(tape tapes) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT bool_or((generation, end_position) > (tape.generation, tape.end_position)
                                  OR is_commit_hidden(xmax))
                   FROM tape_ends WHERE has_key(tape_id, tape.tape_id)), has_hidden_commits());
END $$;

-- Precondition: the tape is locked, and its row is on a stale page, so its segments and second record are intact.
-- Restores the row from them. Its dead bytes and their age are lost, so a repack then empties the tape.
CREATE FUNCTION restore_tape(tape tapes) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  later_end tape_ends := find_later_end(tape);
  total record;
BEGIN
  SELECT count(*) file_count, coalesce(sum(size), 0) byte_count, max(size) max_size,
         (SELECT coalesce(sum((SELECT size FROM files WHERE has_key(file_id, segments.file_id))), 0) FROM segments
          WHERE is_damaged AND detached_tape_id = tape.tape_id) detached_byte_count
  INTO total FROM (SELECT (SELECT size FROM files WHERE has_key(file_id, segments.file_id)) FROM segments
                   WHERE has_key(tape_id, tape.tape_id)) live;
  IF later_end.tape_id IS NOT NULL THEN
    UPDATE tapes SET generation = later_end.generation, end_position = later_end.end_position,
                     last_file_id = later_end.last_file_id, truncated_lengths = later_end.truncated_lengths,
                     past_end_positions = later_end.past_end_positions,
                     intact_length = CASE WHEN generation = later_end.generation THEN intact_length END
    WHERE has_key(tape_id, tape.tape_id);
  ELSIF (tape.live_file_count, tape.detached_bytes) = (total.file_count, total.detached_byte_count) THEN
    RETURN;
  END IF;
  UPDATE tapes SET live_file_count = total.file_count, live_bytes = total.byte_count,
                   detached_bytes = total.detached_byte_count, dead_bytes = count_gap_bytes(tape_id, end_position),
                   max_file_bytes = greatest(max_file_bytes, total.max_size),
                   is_scratch = is_scratch AND total.file_count = 0,
                   is_full = true, is_repacking = true, first_dead_position = 0, repack_position = 0,
                   prefix_delete_at_s = NULL, verify_position = 0, tail_since_s = coalesce(tail_since_s, get_time()),
                   oldest_delete_at_s = coalesce(oldest_delete_at_s, get_time())
  WHERE has_key(tape_id, tape.tape_id);
  PERFORM start_sweep(tape.tape_id);
  RAISE LOG 'restored the stale row of tape %', tape.name;  -- A warning would mean that the commit is in doubt (R1).
END $$;

-- Restores all rows on each page that has a row of tape_ids behind its second record. The others can lack deletes.
CREATE FUNCTION restore_stale_tapes(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  blocks float8[] := ARRAY(SELECT (ctid::text::point)[0] FROM tapes
                           WHERE tape_id = ANY (tape_ids) AND (find_later_end(tapes)).tape_id IS NOT NULL);
BEGIN
  IF blocks = '{}' OR has_hidden_commits() THEN RETURN; END IF;
  tape_ids := ARRAY(SELECT tape_id FROM tapes WHERE (ctid::text::point)[0] = ANY (blocks));
  PERFORM lock_tapes(tape_ids);
  PERFORM restore_tape(tapes) FROM tapes WHERE tape_id = ANY (tape_ids);
END $$;
