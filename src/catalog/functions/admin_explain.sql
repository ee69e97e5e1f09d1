-- See ExplainFile in admin_operations.h. Each job gets the first reason that applies.

CREATE FUNCTION describe_wait(code text, template text,
                              VARIADIC arguments text[] DEFAULT '{}') RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object('code', code, 'detail', format(template, VARIADIC arguments));

CREATE FUNCTION explain_archive_job(job archive_jobs) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  pool text := (SELECT name FROM pools WHERE pool_id = job.pool_id);
  mount mounts := (SELECT mounts FROM mounts WHERE mount_id = job.mount_id);
  library_ids int[] := ARRAY(SELECT DISTINCT library_id FROM tape_states
                             WHERE pool_id = job.pool_id AND state IN ('scratch', 'filling')
                                   AND capacity_bytes - end_position > job.size);
  pool_alarm text := (SELECT alarm->>'message' FROM jsonb_array_elements(get_alarms()) alarm
                      WHERE starts_with(alarm->>'message', format('pool %s ', pool)) LIMIT 1);
BEGIN
  RETURN CASE
    WHEN mount.mount_id IS NOT NULL THEN describe_wait(
      'writing', 'drive %s is writing it to tape %s', (SELECT name FROM drives WHERE drive_id = mount.drive_id),
      (SELECT name FROM tapes WHERE tape_id = mount.tape_id))
    WHEN (SELECT is_on_disk IS NOT TRUE FROM file_states WHERE file_id = job.file_id)
    THEN describe_wait('no_replica', 'no live buffer node has the file; see `fta node ls`')
    WHEN job.retry_at_s IS NOT NULL AND job.attempt_count = 0
    THEN describe_wait('no_tape', 'pool %s has no space for it that a repack does not need; see `fta tape add`', pool)
    WHEN job.retry_at_s IS NOT NULL THEN describe_wait(
      'deferred', 'reading it from the buffer failed %s times; it is queued again shortly', job.attempt_count::text)
    WHEN library_ids = '{}'
    THEN describe_wait('no_tape', 'pool %s has no writable tape that it fits on; see `fta tape add`', pool)
    WHEN (SELECT true FROM drive_states WHERE library_id = ANY (library_ids) AND state = 'up' LIMIT 1) IS NULL
    THEN describe_wait('no_drive', 'no drive that can write pool %s is up; see `fta drive ls`', pool)
    ELSE describe_wait(
      'queued', 'it is one of %s jobs queued for pool %s, which %s drives are writing%s',
      (SELECT sum(job_count)::text FROM queue_totals
       WHERE kind IN ('archive', 'repack_archive') AND key = job.pool_id), pool,
      (SELECT count(*)::text FROM mounts
       WHERE kind = 'write' AND (SELECT pool_id FROM tapes WHERE tape_id = mounts.tape_id) = job.pool_id),
      '; ' || pool_alarm) END;
END $$;

CREATE FUNCTION explain_recall_job(job recall_jobs) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  tape tapes := (SELECT tapes FROM tapes WHERE tape_id = job.tape_id);
  mount mounts := (SELECT mounts FROM mounts WHERE tape_id = job.tape_id);
  drive text := (SELECT name FROM drives WHERE drive_id = mount.drive_id);
  usable_drive_ids int[] := ARRAY(SELECT drive_id FROM drive_states
                                  WHERE library_id = tape.library_id AND state = 'up');
  space_class text := CASE job.user_name WHEN '' THEN 'repack' ELSE 'recall' END;
BEGIN
  RETURN CASE
    WHEN tape.is_disabled THEN describe_wait('tape_disabled', 'tape %s is disabled; see `fta tape enable`', tape.name)
    WHEN usable_drive_ids = '{}'
    THEN describe_wait('no_drive', 'no drive in the library of tape %s is up; see `fta drive ls`', tape.name)
    WHEN tape.retry_at_s > get_time()
    THEN describe_wait('tape_failed', 'mounting tape %s failed; it is tried again shortly', tape.name)
    WHEN job.user_name = ANY (get_blocked_users())
    THEN describe_wait('user_blocked',
                       'its user''s pins fill that user''s share of the buffer; release files that have been read')
    WHEN (SELECT true FROM node_reports
          WHERE is_alive AND is_ready AND NOT is_draining
                AND (job.size <= (report->'buffer'->format('max_%s_file_bytes', space_class))::bigint
                     OR job.size BETWEEN (report->'buffer'->format('%s_limit_bytes', space_class))::bigint + 1
                                         AND (report->'buffer'->format('max_oversize_%s_bytes', space_class))::bigint)
          LIMIT 1) IS NULL
         AND mount.kind IS DISTINCT FROM 'read'
    THEN describe_wait('no_buffer_space',
                       'no buffer node has space for it until pins are released or files are archived')
    WHEN mount.kind = 'read' THEN describe_wait(
      'reading', 'drive %s is reading tape %s, on which %s queued files precede it', drive, tape.name,
      (SELECT count(*)::text FROM recall_jobs WHERE tape_id = job.tape_id AND position < job.position))
    WHEN mount.kind IS NOT NULL
    THEN describe_wait('tape_busy', 'tape %s is in drive %s for a mount of kind %s', tape.name, drive, mount.kind)
    ELSE describe_wait('queued', 'tape %s waits for a drive; %s of the %s usable drives in its library are busy',
                       tape.name,
                       (SELECT count(*)::text FROM mounts WHERE drive_id = ANY (usable_drive_ids)),
                       cardinality(usable_drive_ids)::text) END;
END $$;

CREATE FUNCTION explain_file(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE id bigint := (resolve_path(request->>'path')).entry_id;
BEGIN
  IF id IS NULL THEN RETURN fail_not_found(request->>'path'); END IF;
  IF NOT is_file_id(id) THEN RETURN make_error('is_a_directory', request->>'path' || ' is a directory'); END IF;
  RETURN to_jsonb(ARRAY(
    SELECT reason || jsonb_build_object('job', job, 'waiting_s', get_age(created_at_s)) FROM (
      SELECT format('%s copy %s', CASE WHEN is_repack THEN 'rewrite' ELSE 'archive' END, copy_number) job, created_at_s,
             explain_archive_job(archive_jobs) reason
      FROM archive_jobs WHERE file_id = id
      UNION ALL SELECT 'recall', created_at_s, explain_recall_job(recall_jobs) FROM recall_jobs WHERE file_id = id
      UNION ALL SELECT 'rewrite', get_time(), describe_wait(
        'no_drive', 'pool %s has no writable tape in a library with a usable drive; see `fta drive ls`', name)
      FROM pools WHERE pool_id = ANY (list_stalled_pools())
                       AND (SELECT true FROM deferred_rewrites WHERE pool_id = pools.pool_id AND file_id = id)
      UNION ALL SELECT 'pin', (SELECT created_at_s FROM stage_requests WHERE request_id = stage_files.request_id),
      describe_wait(
        'no_pin_budget',
        'it is on disk, but pins fill the recall share, or its user''s share; release files that have been read')
      FROM stage_files
      WHERE file_id = id AND state = 'submitted' AND (SELECT is_on_disk FROM file_states WHERE file_id = id)) jobs
    ORDER BY job));
END $$;
