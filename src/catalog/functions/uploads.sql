-- The upload operations of namespace_operations.h.

-- Returns the reason why a new entry cannot take `path`, whose resolution is `target`, or null.
CREATE FUNCTION check_destination(path text, target resolution, may_replace boolean) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN target.is_below_file THEN fail('not_a_directory', 'a parent of ' || path || ' is a file')
            WHEN target.entry_id IS NULL THEN NULL
            WHEN NOT is_file_id(target.entry_id) THEN fail('is_a_directory', path || ' is a directory')
            WHEN NOT may_replace THEN fail('already_exists', path || ' already exists')
            WHEN target.is_protected THEN fail_protected(path) END;

-- Precondition: the namespace is locked. Gives `path` to the entry `id`, which has no name, and returns the refusal or
-- {"has_replaced"}. A replaced name is updated in place, so that a concurrent delete of the path finds the new file.
CREATE FUNCTION link_entry(id bigint, path text, target resolution, may_replace boolean, user_name text) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
  refusal jsonb := check_destination(path, target, may_replace);
  directory_id bigint;
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  directory_id := create_directories(get_parent_path(path));
  target.is_below_file := directory_id IS NULL;
  LOOP
    SELECT entry_id INTO target.entry_id FROM entries WHERE parent_id = directory_id AND name = get_base_name(path)
    FOR UPDATE;
    refusal := check_destination(path, target, may_replace);
    IF refusal IS NOT NULL THEN RETURN refusal; END IF;
    EXIT WHEN target.entry_id IS NOT NULL;
    IF insert_entry(id, directory_id, get_base_name(path)) THEN RETURN '{"has_replaced": false}'; END IF;
  END LOOP;
  UPDATE entries SET entry_id = id, created_at_s = get_time() WHERE entry_id = target.entry_id;
  PERFORM queue_purge(ARRAY[target.entry_id], get_time()), log_delete(user_name, 'replace', ARRAY[path]);
  RETURN '{"has_replaced": true}';
END $$;

CREATE FUNCTION record_issued_file_id(id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO issued_file_ids AS issued VALUES (id >> 36, id)
  ON CONFLICT (incarnation) DO UPDATE SET max_file_id = id WHERE issued.max_file_id < id;
END $$;

CREATE FUNCTION lock_for_begin_upload(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(key)
  FROM (SELECT uuid_hash_extended(get_request_key(request), 0) key FROM jsonb_array_elements(requests) request ORDER BY 1) keys;
END $$;

CREATE FUNCTION begin_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  outcome jsonb := find_outcome(request, 'put ' || path);
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  IF lock_incarnation(request) IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  outcome := check_destination(path, resolve_path(path), (request->'may_replace')::boolean);
  IF outcome IS NOT NULL THEN RETURN store_outcome(request, 'put ' || path, outcome); END IF;
  IF request->'replicas' <> '[]' THEN
    PERFORM record_issued_file_id((request->>'file_id')::bigint);
    INSERT INTO uploads VALUES ((request->>'file_id')::bigint, select_ids(request, '$.replicas[*].replica_id'),
                                select_ids(request, '$.replicas[*].node_id'), false, get_uptime())
    ON CONFLICT DO NOTHING;
  END IF;
  RETURN '{}';
END $$;

CREATE FUNCTION lock_for_commit_upload(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lock_for_begin_upload(requests);
  PERFORM pg_advisory_xact_lock(2, key)
  FROM (SELECT hashtext(request->>'path') key FROM jsonb_array_elements(requests) request ORDER BY 1) keys;
  PERFORM lock_namespace(false);
  PERFORM FROM uploads WHERE file_id = ANY (select_ids(requests, '$[*].file_id')) ORDER BY file_id FOR UPDATE;
END $$;

CREATE FUNCTION commit_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  outcome jsonb := find_outcome(request, 'put ' || path);
  file files := ROW((request->>'file_id')::bigint, (request->>'size')::bigint, (request->>'adler32')::bigint, 0, 0,
                    (request->>'size')::bigint = 0);
  upload uploads;
  target resolution;
BEGIN
  IF outcome IS NOT NULL THEN
    PERFORM abort_uploads(ARRAY[file.file_id]);
    RETURN outcome;
  END IF;
  PERFORM lock_namespace(false);
  SELECT * INTO upload FROM uploads WHERE file_id = file.file_id FOR UPDATE;
  IF upload.is_aborted OR (NOT FOUND AND file.size > 0) THEN RETURN fail_fenced('upload'); END IF;
  target := resolve_path(path);
  outcome := link_entry(file.file_id, path, target, (request->'may_replace')::boolean, request#>>'{identity,user}');
  IF outcome ? 'error_code' OR file.size = 0 THEN PERFORM abort_uploads(ARRAY[file.file_id]); END IF;
  IF outcome ? 'error_code' THEN RETURN store_outcome(request, 'put ' || path, outcome); END IF;

  file.class_id := target.class_id;
  file.dataset_id := hashtextextended(coalesce(nullif(request->>'collocation_hint', ''), get_parent_path(path)), 0) | 1;
  INSERT INTO files VALUES (file.*);
  IF file.size > 0 THEN
    DELETE FROM uploads WHERE file_id = file.file_id;
    INSERT INTO replicas (file_id, replica_id, node_id) SELECT file.file_id, * FROM unnest(upload.replica_ids, upload.node_ids);
    PERFORM queue_archive_jobs(ARRAY[file.file_id]);
    -- The repair of a node that expired before this upload began has not seen these replicas.
    IF EXISTS (SELECT FROM unnest(upload.node_ids) id WHERE NOT is_node_available(id)) THEN
      PERFORM notify_replicas(ARRAY[file.file_id]);
    END IF;
  END IF;
  RETURN store_outcome(request, 'put ' || path, jsonb_build_object('is_stored', true, 'file_id', file.file_id,
                                                                   'size', file.size, 'adler32', file.adler32));
END $$;

CREATE FUNCTION abort_uploads(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM uploads WHERE file_id = ANY (file_ids) ORDER BY file_id FOR UPDATE;
  WITH aborted AS (UPDATE uploads SET is_aborted = true, uptime_s = get_uptime()
                   WHERE file_id = ANY (file_ids) AND NOT is_aborted RETURNING *)
  INSERT INTO replica_notices (replica_id, file_id, node_id) SELECT unnest(replica_ids), file_id, unnest(node_ids) FROM aborted;
END $$;

CREATE FUNCTION abort_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  -- If the registration is still on its way, this row makes it fail.
  INSERT INTO uploads VALUES ((request->>'file_id')::bigint, '{}', '{}', true, get_uptime()) ON CONFLICT DO NOTHING;
  PERFORM abort_uploads(ARRAY[(request->>'file_id')::bigint]);
  RETURN '{}';
END $$;
