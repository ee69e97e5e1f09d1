-- The operations of tape_operations.h that a write mount uses.

-- The path for a segment's header, or null if the file is deleted. Moving a directory can take the paths below it beyond
-- the limits of common/path.h, for which the largest file leaves no room on a tape.
CREATE FUNCTION get_header_path(id bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE path text := get_path(id);
BEGIN
  RETURN CASE WHEN octet_length(path) > 4096 OR split_part(path, '/', 66) <> ''
              THEN format('/long-paths/%s/%s', id, get_base_name(path)) ELSE path END;
END $$;

CREATE FUNCTION claim_archive_jobs(request jsonb) RETURNS jsonb LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
  mount mounts := lock_mount(request);
  claim bigint := request->>'claim_id';
  pool int := (SELECT pool_id FROM tapes WHERE tape_id = mount.tape_id);
  blank_bytes bigint := (SELECT capacity_bytes - 100 FROM tapes WHERE tape_id = mount.tape_id);  -- Less the label.
  dataset bigint := request->>'preferred_dataset_id';
  max_file_count int := request->>'max_file_count';
  max_bytes bigint := request->>'max_bytes';
  free_bytes float8 := request->>'tape_free_bytes';
  framing_bytes bigint := request->>'framing_bytes';
  framing_ratio float8 := request->>'framing_ratio';
  claimed_bytes bigint := 0;
  claimed_count int := 0;
  is_complete boolean;
  is_tape_full boolean := false;
  oldest archive_jobs;
  job archive_jobs;
  path text;
  job_bytes float8;
BEGIN
  IF mount.mount_id IS NULL THEN RETURN fail_fenced('mount'); END IF;
  -- A repeat waits for the first attempt, and then only returns its jobs.
  PERFORM pg_advisory_xact_lock(claim);
  is_complete := EXISTS (SELECT FROM archive_jobs WHERE mount_id = mount.mount_id AND claim_id = claim);
  WHILE NOT is_complete LOOP
    SELECT * INTO oldest FROM archive_jobs
    WHERE pool_id = pool AND is_repack = mount.is_repack AND mount_id IS NULL AND retry_at_s IS NULL
    ORDER BY created_at_s LIMIT 1 FOR UPDATE SKIP LOCKED;
    EXIT WHEN NOT FOUND;
    IF dataset IS NULL OR get_time() - oldest.created_at_s > (request->'max_bypass_s')::float8 THEN
      dataset := oldest.dataset_id;
    END IF;
    LOOP
      SELECT * INTO job FROM archive_jobs
      WHERE dataset_id = dataset AND pool_id + 0 = pool AND is_repack = mount.is_repack AND mount_id IS NULL
            AND retry_at_s IS NULL
      ORDER BY created_at_s + 0 LIMIT 1 FOR UPDATE SKIP LOCKED;
      EXIT WHEN NOT FOUND;
      path := get_header_path(job.file_id);
      job_bytes := job.size * (1 + framing_ratio) + framing_bytes + 2 * octet_length(path);
      IF path IS NULL THEN
        DELETE FROM archive_jobs WHERE file_id = job.file_id AND copy_number = job.copy_number;
        claimed_count := claimed_count + 1;  -- Bounds the transaction while a large delete is being purged.
      ELSIF job_bytes > free_bytes AND job_bytes > blank_bytes THEN  -- It needs a larger tape, and must block no other job.
        UPDATE archive_jobs SET retry_at_s = get_time() + 10 WHERE file_id = job.file_id AND copy_number = job.copy_number;
        claimed_count := claimed_count + 1;
      ELSE
        is_complete := claimed_bytes > 0 AND claimed_bytes + job.size > max_bytes;
        EXIT WHEN is_complete;
        free_bytes := free_bytes - job_bytes;
        is_tape_full := free_bytes < 0;
        IF NOT is_tape_full THEN
          UPDATE archive_jobs SET mount_id = mount.mount_id, claim_id = claim
          WHERE file_id = job.file_id AND copy_number = job.copy_number;
          claimed_bytes := claimed_bytes + job.size;
          claimed_count := claimed_count + 1;
        END IF;
      END IF;
      is_complete := is_tape_full OR claimed_count >= max_file_count;
      EXIT WHEN is_complete;
    END LOOP;
    is_complete := is_complete OR claimed_bytes >= greatest((request->'min_bytes')::bigint, 1);
    dataset := NULL;
  END LOOP;
  RETURN jsonb_build_object('is_tape_full', is_tape_full, 'jobs', ARRAY(
    SELECT jsonb_build_object('file_id', file_id, 'copy_number', copy_number, 'path', get_header_path(file_id), 'size', size,
                              'adler32', (SELECT adler32 FROM files WHERE file_id = claimed.file_id),
                              'dataset_id', dataset_id, 'attempt_count', attempt_count,
                              'replicas', get_replica_locations(file_id))
    FROM (SELECT * FROM archive_jobs WHERE mount_id = mount.mount_id AND claim_id = claim OFFSET 0) claimed
    ORDER BY min(created_at_s) OVER (PARTITION BY dataset_id), dataset_id, created_at_s, file_id));
END $$;

CREATE FUNCTION defer_archive_job(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  id bigint := request->>'file_id';
  unreadable_ids bigint[];
BEGIN
  IF mount.mount_id IS NULL THEN RETURN fail_fenced('mount'); END IF;
  IF NOT EXISTS (SELECT FROM replicas WHERE file_id = id) THEN unreadable_ids := lock_files(ARRAY[id]); END IF;
  UPDATE archive_jobs SET mount_id = NULL, claim_id = NULL, attempt_count = attempt_count + 1,
                          retry_at_s = get_time() + (request->'retry_delay_s')::float8
  WHERE file_id = id AND copy_number = (request->>'copy_number')::smallint AND mount_id + 0 = mount.mount_id;
  PERFORM reconcile_files(unreadable_ids);  -- Drops the job if the file is lost.
  RETURN '{}';
END $$;

-- Locks the mounts, then the files, then the tapes that receive or lose their segments.
CREATE FUNCTION lock_for_record_segments(requests jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mount_ids bigint[] := select_ids(requests, '$[*].mount_id');
  tape_ids int[] := ARRAY(SELECT tape_id FROM mounts WHERE mount_id = ANY (mount_ids) ORDER BY mount_id FOR SHARE);
BEGIN
  PERFORM lock_files(select_ids(requests, '$[*].segments[*].file_id'));
  PERFORM lock_tapes(tape_ids || ARRAY(
    SELECT (SELECT tape_id FROM segments
            WHERE file_id = (segment->'file_id')::bigint AND copy_number = (segment->'copy_number')::smallint)
    FROM jsonb_path_query(requests, '$[*].segments[*]') segment));
END $$;

-- Precondition: the file is locked. Finishes the job and swaps the copy in. Returns false if the job is gone.
CREATE FUNCTION record_segment(mount mounts, segment jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  id bigint := segment->>'file_id';
  number smallint := segment->>'copy_number';
  file files;
  old_tape_id int;
BEGIN
  DELETE FROM archive_jobs WHERE file_id = id AND copy_number = number AND mount_id + 0 = mount.mount_id;
  IF NOT FOUND THEN RETURN false; END IF;
  SELECT * INTO STRICT file FROM files
  WHERE file_id = id AND size = (segment->'size')::bigint AND adler32 = (segment->'adler32')::bigint;
  DELETE FROM segments WHERE file_id = id AND copy_number = number RETURNING tape_id INTO old_tape_id;
  IF FOUND THEN PERFORM book_dead_segments(ARRAY[old_tape_id], ARRAY[file.size], get_time()); END IF;
  INSERT INTO segments (file_id, copy_number, tape_id, position, length)
  VALUES (id, number, mount.tape_id, (segment->'position')::bigint, (segment->'length')::bigint);
  IF NOT file.is_archived AND (SELECT count(*) FROM segments WHERE file_id = id) = cardinality(get_pool_ids(file)) THEN
    UPDATE files SET is_archived = true WHERE file_id = id RETURNING * INTO file;
  END IF;
  IF EXISTS (SELECT FROM recall_jobs WHERE file_id = id) OR EXISTS (SELECT FROM stage_files WHERE file_id = id)
     OR (NOT file.is_archived AND get_replica_locations(id) = '[]') THEN
    PERFORM reconcile_file(id);
  ELSIF file.is_archived THEN
    PERFORM notify_replicas(ARRAY[id]);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION record_segments(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  start_position bigint := request->>'start_position';
  new_end_position bigint := request->>'end_position';
  tape tapes;
  total record;
BEGIN
  IF mount.mount_id IS NULL OR mount.kind NOT IN ('write', 'erase') THEN RETURN fail_fenced('mount'); END IF;
  PERFORM lock_for_record_segments(jsonb_build_array(request));
  SELECT * INTO tape FROM tapes WHERE tape_id = mount.tape_id AND generation = (request->>'generation')::bigint;
  IF tape.end_position = new_end_position THEN RETURN '{}'; END IF;  -- A repeat.
  IF tape.end_position IS DISTINCT FROM start_position OR new_end_position < start_position THEN
    RETURN fail('fenced', format('the batch starts at %s, but the recorded end of data in generation %s is %s',
                                 start_position, request->>'generation', tape.end_position));
  END IF;
  IF start_position = 0 THEN  -- The label has replaced the previous generation.
    UPDATE tapes SET dead_bytes = 0, oldest_delete_at_s = NULL, verified_at_s = get_time() WHERE tape_id = tape.tape_id;
  END IF;
  SELECT count(*) segment_count, count(*) FILTER (WHERE is_live) live_count,
         coalesce(sum(size) FILTER (WHERE is_live), 0) live_bytes, coalesce(sum(size) FILTER (WHERE NOT is_live), 0) dead_bytes
  INTO total
  FROM (SELECT (segment->'size')::bigint size, record_segment(mount, segment) is_live
        FROM jsonb_array_elements(request->'segments') segment OFFSET 0) recorded;
  UPDATE tapes SET end_position = new_end_position, last_file_id = (request->'segments'->-1->>'file_id')::bigint,
                   is_scratch = is_scratch AND total.segment_count = 0, live_file_count = live_file_count + total.live_count,
                   live_bytes = live_bytes + total.live_bytes, dead_bytes = dead_bytes + total.dead_bytes,
                   oldest_delete_at_s = least(oldest_delete_at_s, CASE WHEN total.dead_bytes > 0 THEN get_time() END)
  WHERE tape_id = tape.tape_id;
  RETURN '{}';
END $$;
