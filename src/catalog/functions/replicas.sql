-- See replica_operations.h.

-- True if the file depends on the buffer and has no live replica outside the failure domain of `node`.
CREATE FUNCTION needs_copy(id bigint, node int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE own_domain text := (SELECT failure_domain FROM nodes WHERE node_id = node);
BEGIN
  RETURN NOT EXISTS (SELECT FROM replicas WHERE file_id = id AND is_node_available(node_id)
                                                AND (SELECT failure_domain <> own_domain FROM nodes
                                                     WHERE node_id = replicas.node_id))
         AND (SELECT NOT is_archived OR healthy_copy_count = 0 FROM file_states WHERE file_id = id);
END $$;

CREATE FUNCTION poll_replica_notices_batch(requests jsonb) RETURNS json[] LANGUAGE plpgsql AS $$
DECLARE node_ids int[] := lock_incarnations(requests);
BEGIN
  DELETE FROM replica_notices
  WHERE ctid = ANY (ARRAY(
    SELECT (SELECT ctid FROM replica_notices WHERE node_id = node AND notice_id = confirmed_id::bigint)
    FROM ROWS FROM (jsonb_array_elements(requests), unnest(node_ids)) polls (request, node),
         jsonb_path_query(request, '$.confirmed_notice_ids[*]') confirmed_id));
  RETURN ARRAY(
    SELECT CASE WHEN node IS NULL THEN make_fenced_error('incarnation')::json ELSE array_to_json(ARRAY(
      SELECT notice FROM (
        SELECT notice_id, replica_id, file_id,
               CASE WHEN state = 'cached' AND is_file_popular(file_id) THEN 'popular' ELSE state END state,
               CASE WHEN state = 'recall' THEN (SELECT is_draining FROM nodes WHERE node_id = node)
                    ELSE state IN ('ingest', 'repack') AND needs_copy(file_id, node) END needs_copy
        FROM (SELECT * FROM replica_notices
              WHERE node_id = node AND notice_id > after_id
                    AND notice_id IS DISTINCT FROM deferred_ids[width_bucket(notice_id, deferred_ids)]
              ORDER BY notice_id LIMIT row_limit) notices,
             select_replica_state(file_id, replica_id, is_unlink_order)) notice)) END
    FROM (SELECT node, (request->>'limit')::int row_limit, coalesce((request->>'after_notice_id')::bigint, 0) after_id,
                 ARRAY(SELECT jsonb_path_query(request, '$.deferred_notice_ids[*]')::bigint ORDER BY 1) deferred_ids
          FROM ROWS FROM (jsonb_array_elements(requests), unnest(node_ids)) listed (request, node) OFFSET 0) polls);
END $$;

CREATE TYPE listed_replica AS (request_number bigint, node_id int, file_id bigint, replica_id bigint);

-- The replicas that the requests list, in order. A request whose element of node_ids is null is left out.
CREATE FUNCTION parse_replicas(requests jsonb, node_ids int[]) RETURNS listed_replica[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT (number, node, file_id, replica_id)::listed_replica
               FROM ROWS FROM (jsonb_array_elements(requests), unnest(node_ids))
                    WITH ORDINALITY calls (request, node, number),
                    jsonb_to_recordset(request->'replicas') listed (file_id bigint, replica_id bigint)
               WHERE node IS NOT NULL);
END $$;

-- ordered_ids are the replicas that this transaction has ordered unlinked.
CREATE FUNCTION get_replica_states(request jsonb, ordered_ids bigint[] DEFAULT '{}') RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT CASE WHEN replica_id IN (SELECT unnest(ordered_ids)) THEN 'removed'
                                    ELSE (SELECT state FROM select_replica_state(file_id, replica_id)) END
                        FROM jsonb_to_recordset(request->'replicas') listed (file_id bigint, replica_id bigint)));
END $$;

-- Those of `candidates` that have no row.
CREATE FUNCTION list_unrecorded_replicas(candidates listed_replica[]) RETURNS listed_replica[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT listed FROM unnest(candidates) listed
               WHERE (SELECT count(*) = 0 FROM replicas
                      WHERE file_id = listed.file_id AND bypass_index(replica_id) = listed.replica_id));
END $$;

-- Precondition: the files are locked. Explains the unrecorded replicas of existing files, which an old disk, a crash
-- before a publish or a damaged page leaves. One whose file could be evicted gets the order to unlink it, and its id is
-- returned. Any other may be the last copy, and is recorded (R7, R10) if may_record is set.
CREATE FUNCTION resolve_unrecorded_replicas(unrecorded_replicas listed_replica[], may_record boolean DEFAULT true)
RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE ids record;
BEGIN
  IF cardinality(unrecorded_replicas) = 0 THEN RETURN '{}'; END IF;
  WITH unrecorded AS MATERIALIZED (
    SELECT *, (SELECT is_safe_on_tape FROM file_safety WHERE has_key(file_id, listed.file_id))
    FROM unnest(unrecorded_replicas) listed
  ), ordered AS (
    INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
    SELECT replica_id, file_id, node_id, true FROM unrecorded WHERE is_safe_on_tape RETURNING replica_id
  ), adopted AS (
    INSERT INTO replicas (file_id, replica_id, node_id)
    SELECT file_id, replica_id, node_id FROM unrecorded
    WHERE may_record AND NOT is_safe_on_tape AND NOT is_file_disputed(file_id)
    ON CONFLICT DO NOTHING RETURNING file_id)
  SELECT ARRAY(TABLE ordered) ordered_replicas, ARRAY(TABLE adopted) adopted_files INTO ids;
  PERFORM reconcile_locked_files(ids.adopted_files);
  RETURN ids.ordered_replicas;
END $$;

CREATE FUNCTION resolve_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  listed listed_replica[];
  ordered_ids bigint[];
BEGIN
  IF node IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  IF (request->'aborts_uploads')::boolean THEN
    -- The upload of a revoked replica goes on without it.
    PERFORM abort_uploads(ARRAY(
      SELECT file_id FROM jsonb_to_recordset(request->'replicas') stored (file_id bigint, replica_id bigint)
      WHERE (SELECT replica_id <> ALL (revoked_replica_ids) FROM uploads WHERE has_key(file_id, stored.file_id))));
    listed := list_unrecorded_replicas(parse_replicas(jsonb_build_array(request), ARRAY[node]));
    IF lock_files(ARRAY(SELECT file_id FROM unnest(listed))) <> '{}' THEN
      ordered_ids := resolve_unrecorded_replicas(list_unrecorded_replicas(listed),
                                                 NOT request @> '{"is_unverified": true}');
    END IF;
  END IF;
  RETURN get_replica_states(request, ordered_ids);
END $$;

CREATE FUNCTION list_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
DECLARE
  node int := request->>'node_id';
  after_id bigint := coalesce((request->>'after_replica_id')::bigint, 0);
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('replica_id', replica_id, 'file_id', file_id, 'size', size, 'adler32', adler32)
    FROM replicas, LATERAL (SELECT size, adler32 FROM files WHERE has_key(file_id, replicas.file_id) OFFSET 0) file
    WHERE has_key(node_id, node) AND replica_id > after_id ORDER BY replica_id LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION report_lost_replicas(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  file_ids bigint[] := select_ids(request, '$.replicas[*].file_id');
  replica_ids bigint[] := select_ids(request, '$.replicas[*].replica_id');
BEGIN
  IF node IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  PERFORM abort_uploads(file_ids);
  PERFORM lock_files(file_ids);
  DELETE FROM replicas
  WHERE file_id = ANY (file_ids) AND bypass_index(replica_id) = ANY (replica_ids) AND bypass_index(node_id) = node;
  PERFORM reconcile_files(file_ids);
  RETURN '{}';
END $$;

-- See repair_operations.h.
CREATE FUNCTION report_unreadable_replica(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  id bigint := request->'replica'->>'file_id';
  verified_id bigint := request->>'verified_replica_id';
BEGIN
  IF lock_incarnation(request) IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  PERFORM lock_files(ARRAY[id]);
  IF is_file_disputed(id) THEN RETURN 'false'; END IF;
  IF EXISTS (SELECT FROM located_replicas
             WHERE has_key(file_id, id) AND bypass_index(replica_id) = verified_id AND is_available)
     OR (SELECT is_safe_on_tape FROM file_safety WHERE has_key(file_id, id))
     OR EXISTS (SELECT FROM tape_copies
                WHERE has_key(file_id, id) AND is_healthy AND is_read_back AND NOT is_tape_disputed(tape_id)
                      AND is_readable_cost(get_read_cost(tape_id))) THEN
    PERFORM report_lost_replicas(request || jsonb_build_object('replicas', jsonb_build_array(request->'replica')));
    RETURN 'true';
  END IF;
  PERFORM request_read_backs(array_agg(file_id), array_agg(tape_id)) FROM tape_copies
  WHERE has_key(file_id, id) AND is_healthy;
  RETURN 'false';
END $$;

CREATE FUNCTION mark_node_ready(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE node int;
BEGIN
  UPDATE nodes SET is_ready = NOT request @> '{"is_disk_hung": true}'
  WHERE incarnation = (request->>'incarnation')::bigint RETURNING node_id INTO node;
  IF NOT FOUND THEN RETURN make_fenced_error('incarnation'); END IF;
  PERFORM start_repair(node);
  RETURN '{}';
END $$;

-- A replica that is not recorded, because its file is deleted or already on the node, gets the order to unlink it. One
-- that nothing needs any more is to be evicted unless another replica stays, or a slow copy would undo a release.
-- That does not apply to a file of a popular dataset, which a read mount may have prefetched.
CREATE FUNCTION publish_replica_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  node_ids int[] := lock_incarnations(requests);
  result record;
BEGIN
  PERFORM lock_files(select_ids(requests, '$[*].file_id'));
  WITH offers AS (
    SELECT offer.*, node_ids[ordinality] node,
           CASE WHEN path IS NULL THEN is_linked_to_root(offer.file_id) ELSE true END is_live,
           (SELECT (size, adler32) <> (offer.size, offer.adler32) FROM files
            WHERE has_key(file_id, offer.file_id)) IS NOT TRUE AND node_ids[ordinality] IS NOT NULL is_valid
    FROM ROWS FROM (jsonb_to_recordset(requests) AS (file_id bigint, replica_id bigint, size bigint, adler32 bigint))
         WITH ORDINALITY offer, select_path(offer.file_id)
  ), added AS (
    INSERT INTO replicas (file_id, replica_id, node_id, is_eviction_requested)
    SELECT DISTINCT ON (file_id, node) file_id, replica_id, node,
           (SELECT NOT has_recall_job AND is_archived AND is_waiting IS NULL FROM file_states
            WHERE file_id = offers.file_id)
           AND (SELECT bool_and(is_eviction_requested) IS NOT FALSE FROM replicas WHERE file_id = offers.file_id)
           AND NOT is_file_popular(file_id)
    FROM offers
    WHERE is_valid AND is_live
          AND (SELECT count(*) = 0 FROM replicas WHERE file_id = offers.file_id AND bypass_index(node_id) = node)
    RETURNING replica_id
  ), notices AS (
    INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
    SELECT replica_id, file_id, node,
           (SELECT count(*) = 0 FROM replicas
            WHERE file_id = offers.file_id AND bypass_index(replica_id) = offers.replica_id)
    FROM offers WHERE is_valid AND replica_id NOT IN (TABLE added)
  )
  SELECT array_agg(file_id) FILTER (WHERE is_valid AND is_live) live_ids,
         array_agg(file_id) FILTER (WHERE is_valid AND NOT is_live) deleted_ids,
         array_agg(CASE WHEN is_valid THEN '{}' WHEN node IS NULL THEN make_fenced_error('incarnation')
                        ELSE make_error('digest_mismatch', format(
           'replica %s does not match the size and Adler-32 of file %s', replica_id, file_id)) END
                   ORDER BY ordinality) responses
  INTO result FROM offers;
  IF result.deleted_ids IS NOT NULL THEN DELETE FROM recall_jobs WHERE file_id = ANY (result.deleted_ids); END IF;
  PERFORM reconcile_locked_files(result.live_ids, true);
  RETURN result.responses;
END $$;

-- All states are read before any replica is removed. That cannot evict a pinned file from every node, because its first
-- available replica is never a spare.
CREATE FUNCTION evict_replicas_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  node_ids int[] := lock_incarnations(requests);
  candidates listed_replica[] := parse_replicas(requests, node_ids);
  file_ids bigint[] := ARRAY(SELECT file_id FROM unnest(candidates));
  ordered_ids bigint[];
  repack_ids bigint[];
BEGIN
  PERFORM lock_files(file_ids);
  ordered_ids := resolve_unrecorded_replicas(list_unrecorded_replicas(candidates));  -- Those of a repeated call.
  WITH evicted AS (
    DELETE FROM replicas
    WHERE ctid = ANY (ARRAY(
      SELECT (SELECT ctid FROM replicas
              WHERE has_key(file_id, listed.file_id) AND bypass_index(replica_id) = listed.replica_id
                    AND bypass_index(node_id) = listed.node_id LIMIT 1)
      FROM unnest(candidates) listed, select_replica_state(file_id, replica_id)
      WHERE state IN ('cached', 'spare', 'eviction_requested', 'repack_queued')))
    RETURNING replica_id
  ), notices AS (
    INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
    SELECT replica_id, file_id, node_id, replica_id IN (TABLE evicted) FROM unnest(candidates)
    WHERE replica_id <> ALL (ordered_ids))
  SELECT ordered_ids || ARRAY(TABLE evicted) INTO ordered_ids;
  -- A repack, or a request that waited for pin budget, may now need a recall. Its publish queues the archive jobs
  -- again.
  repack_ids := ARRAY(SELECT file_id FROM archive_jobs WHERE file_id = ANY (file_ids)
                      AND (SELECT is_archived AND is_on_disk IS NOT TRUE FROM file_states
                           WHERE file_id = archive_jobs.file_id));
  IF repack_ids <> '{}' THEN
    DELETE FROM archive_jobs WHERE file_id = ANY (repack_ids) AND bypass_index(mount_id) IS NULL;
  END IF;
  PERFORM reconcile_locked_files(repack_ids || ARRAY(SELECT file_id FROM stage_files
                                                     WHERE file_id = ANY (file_ids) AND state = 'submitted'));
  -- A spare replica elsewhere may now be the only one.
  INSERT INTO replica_notices (replica_id, file_id, node_id)
  SELECT other.* FROM unnest(candidates) listed, LATERAL (
    SELECT replica_id, file_id, node_id FROM replicas
    WHERE file_id = listed.file_id AND node_id <> listed.node_id
          AND bypass_index(replica_id) > listed.replica_id OFFSET 0) other;
  RETURN ARRAY(
    SELECT CASE WHEN node IS NULL THEN make_fenced_error('incarnation')
                ELSE get_replica_states(request, ordered_ids) END
    FROM ROWS FROM (jsonb_array_elements(requests), unnest(node_ids)) calls (request, node));
END $$;

CREATE FUNCTION request_replica_eviction(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node int := lock_incarnation(request);
  id bigint := request->>'file_id';
  successor int := request->>'successor_id';
BEGIN
  IF node IS NULL THEN RETURN make_fenced_error('incarnation'); END IF;
  PERFORM lock_files(ARRAY[id]);
  IF successor IS NOT NULL THEN
    PERFORM FROM located_replicas WHERE has_key(file_id, id) AND bypass_index(node_id) = successor AND is_available
                                        AND (SELECT is_pinned FROM file_states WHERE has_key(file_id, id));
    IF NOT FOUND THEN RETURN '{}'; END IF;
  END IF;
  -- The pin passes to a replica without a request. Another draining node keeps its own, or it would get the pin back.
  UPDATE replicas SET is_eviction_requested = coalesce(node_id <> successor, node_id = node)
  WHERE has_key(file_id, id)
        AND (bypass_index(node_id) = node OR NOT (SELECT is_draining FROM nodes WHERE node_id = replicas.node_id));
  PERFORM notify_replicas(ARRAY[id]);
  RETURN '{}';
END $$;
