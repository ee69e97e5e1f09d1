-- The operations of tape_operations.h that a write mount uses.

-- The path for the header of a segment of the file `id` at `path`, or null if the file is deleted. A move under schema
-- version 1 could take it beyond the limits of common/path.h, for which the largest file leaves no space on a tape. A
-- file whose name is damaged still goes to tape.
CREATE FUNCTION get_header_path(id bigint, path text) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN path IS NULL THEN CASE WHEN is_linked_to_root(id) THEN '/lost+found/' || id END
            WHEN octet_length(path) > get_max_path_bytes() OR split_part(path, '/', get_max_path_depth() + 2) <> ''
            THEN format('/long-paths/%s/%s', id, get_base_name(path)) ELSE path END;

-- Locks and returns the oldest claimable job of the datasets, or a row of nulls.
CREATE FUNCTION lock_oldest_dataset_job(dataset_ids bigint[], pool int, is_repack_queue boolean) RETURNS archive_jobs
LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
  dataset bigint;
  job archive_jobs;
  oldest archive_jobs;
BEGIN
  FOREACH dataset IN ARRAY dataset_ids LOOP
    SELECT * INTO job FROM archive_jobs
    WHERE dataset_id = dataset AND bypass_index(pool_id) = pool AND is_repack = is_repack_queue AND mount_id IS NULL
          AND retry_at_s IS NULL
    ORDER BY bypass_index(created_at_s) LIMIT 1 FOR UPDATE SKIP LOCKED;
    IF FOUND AND (oldest.file_id IS NULL OR job.created_at_s < oldest.created_at_s) THEN oldest := job; END IF;
  END LOOP;
  RETURN oldest;
END $$;

-- The queue's write mounts that have `dataset` on their tape. Only those need a lookup of their pool.
CREATE FUNCTION count_dataset_mounts(dataset bigint, pool int, is_repack_queue boolean) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) FILTER (WHERE (SELECT pool_id FROM tapes WHERE tape_id = tape_datasets.tape_id) = pool)
          FROM tape_datasets
          WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM mounts WHERE kind = 'write' AND is_repack = is_repack_queue))
                AND dataset = ANY (dataset_ids));
END $$;

-- The placement rule of docs/scheduling.md. Sets `dataset` to that of the queue's `oldest` job, or to one of the tape's
-- own_dataset_ids, or to null if the job should wait for another mount that has its dataset. may_have_own_jobs
-- caches a lookup between the calls of one claim; pass true first.
CREATE FUNCTION choose_dataset(oldest archive_jobs, own_dataset_ids bigint[], max_bypass_s float8, may_wait boolean,
                               INOUT may_have_own_jobs boolean, OUT dataset bigint)
LANGUAGE plpgsql AS $$
DECLARE
  age_s float8 := abs(get_time() - oldest.created_at_s);
  max_rewrite_lead_s CONSTANT float8 := 3 * max_bypass_s;
  last_dataset bigint := own_dataset_ids[cardinality(own_dataset_ids)];
  oldest_own archive_jobs;
BEGIN
  IF oldest.is_repack AND last_dataset <> oldest.dataset_id AND may_have_own_jobs THEN
    oldest_own := lock_oldest_dataset_job(ARRAY[last_dataset], oldest.pool_id, true);
    dataset := last_dataset;
    IF oldest_own.created_at_s - oldest.created_at_s < max_rewrite_lead_s THEN RETURN; END IF;
  END IF;
  dataset := oldest.dataset_id;
  IF dataset = ANY (own_dataset_ids) OR age_s >= max_bypass_s * (1 + may_wait::int) THEN RETURN; END IF;
  IF may_have_own_jobs THEN
    oldest_own := lock_oldest_dataset_job(own_dataset_ids, oldest.pool_id, oldest.is_repack);
  END IF;
  may_have_own_jobs := oldest_own.file_id IS NOT NULL;
  IF may_have_own_jobs THEN
    dataset := oldest_own.dataset_id;
  ELSIF may_wait AND age_s < max_bypass_s THEN
    IF age_s < count_dataset_mounts(dataset, oldest.pool_id, oldest.is_repack) * max_bypass_s / 2 THEN
      dataset := NULL;
    END IF;
  END IF;
END $$;

-- True if the job has waited local_wait_s, or if its file has a replica on one of local_node_ids.
CREATE FUNCTION is_due_or_local(id bigint, created_at_s float8, local_wait_s float8, local_node_ids int[])
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN abs(get_time() - created_at_s) >= local_wait_s
         OR EXISTS (SELECT FROM replicas WHERE has_key(file_id, id) AND ARRAY[node_id] <@ local_node_ids);
END $$;

-- See ArchiveJob in tape_operations.h.
CREATE FUNCTION describe_claimed_jobs(file_ids bigint[], paths text[], pool int) RETURNS json
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF file_ids = '{}' THEN RETURN '[]'; END IF;
  RETURN array_to_json(ARRAY(SELECT described FROM (
    SELECT file_id, copy_number, path, size, adler32, attempt_count, is_repack, abs(get_time() - created_at_s) age_s,
           replica_locations replicas,
           CASE WHEN replica_locations = '[]' THEN describe_stream_source(file_id, copy_number) END stream_source
    FROM unnest(file_ids, paths) claimed (id, path),
         LATERAL (SELECT * FROM archive_jobs WHERE has_key(file_id, id) AND bypass_index(pool_id) = pool OFFSET 0) job,
         LATERAL (SELECT adler32, replica_locations FROM file_states WHERE has_key(file_id, id) OFFSET 0) file
    ORDER BY min(created_at_s) OVER (PARTITION BY dataset_id), dataset_id, created_at_s, file_id) described));
END $$;

CREATE FUNCTION claim_archive_jobs(request jsonb) RETURNS json LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
  deleted_file_delay_s CONSTANT float8 := 60;
  mount mounts := lock_mount(request);
  claim bigint := request->>'claim_id';
  pool int;
  blank_bytes bigint;
  max_bypass_s float8 := request->>'max_bypass_s';
  local_wait_s float8 := CASE WHEN NOT mount.is_repack THEN request->>'local_wait_s' END;
  local_node_ids int[];  -- Null without local_wait_s.
  may_wait boolean;
  is_batch boolean;
  stored_dataset_ids bigint[];
  own_dataset_ids bigint[];
  may_have_own_jobs boolean := true;
  is_waiting boolean := false;
  dataset bigint;
  max_file_count int := request->>'max_file_count';
  max_bytes bigint := request->>'max_bytes';
  max_batch_bytes float8 := request->>'max_batch_bytes';
  batch_bytes_per_s float8 := request->>'batch_bytes_per_s';
  batch_bytes float8;
  free_bytes float8 := request->>'tape_free_bytes';
  framing_bytes bigint := request->>'framing_bytes';
  framing_ratio float8 := request->>'framing_ratio';
  claimed_bytes bigint := 0;
  claimed_count int := 0;
  is_complete boolean;
  is_tape_full boolean := false;
  oldest archive_jobs;
  -- A cursor locks only the rows that are fetched, and passes each index entry once.
  dataset_jobs CURSOR FOR
    SELECT file_id, copy_number, size, abs(get_time() - created_at_s) age_s,
           (SELECT size = archive_jobs.size FROM files WHERE has_key(file_id, archive_jobs.file_id)) has_file,
           (SELECT entries FROM entries WHERE has_key(entry_id, file_id) LIMIT 1) entry
    FROM archive_jobs
    WHERE dataset_id = dataset AND bypass_index(pool_id) = pool AND is_repack = mount.is_repack AND mount_id IS NULL
          AND retry_at_s IS NULL
      AND (local_node_ids IS NULL OR is_due_or_local(file_id, created_at_s, local_wait_s, local_node_ids))
    ORDER BY bypass_index(created_at_s) FOR UPDATE SKIP LOCKED;
  job record;
  directory_id bigint;
  directory_path text;
  path text;
  claimed_ids bigint[];
  claimed_paths text[];
  first_index int;
  job_bytes float8;
  is_repair boolean;
  repair_space_bytes float8;
BEGIN
  IF mount.mount_id IS NULL THEN RETURN make_fenced_error('mount')::json; END IF;
  -- A repeat waits for the first attempt, and then only returns its jobs, even if there are none. The mount would never
  -- learn of the jobs that an abandoned attempt claims after its repeat.
  INSERT INTO tape_datasets VALUES (mount.tape_id, '{}', mount.mount_id, claim) ON CONFLICT (tape_id) DO UPDATE
  SET last_mount_id = mount.mount_id, last_claim_id = claim
  WHERE tape_datasets.last_mount_id IS DISTINCT FROM mount.mount_id OR tape_datasets.last_claim_id < claim;
  is_complete := NOT FOUND;
  SELECT ARRAY(SELECT file_id FROM archive_jobs WHERE mount_id = mount.mount_id AND claim_id = claim), pool_id,
         capacity_bytes - get_label_bytes(),
         (SELECT has_spare_drives FROM libraries WHERE library_id = tapes.library_id),
         coalesce((SELECT dataset_ids FROM tape_datasets WHERE tape_id = mount.tape_id), '{}')
  INTO claimed_ids, pool, blank_bytes, may_wait, stored_dataset_ids FROM tapes WHERE tape_id = mount.tape_id;
  own_dataset_ids := stored_dataset_ids;
  is_complete := is_complete OR claimed_ids <> '{}';
  IF is_complete THEN
    claimed_paths := ARRAY(SELECT get_header_path(id, get_path(id)) FROM unnest(claimed_ids) id);
  END IF;
  is_batch := NOT mount.is_repack AND (
    SELECT writes_batches FROM libraries
    WHERE library_id = (SELECT library_id FROM tapes WHERE tape_id = mount.tape_id));
  IF local_wait_s > 0 THEN local_node_ids := ARRAY(SELECT jsonb_array_elements(request->'local_node_ids')::int); END IF;
  WHILE NOT is_complete LOOP
    SELECT * INTO oldest FROM archive_jobs
    WHERE pool_id = pool AND is_repack = mount.is_repack AND mount_id IS NULL AND retry_at_s IS NULL
      AND (local_node_ids IS NULL OR is_due_or_local(file_id, created_at_s, local_wait_s, local_node_ids))
    ORDER BY created_at_s LIMIT 1 FOR UPDATE SKIP LOCKED;
    is_waiting := NOT FOUND AND local_node_ids IS NOT NULL;
    EXIT WHEN NOT FOUND;
    dataset := oldest.dataset_id;
    IF local_node_ids IS NULL THEN
      SELECT * INTO may_have_own_jobs, dataset
      FROM choose_dataset(oldest, own_dataset_ids, max_bypass_s, may_wait, may_have_own_jobs);
    END IF;
    is_waiting := dataset IS NULL;
    EXIT WHEN is_waiting;
    own_dataset_ids := array_remove(own_dataset_ids, dataset);
    own_dataset_ids := own_dataset_ids[cardinality(own_dataset_ids) - 6:] || dataset;
    first_index := cardinality(claimed_ids) + 1;
    OPEN dataset_jobs;
    LOOP
      FETCH dataset_jobs INTO job;
      EXIT WHEN NOT FOUND;
      IF (job.entry).parent_id IS DISTINCT FROM directory_id THEN
        directory_id := (job.entry).parent_id;
        directory_path := rtrim(get_path(directory_id), '/');
      END IF;
      path := coalesce(directory_path || '/' || (job.entry).name, get_path(job.file_id));
      path := CASE WHEN job.has_file THEN get_header_path(job.file_id, path) END;
      job_bytes := job.size * (1 + framing_ratio) + framing_bytes + 2 * octet_length(path);
      is_repair := mount.is_repack AND is_repair_job(job.file_id, job.copy_number);
      IF is_repair AND repair_space_bytes IS NULL THEN
        repair_space_bytes := get_repair_space(pool, job.file_id, job.copy_number, job_bytes);
      END IF;
      IF path IS NULL THEN
        -- Only the purge drops the job, because a damaged page can hide a live file too.
        UPDATE archive_jobs SET retry_at_s = get_time() + deleted_file_delay_s
        WHERE file_id = job.file_id AND copy_number = job.copy_number;
        claimed_count := claimed_count + 1;  -- Bounds the transaction while a large delete is being purged.
      -- It needs a larger tape, and must block no other job.
      ELSIF (job_bytes > free_bytes AND job_bytes > blank_bytes)
            OR (is_repair AND job_bytes > repair_space_bytes) THEN
        UPDATE archive_jobs SET retry_at_s = get_time() + 10
        WHERE file_id = job.file_id AND copy_number = job.copy_number;
        claimed_count := claimed_count + 1;
      ELSE
        IF is_batch THEN batch_bytes := least(batch_bytes, max_batch_bytes - job.age_s * batch_bytes_per_s); END IF;
        is_complete := claimed_bytes > 0 AND claimed_bytes + job.size > greatest(max_bytes, batch_bytes);
        EXIT WHEN is_complete;
        free_bytes := free_bytes - job_bytes;
        IF is_repair THEN repair_space_bytes := repair_space_bytes - job_bytes; END IF;
        is_tape_full := free_bytes < 0;
        IF NOT is_tape_full THEN
          claimed_ids := claimed_ids || job.file_id;
          claimed_paths := claimed_paths || path;
          claimed_bytes := claimed_bytes + job.size;
          claimed_count := claimed_count + 1;
        END IF;
      END IF;
      is_complete := is_tape_full OR claimed_count >= max_file_count;
      EXIT WHEN is_complete;
    END LOOP;
    CLOSE dataset_jobs;
    -- A file has at most one copy in a pool.
    UPDATE archive_jobs SET mount_id = mount.mount_id, claim_id = claim
    WHERE file_id = ANY (claimed_ids[first_index:]) AND bypass_index(pool_id) = pool;
    is_complete := is_complete OR claimed_bytes >= greatest((request->'min_bytes')::bigint, 1);
  END LOOP;
  IF own_dataset_ids <> stored_dataset_ids THEN
    UPDATE tape_datasets SET dataset_ids = own_dataset_ids WHERE tape_id = mount.tape_id;
  END IF;
  RETURN json_build_object('is_tape_full', is_tape_full, 'is_waiting', is_waiting, 'is_batch', is_batch,
                           'jobs', describe_claimed_jobs(claimed_ids, claimed_paths, pool));
END $$;

CREATE FUNCTION defer_archive_job(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  id bigint := request->>'file_id';
  unreadable_ids bigint[];
BEGIN
  IF mount.mount_id IS NULL THEN RETURN make_fenced_error('mount'); END IF;
  IF NOT EXISTS (SELECT FROM replicas WHERE file_id = id) THEN unreadable_ids := lock_files(ARRAY[id]); END IF;
  UPDATE archive_jobs SET mount_id = NULL, claim_id = NULL, attempt_count = attempt_count + 1,
                          retry_at_s = get_time() + (request->'retry_delay_s')::float8
  WHERE file_id = id AND copy_number = (request->>'copy_number')::smallint AND bypass_index(mount_id) = mount.mount_id;
  PERFORM reconcile_files(unreadable_ids);  -- Drops the job if the file is lost.
  -- An offered job ends with its stream, or if that finds the last copy damaged. A replica or an offer queues it again.
  DELETE FROM archive_jobs
  WHERE file_id = ANY (unreadable_ids) AND copy_number = (request->>'copy_number')::smallint
        AND bypass_index(mount_id) IS NULL AND is_repack
        AND (have_all_copies_failed(file_id)
             OR (describe_stream_source(file_id, copy_number) IS NULL
                 AND NOT EXISTS (SELECT FROM replicas WHERE file_id = id)
                 AND (SELECT bool_or(is_repacking) FROM tape_copies copy
                      WHERE has_key(copy.file_id, id) AND copy.copy_number = archive_jobs.copy_number)));
  RETURN '{}';
END $$;

CREATE FUNCTION lock_for_record_segments(requests jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  mount_ids bigint[] := select_ids(requests, '$[*].mount_id');
  tape_ids int[] := ARRAY(SELECT tape_id FROM mounts WHERE mount_id = ANY (mount_ids) ORDER BY mount_id FOR SHARE);
BEGIN
  RETURN lock_written_segments(tape_ids, ARRAY(SELECT jsonb_populate_recordset(
    NULL::written_segment, jsonb_path_query_array(requests, '$[*].segments[*]'))));
END $$;

CREATE TYPE written_segment AS (file_id bigint, copy_number smallint, "position" bigint, length bigint, size bigint,
                                adler32 bigint);

-- Locks the files, then tape_ids and the tapes that lose a segment. Returns true if there is such a segment.
CREATE FUNCTION lock_written_segments(tape_ids int[], written written_segment[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE replaced_tape_ids int[];
BEGIN
  PERFORM lock_files(ARRAY(SELECT file_id FROM unnest(written)));
  replaced_tape_ids := array_remove(ARRAY(
    SELECT (SELECT coalesce(tape_id, detached_tape_id) FROM segments
            WHERE file_id = segment.file_id AND copy_number = segment.copy_number)
    FROM unnest(written) segment), NULL);
  PERFORM lock_tapes(tape_ids || replaced_tape_ids);
  RETURN replaced_tape_ids <> '{}';
END $$;

-- Precondition: the files are locked. Finishes the mount's jobs and swaps their copies in. Returns the segments that
-- had a job; the others are dead bytes.
CREATE FUNCTION swap_in_segments(mount mounts, written written_segment[], replaces_copies boolean)
RETURNS written_segment[] LANGUAGE plpgsql AS $$
DECLARE
  file_ids bigint[] := ARRAY(SELECT file_id FROM unnest(written));
  live written_segment[];
  replaced record;
  ids record;
BEGIN
  WITH finished AS (DELETE FROM archive_jobs WHERE file_id = ANY (file_ids) AND bypass_index(mount_id) = mount.mount_id
                    AND ((file_id, copy_number) IN (SELECT file_id, copy_number FROM unnest(written))) IS TRUE
                    RETURNING file_id, copy_number)
  SELECT array_agg(segment), array_agg((segment).file_id) INTO live, file_ids
  FROM (SELECT DISTINCT ON (file_id, copy_number) segment FROM unnest(written) segment
        WHERE ((file_id, copy_number) IN (TABLE finished)) IS TRUE ORDER BY file_id, copy_number, position) matched;
  IF live IS NULL THEN RETURN NULL; END IF;
  IF replaces_copies THEN
    WITH removed AS (DELETE FROM segments WHERE file_id = ANY (file_ids)
                     AND ((file_id, copy_number) IN (SELECT file_id, copy_number FROM unnest(live))) IS TRUE
                     RETURNING file_id, tape_id, detached_tape_id, position)
    SELECT array_agg(tape_id) tape_ids, array_agg(detached_tape_id) detached_tape_ids, array_agg(position) positions,
           array_agg((SELECT size FROM files WHERE file_id = removed.file_id)) sizes INTO replaced FROM removed;
    PERFORM record_dead_segments(replaced.tape_ids, replaced.detached_tape_ids, replaced.positions, replaced.sizes,
                                 get_time());
  END IF;
  INSERT INTO segments (file_id, copy_number, tape_id, position, length)
  SELECT file_id, copy_number, mount.tape_id, position, length FROM unnest(live);
  SELECT count(*) match_count,
         array_agg(file_id ORDER BY file_id) FILTER (WHERE is_complete AND NOT is_archived) to_mark,
         array_agg(file_id) FILTER (WHERE needs_reconcile) to_reconcile,
         array_agg(file_id) FILTER (WHERE is_complete AND NOT needs_reconcile) to_notify
  INTO ids
  FROM unnest(live) segment, LATERAL (
    SELECT is_archived, is_complete,
           has_recall_job OR is_waiting IS NOT NULL OR is_migrating
           OR (NOT is_complete AND is_on_disk IS NOT TRUE) needs_reconcile
    FROM file_states, LATERAL (SELECT is_archived OR count(*) = cardinality(pool_ids) is_complete FROM segments
                               WHERE file_id = file_states.file_id AND copy_number <= cardinality(pool_ids)
                                     AND (NOT is_migrating OR has_copies_of_class(file_id))) copies
    WHERE has_key(file_id, segment.file_id) AND (size, adler32) = (segment.size, segment.adler32) LIMIT 1) state;
  IF ids.match_count <> cardinality(live) THEN
    RAISE 'a segment of mount % does not match the size and Adler-32 of its file', mount.mount_id;
  END IF;
  IF ids.to_mark IS NOT NULL THEN UPDATE files SET is_archived = true WHERE has_any_key(file_id, ids.to_mark); END IF;
  IF ids.to_reconcile IS NOT NULL THEN PERFORM reconcile_locked_files(ids.to_reconcile); END IF;
  IF ids.to_notify IS NOT NULL THEN PERFORM notify_replicas(ids.to_notify); END IF;
  RETURN live;
END $$;

CREATE FUNCTION record_segments(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  start_position bigint := request->>'start_position';
  new_end_position bigint := request->>'end_position';
  written written_segment[] := ARRAY(SELECT jsonb_populate_recordset(NULL::written_segment, request->'segments'));
  replaces_copies boolean;
  tape tapes;
  total record;
BEGIN
  IF mount.mount_id IS NULL OR mount.kind NOT IN ('write', 'erase') THEN RETURN make_fenced_error('mount'); END IF;
  replaces_copies := lock_written_segments(ARRAY[mount.tape_id], written);
  SELECT * INTO tape FROM tapes WHERE has_key(tape_id, mount.tape_id) AND generation = (request->>'generation')::bigint;
  IF tape.end_position = new_end_position THEN RETURN '{}'; END IF;  -- A repeat.
  IF tape.end_position IS DISTINCT FROM start_position OR new_end_position < start_position THEN
    RETURN make_error('fenced', format('the batch starts at %s, but the recorded end of data in generation %s is %s',
                                       start_position, request->>'generation', tape.end_position));
  END IF;
  IF start_position = 0 THEN  -- The label has replaced the previous generation.
    UPDATE tapes SET dead_bytes = 0, oldest_delete_at_s = NULL, last_purge_uptime_s = NULL, verified_at_s = get_time()
    WHERE has_key(tape_id, tape.tape_id);
  END IF;
  IF tape.repack_position > 0 THEN PERFORM finish_suffix_repack(tape.tape_id); END IF;
  SELECT count(*) live_count, coalesce(sum(size), 0) live_bytes, max(size) max_file_bytes,
         (SELECT coalesce(sum(size), 0) FROM unnest(written)) - coalesce(sum(size), 0) dead_bytes
  INTO total FROM unnest(swap_in_segments(mount, written, replaces_copies));
  UPDATE tapes SET past_end_positions = '{}',  -- The mount has written this generation to the cartridge memory.
                   end_position = new_end_position, last_file_id = (request->'segments'->-1->>'file_id')::bigint,
                   is_scratch = is_scratch AND cardinality(written) = 0,
                   write_failure_count = CASE cardinality(written) WHEN 0 THEN write_failure_count ELSE 0 END,
                   live_file_count = live_file_count + total.live_count,
                   live_bytes = live_bytes + total.live_bytes, dead_bytes = dead_bytes + total.dead_bytes,
                   max_file_bytes = greatest(max_file_bytes, total.max_file_bytes),
                   first_dead_position = least(first_dead_position,
                                               CASE WHEN total.dead_bytes > 0 THEN start_position END),
                   oldest_delete_at_s = least(oldest_delete_at_s, CASE WHEN total.dead_bytes > 0 THEN get_time() END)
  WHERE has_key(tape_id, tape.tape_id);
  IF tape.is_repacking THEN PERFORM reconcile_locked_files(ARRAY(SELECT file_id FROM unnest(written))); END IF;
  RETURN '{}';
END $$;
