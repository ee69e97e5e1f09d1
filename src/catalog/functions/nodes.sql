-- See node_operations.h, and catalog_server/membership_operations.h.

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
        FROM (SELECT key, sum(value::numeric) total FROM unnest(counter_sets) counters, jsonb_each(counters)
              GROUP BY key) totals);

CREATE FUNCTION register_node(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node_name_lock_class CONSTANT int := 24;
  previous nodes;
  ended incarnations;
  started incarnations;
  has_replicas boolean;
BEGIN
  PERFORM pg_advisory_xact_lock(node_name_lock_class, hashtext(request->>'name'));  -- A new node has no row to lock.
  IF is_disk_superseded(request) THEN RETURN make_fenced_error('disk generation'); END IF;
  SELECT * INTO previous FROM nodes WHERE name = request->>'name' FOR UPDATE;
  IF (request->>'previous_incarnation')::bigint <> coalesce(previous.incarnation, 0)
     AND NOT EXISTS (SELECT FROM incarnations WHERE process_token = request->>'process_token') THEN
    RETURN jsonb_build_object('incarnation', coalesce(previous.incarnation, 0));
  END IF;
  SELECT * INTO ended FROM incarnations WHERE incarnation = previous.incarnation FOR UPDATE;
  INSERT INTO incarnations (process_token, library_name, heartbeat_count, past_counters)
  VALUES (request->>'process_token', request->>'library', coalesce(ended.heartbeat_count, 0) + 1,
          sum_counters(ARRAY[ended.past_counters, ended.report->'counters']))
  ON CONFLICT DO NOTHING RETURNING * INTO started;
  IF FOUND THEN
    PERFORM revoke_node_work(previous);
    -- Its replicas stop counting now, and a node that keeps restarting is never expired. Under another role, no
    -- process serves them, so the node does not become ready.
    has_replicas := EXISTS (SELECT FROM replicas WHERE node_id = previous.node_id);
    IF previous.role = 'buffer' OR has_replicas THEN PERFORM start_repair(previous.node_id); END IF;
    DELETE FROM drives WHERE node_id = previous.node_id AND request->>'role' <> 'tape';  -- It would begin no mount.
    UPDATE drives SET sequence_number = 0, loaded_tape_id = NULL, activity = 'idle', is_faulty = false
    WHERE node_id = previous.node_id;
    INSERT INTO nodes (name, role, url, failure_domain, incarnation, is_alive, is_ready)
    VALUES (request->>'name', request->>'role', request->>'url', request->>'failure_domain', started.incarnation, true,
            request->>'role' <> 'buffer' AND NOT has_replicas)
    ON CONFLICT (name) DO UPDATE
    SET (role, url, failure_domain, incarnation, is_alive, is_ready, is_removed) =
        (excluded.role, excluded.url, excluded.failure_domain, excluded.incarnation, true, excluded.is_ready, false)
    RETURNING node_id INTO started.node_id;
    UPDATE incarnations SET node_id = started.node_id WHERE incarnation = started.incarnation;
  END IF;
  RETURN (SELECT jsonb_build_object('node_id', node_id, 'incarnation', incarnation) FROM incarnations
          WHERE process_token = request->>'process_token');
END $$;

-- The reports are checkpoints, up to 2 s old. The catalog server passes later ones to the functions that show them.
CREATE VIEW node_reports AS
SELECT nodes.*, stored.past_counters, stored.report
FROM nodes, LATERAL (SELECT * FROM incarnations WHERE incarnation = nodes.incarnation OFFSET 0) stored;

CREATE FUNCTION store_reports(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  UPDATE incarnations SET past_counters = stored.past_counters, report = stored.report
  FROM jsonb_to_recordset(request->'reports') stored (incarnation bigint, past_counters jsonb, report jsonb)
  WHERE incarnations.incarnation = stored.incarnation;
  RETURN '{}';
END $$;

-- request->'reports' has the buffer reports, by incarnation.
CREATE FUNCTION list_nodes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE reports jsonb := request->'reports';
BEGIN
  RETURN (SELECT jsonb_build_object('term', term, 'leader_incarnation', incarnation, 'nodes', (
            SELECT jsonb_agg(to_jsonb(nodes) || jsonb_build_object(
                               'buffer', buffer, 'is_drained', is_draining AND is_node_empty(node_id, buffer))
                             ORDER BY node_id)
            FROM nodes, jsonb_extract_path(reports, nodes.incarnation::text) buffer))
          FROM leader);
END $$;

CREATE FUNCTION load_membership(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  node_list_lock_class CONSTANT int := 20;
  after_version bigint := request->>'after_version';
  last_version bigint;
  node_ids int[];
BEGIN
  PERFORM pg_advisory_xact_lock(node_list_lock_class, 0);  -- A call that timed out can still be running.
  last_version := greatest((SELECT max(list_version) FROM node_versions), after_version);
  WITH changes AS (DELETE FROM changed_nodes RETURNING node_id)
  INSERT INTO node_versions SELECT DISTINCT node_id, last_version + 1 FROM changes
  ON CONFLICT (node_id) DO UPDATE SET list_version = excluded.list_version;
  last_version := last_version + FOUND::int;
  node_ids := CASE after_version WHEN 0 THEN ARRAY(SELECT node_id FROM nodes)
                                 ELSE ARRAY(SELECT node_id FROM node_versions WHERE list_version > after_version) END;
  RETURN jsonb_build_object(
    'list_version', last_version, 'halt_reason', (SELECT halt_reason FROM cluster),
    'revocations_version', (SELECT revocations_version FROM cluster),
    'term', (SELECT term FROM leader), 'leader_incarnation', (SELECT incarnation FROM leader),
    'rows', ARRAY(
      SELECT jsonb_build_object(
        'list_version', coalesce((SELECT list_version FROM node_versions WHERE node_id = nodes.node_id), 1),
        'node', nodes,
        'stored', (SELECT jsonb_build_object('past_counters', past_counters, 'report', report)
                   FROM incarnations WHERE incarnation = nodes.incarnation))
      FROM nodes WHERE node_id = ANY (node_ids)),
    'node_ids_with_orders',
    ARRAY(SELECT node_id FROM mounts WHERE should_stop OR NOT has_begun)
    || ARRAY(WITH RECURSIVE recipients (id) AS (
               SELECT min(node_id) FROM replica_notices
               UNION ALL
               SELECT (SELECT min(node_id) FROM replica_notices WHERE node_id > id) FROM recipients WHERE id > 0)
             SELECT id FROM recipients WHERE id > 0));
END $$;

CREATE FUNCTION expire_node(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  cartridge_delay_s CONSTANT float8 := 4;
  node nodes;
  tape_ids int[];
BEGIN
  SELECT * INTO node FROM nodes WHERE has_key(incarnation, (request->>'incarnation')::bigint) AND is_alive FOR UPDATE;
  IF NOT FOUND THEN RETURN '{}'; END IF;
  UPDATE nodes SET is_alive = false WHERE node_id = node.node_id;
  -- A server that is only paused keeps its cartridges, and a load would wait for them. Other tapes get the work first.
  tape_ids := ARRAY(SELECT tape_id FROM mounts WHERE node_id = node.node_id
                    AND (has_begun OR (SELECT activity = 'mount' FROM drives WHERE drive_id = mounts.drive_id)))
              || ARRAY(SELECT loaded_tape_id FROM drives WHERE node_id = node.node_id);
  PERFORM lock_tapes(tape_ids
                     || ARRAY(SELECT tape_id FROM mounts WHERE node_id = node.node_id ORDER BY mount_id FOR UPDATE));
  UPDATE tapes SET retry_at_s = greatest(retry_at_s, get_time() + cartridge_delay_s), failed_at_s = get_time()
  WHERE tape_id = ANY (tape_ids);
  PERFORM revoke_node_work(node);
  PERFORM start_repair(node.node_id);
  RETURN '{}';
END $$;

CREATE FUNCTION revive_node(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE id int;
BEGIN
  UPDATE nodes SET is_alive = true
  WHERE has_key(incarnation, (request->>'incarnation')::bigint) AND NOT (is_alive OR is_removed)
  RETURNING node_id INTO id;
  IF FOUND THEN PERFORM start_repair(id); END IF;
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
