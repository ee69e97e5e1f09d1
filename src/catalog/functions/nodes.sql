-- See node_operations.h.

-- Creates what a new cluster starts with. Called with the migrations.
CREATE FUNCTION initialize_cluster(new_cluster_id text, tape_copies int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM cluster) THEN RETURN; END IF;
  INSERT INTO cluster VALUES (new_cluster_id, NULL);
  INSERT INTO pools (name) SELECT 'pool-' || pool_index FROM generate_series(0, tape_copies - 1) pool_index;
  INSERT INTO storage_classes (name, pool_ids) SELECT 'default', array_agg(pool_id ORDER BY pool_id) FROM pools;
  INSERT INTO entries (entry_id, parent_id, name, is_directory, created_at_s, class_id)
  SELECT 1, 0, '', true, get_time(), class_id FROM storage_classes;
END $$;

CREATE FUNCTION check_halt() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT make_error('halted', halt_reason) FROM cluster WHERE halt_reason IS NOT NULL);
END $$;

CREATE FUNCTION halt_cluster(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  UPDATE cluster SET halt_reason = request->>'reason' WHERE halt_reason IS NULL;
  RETURN '{}';
END $$;

CREATE FUNCTION start_repair(id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO repair_cursors VALUES (id, 0) ON CONFLICT (node_id) DO UPDATE SET after_replica_id = 0;
END $$;

-- Precondition: the node's row is locked exclusively.
CREATE FUNCTION revoke_node_work(node nodes) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM remove_mounts(ARRAY(SELECT mount_id FROM mounts WHERE node_id = node.node_id));
  PERFORM revoke_node_uploads(node);
END $$;

-- Adds up objects of numbers, key by key.
CREATE FUNCTION sum_counters(counter_sets jsonb[]) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN (SELECT jsonb_object_agg(key, total)
        FROM (SELECT key, sum(value::numeric) total FROM unnest(counter_sets) counters, jsonb_each(counters) GROUP BY key) totals);

CREATE FUNCTION register_node(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  previous nodes;
  ended incarnations;
  started incarnations;
BEGIN
  SELECT * INTO previous FROM nodes WHERE name = request->>'name' FOR UPDATE;
  SELECT * INTO ended FROM incarnations WHERE incarnation = previous.incarnation FOR UPDATE;
  INSERT INTO incarnations (process_token, heartbeat_count, past_counters)
  VALUES (request->>'process_token', coalesce(ended.heartbeat_count, 0) + 1, sum_counters(ARRAY[ended.past_counters, ended.report->'counters']))
  ON CONFLICT DO NOTHING RETURNING * INTO started;
  IF FOUND THEN
    PERFORM revoke_node_work(previous);
    -- Its replicas stop counting now, and a node that keeps restarting is never expired.
    IF previous.role = 'buffer' THEN PERFORM start_repair(previous.node_id); END IF;
    UPDATE drives SET sequence_number = 0, loaded_tape_id = NULL, activity = 'idle', is_faulty = false
    WHERE node_id = previous.node_id;
    INSERT INTO nodes (name, role, url, failure_domain, incarnation, is_alive, is_ready)
    VALUES (request->>'name', request->>'role', request->>'url', request->>'failure_domain', started.incarnation, true,
            request->>'role' <> 'buffer')
    ON CONFLICT (name) DO UPDATE
    SET (role, url, failure_domain, incarnation, is_alive, is_ready, is_removed) =
        (excluded.role, excluded.url, excluded.failure_domain, excluded.incarnation, true, excluded.is_ready, false)
    RETURNING node_id INTO started.node_id;
    UPDATE incarnations SET node_id = started.node_id WHERE incarnation = started.incarnation;
  END IF;
  RETURN (SELECT jsonb_build_object('node_id', node_id, 'incarnation', incarnation) FROM incarnations
          WHERE process_token = request->>'process_token');
END $$;

CREATE FUNCTION send_heartbeat(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node nodes;
  new_count bigint;
BEGIN
  IF check_halt() IS NOT NULL THEN RETURN check_halt(); END IF;
  SELECT * INTO node FROM nodes WHERE incarnation = (request->>'incarnation')::bigint;
  IF NOT FOUND THEN RETURN make_fenced_error('incarnation'); END IF;
  IF NOT node.is_alive THEN
    UPDATE nodes SET is_alive = true WHERE incarnation = node.incarnation AND NOT is_removed;
    IF NOT FOUND THEN RETURN make_fenced_error('incarnation'); END IF;
    PERFORM start_repair(node.node_id);
  END IF;
  UPDATE incarnations SET heartbeat_count = heartbeat_count + 1, report = request->'report'
  WHERE incarnation = node.incarnation RETURNING heartbeat_count INTO new_count;
  RETURN jsonb_build_object('heartbeat_count', new_count);
END $$;

-- A report alone does not show that a node is drained: it lags, and is empty until the node has read its inventory.
CREATE VIEW node_reports AS
SELECT nodes.*, lease.heartbeat_count, lease.past_counters, lease.report,
       is_draining AND coalesce((report#>'{buffer,used_bytes}')::bigint, 0) = 0
       AND (SELECT replica_id FROM replicas WHERE node_id = nodes.node_id ORDER BY replica_id LIMIT 1) IS NULL is_drained
FROM nodes, LATERAL (SELECT * FROM incarnations WHERE incarnation = nodes.incarnation OFFSET 0) lease;

CREATE FUNCTION list_nodes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('term', term, 'leader_incarnation', incarnation, 'nodes', (
            SELECT jsonb_agg(to_jsonb(node) - '{past_counters, report}'::text[]
                             || jsonb_build_object('buffer', CASE role WHEN 'buffer' THEN report->'buffer' END)
                             ORDER BY node_id)
            FROM node_reports node),
          'repack_reserve_fraction', (SELECT report->'repack_reserve_fraction' FROM node_reports node
                                      WHERE node.incarnation = leader.incarnation))
          FROM leader);
END $$;

CREATE FUNCTION expire_node(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node nodes;
  tape_ids int[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  SELECT * INTO node FROM nodes WHERE node_id = (request->>'node_id')::int FOR UPDATE;
  IF node.is_alive AND (SELECT heartbeat_count FROM incarnations WHERE incarnation = node.incarnation)
                       = (request->>'heartbeat_count')::bigint THEN
    UPDATE nodes SET is_alive = false WHERE node_id = node.node_id;
    -- A server that is only paused keeps its cartridges, and a load would wait for them. Other tapes get the work first.
    tape_ids := ARRAY(SELECT tape_id FROM mounts WHERE node_id = node.node_id
                      AND (has_begun OR (SELECT activity = 'mount' FROM drives WHERE drive_id = mounts.drive_id)))
                || ARRAY(SELECT loaded_tape_id FROM drives WHERE node_id = node.node_id);
    PERFORM lock_tapes(tape_ids || ARRAY(SELECT tape_id FROM mounts WHERE node_id = node.node_id ORDER BY mount_id FOR UPDATE));
    UPDATE tapes SET retry_at_s = greatest(retry_at_s, get_time() + 4), failed_at_s = get_time() WHERE tape_id = ANY (tape_ids);
    PERFORM revoke_node_work(node);
    PERFORM start_repair(node.node_id);
  END IF;
  RETURN '{}';
END $$;

CREATE FUNCTION acquire_leadership(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  candidate bigint := request->>'incarnation';
  observed_term bigint := coalesce((request->>'observed_term')::bigint, 0);
BEGIN
  UPDATE leader SET term = term + 1, incarnation = candidate WHERE term = observed_term;
  PERFORM FROM leader WHERE term = observed_term + 1 AND incarnation = candidate;
  RETURN CASE WHEN FOUND THEN jsonb_build_object('term', observed_term + 1) ELSE make_fenced_error('observed term') END;
END $$;
