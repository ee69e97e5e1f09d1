-- The operations of tape_operations.h that read and verify mounts use.

CREATE VIEW described_segments AS
SELECT *, (SELECT jsonb_build_object('file_id', file_id, 'copy_number', copy_number, 'position', position,
                                     'length', length,
                                     'size', size, 'adler32', adler32, 'is_damaged', is_damaged)
           FROM files WHERE file_id = segments.file_id) description
FROM segments;

CREATE FUNCTION list_segments(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  id int := request->>'tape_id';
  start_position bigint := request->>'start_position';
BEGIN
  IF request @> '{"selects_read_backs": true}' THEN
    RETURN to_jsonb(ARRAY(SELECT description FROM described_segments
                          WHERE bypass_index(tape_id) = id AND position >= start_position AND NOT is_read_back
                                AND NOT is_damaged
                          ORDER BY position LIMIT (request->>'limit')::int));
  END IF;
  RETURN to_jsonb(ARRAY(SELECT description FROM described_segments WHERE tape_id = id AND position >= start_position
                        ORDER BY position LIMIT (request->>'limit')::int));
END $$;

-- It changes nothing, so it checks the mount without a lock.
CREATE FUNCTION get_recall_jobs(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  id int := (SELECT tape_id FROM mounts WHERE mount_id = (request->>'mount_id')::bigint);
  start_position bigint := request->>'start_position';
  is_unblocked boolean := (SELECT id = ANY (unblocked_tape_ids) FROM scheduler_state);
  is_borrowing boolean := (SELECT id = ANY (borrowing_tape_ids) FROM scheduler_state);
  overflow_name text := (SELECT overflow_user FROM scheduler_state WHERE overflow_tape_id = id);
  blocked_users text[] := CASE WHEN is_unblocked THEN '{}' ELSE get_blocked_users() END;
  max_file_count bigint := (SELECT small_request_file_count FROM scheduler_state WHERE id = ANY (expedited_tape_ids));
BEGIN
  IF id IS NULL THEN RETURN make_fenced_error('mount'); END IF;
  IF max_file_count IS NOT NULL THEN
    PERFORM FROM recall_jobs
    WHERE tape_id = id AND request_file_count <= max_file_count AND user_name <> ALL (blocked_users) LIMIT 1;
    IF NOT FOUND THEN max_file_count := NULL; END IF;
  END IF;
  RETURN to_jsonb(ARRAY(
    SELECT jsonb_build_object('space_class', CASE WHEN (user_name = '' OR is_unblocked) AND NOT is_borrowing
                                                       OR user_name = overflow_name
                                                  THEN 'repack' ELSE 'recall' END,
                              'age_s', abs(get_time() - created_at_s), 'segment', (
             SELECT description FROM described_segments
             WHERE file_id = job.file_id AND bypass_index(tape_id) = id AND bypass_index(position) = job.position))
    FROM recall_jobs job WHERE tape_id = id AND position >= start_position AND user_name <> ALL (blocked_users)
                               AND request_file_count <= coalesce(max_file_count, request_file_count)
    ORDER BY position LIMIT (request->>'limit')::int));
END $$;

CREATE FUNCTION report_read_failure(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  file files;
  segment segments;
  tape tapes;
  failure_count int;
  is_second_error boolean;
  is_prefetch boolean;
BEGIN
  IF mount.mount_id IS NULL THEN RETURN make_fenced_error('mount'); END IF;
  SELECT * INTO file FROM files WHERE file_id = (request->>'file_id')::bigint FOR UPDATE;
  SELECT * INTO segment FROM segments
  WHERE file_id = file.file_id AND bypass_index(tape_id) = mount.tape_id
        AND bypass_index(position) = (request->>'position')::bigint;
  IF NOT FOUND THEN RETURN '{}'; END IF;
  SELECT * INTO tape FROM tapes WHERE tape_id = mount.tape_id FOR UPDATE;
  UPDATE tapes SET read_error_file_id = file.file_id, read_error_mount_id = mount.mount_id
  WHERE tape_id = mount.tape_id;
  UPDATE recall_jobs SET attempt_count = attempt_count + 1, failed_mount_id = mount.mount_id,
                         read_error_tape_ids = read_error_tape_ids || mount.tape_id
  WHERE file_id = file.file_id AND failed_mount_id IS DISTINCT FROM mount.mount_id
  RETURNING attempt_count, cardinality(array_positions(read_error_tape_ids, mount.tape_id)) % 2 = 0
  INTO failure_count, is_second_error;
  is_prefetch := mount.kind = 'read' AND NOT EXISTS (SELECT FROM recall_jobs WHERE file_id = file.file_id);
  -- One error can be the drive's fault, so a copy is marked damaged only after its own second: within one recall job,
  -- or, for a verification or a prefetch, which have no job, in consecutive failed mounts of its tape.
  IF (request->'is_data_wrong')::boolean OR is_second_error
     OR ((mount.kind = 'verify' OR is_prefetch) AND tape.failed_drive_id IS NOT NULL
         AND tape.read_error_file_id = file.file_id AND tape.read_error_mount_id <> mount.mount_id) THEN
    UPDATE segments
    SET is_damaged = true, has_wrong_data = has_wrong_data IS TRUE OR (request->'is_data_wrong')::boolean
    WHERE file_id = file.file_id AND copy_number = segment.copy_number;
    IF NOT segment.is_damaged THEN PERFORM start_sweep(mount.tape_id); END IF;
    IF failure_count IS NOT NULL THEN PERFORM queue_recalls(ARRAY[file.file_id], true); END IF;
    PERFORM reconcile_locked_files(ARRAY[file.file_id]);
  ELSIF is_prefetch THEN  -- Nothing else would read the copy again.
    UPDATE segments SET is_read_back = NULL WHERE file_id = file.file_id AND copy_number = segment.copy_number;
    PERFORM request_read_backs(ARRAY[file.file_id], ARRAY[mount.tape_id]);
  END IF;
  IF failure_count >= 6 THEN
    DELETE FROM recall_jobs WHERE file_id = file.file_id;
    PERFORM fail_stage_files(ARRAY[file.file_id],
                             format('the recall failed %s times and can be retried; last error: %s',
                                    failure_count, request->>'message'));
  END IF;
  RETURN '{}';
END $$;

-- See maintenance_operations.h.
CREATE FUNCTION reassign_recalls(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  blocked_users text[] := get_blocked_users();
  max_user_file_bytes bigint := (SELECT max_recall_file_bytes FROM scheduler_state);
  file_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  file_ids := ARRAY(SELECT file_id FROM recall_jobs
                    WHERE user_name = ANY (blocked_users || ''::text) AND shared_users IS NOT NULL
                          AND NOT shared_users <@ (blocked_users || user_name)
                          AND (user_name = '' AND size > max_user_file_bytes) IS NOT TRUE
                    UNION ALL
                    SELECT file_id FROM recall_jobs
                    WHERE user_name <> '' AND '' = ANY (shared_users) AND size > max_user_file_bytes
                    LIMIT (request->>'limit')::int);
  PERFORM reconcile_files(file_ids);
  RETURN make_item_count(cardinality(file_ids));
END $$;

CREATE VIEW unloadable_tapes AS
SELECT tape_id, failed_at_s FROM tapes
WHERE failed_at_s IS NOT NULL AND failed_load_count >= get_failing_mount_count() AND NOT is_foreign
UNION ALL SELECT tape_id, 'infinity' FROM tapes WHERE is_foreign;

-- True if each healthy copy is on a disabled tape, or on an unloadable one that was tried after the job was queued. A
-- job that lies in the future precedes a backward clock step, and so every attempt since.
CREATE FUNCTION has_no_loadable_copy(job recall_jobs) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM tape_copies WHERE file_id = job.file_id AND (is_healthy OR bypass_index(tape_id) = job.tape_id)
    AND NOT (SELECT is_disabled FROM tapes WHERE tape_id = tape_copies.tape_id)
    AND (SELECT bypass_index(failed_at_s) > job.created_at_s OR job.created_at_s > date_part('epoch', clock_timestamp())
         FROM unloadable_tapes WHERE tape_id = tape_copies.tape_id) IS NOT TRUE);
END $$;

CREATE FUNCTION fail_unloadable_recalls(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE file_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  file_ids := lock_files(ARRAY(
    SELECT file_id FROM recall_jobs job
    WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM unloadable_tapes)) AND user_name <> '' AND has_no_loadable_copy(job)
          AND (SELECT is_waiting FROM file_states WHERE file_id = job.file_id)
    LIMIT (request->>'limit')::int));
  file_ids := ARRAY(SELECT file_id FROM recall_jobs job WHERE file_id = ANY (file_ids) AND has_no_loadable_copy(job));
  PERFORM fail_stage_files(file_ids,
                           'the recall failed and can be retried: no tape with a copy of the file could be loaded');
  PERFORM finish_pins(file_ids);
  RETURN make_item_count(cardinality(file_ids));
END $$;
