-- What a file needs, derived from its rows. Functions that write require the file's row lock (R4).

CREATE FUNCTION is_node_available(id int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT is_alive AND is_ready FROM nodes WHERE node_id = id);
END $$;

CREATE FUNCTION get_replica_locations(id bigint) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('replica_id', replica_id, 'node_id', node_id)), '[]')
          FROM replicas WHERE file_id = id AND is_node_available(node_id));
END $$;

-- OFFSET 0 keeps the tape lookup a parameterized index scan.
CREATE VIEW tape_copies AS
SELECT segments.*, tape.name tape_name, tape.library_id, tape.is_repacking,
       NOT is_damaged AND coalesce(position + length <= tape.intact_length, true) is_healthy
FROM segments, LATERAL (SELECT * FROM tapes WHERE tape_id = segments.tape_id OFFSET 0) tape;

CREATE FUNCTION get_pool_ids(file files) RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT pool_ids FROM storage_classes WHERE class_id = file.class_id);
END $$;

CREATE FUNCTION count_healthy_copies(id bigint) RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) FROM tape_copies WHERE file_id = id AND is_healthy);
END $$;

-- P1, P4: the condition for reporting a file as archived, and for evicting it.
CREATE FUNCTION has_all_copies(file files) RETURNS boolean LANGUAGE sql STABLE
RETURN count_healthy_copies(file.file_id) = cardinality(get_pool_ids(file));

CREATE FUNCTION get_locality(file files) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE is_on_disk boolean;  -- Null if it has no replica at all.
BEGIN
  IF file.size = 0 THEN RETURN 'none'; END IF;
  SELECT bool_or(is_node_available(node_id)) INTO is_on_disk FROM replicas WHERE file_id = file.file_id;
  IF file.is_archived AND has_all_copies(file) THEN
    RETURN CASE WHEN is_on_disk THEN 'disk_and_tape' ELSE 'tape' END;
  END IF;
  IF is_on_disk THEN RETURN 'disk'; END IF;
  RETURN CASE WHEN is_on_disk IS NULL AND count_healthy_copies(file.file_id) = 0 THEN 'lost' ELSE 'unavailable' END;
END $$;

-- See ReplicaState in replica_operations.h.
CREATE FUNCTION get_replica_state(id bigint, target_replica_id bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  replica replicas;
  file files;
BEGIN
  SELECT * INTO replica FROM replicas WHERE file_id = id AND replica_id + 0 = target_replica_id;
  IF NOT FOUND THEN
    IF EXISTS (SELECT FROM uploads WHERE file_id = id AND NOT is_aborted) THEN RETURN 'uploading'; END IF;
    RETURN CASE WHEN id <= (SELECT max_file_id FROM issued_file_ids WHERE incarnation = id >> 36)
                THEN 'removed' ELSE 'unknown' END;
  END IF;
  SELECT * INTO file FROM files WHERE file_id = id;
  IF NOT file.is_archived THEN RETURN 'ingest'; END IF;
  IF NOT has_all_copies(file) OR EXISTS (SELECT FROM archive_jobs WHERE file_id = id) THEN RETURN 'repack'; END IF;
  IF replica.is_eviction_requested AND NOT is_pinned(id) THEN RETURN 'eviction_requested'; END IF;
  IF EXISTS (SELECT FROM replicas
             WHERE file_id = id AND replica_id + 0 < target_replica_id AND is_node_available(node_id)) THEN
    RETURN 'spare';
  END IF;
  RETURN CASE WHEN is_pinned(id) THEN 'recall' ELSE 'cached' END;
END $$;

CREATE FUNCTION is_pinned(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM stage_files WHERE file_id = id AND state = 'completed');
END $$;

CREATE FUNCTION notify_replicas(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO replica_notices (replica_id, file_id, node_id)
  SELECT replica_id, file_id, node_id FROM replicas WHERE file_id = ANY (file_ids);
END $$;

-- Fails the waiting stage requests of the files, and drops their pins.
CREATE FUNCTION fail_stage_files(file_ids bigint[], message text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE stage_files
  SET file_id = NULL, pin_expires_at_s = NULL, finished_at_s = coalesce(finished_at_s, get_time()),
      state = CASE state WHEN 'submitted' THEN 'failed' ELSE state END,
      error = CASE state WHEN 'submitted' THEN message END
  WHERE file_id = ANY (file_ids);
END $$;

-- See LibraryCost in scheduler_operations.h. A cost of 900 or more means that the tape cannot be read now.
CREATE FUNCTION get_read_cost(id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT (SELECT read_cost FROM libraries WHERE library_id = tapes.library_id)
                 + 1000 * (is_disabled OR coalesce(retry_at_s > get_time(), false))::int
                 - 40 * EXISTS (SELECT FROM drives WHERE loaded_tape_id = id)::int
                 - 20 * EXISTS (SELECT FROM recall_jobs WHERE tape_id = id)::int
                 + 70 * EXISTS (SELECT FROM mounts WHERE tape_id = id AND kind = 'write')::int
          FROM tapes WHERE tape_id = id);
END $$;

-- Creates the file's recall job, or brings its user and its copy up to date. Returns false if it has no tape copy.
-- With is_rerouting the job leaves its copy for an equally good one.
CREATE FUNCTION queue_recall(file files, is_rerouting boolean DEFAULT false) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  job recall_jobs;
  source record;
  owner record;
BEGIN
  SELECT * INTO job FROM recall_jobs WHERE file_id = file.file_id;
  SELECT tape_id, position INTO source
  FROM (SELECT *, get_read_cost(tape_id) cost, (tape_id, position) IS NOT DISTINCT FROM (job.tape_id, job.position) is_current
        FROM tape_copies WHERE file_id = file.file_id) copies
  ORDER BY NOT is_healthy, is_rerouting AND cost >= 900, is_current = is_rerouting, cost, hashint4(tape_id) LIMIT 1;
  IF NOT FOUND THEN RETURN false; END IF;
  -- Among equally small requests the newest owns the job, so that it does not wait in an earlier user's backlog.
  SELECT request.* INTO owner
  FROM stage_files, LATERAL (SELECT user_name, file_count, created_at_s FROM stage_requests
                             WHERE request_id = stage_files.request_id OFFSET 0) request
  WHERE file_id = file.file_id
  ORDER BY request.user_name = ANY ((SELECT blocked_users FROM scheduler_state)::text[]), file_count, created_at_s DESC LIMIT 1;
  INSERT INTO recall_jobs AS queued (file_id, tape_id, position, size, created_at_s, user_name, request_file_count)
  VALUES (file.file_id, source.tape_id, source.position, file.size, get_time(), coalesce(owner.user_name, ''),
          coalesce(owner.file_count, 1e9))
  ON CONFLICT (file_id) DO UPDATE
  SET tape_id = excluded.tape_id, position = excluded.position, user_name = excluded.user_name,
      request_file_count = excluded.request_file_count,
      created_at_s = CASE queued.user_name WHEN excluded.user_name THEN queued.created_at_s ELSE get_time() END
  WHERE (queued.tape_id, queued.position, queued.user_name, queued.request_file_count)
        <> (excluded.tape_id, excluded.position, excluded.user_name, excluded.request_file_count);
  RETURN true;
END $$;

-- Creates and removes the jobs, pins and notices that the file's state calls for. Repack, repair and recall are all
-- this one rule, so it is safe to call at any time. Without may_pin, requests for an unpinned file on disk are left to
-- grant_pins.
CREATE FUNCTION reconcile_file(id bigint, may_pin boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  file files;
  pool_ids int[];
  settled_copy_numbers int[];
  is_on_disk boolean;  -- Null if it has no replica at all.
  is_waiting boolean;  -- Null if it has neither a waiting request nor a pin.
  needs_recall boolean;
BEGIN
  SELECT * INTO file FROM files WHERE file_id = id AND size > 0;
  IF NOT FOUND THEN RETURN; END IF;
  pool_ids := get_pool_ids(file);
  SELECT ARRAY(SELECT copy_number FROM tape_copies WHERE file_id = id AND is_healthy AND NOT is_repacking),
         (SELECT bool_or(is_node_available(node_id)) FROM replicas WHERE file_id = id),
         (SELECT bool_or(state = 'submitted') FROM stage_files WHERE file_id = id)
  INTO settled_copy_numbers, is_on_disk, is_waiting;

  IF is_on_disk THEN
    IF cardinality(settled_copy_numbers) < cardinality(pool_ids) THEN
      PERFORM queue_archive_jobs(file, pool_ids, settled_copy_numbers);
    END IF;
    IF is_waiting AND (may_pin OR is_pinned(id)) THEN
      UPDATE stage_files SET state = 'completed', finished_at_s = get_time(), pin_expires_at_s = get_time() + pin_lifetime_s
      WHERE file_id = id AND state = 'submitted';
      UPDATE replicas SET is_eviction_requested = false WHERE file_id = id AND is_eviction_requested;
    ELSIF is_waiting THEN
      INSERT INTO pin_waiters SELECT user_name, id, file.size FROM stage_files WHERE file_id = id ON CONFLICT DO NOTHING;
    END IF;
  ELSE
    needs_recall := is_waiting IS NOT NULL OR cardinality(settled_copy_numbers) < cardinality(pool_ids);
  END IF;

  IF needs_recall IS NOT TRUE THEN
    DELETE FROM recall_jobs WHERE file_id = id;
  ELSIF NOT queue_recall(file) AND is_on_disk IS NULL THEN
    PERFORM fail_stage_files(ARRAY[id], 'the file is lost: it has no replica and no tape copy');
    DELETE FROM archive_jobs WHERE file_id = id AND mount_id + 0 IS NULL;  -- A mount may have read its job's data already.
  END IF;
  IF is_on_disk IS NOT NULL THEN PERFORM notify_replicas(ARRAY[id]); END IF;
END $$;

CREATE FUNCTION reconcile_files(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reconcile_file(id) FROM unnest(lock_files(file_ids)) id;
END $$;

CREATE FUNCTION queue_archive_jobs(file files, pool_ids int[], settled_copy_numbers int[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO archive_jobs (file_id, copy_number, pool_id, size, dataset_id, created_at_s, is_repack)
  SELECT file.file_id, copy_number, pool_id, file.size, file.dataset_id, get_time(), file.is_archived
  FROM unnest(pool_ids) WITH ORDINALITY copies (pool_id, copy_number) WHERE copy_number <> ALL (settled_copy_numbers)
  ON CONFLICT DO NOTHING;
END $$;

-- Books removed segments, given as parallel arrays, as dead bytes.
CREATE FUNCTION book_dead_segments(tape_ids int[], sizes bigint[], deleted_at_s float8) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE total record;
BEGIN
  FOR total IN SELECT id, count(*) file_count, sum(size) byte_count FROM unnest(tape_ids, sizes) removed (id, size)
               GROUP BY id ORDER BY id LOOP
    UPDATE tapes SET live_file_count = live_file_count - total.file_count, live_bytes = live_bytes - total.byte_count,
                     dead_bytes = dead_bytes + total.byte_count,
                     oldest_delete_at_s = least(oldest_delete_at_s, deleted_at_s)
    WHERE tape_id = total.id;
  END LOOP;
END $$;
