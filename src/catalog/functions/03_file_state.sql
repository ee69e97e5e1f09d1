-- What a file needs, derived from its rows. Functions that write require the file's row lock (R4).

CREATE FUNCTION is_node_available(id int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT is_alive AND is_ready FROM nodes WHERE node_id = id);
END $$;

-- A statement lists the unavailable nodes once, from a partial index, instead of reading a node for each replica.
CREATE VIEW located_replicas AS
SELECT *, node_id <> ALL (ARRAY(SELECT node_id FROM nodes WHERE NOT (is_alive AND is_ready))) is_available
FROM replicas;

-- See TapeInfo in tape_operations.h. The expression selects the partial index.
CREATE VIEW described_tapes AS
SELECT *, (SELECT true FROM segments WHERE bypass_index(tape_id) = tapes.tape_id AND NOT is_read_back AND NOT is_damaged
           LIMIT 1) IS NOT NULL has_read_backs
FROM tapes, select_tape_dispute(tape_id);

-- The segments that are not detached. OFFSET 0 keeps the tape lookup a parameterized index scan.
CREATE VIEW tape_copies AS
SELECT segments.*, tape.name tape_name, tape.library_id,
       tape.is_repacking AND position >= tape.repack_position AND NOT is_tape_disputed(tape.tape_id) is_repacking,
       NOT is_damaged AND coalesce(position + length <= tape.intact_length, true) is_healthy,
       -- Unlike a copy behind an unreadable label or trailer, its bytes were found to be missing.
       coalesce(position + length > tape.intact_length, false) AND NOT tape.has_salvageable_data is_absent
FROM segments, LATERAL (SELECT * FROM tapes WHERE has_key(tape_id, segments.tape_id) OFFSET 0) tape;

-- A query evaluates only the columns that it uses, at a fraction of the cost of a function call for each row.
CREATE VIEW file_conditions AS
SELECT *, copy_pool_ids IS NOT NULL is_migrating,  -- See class_migrations.sql.
       (SELECT pool_ids FROM storage_classes WHERE has_key(class_id, files.class_id)) pool_ids,
       (SELECT count(*) FROM tape_copies WHERE has_key(file_id, files.file_id) AND is_healthy) healthy_copy_count,
       ARRAY(SELECT copy_number::int FROM tape_copies
             WHERE has_key(file_id, files.file_id) AND is_healthy AND NOT is_repacking) current_copy_numbers,
       -- Null if it has no replica at all.
       (SELECT bool_or(is_available) FROM located_replicas WHERE has_key(file_id, files.file_id)) is_on_disk,
       (SELECT coalesce(jsonb_agg(jsonb_build_object('replica_id', replica_id, 'node_id', node_id)), '[]')
        FROM located_replicas WHERE has_key(file_id, files.file_id) AND is_available) replica_locations,
       -- Null if it has neither a waiting request nor a pin.
       (SELECT bool_or(state = 'submitted') FROM stage_files WHERE file_id = files.file_id) is_waiting,
       (SELECT count(*) > 0 FROM stage_files WHERE file_id = files.file_id AND state = 'completed') is_pinned,
       (SELECT count(*) > 0 FROM archive_jobs WHERE file_id = files.file_id) has_archive_job,
       (SELECT count(*) > 0 FROM recall_jobs WHERE file_id = files.file_id) has_recall_job
FROM files;

-- True if the file has data but no replica, and each tape copy, if any, is absent or has failed its reads.
CREATE FUNCTION have_all_copies_failed(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT size > 0 AND is_on_disk IS NULL FROM file_conditions WHERE has_key(file_id, id))
         AND NOT EXISTS (SELECT FROM tape_copies WHERE has_key(file_id, id) AND NOT (is_damaged OR is_absent));
END $$;

-- True unless each copy is absent or has wrong bytes. An I/O error proves neither.
CREATE FUNCTION may_have_intact_copy(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM tape_copies
                 WHERE has_key(file_id, id) AND NOT (is_absent OR (is_damaged AND has_wrong_data IS NOT FALSE)));
END $$;

-- For a migrating file, whose further copies do not count.
CREATE FUNCTION has_copies_of_class(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE copy_count int := (SELECT cardinality(pool_ids) FROM file_conditions WHERE has_key(file_id, id));
BEGIN
  RETURN (SELECT count(*) = copy_count FROM tape_copies
          WHERE has_key(file_id, id) AND is_healthy AND copy_number <= copy_count);
END $$;

-- The copies that a migrating file lacks, for its own class or its final one. A further copy may have to stay for
-- long, so a repack moves it too.
CREATE FUNCTION list_missing_copies(id bigint) RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT copy_number
               FROM migrating_files, unnest(copy_pool_ids) WITH ORDINALITY copies (pool_id, copy_number)
               WHERE has_key(file_id, id) AND copy_number <> ALL (current_copy_numbers)
                     AND (pool_id = ANY (pool_ids || final_pool_ids)
                          OR (SELECT bool_or(is_repacking) FROM tape_copies copy
                              WHERE copy.file_id = id AND copy.copy_number = copies.copy_number)));
END $$;

-- P1, P4: has_all_copies is the condition for reporting a file as archived. An eviction needs file_safety too. A rare
-- branch calls a function, because every subquery is initialized even if no row needs it.
CREATE VIEW file_states AS
SELECT *, (SELECT CASE WHEN size = 0 THEN 'none'
                       WHEN is_archived AND has_all_copies
                       THEN CASE WHEN has_replica THEN 'disk_and_tape' ELSE 'tape' END
                       WHEN has_replica THEN 'disk'
                       WHEN has_replica IS NULL AND NOT may_have_intact_copy(file_id) THEN 'lost' ELSE 'unavailable' END
           FROM (SELECT is_on_disk has_replica OFFSET 0) disk) locality
FROM (SELECT *, CASE WHEN is_migrating THEN has_copies_of_class(file_id)
                     ELSE healthy_copy_count = cardinality(pool_ids) END has_all_copies,
             -- A copy has to be written: for the first time, or for a repair, a repack or a migration.
             CASE WHEN is_migrating THEN list_missing_copies(file_id) <> '{}'
                  ELSE cardinality(current_copy_numbers) < cardinality(pool_ids) END lacks_copy
      FROM file_conditions) conditions;

CREATE FUNCTION get_locality(id bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT locality FROM file_states WHERE has_key(file_id, id));
END $$;

CREATE FUNCTION notify_replicas(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO replica_notices (replica_id, file_id, node_id)
  SELECT replica_id, file_id, node_id FROM replicas WHERE file_id = ANY (file_ids);
END $$;

-- Fails the waiting stage requests of the files. Their pins outlast a failed recall, because the replica can return.
CREATE FUNCTION fail_stage_files(file_ids bigint[], message text, drops_pins boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE stage_files
  SET file_id = NULL, pin_expires_at_s = NULL, finished_at_s = coalesce(finished_at_s, get_time()),
      state = CASE state WHEN 'submitted' THEN 'failed' ELSE state END,
      error = CASE state WHEN 'submitted' THEN message END
  WHERE has_any_key(file_id, file_ids) AND (drops_pins OR state = 'submitted');
END $$;

-- The least read cost of a library or tape that cannot be read now. See LibraryCost in scheduler_operations.h.
CREATE FUNCTION get_unreadable_cost() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1000;

-- The discounts of get_read_cost are less than this in total.
CREATE FUNCTION get_max_cost_discount() RETURNS int LANGUAGE sql IMMUTABLE RETURN 100;

CREATE FUNCTION is_readable_cost(cost int) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN cost < get_unreadable_cost() - get_max_cost_discount();

-- Ranks the copies of a file for a recall: the tape with the lowest cost is read.
CREATE FUNCTION get_read_cost(id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE
  loaded_discount CONSTANT int := 40;
  queued_discount CONSTANT int := 20;
  write_mount_cost CONSTANT int := 70;
BEGIN
  RETURN (SELECT (SELECT read_cost FROM libraries WHERE library_id = tapes.library_id)
                 + get_unreadable_cost() * (is_disabled OR is_foreign OR coalesce(retry_at_s > get_time(), false))::int
                 - loaded_discount * EXISTS (SELECT FROM drives WHERE loaded_tape_id = id)::int
                 - queued_discount * EXISTS (SELECT FROM recall_jobs WHERE tape_id = id)::int
                 + write_mount_cost * EXISTS (SELECT FROM mounts WHERE tape_id = id AND kind = 'write')::int
          FROM tapes WHERE tape_id = id);
END $$;

-- The possible owners of a file's recall job. A pinned file needs no further pin, so its owner is a name that has no
-- pins and is never blocked.
CREATE VIEW recall_owners AS
SELECT file_id, request_id, CASE state WHEN 'completed' THEN user_name || ' (pinned files)' ELSE user_name END user_name
FROM stage_files;

-- Creates the recall job of each file that has a tape copy, or brings its user and its copy up to date. With
-- is_rerouting a job leaves its copy for an equally good one that can be read.
CREATE FUNCTION queue_recalls(file_ids bigint[], is_rerouting boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- The request_file_count of a job without a user. See QueueSummary::is_migration.
  repack_file_count CONSTANT bigint := 1e9;
  migration_file_count CONSTANT bigint := 2e9;
  blocked_users text[] := get_blocked_users();
  max_user_file_bytes bigint := (SELECT max_recall_file_bytes FROM scheduler_state);
  costs jsonb := (SELECT jsonb_object_agg(tape_id, get_read_cost(tape_id))
                  FROM (SELECT DISTINCT bypass_index(tape_id) tape_id FROM segments
                        WHERE file_id = ANY (file_ids) AND detached_tape_id IS NULL) used);
BEGIN
  INSERT INTO recall_jobs AS queued (file_id, tape_id, position, size, created_at_s, user_name, request_file_count,
                                     shared_users)
  SELECT file_id, tape_id, position, size, get_time(), coalesce(owner.user_name, ''),
         coalesce(owner.file_count, CASE WHEN copy_pool_ids IS NULL OR is_repacking THEN repack_file_count
                                         WHEN has_copies_of_class(file_id) THEN migration_file_count
                                         ELSE repack_file_count END),
         (SELECT array_agg(DISTINCT user_name)
          FROM (SELECT user_name FROM recall_owners WHERE file_id = files.file_id
                UNION ALL SELECT '' WHERE serves_other_tape) users
          HAVING min(user_name) <> max(user_name))
  FROM files CROSS JOIN LATERAL (
    SELECT tape_id, position, is_repacking
    FROM (SELECT *, (costs->(tape_id::text))::int cost,
                 (SELECT count(*) > 0 FROM recall_jobs
                  WHERE file_id = copy.file_id AND bypass_index(tape_id) = copy.tape_id
                        AND bypass_index(position) = copy.position) is_current,
                 CASE WHEN NOT is_healthy
                      THEN (SELECT cardinality(array_positions(read_error_tape_ids, copy.tape_id)) FROM recall_jobs
                            WHERE file_id = copy.file_id) END error_count
          FROM tape_copies copy WHERE has_key(file_id, files.file_id)) copies
    -- Unhealthy copies take turns, because any of them may still be intact. Of the copies that are being repacked, the
    -- one with the earliest deadline has the highest priority for a drive.
    ORDER BY NOT is_healthy, (is_rerouting OR NOT is_healthy) AND NOT is_readable_cost(cost), error_count, is_absent,
             CASE WHEN is_repacking AND is_readable_cost(cost)
                  THEN (SELECT oldest_delete_at_s FROM tapes WHERE tape_id = copies.tape_id) END,
             is_current = (is_rerouting AND is_readable_cost(cost)), cost, hashint4(tape_id)
    LIMIT 1) source
  -- A rewrite then takes the job from blocked users, and from all users while the file exceeds their recall space. On a
  -- repacking tape the leader lifts their block instead.
  CROSS JOIN LATERAL (SELECT NOT is_repacking AND (SELECT lacks_copy FROM file_states WHERE file_id = files.file_id)
                      OFFSET 0) rewrite (serves_other_tape)
  -- Among equally small requests the newest owns the job, so that it does not wait in an earlier user's backlog.
  LEFT JOIN LATERAL (
    SELECT user_name, request.*
    FROM recall_owners, LATERAL (SELECT file_count, created_at_s FROM stage_requests
                                 WHERE request_id = recall_owners.request_id OFFSET 0) request
    WHERE file_id = files.file_id
          AND (serves_other_tape AND (user_name = ANY (blocked_users) OR size > max_user_file_bytes)) IS NOT TRUE
    ORDER BY user_name = ANY (blocked_users), file_count, created_at_s DESC LIMIT 1) owner ON true
  WHERE file_id = ANY (file_ids)
  ON CONFLICT (file_id) DO UPDATE
  SET tape_id = excluded.tape_id, position = excluded.position, user_name = excluded.user_name,
      request_file_count = excluded.request_file_count, shared_users = excluded.shared_users,
      -- The job keeps its age between a user and a rewrite, because it can alternate with the free recall space.
      created_at_s = CASE WHEN queued.user_name = excluded.user_name
                               OR ('' IN (queued.user_name, excluded.user_name)
                                   AND queued.shared_users @> excluded.shared_users)
                          THEN queued.created_at_s ELSE get_time() END
  WHERE (queued.tape_id, queued.position, queued.user_name, queued.request_file_count, queued.shared_users)
        IS DISTINCT FROM (excluded.tape_id, excluded.position, excluded.user_name, excluded.request_file_count,
                          excluded.shared_users);
END $$;

-- Creates and removes the jobs, pins and notices that the files' states call for. Repack, repair and recall are all
-- this one rule, so it is safe to call at any time. Without may_pin, requests for an unpinned file on disk are left to
-- grant_pins. Each step is one statement for all files, and is skipped if no file needs it.
CREATE FUNCTION reconcile_locked_files(file_ids bigint[],
                                       may_pin boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ids record;
  deferred_ids bigint[];
BEGIN
  IF cardinality(file_ids) > 0 IS NOT TRUE THEN RETURN; END IF;
  SELECT array_agg(file_id) FILTER (WHERE is_on_disk AND lacks_copy) to_archive,
         array_agg(file_id) FILTER (WHERE is_on_disk AND is_waiting) to_pin,
         array_agg(file_id) FILTER (WHERE is_on_disk IS NULL AND lacks_copy) to_check_for_loss,
         array_agg(file_id) FILTER (WHERE needs_recall) to_recall,
         array_agg(file_id) FILTER (WHERE needs_recall AND is_waiting IS NULL) to_rewrite,
         array_agg(file_id) FILTER (WHERE is_migrating) to_switch,
         array_agg(file_id) FILTER (WHERE has_recall_job AND NOT needs_recall) to_dequeue,
         array_agg(file_id) FILTER (WHERE needs_recall AND is_on_disk IS NULL AND NOT has_tape_copy) to_fail,
         array_agg(file_id) FILTER (WHERE is_on_disk IS NOT NULL) to_notify
  INTO ids
  FROM (SELECT file_id, is_on_disk, is_waiting, has_recall_job, is_migrating, lacks_copy
        FROM file_states WHERE file_id = ANY (file_ids) AND size > 0 OFFSET 0) state,
       LATERAL (SELECT is_on_disk IS NOT TRUE AND (is_waiting IS NOT NULL OR lacks_copy) needs_recall,
                       (SELECT count(*) > 0 FROM tape_copies WHERE file_id = state.file_id) has_tape_copy) derived;
  IF ids.to_archive IS NOT NULL THEN PERFORM queue_archive_jobs(ids.to_archive); END IF;
  IF ids.to_pin IS NOT NULL THEN PERFORM serve_waiting_requests(ids.to_pin, may_pin); END IF;
  IF ids.to_check_for_loss IS NOT NULL THEN PERFORM record_lost_files(ids.to_check_for_loss); END IF;
  IF ids.to_rewrite IS NOT NULL THEN deferred_ids := defer_rewrites(ids.to_rewrite); END IF;
  IF deferred_ids <> '{}' THEN
    ids.to_recall := (SELECT array_agg(id) FROM unnest(ids.to_recall) id WHERE id <> ALL (deferred_ids));
    ids.to_dequeue := ids.to_dequeue || deferred_ids;
  END IF;
  IF ids.to_recall IS NOT NULL THEN PERFORM queue_recalls(ids.to_recall); END IF;
  IF ids.to_dequeue IS NOT NULL THEN DELETE FROM recall_jobs WHERE file_id = ANY (ids.to_dequeue); END IF;
  IF ids.to_fail IS NOT NULL THEN
    PERFORM fail_stage_files(ids.to_fail, 'the file is lost: it has no replica and no tape copy');
    -- A mount may have read its job's data already.
    DELETE FROM archive_jobs WHERE file_id = ANY (ids.to_fail) AND bypass_index(mount_id) IS NULL;
  END IF;
  IF ids.to_switch IS NOT NULL THEN PERFORM queue_copied_files(ids.to_switch); END IF;
  IF ids.to_notify IS NOT NULL THEN PERFORM notify_replicas(ids.to_notify); END IF;
END $$;

CREATE FUNCTION reconcile_files(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reconcile_locked_files(lock_files(file_ids));
END $$;

-- A job that replaces a copy is a repack job even if the file lacks another copy: only those get a full pool's reserve.
CREATE FUNCTION queue_archive_jobs(file_ids bigint[], only_copy_number smallint DEFAULT NULL) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO archive_jobs (file_id, copy_number, pool_id, size, dataset_id, created_at_s, is_repack)
  SELECT file_id, copy_number, pool_id, size, dataset_id, get_time(),
         is_archived OR (SELECT count(*) > 0 FROM segments
                         WHERE file_id = file_states.file_id AND copy_number = copies.copy_number)
  FROM file_states, unnest(coalesce(copy_pool_ids, pool_ids)) WITH ORDINALITY copies (pool_id, copy_number)
  WHERE file_id = ANY (file_ids) AND copy_number <> ALL (current_copy_numbers)
        AND (NOT is_migrating OR copy_number = ANY (list_missing_copies(file_id)))
        AND (copy_number <> only_copy_number) IS NOT TRUE
  ON CONFLICT DO NOTHING;
END $$;

-- Updates the tapes' totals for removed segments, given as parallel arrays of their columns and sizes. A detached
-- segment already counts as dead bytes. is_purge starts the tapes' grace period.
CREATE FUNCTION record_dead_segments(tape_ids int[], detached_tape_ids int[], positions bigint[], sizes bigint[],
                                     deleted_at_s float8, is_purge boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE total record;
BEGIN
  FOR total IN SELECT tape_id, detached_tape_id, count(*) file_count, sum(size) byte_count, min(position) min_position
               FROM unnest(tape_ids, detached_tape_ids, positions, sizes)
                    removed (tape_id, detached_tape_id, position, size)
               GROUP BY tape_id, detached_tape_id ORDER BY coalesce(tape_id, detached_tape_id) LOOP
    IF total.tape_id IS NULL THEN
      UPDATE tapes SET detached_bytes = detached_bytes - total.byte_count
      WHERE has_key(tape_id, total.detached_tape_id);
    ELSE
      UPDATE tapes SET live_file_count = live_file_count - total.file_count, live_bytes = live_bytes - total.byte_count,
                       dead_bytes = dead_bytes + total.byte_count,
                       oldest_delete_at_s = least(oldest_delete_at_s, deleted_at_s),
                       last_purge_at_s = CASE WHEN is_purge THEN get_time() ELSE last_purge_at_s END,
                       last_purge_uptime_s = CASE WHEN is_purge THEN get_service_time() ELSE last_purge_uptime_s END,
                       first_dead_position = least(first_dead_position, total.min_position),
                       prefix_delete_at_s = least(prefix_delete_at_s,
                                                  CASE WHEN total.min_position < repack_position THEN deleted_at_s END)
      WHERE has_key(tape_id, total.tape_id);
    END IF;
  END LOOP;
END $$;
