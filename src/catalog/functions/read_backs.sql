-- A copy that looks healthy can be silently corrupt. So before a file's number of copies falls, a verify mount reads
-- those that remain. A failure is reported like that of any read, and the copy is rewritten.

-- Precondition: the files are locked. Requests the read-back of their copies on tape_ids, a parallel array.
CREATE FUNCTION request_read_backs(file_ids bigint[], tape_ids int[]) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  WITH requested AS (
    UPDATE segments SET is_read_back = false FROM unnest(file_ids, tape_ids) copy (id, copy_tape_id)
    WHERE has_key(file_id, id) AND bypass_index(tape_id) = copy_tape_id AND is_read_back IS NULL RETURNING tape_id)
  INSERT INTO changed_tapes SELECT DISTINCT tape_id FROM requested;
END $$;

-- Precondition: the tape is locked, and its mount has read the segments at `positions`. Waiting for a file would
-- invert the lock order, so a locked one is read again.
CREATE FUNCTION confirm_read_backs(id int, positions bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE file_ids bigint[];
BEGIN
  IF cardinality(positions) > 0 IS NOT TRUE THEN RETURN; END IF;
  file_ids := ARRAY(SELECT file_id FROM segments
                    WHERE tape_id = id AND position = ANY (positions) AND NOT is_read_back);
  file_ids := ARRAY(SELECT file_id FROM files WHERE file_id = ANY (file_ids) FOR UPDATE SKIP LOCKED);
  UPDATE segments SET is_read_back = true WHERE has_any_key(file_id, file_ids) AND bypass_index(tape_id) = id;
  PERFORM queue_copied_files(file_ids), resume_salvage_sweeps();
END $$;
