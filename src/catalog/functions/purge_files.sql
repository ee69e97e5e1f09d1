-- Destroys the files whose delete purge.sql has confirmed.

-- Precondition: file_ids is sorted, and none is disputed. delete_times_s is parallel to queued_file_ids, which
-- includes file_ids, and deleted_at_s is its minimum.
CREATE FUNCTION purge_files(file_ids bigint[], deleted_at_s float8, queued_file_ids bigint[], delete_times_s float8[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  purged_ids bigint[];
  purged_sizes bigint[];
  dead record;
BEGIN
  -- Takes the files' locks, in id order.
  WITH purged AS (DELETE FROM files WHERE has_any_key(file_id, file_ids) RETURNING file_id, size)
  SELECT array_agg(file_id), array_agg(size) INTO purged_ids, purged_sizes FROM (TABLE purged ORDER BY file_id) sorted;
  IF list_disputed_files(file_ids) <> '{}' THEN
    RAISE serialization_failure USING MESSAGE = 'a file became disputed during its purge';
  END IF;
  DELETE FROM recall_jobs WHERE has_any_key(file_id, file_ids);
  PERFORM fail_stage_files(file_ids, 'the file does not exist: it was deleted', true);
  WITH removed AS (DELETE FROM replicas WHERE has_any_key(file_id, file_ids) RETURNING *)
  INSERT INTO replica_notices (replica_id, file_id, node_id, is_unlink_order)
  SELECT replica_id, file_id, node_id, true FROM removed;
  WITH removed AS (DELETE FROM segments WHERE has_any_key(file_id, file_ids) RETURNING *)
  SELECT array_agg(file_id) file_ids,
         array_agg(tape_id) tape_ids, array_agg(detached_tape_id) detached_tape_ids, array_agg(position) positions,
         array_agg(CASE file_id WHEN purged_ids[width_bucket(file_id, purged_ids)]
                                THEN purged_sizes[width_bucket(file_id, purged_ids)] ELSE 0 END) sizes
  INTO dead FROM removed;
  PERFORM record_dead_segments(dead.tape_ids, dead.detached_tape_ids, dead.positions, dead.sizes, deleted_at_s, true),
          record_purged_copies(file_ids[1], deleted_at_s, purged_ids, purged_sizes, dead.file_ids, dead.tape_ids,
                               dead.positions, queued_file_ids, delete_times_s);
  DELETE FROM archive_jobs WHERE has_any_key(file_id, file_ids);
  PERFORM add_tombstones(file_ids);
END $$;
