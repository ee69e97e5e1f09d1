-- Maintains lost_files, so that the status counts every lost file without reading the others. A file is lost through
-- its last replica, a read failure or the sweep of a lost tape, and each of these ends in reconcile_locked_files.
-- The table also has the files whose copies fail with I/O errors, although their locality is 'unavailable'.

-- Precondition: the files are locked. Adds those that are lost, and removes the others.
CREATE FUNCTION record_lost_files(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lost_ids bigint[] := ARRAY(SELECT id FROM unnest(file_ids) id WHERE have_all_copies_failed(id));
BEGIN
  DELETE FROM lost_files WHERE file_id = ANY (file_ids) AND file_id NOT IN (SELECT unnest(lost_ids));
  INSERT INTO lost_files SELECT unnest(lost_ids), get_time() ON CONFLICT DO NOTHING;
END $$;

-- A loss ends with a replica that returns, with a copy that a mount had already read, or with the purge.
CREATE FUNCTION recheck_lost_files() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  file_ids bigint[] := ARRAY(SELECT file_id FROM lost_files
                             WHERE file_id = ANY (ARRAY(SELECT file_id FROM changed_rows)));
BEGIN
  IF file_ids <> '{}' THEN PERFORM record_lost_files(file_ids); END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER on_recovery AFTER INSERT ON replicas REFERENCING NEW TABLE changed_rows
  EXECUTE FUNCTION recheck_lost_files();
CREATE TRIGGER on_recovery AFTER INSERT ON segments REFERENCING NEW TABLE changed_rows
  EXECUTE FUNCTION recheck_lost_files();
CREATE TRIGGER on_purge AFTER DELETE ON files REFERENCING OLD TABLE changed_rows
  EXECUTE FUNCTION recheck_lost_files();

-- See ListLostFiles in admin_operations.h.
CREATE FUNCTION list_lost_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE after_id bigint := coalesce((request->>'after_file_id')::bigint, 0);
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('file_id', file_id, 'detected_at_s', detected_at_s, 'path', path,
                              'locality', get_locality(file_id),
                              'size', (SELECT size FROM files WHERE file_id = lost.file_id))
    FROM (SELECT *, get_path(file_id) path FROM lost_files WHERE file_id > after_id ORDER BY file_id OFFSET 0) lost
    WHERE path IS NOT NULL ORDER BY file_id LIMIT (request->>'limit')::int));
END $$;
