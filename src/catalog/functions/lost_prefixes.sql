-- A repack cannot move a lost file, and must not erase it, because a later read can succeed. A write discards all that
-- follows it, so only the dead bytes after the last lost file can be reclaimed.

-- True if a damaged segment of a lost file ends at the tape's end of data, so that its trailer can be unreadable.
CREATE FUNCTION is_last_file_lost(id int, end_position bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE segment segments := get_last_segment(id);
BEGIN
  IF (segment.is_damaged AND segment.position + segment.length = end_position) IS NOT TRUE THEN RETURN false; END IF;
  RETURN have_all_copies_failed(segment.file_id);
END $$;

-- Narrows each repack that has only lost files left to the suffix after them, so that the tape is truncated there. That
-- also applies if only an earlier tail follows them, because a repacking tape is not erased.
CREATE FUNCTION keep_lost_prefixes(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tape tapes;
  prefix_length bigint;
BEGIN
  FOR tape IN SELECT * FROM tapes
              WHERE has_any_key(tape_id, tape_ids) AND is_repacking AND lost_bytes > 0 AND intact_length IS NULL
                    AND live_bytes - repack_position <= lost_bytes AND NOT is_disabled
                    AND (tail_since_s IS NOT NULL
                         OR (SELECT position + length FROM get_last_segment(tapes.tape_id)) < end_position)
              FOR UPDATE SKIP LOCKED LOOP
    prefix_length := (SELECT position + length FROM get_last_segment(tape.tape_id)
                      WHERE position >= tape.repack_position AND have_all_copies_failed(file_id));
    CONTINUE WHEN prefix_length IS NULL OR is_tape_disputed(tape.tape_id);
    UPDATE tapes SET repack_position = prefix_length,
                     prefix_delete_at_s = CASE WHEN first_dead_position < prefix_length THEN oldest_delete_at_s END
    WHERE has_key(tape_id, tape.tape_id);
  END LOOP;
END $$;
