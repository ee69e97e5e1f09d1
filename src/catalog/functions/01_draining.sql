-- A node is `drained` when its disk can be wiped. A gateway's node list lags, so the catalog itself refuses to place an
-- upload on a draining node, and counts those that were placed before.

CREATE FUNCTION get_drain_lock_class() RETURNS int LANGUAGE sql IMMUTABLE RETURN 21;

-- The values of the members `node_id` at any depth.
CREATE FUNCTION select_node_ids(document jsonb) RETURNS int[] LANGUAGE sql IMMUTABLE
RETURN select_ids(document, '$.**.node_id')::int[];

-- Returns the draining nodes that `placements` names. No drain begins until the commit.
CREATE FUNCTION lock_draining_nodes(placements jsonb) RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE node_ids int[] := select_node_ids(placements);
BEGIN
  PERFORM pg_advisory_xact_lock_shared(get_drain_lock_class(), 0);
  RETURN ARRAY(SELECT node_id FROM nodes WHERE node_id = ANY (node_ids) AND is_draining);
END $$;

-- Returns the refusal if `placement` names one of draining_ids, or null.
CREATE FUNCTION check_placement(placement jsonb, draining_ids int[]) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN draining_ids <> '{}' AND select_node_ids(placement) && draining_ids
            THEN make_error('fenced', 'a node of the upload is draining') END;

-- A report alone does not show that a node is drained: it lags, and is empty until the node has read its inventory.
CREATE FUNCTION is_node_empty(id int, buffer_report jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((buffer_report->>'used_bytes')::bigint, 0) = 0
         AND (SELECT replica_id FROM replicas WHERE node_id = id ORDER BY replica_id LIMIT 1) IS NULL
         AND NOT EXISTS (SELECT FROM uploads WHERE NOT is_aborted AND id = ANY (node_ids)
                         AND replica_ids[array_position(node_ids, id)] <> ALL (revoked_replica_ids));
END $$;
