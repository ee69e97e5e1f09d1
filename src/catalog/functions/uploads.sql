-- The upload operations of namespace_operations.h.

-- A request of begin_upload or commit_upload. `number` is its position in the batch, from 1.
CREATE TYPE upload_request AS (number int, key uuid, is_client_key boolean, path text, file_id bigint, size bigint,
                               adler32 bigint, crc32c bigint, collocation_hint text, conditions_digest uuid);

-- Parses the requests, and locks their identities as find_outcome does.
CREATE FUNCTION lock_upload_requests(requests jsonb, OUT parsed upload_request[], OUT paths text[],
                                     OUT file_ids bigint[]) LANGUAGE plpgsql AS $$
DECLARE lock_keys bigint[];
BEGIN
  SELECT array_agg((number, key, value#>'{identity,is_client_key}', path, file_id, size, adler32, crc32c,
                    collocation_hint, get_conditions_digest(value))::upload_request),
         array_agg(path), array_agg(file_id), array_agg(uuid_hash_extended(key, 0))
  INTO parsed, paths, file_ids, lock_keys
  FROM (SELECT *, ordinality number, get_request_key(value) key
        FROM ROWS FROM (jsonb_array_elements(requests), jsonb_to_recordset(requests) AS (
          path text, file_id bigint, size bigint, adler32 bigint, crc32c bigint, collocation_hint text))
        WITH ORDINALITY OFFSET 0) listed;
  PERFORM pg_advisory_xact_lock(key) FROM unnest(lock_keys) key ORDER BY key;
END $$;

-- Returns the first outcome of a repeat, or the refusal, or null if the upload can begin.
CREATE FUNCTION check_upload(request jsonb, is_fenced boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  outcome jsonb := find_outcome(request, 'put ' || path);
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  IF is_fenced THEN RETURN make_fenced_error('incarnation'); END IF;
  outcome := check_destination(path, resolve_path(path), (request->'may_replace')::boolean);
  RETURN CASE WHEN outcome IS NOT NULL THEN store_outcome(request, 'put ' || path, outcome) END;
END $$;

-- `placements` is an array of objects with the fields of PlacedUpload. One without replicas is skipped.
CREATE FUNCTION insert_uploads(placements jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE service_time_s float8 := get_service_time();
BEGIN
  INSERT INTO uploads
  SELECT file_id, ARRAY(SELECT jsonb_path_query(replicas, '$[*].replica_id')::bigint),
         ARRAY(SELECT jsonb_path_query(replicas, '$[*].node_id')::int), false, service_time_s
  FROM jsonb_to_recordset(placements) placed (file_id bigint, replicas jsonb)
  WHERE replicas <> '[]' ORDER BY file_id ON CONFLICT DO NOTHING;
  -- Last, because every batch with a request of the process locks its row until the commit.
  INSERT INTO issued_file_ids AS issued
  SELECT file_id >> 36, max(file_id) FROM jsonb_to_recordset(placements) placed (file_id bigint, replicas jsonb)
  WHERE replicas <> '[]' GROUP BY 1 ORDER BY 1
  ON CONFLICT (incarnation) DO UPDATE SET max_file_id = excluded.max_file_id
  WHERE issued.max_file_id < excluded.max_file_id;
END $$;

CREATE FUNCTION begin_upload_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  draining_ids int[] := lock_draining_nodes(requests);
  gateway_ids int[] := lock_incarnations(requests);
  batch record := lock_upload_requests(requests);
  responses jsonb[];
  admitted jsonb;
BEGIN
  SELECT array_agg(coalesce(outcome, '{}')), jsonb_agg(requests->(number - 1)) FILTER (WHERE outcome IS NULL)
  INTO responses, admitted
  FROM (SELECT number, coalesce(CASE WHEN entry_id IS NOT NULL OR is_below_file OR gateway_ids[number] IS NULL
                                          OR (SELECT true FROM request_outcomes WHERE request_key = key LIMIT 1)
                                     THEN check_upload(requests->(number - 1), gateway_ids[number] IS NULL) END,
                                check_placement(requests->(number - 1), draining_ids)) outcome
        FROM unnest(batch.parsed), select_resolution(path) OFFSET 0) checked;
  PERFORM insert_uploads(admitted);
  RETURN responses;
END $$;

CREATE FUNCTION register_uploads_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  draining_ids int[] := lock_draining_nodes(requests);
  gateway_ids int[] := lock_incarnations(requests);
  responses jsonb[];
  admitted jsonb;
  unused_ids bigint[];
BEGIN
  SELECT array_agg(coalesce(refusal, '{}')), jsonb_agg(request) FILTER (WHERE refusal IS NULL),
         select_ids(jsonb_agg(request->'unused_file_ids') FILTER (WHERE gateway_id IS NOT NULL), '$[*][*] ? (@ > 0)')
  INTO responses, admitted, unused_ids
  FROM ROWS FROM (jsonb_array_elements(requests), unnest(gateway_ids)) calls (request, gateway_id),
       coalesce(CASE WHEN gateway_id IS NULL THEN make_fenced_error('incarnation') END,
                check_placement(request, draining_ids)) refusal;
  IF unused_ids <> '{}' THEN PERFORM abort_uploads(unused_ids); END IF;
  PERFORM insert_uploads(jsonb_path_query_array(admitted, '$[*].uploads[*]'));
  RETURN responses;
END $$;

CREATE FUNCTION make_stored_outcome(id bigint, size bigint, adler32 bigint, crc32c bigint) RETURNS jsonb
LANGUAGE sql STABLE
RETURN jsonb_build_object('is_stored', true, 'file_id', id, 'size', size, 'adler32', adler32, 'crc32c', crc32c);

-- Precondition: the path and the upload are locked. Decides and stores the outcome. If that is a new file, gives it its
-- name and sets new_class_id, and the caller inserts its rows.
CREATE FUNCTION link_upload(request jsonb, upload upload_request, OUT outcome jsonb, OUT new_class_id int)
LANGUAGE plpgsql AS $$
DECLARE
  path text := upload.path;
  target resolution;
BEGIN
  outcome := find_outcome(request, 'put ' || path);
  IF outcome IS NOT NULL THEN RETURN; END IF;
  IF coalesce((SELECT is_aborted OR replica_ids && revoked_replica_ids FROM uploads
               WHERE has_key(file_id, upload.file_id) FOR UPDATE), upload.size > 0) THEN
    outcome := make_fenced_error('upload');
    RETURN;
  END IF;
  target := resolve_path(path);
  outcome := link_entry(upload.file_id, path, target, (request->'may_replace')::boolean, request#>>'{identity,user}');
  IF NOT outcome ? 'error_code' THEN
    new_class_id := target.class_id;
    outcome := make_stored_outcome(upload.file_id, upload.size, upload.adler32, upload.crc32c);
  END IF;
  outcome := store_outcome(request, 'put ' || path, outcome);
END $$;

-- Precondition: the paths are locked, and so are the uploads open_ids, which is sorted. Does what link_upload would, in
-- one statement, for each first attempt whose name is absent from an existing directory. Returns the class id of each
-- request that it has linked, and null for the others.
CREATE FUNCTION link_new_names(parsed upload_request[], open_ids bigint[]) RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE
  service_time_s float8 := get_service_time();
  links record;
  class_ids int[] := array_fill(NULL::int, ARRAY[cardinality(parsed)]);
BEGIN
  WITH first_attempts AS MATERIALIZED (
    SELECT DISTINCT ON (key) upload.*, entry_id directory_id, class_id
    FROM unnest(parsed) upload, select_resolution(get_parent_path(path))
    WHERE NOT is_file_id(entry_id) AND path <> '/' AND file_id = open_ids[width_bucket(file_id, open_ids)]
          AND (SELECT true FROM request_outcomes WHERE request_key = key LIMIT 1) IS NULL
    ORDER BY key, number
  ), named AS (
    INSERT INTO entries (entry_id, parent_id, name, is_directory, created_at_s)
    SELECT file_id, directory_id, get_base_name(path), false, get_time() FROM first_attempts ORDER BY number
    ON CONFLICT DO NOTHING RETURNING entry_id
  ), linked AS MATERIALIZED (
    SELECT * FROM first_attempts WHERE (file_id IN (TABLE named)) IS TRUE
  ), stored AS (
    INSERT INTO request_outcomes
    SELECT key, md5('put ' || path)::uuid, service_time_s, is_client_key,
           make_stored_outcome(file_id, size, adler32, crc32c), conditions_digest
    FROM linked)
  SELECT array_agg(number) numbers, array_agg(class_id) class_ids, defer_request_keys(array_agg(key))
  INTO links FROM linked;
  FOR link_index IN 1..coalesce(cardinality(links.numbers), 0) LOOP
    class_ids[links.numbers[link_index]] := links.class_ids[link_index];
  END LOOP;
  RETURN class_ids;
END $$;

-- Replaces the uploads that have an element of class_ids with their files, replicas and archive jobs.
CREATE FUNCTION create_files(parsed upload_request[], class_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE file_ids bigint[];
BEGIN
  WITH created AS (
    INSERT INTO files (file_id, size, adler32, crc32c, dataset_id, class_id, is_archived)
    SELECT file_id, size, adler32, crc32c,
           hashtextextended(coalesce(nullif(collocation_hint, ''), get_parent_path(path)), 0) | 1, class_id, size = 0
    FROM ROWS FROM (unnest(class_ids), unnest(parsed)) upload (class_id) WHERE class_id IS NOT NULL RETURNING *
  ), queued AS (
    INSERT INTO archive_jobs (file_id, copy_number, pool_id, size, dataset_id, created_at_s, is_repack)
    SELECT file_id, generate_subscripts(pool_ids, 1), unnest(pool_ids), size, dataset_id, get_time(), false
    FROM created, LATERAL (SELECT * FROM storage_classes WHERE has_key(class_id, created.class_id) OFFSET 0) class
    WHERE size > 0)
  SELECT array_agg(file_id ORDER BY file_id) INTO file_ids FROM created WHERE size > 0;
  WITH consumed AS (
    DELETE FROM uploads WHERE has_any_key(file_id, file_ids) RETURNING *
  ), recorded AS (
    INSERT INTO replicas (file_id, replica_id, node_id)
    SELECT file_id, unnest(replica_ids), unnest(node_ids) FROM consumed RETURNING *)
  -- The repair of a node that expired before an upload began has not seen its replicas.
  SELECT array_agg(file_id) INTO file_ids FROM recorded
  WHERE node_id = ANY (ARRAY(SELECT node_id FROM nodes
                             WHERE node_id = ANY (ARRAY(SELECT node_id FROM recorded))
                                   AND NOT (is_alive AND is_ready)));
  IF file_ids IS NOT NULL THEN PERFORM notify_replicas(file_ids); END IF;
END $$;

CREATE FUNCTION commit_upload_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  batch record := lock_upload_requests(requests);
  file_ids bigint[] := batch.file_ids;
  upload upload_request;
  linked record;
  class_ids int[];
  responses jsonb[] := '{}';
  unusual_ids bigint[];  -- The uploads that create_files may leave open.
BEGIN
  PERFORM pg_advisory_xact_lock(2, hashtext(path)) FROM unnest(batch.paths) path ORDER BY hashtext(path);
  PERFORM lock_paths(batch.paths);
  class_ids := link_new_names(batch.parsed, ARRAY(
    SELECT file_id FROM uploads
    WHERE file_id = ANY (file_ids) AND NOT (is_aborted OR replica_ids && revoked_replica_ids)
    ORDER BY file_id FOR UPDATE));
  FOREACH upload IN ARRAY batch.parsed LOOP
    IF class_ids[upload.number] IS NULL OR upload.size = 0 THEN unusual_ids := unusual_ids || upload.file_id; END IF;
    IF class_ids[upload.number] IS NULL THEN
      linked := link_upload(requests->(upload.number - 1), upload);
      responses[upload.number] := linked.outcome;
      class_ids[upload.number] := linked.new_class_id;
    ELSE
      responses[upload.number] := make_stored_outcome(upload.file_id, upload.size, upload.adler32, upload.crc32c);
    END IF;
  END LOOP;
  PERFORM create_files(batch.parsed, class_ids);
  IF unusual_ids IS NOT NULL THEN PERFORM abort_uploads(unusual_ids); END IF;
  RETURN responses;
END $$;

-- True if pg_commit_ts records the transaction as committed, and pg_xact as aborted.
CREATE FUNCTION is_commit_hidden(transaction_id xid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE current_id xid8 := pg_current_xact_id();
BEGIN
  IF transaction_id = 0 OR NOT current_setting('track_commit_timestamp')::boolean THEN RETURN false; END IF;
  IF pg_xact_commit_timestamp(transaction_id) IS NULL THEN RETURN false; END IF;
  RETURN pg_xact_status((current_id::text::bigint + age(current_id::xid) - age(transaction_id))::text::xid8)
         IS NOT DISTINCT FROM 'aborted';
END $$;

-- R10: an upload's row does not prove that it is uncommitted. A stale page brings the row back while the file exists. A
-- cleared bit in pg_xact also hides every row of the commit, which is then still the xmax of the upload's row, until
-- that row is locked.
CREATE FUNCTION may_be_committed(id bigint, upload_xmax xid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN is_commit_hidden(upload_xmax) OR (SELECT count(*) > 0 FROM files WHERE file_id = id);
END $$;

-- An upload that may be committed is dropped with no order, so its replicas are kept.
CREATE FUNCTION abort_uploads(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE ids record;
BEGIN
  SELECT array_agg(file_id ORDER BY file_id) pending,
         array_agg(file_id) FILTER (WHERE may_be_committed(file_id, xmax)) committed
  INTO ids FROM uploads WHERE has_any_key(file_id, file_ids) AND NOT is_aborted;
  IF ids.pending IS NULL THEN RETURN; END IF;
  PERFORM FROM uploads WHERE file_id = ANY (ids.pending) ORDER BY file_id FOR UPDATE;
  DELETE FROM uploads WHERE has_any_key(file_id, ids.committed);
  WITH aborted AS (UPDATE uploads SET is_aborted = true, uptime_s = get_service_time()
                   WHERE has_any_key(file_id, ids.pending) AND NOT is_aborted RETURNING *)
  INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
  SELECT unnest(replica_ids), file_id, unnest(node_ids), true FROM aborted;
END $$;

-- Replaces the rows of the uploads that were aborted before cutoff_service_time_s with tombstones. A row without
-- replicas comes from abort_upload alone, which can follow a commit.
CREATE FUNCTION expire_aborted_uploads(cutoff_service_time_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE file_ids bigint[];
BEGIN
  WITH expired AS (DELETE FROM uploads WHERE is_aborted AND uptime_s < cutoff_service_time_s RETURNING *)
  SELECT array_agg(file_id) INTO file_ids FROM expired WHERE replica_ids <> '{}';
  IF file_ids IS NOT NULL THEN PERFORM add_tombstones(file_ids); END IF;
END $$;

CREATE FUNCTION abort_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  -- If the registration is still on its way, this row makes it fail.
  INSERT INTO uploads VALUES ((request->>'file_id')::bigint, '{}', '{}', true, get_service_time())
  ON CONFLICT DO NOTHING;
  PERFORM abort_uploads(ARRAY[(request->>'file_id')::bigint]);
  RETURN '{}';
END $$;
