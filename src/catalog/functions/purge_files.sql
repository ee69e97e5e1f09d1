-- Destroys the files whose delete purge.sql has confirmed.

CREATE FUNCTION purge_files(file_ids bigint[], deleted_at_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE dead record;
BEGIN
  PERFORM lock_files(file_ids);
  DELETE FROM recall_jobs WHERE file_id = ANY (file_ids);
  PERFORM fail_stage_files(file_ids, 'the file does not exist: it was deleted'), notify_replicas(file_ids);
  DELETE FROM replicas WHERE file_id = ANY (file_ids);
  WITH removed AS (DELETE FROM segments WHERE file_id = ANY (file_ids) RETURNING file_id, tape_id, detached_tape_id)
  SELECT array_agg(tape_id) tape_ids, array_agg(detached_tape_id) detached_tape_ids,
         array_agg((SELECT size FROM files WHERE file_id = removed.file_id)) sizes INTO dead FROM removed;
  DELETE FROM files WHERE file_id = ANY (file_ids);
  PERFORM record_dead_segments(dead.tape_ids, dead.detached_tape_ids, dead.sizes, deleted_at_s);
  DELETE FROM archive_jobs WHERE file_id = ANY (file_ids);
END $$;
