-- Files and tapes whose records cannot be trusted, so that nothing of them is destroyed. See set_disputes.

-- Each returns one row. The planner inlines them in a FROM clause.
CREATE FUNCTION select_file_dispute(id bigint) RETURNS TABLE (is_disputed boolean) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT (SELECT true FROM disputed_files WHERE file_id = id LIMIT 1) IS NOT NULL;
END;

CREATE FUNCTION select_tape_dispute(id int) RETURNS TABLE (is_disputed boolean) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT (SELECT true FROM disputed_tapes WHERE tape_id = id LIMIT 1) IS NOT NULL;
END;

CREATE FUNCTION is_file_disputed(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT is_disputed FROM select_file_dispute(id));
END $$;

-- Also true if the tape holds a disputed file.
CREATE FUNCTION is_tape_disputed(id int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT is_disputed FROM select_tape_dispute(id));
END $$;

-- The disputed ones among file_ids.
CREATE FUNCTION list_disputed_files(file_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT file_id FROM disputed_files WHERE file_id = ANY (file_ids));
END $$;

CREATE FUNCTION record_dispute_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO changed_tapes SELECT DISTINCT tape_id FROM changed_rows;
  RETURN NULL;
END $$;
CREATE TRIGGER on_insert AFTER INSERT ON disputed_tapes REFERENCING NEW TABLE changed_rows
  EXECUTE FUNCTION record_dispute_change();
CREATE TRIGGER on_delete AFTER DELETE ON disputed_tapes REFERENCING OLD TABLE changed_rows
  EXECUTE FUNCTION record_dispute_change();

-- Replaces the `file_ids` and `tape_ids` that `source` disputes (R10); the ids need no rows. A disputed file is not
-- purged, and none of its replicas is evicted or unlinked. A tape that is disputed, or holds a disputed file, is read
-- but not written, erased, repacked or reclaimed. The status has an alarm for each source.
CREATE FUNCTION set_disputes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  member_name text := request->>'source';
  file_ids bigint[] := select_ids(request, '$.file_ids[*] ? (@ > 0)');
  tape_ids int[] := select_ids(request, '$.tape_ids[*] ? (@ > 0)');
BEGIN
  IF member_name <> '' IS NOT TRUE THEN RETURN make_error('invalid_argument', 'source must name a member'); END IF;
  LOCK disputed_files IN SHARE ROW EXCLUSIVE MODE;  -- Serializes the calls, and blocks no reader.
  DELETE FROM disputed_files WHERE source = member_name AND file_id NOT IN (SELECT unnest(file_ids));
  INSERT INTO disputed_files SELECT unnest(file_ids), member_name ON CONFLICT DO NOTHING;
  -- A tape stays disputed with its file even if a job that was already queued has replaced the segment since.
  DELETE FROM disputed_tapes
  WHERE source = member_name AND CASE file_id WHEN 0 THEN tape_id NOT IN (SELECT unnest(tape_ids))
                                              ELSE file_id NOT IN (SELECT unnest(file_ids)) END;
  INSERT INTO disputed_tapes
  SELECT unnest(tape_ids), 0, member_name
  UNION ALL SELECT coalesce(tape_id, detached_tape_id), file_id, member_name FROM segments
            WHERE file_id = ANY (file_ids)
  ON CONFLICT DO NOTHING;
  RETURN '{}';
END $$;

CREATE VIEW dispute_alarms (source, message) AS
SELECT source, format('catalog members disagree about %s files and %s tapes, which are kept as they are',
                      count(file_id), count(DISTINCT tape_id))
FROM (SELECT source, file_id, NULL::int tape_id FROM disputed_files
      UNION ALL SELECT source, NULL, tape_id FROM disputed_tapes WHERE source <> '') disputes
GROUP BY source
UNION ALL
SELECT 'cluster', format('the catalog is damaged: the row of tape %s disagrees with its segments, so it is only read',
                         (SELECT name FROM tapes WHERE tape_id = disputed_tapes.tape_id))
FROM disputed_tapes WHERE source = '';
