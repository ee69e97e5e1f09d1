-- The tape space that rewrites of damaged copies may take. They free no tape, so they could use up the space that a
-- full pool needs for its next repack, and nothing would be reclaimed again.

-- True if the job replaces a damaged or lost copy on a tape that stays in use.
CREATE FUNCTION is_repair_job(id bigint, copy smallint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM tape_copies
                 WHERE file_id = id AND copy_number = copy AND NOT is_healthy AND NOT is_repacking);
END $$;

-- The bytes that further repair jobs can take, of which the first replaces `copy` of file `id` and takes `job_bytes`.
-- They leave the space of the running repacks. If none runs, they leave that of the smallest repack that frees dead
-- bytes, which the leader starts once the pool has no scratch tape; if none fits even now, repair goes first.
-- The leader cannot supply this figure, because several mounts can claim repairs between two of its ticks.
CREATE FUNCTION get_repair_space(pool int, id bigint, copy smallint, job_bytes float8) RETURNS float8
LANGUAGE plpgsql AS $$
DECLARE
  repair_lock_class CONSTANT int := 5;
  ample_scratch_count CONSTANT int := 3;
  source_id int := (SELECT tape_id FROM segments WHERE file_id = id AND copy_number = copy);
BEGIN
  -- Concurrent claims would each take the same space. Waiting for the lock could deadlock with the end of a mount.
  IF (SELECT count(*) FROM tapes WHERE pool_id = pool AND is_scratch AND NOT (is_disabled OR is_retired OR is_foreign))
     < ample_scratch_count
     AND NOT pg_try_advisory_xact_lock(repair_lock_class, pool) THEN
    RETURN 0;
  END IF;
  RETURN (
    WITH claims AS MATERIALIZED (
      SELECT source.tape_id, sum(source.length) byte_count
      FROM archive_jobs job, LATERAL (SELECT * FROM segments
                                      WHERE file_id = job.file_id AND copy_number = job.copy_number OFFSET 0) source
      WHERE mount_id IS NOT NULL AND bypass_index(pool_id) = pool AND is_repack
            AND is_repair_job(job.file_id, job.copy_number)
      GROUP BY 1
    ), spaces AS MATERIALIZED (
      SELECT tape_id, capacity_bytes, is_repacking, detached_bytes, dead_bytes,
             CASE WHEN is_repacking OR is_full OR is_foreign THEN 0 ELSE capacity_bytes - end_position END free_bytes,
             end_position::float8 * live_bytes / greatest(1, live_bytes + dead_bytes) live_length,
             coalesce((SELECT byte_count FROM claims WHERE tape_id = tapes.tape_id), 0) claimed_bytes
      FROM tapes WHERE pool_id = pool AND NOT (is_disabled OR is_tape_disputed(tape_id))
    ), total AS MATERIALIZED (
      -- Across several tapes, one is the margin for their unused ends, as in the reclaim plan.
      SELECT greatest(max(free_bytes), sum(free_bytes) - max(capacity_bytes)) - sum(claimed_bytes) usable_bytes,
             sum(detached_bytes + is_repacking::int * live_length) needed_bytes, max(free_bytes) max_free_bytes
      FROM spaces)
    SELECT CASE WHEN needed_bytes > 0 THEN usable_bytes - needed_bytes ELSE (
             SELECT coalesce(max(usable_bytes - live_length + claimed_bytes + (tape_id = source_id)::int * job_bytes),
                             'infinity')
             FROM spaces WHERE (dead_bytes + claimed_bytes > 0 OR tape_id = source_id)
                               AND free_bytes < max_free_bytes AND live_length - claimed_bytes <= usable_bytes) END
    FROM total);
END $$;
