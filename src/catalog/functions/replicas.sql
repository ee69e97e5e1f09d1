-- See replica_operations.h.

-- True if the file depends on the buffer and has no live replica outside the failure domain of `node`.
CREATE FUNCTION needs_copy(id bigint, node int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE own_domain text := (SELECT failure_domain FROM nodes WHERE node_id = node);
BEGIN
  RETURN NOT EXISTS (SELECT FROM replicas WHERE file_id = id AND is_node_available(node_id)
                                                AND (SELECT failure_domain <> own_domain FROM nodes WHERE node_id = replicas.node_id))
         AND (NOT (SELECT is_archived FROM files WHERE file_id = id) OR count_healthy_copies(id) = 0);
END $$;

CREATE FUNCTION poll_replica_notices(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  confirmed_ids bigint[] := select_ids(request, '$.confirmed_notice_ids[*]');
  deferred_ids bigint[] := select_ids(request, '$.deferred_notice_ids[*]');
BEGIN
  IF node IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  DELETE FROM replica_notices WHERE node_id = node AND notice_id = ANY (confirmed_ids);
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('notice_id', notice_id, 'replica_id', replica_id, 'file_id', file_id, 'state', state,
                              'needs_copy', state IN ('ingest', 'repack') AND needs_copy(file_id, node))
    FROM (SELECT *, get_replica_state(file_id, replica_id) state FROM replica_notices
          WHERE node_id = node AND notice_id NOT IN (SELECT unnest(deferred_ids))
          ORDER BY notice_id LIMIT (request->>'limit')::int) notices));
END $$;

CREATE FUNCTION get_replica_states(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT get_replica_state((replica->'file_id')::bigint, (replica->'replica_id')::bigint)
                        FROM jsonb_array_elements(request->'replicas') replica));
END $$;

-- R7: records the unrecorded replicas of live files that have no other readable copy, as on a disk that returns after
-- its node has run with an empty one.
CREATE FUNCTION adopt_last_replicas(node int, file_ids bigint[], replica_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE id bigint;
BEGIN
  FOREACH id IN ARRAY lock_files(ARRAY(SELECT unnest(file_ids)
                                       EXCEPT SELECT file_id FROM replicas WHERE file_id = ANY (file_ids) AND node_id + 0 = node)) LOOP
    CONTINUE WHEN get_path(id) IS NULL OR count_healthy_copies(id) > 0
                  OR EXISTS (SELECT FROM replicas WHERE file_id = id AND (node_id = node OR is_node_available(node_id)));
    INSERT INTO replicas (file_id, replica_id, node_id) VALUES (id, replica_ids[array_position(file_ids, id)], node);
    PERFORM reconcile_file(id);
  END LOOP;
END $$;

CREATE FUNCTION resolve_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  file_ids bigint[] := select_ids(request, '$.replicas[*].file_id');
BEGIN
  IF node IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  IF (request->'aborts_uploads')::boolean THEN
    PERFORM abort_uploads(file_ids);
    PERFORM adopt_last_replicas(node, file_ids, select_ids(request, '$.replicas[*].replica_id'));
  END IF;
  RETURN get_replica_states(request);
END $$;

CREATE FUNCTION list_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  node int := request->>'node_id';
  after_id bigint := coalesce((request->>'after_replica_id')::bigint, 0);
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT (SELECT jsonb_build_object('replica_id', replica_id, 'file_id', file_id, 'size', size, 'adler32', adler32)
            FROM files WHERE file_id = replicas.file_id)
    FROM replicas WHERE node_id = node AND replica_id > after_id ORDER BY replica_id LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION report_lost_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  file_ids bigint[] := select_ids(request, '$.replicas[*].file_id');
  replica_ids bigint[] := select_ids(request, '$.replicas[*].replica_id');
BEGIN
  IF node IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  PERFORM abort_uploads(file_ids);
  PERFORM lock_files(file_ids);
  DELETE FROM replicas WHERE file_id = ANY (file_ids) AND replica_id + 0 = ANY (replica_ids) AND node_id + 0 = node;
  PERFORM reconcile_files(file_ids);
  RETURN '{}';
END $$;

CREATE FUNCTION mark_node_ready(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE node int;
BEGIN
  UPDATE nodes SET is_ready = true WHERE incarnation = (request->>'incarnation')::bigint RETURNING node_id INTO node;
  IF NOT FOUND THEN RETURN fail_fenced('incarnation'); END IF;
  PERFORM start_repair(node);
  RETURN '{}';
END $$;

CREATE FUNCTION lock_for_publish_replica(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM lock_incarnation(requests->0);
  PERFORM lock_files(select_ids(requests, '$[*].file_id'));
END $$;

CREATE FUNCTION publish_replica(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  id bigint := request->>'file_id';
  new_replica_id bigint := request->>'replica_id';
  file files;
BEGIN
  IF node IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  SELECT * INTO file FROM files WHERE file_id = id FOR UPDATE;
  IF (file.size, file.adler32) <> ((request->'size')::bigint, (request->'adler32')::bigint) THEN
    RETURN fail('digest_mismatch', format('replica %s does not match the size and Adler-32 of file %s', new_replica_id, id));
  END IF;
  IF get_path(id) IS NULL THEN
    DELETE FROM recall_jobs WHERE file_id = id;
  ELSE
    INSERT INTO replicas (file_id, replica_id, node_id) SELECT id, new_replica_id, node
    WHERE NOT EXISTS (SELECT FROM replicas WHERE file_id = id AND node_id + 0 = node);
    IF FOUND THEN
      PERFORM reconcile_file(id, true);
      RETURN '{}';
    END IF;
    PERFORM reconcile_file(id, true);
  END IF;
  INSERT INTO replica_notices (replica_id, file_id, node_id) VALUES (new_replica_id, id, node);
  RETURN '{}';
END $$;

CREATE FUNCTION evict_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  file_ids bigint[] := select_ids(request, '$.replicas[*].file_id');
  replica_ids bigint[] := select_ids(request, '$.replicas[*].replica_id');
BEGIN
  IF node IS NULL THEN RETURN fail_fenced('incarnation'); END IF;
  PERFORM lock_files(file_ids);
  DELETE FROM replicas
  WHERE file_id = ANY (file_ids) AND node_id + 0 = node AND replica_id + 0 = ANY (replica_ids)
        AND get_replica_state(file_id, replica_id) IN ('cached', 'spare', 'eviction_requested');
  INSERT INTO replica_notices (replica_id, file_id, node_id) SELECT *, node FROM unnest(replica_ids, file_ids);
  -- A request that waited for pin budget may now need a recall.
  PERFORM reconcile_file(id)
  FROM unnest(ARRAY(SELECT DISTINCT file_id FROM stage_files WHERE file_id = ANY (file_ids) AND state = 'submitted')) id;
  -- A spare replica elsewhere may now be the only one.
  INSERT INTO replica_notices (replica_id, file_id, node_id)
  SELECT replica_id, file_id, node_id FROM replicas WHERE file_id = ANY (file_ids) AND node_id <> node
  AND replica_id + 0 > replica_ids[array_position(file_ids, file_id)];
  RETURN get_replica_states(request);
END $$;
