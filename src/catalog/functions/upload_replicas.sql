-- An open upload outlives the failure of one replica's node. See ReplaceUploadReplica in namespace_operations.h.

CREATE FUNCTION replace_upload_replica(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  id bigint := request->>'file_id';
  kept_id bigint := request->>'kept_replica_id';
  new_id bigint := request#>>'{replica,replica_id}';
  refusal jsonb := check_placement(request, lock_draining_nodes(request));
  upload uploads;
BEGIN
  SELECT * INTO upload FROM uploads WHERE has_key(file_id, id) AND NOT is_aborted FOR UPDATE;
  IF NOT FOUND OR kept_id <> ALL (upload.replica_ids) OR new_id < ANY (upload.replica_ids) THEN
    RETURN make_fenced_error('upload');
  END IF;
  IF new_id = ANY (upload.replica_ids) THEN RETURN '{}'; END IF;
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
  SELECT replica_id, id, node_id, true FROM unnest(upload.replica_ids, upload.node_ids) replaced (replica_id, node_id)
  WHERE replica_id <> kept_id;
  UPDATE uploads
  SET replica_ids = ARRAY[kept_id, new_id],
      node_ids = ARRAY[node_ids[array_position(replica_ids, kept_id)], (request#>>'{replica,node_id}')::int],
      revoked_replica_ids = revoked_replica_ids || array_remove(replica_ids, kept_id)
  WHERE has_key(file_id, id);
  RETURN '{}';
END $$;

-- For a node that has restarted or lost its lease: aborts the uploads of its gateway, and revokes its replicas in the
-- others, because their bytes may be gone.
CREATE FUNCTION revoke_node_uploads(node nodes) RETURNS void LANGUAGE plpgsql AS $$
DECLARE ids record;
BEGIN
  SELECT array_agg(file_id) affected, array_agg(file_id) FILTER (WHERE file_id >> 36 = node.incarnation) own,
         array_agg(file_id) FILTER (WHERE may_be_committed(file_id, xmax)) committed
  INTO ids FROM uploads WHERE NOT is_aborted AND (file_id >> 36 = node.incarnation OR node.node_id = ANY (node_ids));
  PERFORM abort_uploads(ids.committed);  -- Before the lock, which overwrites xmax.
  PERFORM FROM uploads WHERE file_id = ANY (ids.affected) ORDER BY file_id FOR UPDATE;
  PERFORM abort_uploads(ids.own);
  UPDATE uploads SET revoked_replica_ids = revoked_replica_ids || replica_ids[array_position(node_ids, node.node_id)]
  WHERE has_any_key(file_id, ids.affected) AND NOT is_aborted AND node.node_id = ANY (node_ids);
END $$;
