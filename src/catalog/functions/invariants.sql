-- The catalog's part of the audit. Each check is within one statement, so it sees one snapshot and needs no locks.

CREATE VIEW invariant_violations (kind, subject, detail) AS
WITH purged_files AS (SELECT unnest(file_ids) file_id FROM purge_queue),
files_without_replica AS MATERIALIZED (
  SELECT file_id FROM files
  WHERE file_id IN (SELECT file_id FROM files WHERE NOT is_archived UNION ALL
                    SELECT file_id FROM segments LEFT JOIN tapes USING (tape_id)
                    WHERE is_damaged OR intact_length IS NOT NULL)),
required_copies AS (
  SELECT file_id, is_archived, copy_number, pool_id
  FROM files JOIN storage_classes USING (class_id), unnest(pool_ids) WITH ORDINALITY copies (pool_id, copy_number)
  WHERE size > 0)
SELECT 'disputed_name', disputed_id::text, cause FROM refresh_name_disputes()
UNION ALL
SELECT 'name_without_file', entry_id::text, name FROM entries
WHERE NOT is_directory AND NOT EXISTS (SELECT FROM files WHERE file_id = entry_id)
UNION ALL
SELECT 'file_without_name', file_id::text, 'it is neither named nor queued for the purge' FROM files
WHERE NOT EXISTS (SELECT FROM entries WHERE entry_id = file_id)
      AND NOT EXISTS (SELECT FROM purged_files WHERE file_id = files.file_id)
UNION ALL
SELECT 'row_without_file', file_id::text, table_name
FROM (SELECT file_id, 'replicas' table_name FROM replicas UNION ALL SELECT file_id, 'segments' FROM segments
      UNION ALL SELECT file_id, 'archive_jobs' FROM archive_jobs
      UNION ALL SELECT file_id, 'recall_jobs' FROM recall_jobs
      UNION ALL SELECT file_id, 'stage_files' FROM stage_files WHERE file_id IS NOT NULL) dependents
WHERE NOT EXISTS (SELECT FROM files WHERE file_id = dependents.file_id)
UNION ALL
SELECT 'missing_tape_copy', required.file_id::text,
       format('copy %s of %s is neither in its pool nor queued', required.copy_number, get_path(required.file_id))
FROM required_copies required LEFT JOIN segments USING (file_id, copy_number)
     LEFT JOIN tapes ON tapes.tape_id = coalesce(segments.tape_id, detached_tape_id)
     LEFT JOIN archive_jobs job USING (file_id, copy_number)
WHERE CASE WHEN tapes.pool_id IS DISTINCT FROM required.pool_id AND (is_archived OR job.file_id IS NULL)
           THEN get_path(required.file_id) IS NOT NULL END
UNION ALL
SELECT 'lost_file', file_id::text, get_path(file_id) || ' has no replica and no healthy tape copy'
FROM files_without_replica
WHERE have_all_copies_failed(file_id) AND get_path(file_id) IS NOT NULL
UNION ALL
SELECT 'tape_totals', name,
       format('it records %s files, %s bytes and the end %s; its segments are %s, %s and %s', live_file_count,
              live_bytes, end_position, file_count, byte_count, last_end)
FROM tapes LEFT JOIN (SELECT tape_id, count(*) file_count, sum(size) byte_count, max(position + length) last_end
                      FROM segments JOIN files USING (file_id) GROUP BY tape_id) totals USING (tape_id)
WHERE live_file_count <> coalesce(file_count, 0) OR live_bytes <> coalesce(byte_count, 0) OR last_end > end_position
      OR (is_scratch AND file_count > 0)
UNION ALL
SELECT 'tape_totals', name,
       format('it records %s detached bytes; its detached segments have %s', detached_bytes, byte_count)
FROM tapes LEFT JOIN (SELECT detached_tape_id tape_id, sum(size) byte_count FROM segments JOIN files USING (file_id)
                      WHERE is_damaged GROUP BY 1) totals USING (tape_id)
WHERE detached_bytes <> coalesce(byte_count, 0)
UNION ALL
SELECT 'stuck_archive_job', file_id::text, format('mount %s has ended', mount_id) FROM archive_jobs job
WHERE mount_id IS NOT NULL AND NOT EXISTS (SELECT FROM mounts WHERE mount_id = job.mount_id)
UNION ALL
SELECT 'stuck_recall_job', file_id::text, 'it names no segment' FROM recall_jobs job
WHERE NOT EXISTS (SELECT FROM segments WHERE (file_id, tape_id, position) = (job.file_id, job.tape_id, job.position))
UNION ALL
SELECT 'stuck_stage_request', request_id::text, path || ' is waiting, and has no recall job'
FROM stage_files waiting JOIN files USING (file_id) LEFT JOIN recall_jobs job USING (file_id)
WHERE CASE WHEN state = 'submitted' AND is_archived AND job.file_id IS NULL
                AND (waiting.user_name, file_id) NOT IN (SELECT user_name, file_id FROM pin_waiters)
           THEN get_path(waiting.file_id) IS NOT NULL END
UNION ALL
SELECT 'queue_totals', queue, format('the summaries count %s; the table has %s', summarized, actual)
FROM (SELECT queue, actual,
             (SELECT coalesce(sum(job_count), 0) FROM queue_totals WHERE kind LIKE '%' || queue) summarized
      FROM (VALUES ('recall', (SELECT count(*) FROM recall_jobs)), ('archive', (SELECT count(*) FROM archive_jobs)),
                   ('pin', (SELECT count(*) FROM stage_files WHERE pin_expires_at_s IS NOT NULL)),
                   ('unarchived', (SELECT count(*) FROM files WHERE NOT is_archived))) counts (queue, actual)) totals
WHERE summarized <> actual;

CREATE FUNCTION check_invariants(request jsonb) RETURNS jsonb LANGUAGE plpgsql
SET enable_seqscan = on SET enable_hashjoin = on SET enable_mergejoin = on SET enable_nestloop = off AS $$
DECLARE violations jsonb;
BEGIN
  EXECUTE 'SELECT jsonb_agg(violation) FROM (SELECT * FROM invariant_violations LIMIT 1000) violation' INTO violations;
  DISCARD PLANS;  -- Those that the called functions cached under these settings.
  RETURN jsonb_build_object('violations', violations, 'checked_count', (SELECT count(*) FROM files));
END $$;
