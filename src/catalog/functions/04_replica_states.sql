-- What a node may do with a replica. See ReplicaState in replica_operations.h.

-- R10: is_safe_on_tape needs the file's row, its segments and their tapes' rows to agree. A job to rewrite a copy that
-- looks healthy and current is a second record of damage that a stale page can hide.
CREATE VIEW file_safety AS
SELECT *, is_archived AND pool_ids <@ confirmed_pool_ids
          AND NOT (SELECT is_disputed FROM select_file_dispute(file_id)) is_safe_on_tape
FROM (SELECT *, ARRAY(
  SELECT (SELECT pool_id FROM tapes
          WHERE has_key(tape_id, copy.tape_id) AND live_file_count > 0
                AND copy.position + copy.length <= least(end_position, intact_length)
                AND (SELECT count(*) = 0 FROM disputed_tapes WHERE tape_id = copy.tape_id AND file_id = 0)
                AND ((is_repacking AND copy.position >= repack_position)
                     OR (SELECT count(*) = 0 FROM archive_jobs
                         WHERE file_id = copy.file_id AND copy_number = copy.copy_number)))
  FROM segments copy WHERE has_key(file_id, file_states.file_id) AND NOT is_damaged) confirmed_pool_ids
      FROM file_states) confirmed;

-- The state is null if the file's row is missing.
CREATE VIEW replica_states AS
SELECT *, (SELECT CASE WHEN NOT is_archived THEN 'ingest'
                       WHEN is_safe_on_tape IS NOT TRUE
                       THEN CASE WHEN has_archive_job OR NOT has_all_copies THEN 'repack' ELSE 'disputed' END
                       WHEN replica.is_eviction_requested AND NOT is_pinned AND NOT has_archive_job
                       THEN 'eviction_requested'
                       WHEN (SELECT bool_or(is_available) FROM located_replicas
                             WHERE file_id = replica.file_id
                                   AND (is_eviction_requested, replica_id)
                                       < (replica.is_eviction_requested, replica.replica_id)) THEN 'spare'
                       WHEN is_pinned THEN 'recall'
                       WHEN has_archive_job AND has_unstalled_archive_job(file_id) THEN 'repack_queued'
                       ELSE 'cached' END
           FROM file_safety WHERE has_key(file_id, replica.file_id)) state
FROM replicas replica;

-- For a replica that lacks its own row or its file's. R10: `removed` needs a record that says so, and no row that
-- contradicts it.
CREATE FUNCTION get_unrecorded_state(id bigint, target_replica_id bigint, has_unlink_order boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE upload uploads;
BEGIN
  IF is_file_disputed(id) THEN RETURN 'disputed'; END IF;
  IF EXISTS (SELECT FROM replicas WHERE file_id = id AND bypass_index(replica_id) = target_replica_id) THEN
    RETURN 'unexplained';
  END IF;
  IF has_unlink_order THEN RETURN 'removed'; END IF;
  IF EXISTS (SELECT FROM files WHERE file_id = id) THEN RETURN 'unexplained'; END IF;
  SELECT * INTO upload FROM uploads WHERE has_key(file_id, id) AND target_replica_id = ANY (replica_ids);
  IF FOUND THEN RETURN CASE WHEN upload.is_aborted THEN 'removed' ELSE 'uploading' END; END IF;
  IF has_tombstone(id) THEN RETURN 'removed'; END IF;
  PERFORM FROM issued_file_ids WHERE incarnation = id >> 36 AND id <= max_file_id;
  RETURN CASE WHEN FOUND OR has_hidden_commits() THEN 'unexplained' ELSE 'unknown' END;
END $$;

-- Returns one row. The planner inlines it in a FROM clause.
CREATE FUNCTION select_replica_state(id bigint, target_replica_id bigint, has_unlink_order boolean DEFAULT false)
RETURNS TABLE (state text) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT coalesce((SELECT state FROM replica_states
                   WHERE file_id = id AND bypass_index(replica_id) = target_replica_id LIMIT 1),
                  get_unrecorded_state(id, target_replica_id, has_unlink_order))
  OFFSET 0;
END;
