-- Reconciles the files of buffer nodes that have failed, returned or been removed. See maintenance_operations.h.

CREATE FUNCTION sweep_repairs(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  sweep repair_cursors;
  file_ids bigint[];
  last_replica_id bigint;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  SELECT * INTO sweep FROM repair_cursors ORDER BY random() LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN RETURN make_item_count(0); END IF;
  SELECT array_agg(file_id), max(replica_id) INTO file_ids, last_replica_id
  FROM (SELECT * FROM replicas WHERE node_id = sweep.node_id AND replica_id > sweep.after_replica_id
        ORDER BY replica_id LIMIT (request->>'limit')::int) page;
  IF file_ids IS NULL THEN
    DELETE FROM repair_cursors WHERE node_id = sweep.node_id;
  ELSE
    PERFORM reconcile_files(file_ids);
    UPDATE repair_cursors SET after_replica_id = last_replica_id WHERE node_id = sweep.node_id;
  END IF;
  RETURN make_item_count(1 + coalesce(cardinality(file_ids), 0));
END $$;

-- The lock on the node's row keeps it from registering during a step.
CREATE FUNCTION purge_removed_nodes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  node int;
  file_ids bigint[];
  notice_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  FOREACH node IN ARRAY ARRAY(SELECT node_id FROM nodes WHERE is_removed FOR SHARE) LOOP
    file_ids := lock_files(ARRAY(SELECT file_id FROM replicas WHERE node_id = node LIMIT row_limit));
    DELETE FROM replicas WHERE file_id = ANY (file_ids) AND bypass_index(node_id) = node;
    PERFORM reconcile_files(file_ids);
    DELETE FROM replica_notices
    WHERE ctid = ANY (ARRAY(SELECT ctid FROM replica_notices WHERE node_id = node LIMIT 10 * row_limit));
    GET DIAGNOSTICS notice_count = ROW_COUNT;
    IF notice_count + cardinality(file_ids) > 0 THEN
      RETURN make_item_count(notice_count + cardinality(file_ids));
    END IF;
  END LOOP;
  RETURN make_item_count(0);
END $$;
