-- The read-only operations of admin_operations.h.

-- request->'reports' has the drives' latest statuses, by drive id.
CREATE FUNCTION list_drives(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE reports jsonb := request->'reports';
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object(
      'name', name, 'library', library_name, 'node', node_name, 'state', state,
      'activity', CASE WHEN NOT is_alive THEN NULL
                       WHEN (report->'sequence_number')::bigint > sequence_number THEN report->>'activity'
                       ELSE activity END,
      'tape', (SELECT name FROM tapes
               WHERE tape_id = coalesce(mount.tape_id, CASE WHEN drive.is_alive THEN drive.loaded_tape_id END)),
      'mount_id', mount.mount_id, 'mount_kind', mount.kind)
    FROM (SELECT *, (SELECT name FROM libraries WHERE library_id = drive_states.library_id) library_name
          FROM drive_states) drive
         LEFT JOIN LATERAL (SELECT * FROM mounts WHERE drive_id = drive.drive_id OFFSET 0) mount ON true,
         jsonb_extract_path(reports, drive.drive_id::text) report
    ORDER BY library_name, node_name, drive.drive_id));
END $$;

CREATE FUNCTION describe_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  library int := (SELECT library_id FROM libraries WHERE name = request->>'library');
  pool int := (SELECT pool_id FROM pools WHERE name = request->>'pool');
  after_id int := coalesce((request->>'after_tape_id')::int, 0);
BEGIN
  RETURN coalesce(
    check_tape_names(names),
    check_names('library', array_remove(ARRAY[request->>'library'], ''), ARRAY(SELECT name FROM libraries)),
    check_names('pool', array_remove(ARRAY[request->>'pool'], ''), ARRAY(SELECT name FROM pools)),
    to_jsonb(ARRAY(
      SELECT to_jsonb(tape)
             || jsonb_build_object('library', (SELECT name FROM libraries WHERE library_id = tape.library_id),
                                   'pool', (SELECT name FROM pools WHERE pool_id = tape.pool_id),
                                   'drive', (SELECT name FROM drives WHERE loaded_tape_id = tape.tape_id LIMIT 1))
      FROM tape_states tape
      WHERE tape_id > after_id AND (names = '{}' OR name = ANY (names)) AND library_id = coalesce(library, library_id)
            AND pool_id = coalesce(pool, pool_id)
      ORDER BY tape_id LIMIT (request->>'limit')::int)));
END $$;

CREATE FUNCTION list_queues(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object(
      'kind', kind, 'user', user_name, 'job_count', job_count, 'queued_bytes', byte_count,
      'name', CASE kind WHEN 'recall' THEN (SELECT name FROM tapes WHERE tape_id = key)
                        ELSE (SELECT name FROM pools WHERE pool_id = key) END,
      'oldest_age_s', CASE WHEN kind = 'recall' THEN oldest_age_s
                           WHEN kind <> 'held_archive'
                           THEN get_age(get_oldest_archive_time(key::int, kind = 'repack_archive')) END)
    FROM queue_totals WHERE kind NOT IN ('unarchived', 'pin')
    ORDER BY CASE WHEN kind = 'recall' THEN -oldest_age_s END NULLS FIRST, kind, key LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION list_stage_requests(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE request_ids uuid[] := ARRAY[get_request_id(request)];
BEGIN
  IF nullif(request->>'request_id', '') IS NULL THEN
    request_ids := ARRAY(SELECT DISTINCT request_id
                         FROM (SELECT request_id FROM stage_files WHERE file_id IS NOT NULL OFFSET 0) open);
  END IF;
  RETURN to_jsonb(ARRAY(
    SELECT to_jsonb(totals) || jsonb_build_object('request_id', replace(request_id::text, '-', ''), 'user', user_name,
                                                  'created_at_s', created_at_s, 'file_count', file_count)
    FROM stage_requests, LATERAL (
      SELECT count(*) FILTER (WHERE state = 'submitted') waiting_count,
             coalesce(sum(size) FILTER (WHERE state = 'submitted'), 0) waiting_bytes,
             count(pin_expires_at_s) pinned_count,
             coalesce(sum(size) FILTER (WHERE pin_expires_at_s IS NOT NULL), 0) pinned_bytes
      FROM stage_files WHERE request_id = stage_requests.request_id) totals
    WHERE request_id = ANY (request_ids) AND request->>'user' IN ('', user_name)
    ORDER BY created_at_s LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION get_tape_usage(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('live_bytes', sum(live_bytes), 'free_bytes', sum(free_bytes)) FROM tape_spaces);
END $$;

CREATE FUNCTION list_storage_classes(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('name', name, 'pools',
                              ARRAY(SELECT (SELECT name FROM pools WHERE pool_id = id) FROM unnest(pool_ids) id))
    FROM storage_classes WHERE NOT is_removed ORDER BY name));
END $$;

CREATE FUNCTION list_protected_directories(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT get_path(entry_id) FROM entries WHERE is_protected ORDER BY 1));
END $$;

CREATE FUNCTION list_restricted_names(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'protected_paths', list_protected_directories(request),
    'disabled_tapes', ARRAY(SELECT name FROM tapes WHERE is_disabled AND NOT is_removed ORDER BY name));
END $$;

CREATE FUNCTION find_deletes(request jsonb, min_id bigint, max_id bigint) RETURNS jsonb
LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
DECLARE prefix text := rtrim(request->>'path', '/') || '/';
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('delete_id', log_id, 'deleted_at_s', deleted_at_s, 'user', user_name,
                              'operation', operation, 'path', path)
    FROM delete_log, unnest(paths) path
    WHERE log_id BETWEEN min_id AND max_id AND request->>'user' IN ('', user_name)
          AND (starts_with(path || '/', prefix)
               OR (operation = 'delete_directory' AND starts_with(prefix, path || '/')))
    ORDER BY log_id DESC LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION list_deletes(request jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT find_deletes(request, 0, (SELECT max(log_id) FROM delete_log))
$$;

CREATE FUNCTION scan_deletes(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
DECLARE
  max_path_count CONSTANT int := 100000;
  max_id bigint := request->>'max_delete_id';
  min_id bigint;
  row_path_count int;
  path_count int := 0;
BEGIN
  FOR min_id, row_path_count IN
    SELECT log_id, cardinality(paths) FROM delete_log WHERE log_id <= max_id ORDER BY log_id DESC
  LOOP
    path_count := path_count + row_path_count;
    EXIT WHEN path_count >= max_path_count;
  END LOOP;
  RETURN jsonb_build_object('deletes', find_deletes(request->'filter', min_id, max_id),
                            'next_delete_id', CASE WHEN path_count >= max_path_count THEN min_id - 1 ELSE 0 END);
END $$;

CREATE FUNCTION get_directory_usage(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  directory_id bigint := (resolve_path(request->>'path')).entry_id;
  after_name text := request->>'after_name';
  row_limit int := request->>'limit';
BEGIN
  RETURN coalesce(check_directory(request->>'path', directory_id), (
    SELECT jsonb_build_object('file_count', count(size), 'size', sum(size), 'directory_names',
                              array_agg(name) FILTER (WHERE is_directory),
                              'next_after_name', CASE WHEN count(*) = row_limit THEN max(name) END)
    FROM (SELECT name, is_directory, (SELECT size FROM files WHERE file_id = entry_id) FROM entries
          WHERE parent_id = directory_id AND name > after_name ORDER BY name LIMIT row_limit) page));
END $$;
