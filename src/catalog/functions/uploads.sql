-- The upload operations of namespace_operations.h.

CREATE FUNCTION lock_identities(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(key)
  FROM (SELECT uuid_hash_extended(get_request_key(request), 0) key FROM jsonb_array_elements(requests) request ORDER BY 1) keys;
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

CREATE FUNCTION begin_upload_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  gateway_ids int[] := lock_incarnations(requests);
  uptime_s float8 := get_uptime();
  responses jsonb[];
  admitted jsonb[];
BEGIN
  PERFORM lock_identities(requests);
  SELECT array_agg(coalesce(outcome, '{}')), array_agg(request) FILTER (WHERE outcome IS NULL AND request->'replicas' <> '[]')
  INTO responses, admitted
  FROM (SELECT request, check_upload(request, node IS NULL) outcome
        FROM ROWS FROM (jsonb_array_elements(requests), unnest(gateway_ids)) listed (request, node) OFFSET 0) checked;
  INSERT INTO uploads
  SELECT (request->>'file_id')::bigint, ARRAY(SELECT jsonb_path_query(request, '$.replicas[*].replica_id')::bigint),
         ARRAY(SELECT jsonb_path_query(request, '$.replicas[*].node_id')::int), false, uptime_s
  FROM unnest(admitted) request ORDER BY 1 ON CONFLICT DO NOTHING;
  -- Last, because every batch of the process locks this row until its commit.
  INSERT INTO issued_file_ids AS issued
  SELECT id >> 36, max(id) FROM (SELECT (unnest(admitted)->>'file_id')::bigint id) ids GROUP BY 1 ORDER BY 1
  ON CONFLICT (incarnation) DO UPDATE SET max_file_id = excluded.max_file_id WHERE issued.max_file_id < excluded.max_file_id;
  RETURN responses;
END $$;

-- Precondition: the namespace and the upload are locked. Decides the outcome. If that is a new file, gives it its name
-- and returns its row, which the caller inserts.
CREATE FUNCTION link_upload(request jsonb, OUT outcome jsonb, OUT file files) LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  id bigint := request->>'file_id';
  size bigint := request->>'size';
  target resolution;
BEGIN
  outcome := find_outcome(request, 'put ' || path);
  IF outcome IS NOT NULL THEN
    PERFORM abort_uploads(ARRAY[id]);
    RETURN;
  END IF;
  IF coalesce((SELECT is_aborted FROM uploads WHERE has_key(file_id, id) FOR UPDATE), size > 0) THEN
    outcome := make_fenced_error('upload');
    RETURN;
  END IF;
  target := resolve_path(path);
  outcome := link_entry(id, path, target, (request->'may_replace')::boolean, request#>>'{identity,user}');
  IF outcome ? 'error_code' OR size = 0 THEN PERFORM abort_uploads(ARRAY[id]); END IF;
  IF NOT outcome ? 'error_code' THEN
    file := ROW(id, size, (request->>'adler32')::bigint,
                hashtextextended(coalesce(nullif(request->>'collocation_hint', ''), get_parent_path(path)), 0) | 1,
                target.class_id, size = 0, (request->>'crc32c')::bigint);
    outcome := jsonb_build_object('is_stored', true, 'file_id', id, 'size', size, 'adler32', file.adler32);
  END IF;
  outcome := store_outcome(request, 'put ' || path, outcome);
END $$;

CREATE FUNCTION commit_upload_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  responses jsonb[];
  new_files files[];
  file_ids bigint[];
BEGIN
  PERFORM lock_identities(requests);
  PERFORM pg_advisory_xact_lock(2, key)
  FROM (SELECT hashtext(request->>'path') key FROM jsonb_array_elements(requests) request ORDER BY 1) keys;
  PERFORM lock_namespace(false);
  PERFORM FROM uploads WHERE file_id = ANY (select_ids(requests, '$[*].file_id')) ORDER BY file_id FOR UPDATE;
  SELECT array_agg(outcome), array_agg(file) FILTER (WHERE (file).file_id IS NOT NULL),
         array_agg((file).file_id) FILTER (WHERE (file).size > 0)
  INTO responses, new_files, file_ids FROM jsonb_array_elements(requests) request, link_upload(request);
  INSERT INTO files SELECT * FROM unnest(new_files);
  WITH consumed AS (DELETE FROM uploads WHERE has_any_key(file_id, file_ids) RETURNING *)
  INSERT INTO replicas (file_id, replica_id, node_id) SELECT file_id, unnest(replica_ids), unnest(node_ids) FROM consumed;
  PERFORM queue_archive_jobs(file_ids);
  -- The repair of a node that expired before an upload began has not seen its replicas.
  PERFORM notify_replicas(ARRAY(SELECT file_id FROM located_replicas WHERE file_id = ANY (file_ids) AND NOT is_available));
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
-- that row is locked. Such an upload is dropped with no order, so its replicas are kept.
CREATE FUNCTION abort_uploads(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE ids record;
BEGIN
  SELECT array_agg(file_id ORDER BY file_id) pending,
         array_agg(file_id) FILTER (WHERE is_commit_hidden(xmax)
                                    OR (SELECT count(*) > 0 FROM files WHERE file_id = uploads.file_id)) committed
  INTO ids FROM uploads WHERE has_any_key(file_id, file_ids) AND NOT is_aborted;
  IF ids.pending IS NULL THEN RETURN; END IF;
  PERFORM FROM uploads WHERE file_id = ANY (ids.pending) ORDER BY file_id FOR UPDATE;
  DELETE FROM uploads WHERE has_any_key(file_id, ids.committed);
  WITH aborted AS (UPDATE uploads SET is_aborted = true, uptime_s = get_uptime()
                   WHERE has_any_key(file_id, ids.pending) AND NOT is_aborted RETURNING *)
  INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
  SELECT unnest(replica_ids), file_id, unnest(node_ids), true FROM aborted;
END $$;

-- Replaces the rows of the uploads that were aborted before cutoff_uptime_s with tombstones. A row without replicas
-- comes from abort_upload alone, which can follow a commit.
CREATE FUNCTION expire_aborted_uploads(cutoff_uptime_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE file_ids bigint[];
BEGIN
  WITH expired AS (DELETE FROM uploads WHERE is_aborted AND uptime_s < cutoff_uptime_s RETURNING *)
  SELECT array_agg(file_id) INTO file_ids FROM expired WHERE replica_ids <> '{}';
  IF file_ids IS NOT NULL THEN PERFORM add_tombstones(file_ids); END IF;
END $$;

CREATE FUNCTION abort_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  -- If the registration is still on its way, this row makes it fail.
  INSERT INTO uploads VALUES ((request->>'file_id')::bigint, '{}', '{}', true, get_uptime()) ON CONFLICT DO NOTHING;
  PERFORM abort_uploads(ARRAY[(request->>'file_id')::bigint]);
  RETURN '{}';
END $$;
