-- Changes the class of existing files. A migrating file keeps its class, and so its safety, while copy_pool_ids adds
-- the copies of the target class, which reconcile_locked_files treats like any missing copy. switch_copied_files then
-- drops the other copies. A cancelled file has no migration_id, and switches to its own class in the same way.

CREATE FUNCTION start_migration(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  response jsonb;
  id bigint;
BEGIN
  response := coalesce(check_new_name('class', request->>'storage_class'), set_directory_class(request));
  IF response ? 'error_code' THEN RETURN response; END IF;
  id := (resolve_path(request->>'path')).entry_id;
  INSERT INTO class_migrations (directory_id, class_id, started_at_s, path)
  SELECT id, class_id, get_time(), request->>'path' FROM storage_classes WHERE name = request->>'storage_class'
  ON CONFLICT DO NOTHING;
  IF FOUND THEN
    DELETE FROM class_scans WHERE scan_id > 0 AND entry_id = id;
    INSERT INTO class_scans (entry_id) VALUES (id);
  END IF;
  RETURN (SELECT describe_migration(class_migrations) FROM class_migrations
          WHERE directory_id = id AND outcome IS NULL);
END $$;

CREATE FUNCTION describe_migration(migration class_migrations) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(migration) || (
    SELECT jsonb_build_object(
      'storage_class', (SELECT name FROM storage_classes WHERE class_id = migration.class_id),
      'state', coalesce(migration.outcome, CASE WHEN migration.full_pool_id IS NOT NULL THEN 'waiting_for_space'
                                                WHEN has_class_scans() THEN 'scanning' ELSE 'copying' END),
      'pending_files', sum(file_count), 'pending_bytes', sum(byte_count))
    FROM class_totals WHERE kind IN ('migration', 'waiting') AND key = migration.migration_id);
END $$;

CREATE FUNCTION list_migrations(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE id bigint := coalesce((request->>'migration_id')::bigint, 0);
BEGIN
  RETURN to_jsonb(ARRAY(SELECT describe_migration(class_migrations) FROM class_migrations WHERE id IN (0, migration_id)
                        ORDER BY migration_id DESC LIMIT (request->>'limit')::int));
END $$;

CREATE VIEW migration_alarms (message) AS
SELECT format('the migration of %s waits for space in pool %s', path,
              (SELECT name FROM pools WHERE pool_id = full_pool_id))
FROM class_migrations WHERE outcome IS NULL AND full_pool_id IS NOT NULL;

-- final_class_id is the class that the file will have.
CREATE VIEW migrating_files AS
SELECT *, (SELECT pool_ids FROM storage_classes WHERE has_key(class_id, final_class_id)) final_pool_ids
FROM (SELECT *, coalesce((SELECT class_id FROM class_migrations WHERE has_key(migration_id, file.migration_id)),
                         class_id) final_class_id
      FROM file_safety file WHERE cardinality(copy_pool_ids) > 0) migrating;

-- An estimate of the bytes that a segment adds to its file.
CREATE FUNCTION get_framing_bytes() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1000;

-- An estimate of the tape space of files, with their framing.
CREATE FUNCTION estimate_tape_bytes(byte_count numeric, file_count numeric) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN 1.001 * byte_count + get_framing_bytes() * file_count;

-- The space that pending files will take in a pool.
CREATE FUNCTION get_migration_bytes(pool int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT estimate_tape_bytes(byte_count, file_count) FROM class_totals
                   WHERE kind = 'pool' AND key = pool), 0);
END $$;

-- A file, and the result of find_class_source for it.
CREATE TYPE scanned_file AS (id bigint, source_class_id int, source_migration_id int);

-- What a scan is about to record for a file. added_pool_ids are the pools in which it gets a further copy.
CREATE TYPE file_mark AS (id bigint, size bigint, is_mismatched boolean, migration_id int, pool_ids int[],
                          added_pool_ids int[]);

-- Returns the files whose new copies do not fit, and makes their migrations wait. Jobs that cannot be written would
-- hold the buffer's repack space, or take the tapes that the pool needs for its own repacks.
CREATE FUNCTION refuse_files_without_space(marks file_mark[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE refused_ids bigint[];
BEGIN
  WITH copies AS (
    SELECT id, migration_id, pool_id, estimate_tape_bytes(size, 1) byte_count,
           sum(estimate_tape_bytes(size, 1)) OVER (PARTITION BY pool_id ORDER BY size, id) total_bytes
    FROM unnest(marks), unnest(added_pool_ids) pool_id
  ), spaces AS MATERIALIZED (
    SELECT pool_id, get_uncommitted_bytes(pool_id) free_bytes, get_max_free_bytes(pool_id) max_free_bytes
    FROM copies GROUP BY pool_id
  ), refused AS (
    SELECT * FROM copies JOIN spaces USING (pool_id) WHERE total_bytes > free_bytes OR byte_count > max_free_bytes
  ), waiting AS (
    UPDATE class_migrations migration SET full_pool_id = pool_id, needed_bytes = least(needed_bytes, byte_count)
    FROM (SELECT DISTINCT ON (migration_id) * FROM refused ORDER BY migration_id, byte_count) smallest
    WHERE migration.migration_id = smallest.migration_id)
  SELECT ARRAY(SELECT id FROM refused) INTO refused_ids;
  RETURN refused_ids;
END $$;

-- Records whether each file's class differs from its directory's, and starts, redirects or cancels its migration.
CREATE FUNCTION mark_scanned_files(scanned scanned_file[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  marks file_mark[];
  refused_ids bigint[];
  migrating_ids bigint[];
BEGIN
  -- Only sweep_classes changes these columns, so they can be read before the files are locked.
  marks := ARRAY(
    SELECT DISTINCT ON (id) (id, size, is_different, new_migration_id, coalesce(copy_pool_ids, pool_ids), ARRAY(
             SELECT pool_id FROM storage_classes class, unnest(class.pool_ids) pool_id
             WHERE new_migration_id IS NOT NULL AND has_key(class.class_id, source_class_id)
                   AND pool_id <> ALL (coalesce(copy_pool_ids, file.pool_ids))))::file_mark
    FROM unnest(scanned), LATERAL (SELECT * FROM file_conditions WHERE has_key(file_id, id) LIMIT 1) file,
         LATERAL (SELECT nullif(class_id <> source_class_id, false) is_different,
                         -- A file with copies of a cancelled migration is pending until they are dropped.
                         CASE WHEN class_id <> source_class_id OR copy_pool_ids IS NOT NULL
                              THEN source_migration_id END new_migration_id) derived
    WHERE (is_different, new_migration_id) IS DISTINCT FROM (is_mismatched, migration_id)
          OR waiting_migration_id IS NOT NULL);
  IF marks = '{}' THEN RETURN; END IF;
  refused_ids := refuse_files_without_space(marks);
  PERFORM lock_files(ARRAY(SELECT id FROM unnest(marks)));
  WITH marked AS (
    UPDATE files SET is_mismatched = mark.is_mismatched,
                     migration_id = CASE WHEN is_admitted THEN mark.migration_id END,
                     waiting_migration_id = CASE WHEN NOT is_admitted THEN mark.migration_id END,
                     copy_pool_ids = CASE WHEN is_admitted THEN pool_ids || added_pool_ids ELSE copy_pool_ids END
    FROM (SELECT *, migration_id IS NOT NULL AND id <> ALL (refused_ids) is_admitted FROM unnest(marks)) mark
    WHERE has_key(file_id, id) RETURNING file_id, copy_pool_ids)
  SELECT ARRAY(SELECT file_id FROM marked WHERE copy_pool_ids IS NOT NULL ORDER BY file_id) INTO migrating_ids;
  DELETE FROM archive_jobs job
  WHERE has_any_key(file_id, migrating_ids)
        AND (SELECT job.pool_id <> ALL (pool_ids || final_pool_ids) FROM migrating_files
             WHERE has_key(file_id, job.file_id));
  UPDATE segments SET is_read_back = NULL WHERE has_any_key(file_id, migrating_ids) AND is_read_back;  -- It can be old.
  PERFORM reconcile_migrating_files(migrating_ids);
END $$;

-- Precondition: the files are locked. reconcile_locked_files ignores empty files, which need no copy.
CREATE FUNCTION reconcile_migrating_files(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reconcile_locked_files(file_ids),
          queue_copied_files(ARRAY(SELECT file_id FROM files WHERE file_id = ANY (file_ids) AND size = 0));
END $$;

-- Those of the files that can switch to their final class, sorted. R10: the segments and their tapes' rows must agree
-- on each copy that stays, and the file's row, the migration and the directory on the class.
CREATE FUNCTION list_copied_files(file_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT file_id FROM migrating_files file
    WHERE has_any_key(file_id, file_ids)
          AND CASE WHEN size = 0 OR final_pool_ids <@ confirmed_pool_ids
                   THEN NOT is_file_disputed(file_id)
                        AND (migration_id IS NULL OR migration_id = (find_class_source(file_id)).source_migration_id)
                        AND (SELECT count(*) = 0 FROM segments
                             WHERE file_id = file.file_id AND copy_pool_ids[copy_number] = ANY (final_pool_ids)
                                   AND (SELECT is_disabled FROM tapes WHERE tape_id = segments.tape_id)) END
    ORDER BY file_id);
END $$;

-- Precondition: the files are locked. The switch locks further tapes, so it needs a transaction of its own.
CREATE FUNCTION queue_copied_files(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO copied_files
  SELECT file_id FROM migrating_files
  WHERE file_id = ANY (file_ids)
        AND (size = 0 OR final_pool_ids <@ ARRAY(SELECT copy_pool_ids[unnest(current_copy_numbers)]))
  ON CONFLICT DO NOTHING;
END $$;

-- Precondition: the files are locked. Returns them sorted, less those whose final class has fewer copies, of which one
-- has not been read back yet, and those with a remaining copy whose read-back is pending. Requests those read-backs.
CREATE FUNCTION exclude_unread_files(file_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE unread record;
BEGIN
  SELECT array_agg(file_id) file_ids, array_agg(tape_id) tape_ids INTO unread
  FROM migrating_files file, LATERAL (SELECT tape_id, copy_number, is_read_back FROM segments
                                      WHERE file_id = file.file_id AND is_read_back IS NOT TRUE OFFSET 0) copy
  WHERE file_id = ANY (file_ids) AND (cardinality(final_pool_ids) < cardinality(pool_ids) OR NOT is_read_back)
        AND copy_pool_ids[copy_number] = ANY (final_pool_ids);
  PERFORM request_read_backs(unread.file_ids, unread.tape_ids);
  RETURN ARRAY(SELECT unnest(file_ids) EXCEPT SELECT unnest(unread.file_ids) ORDER BY 1);
END $$;

-- Gives up to row_limit files their final class: renumbers the copies in its pools, and drops the others.
CREATE FUNCTION switch_copied_files(row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  queued_ids bigint[] := ARRAY(SELECT file_id FROM copied_files ORDER BY file_id LIMIT row_limit);
  file_ids bigint[];
  renumbered segments[];
BEGIN
  IF queued_ids = '{}' THEN RETURN 0; END IF;
  file_ids := lock_files(queued_ids);
  -- The locks also order the switch with the report of a lost tape.
  PERFORM lock_tapes(ARRAY(SELECT coalesce(tape_id, detached_tape_id) FROM segments WHERE file_id = ANY (file_ids)));
  DELETE FROM copied_files WHERE file_id = ANY (queued_ids);
  file_ids := exclude_unread_files(list_copied_files(file_ids));
  UPDATE class_migrations migration
  SET migrated_files = migrated_files + file_count, migrated_bytes = migrated_bytes + byte_count
  FROM (SELECT migration_id, count(*) file_count, sum(size) byte_count FROM files WHERE file_id = ANY (file_ids)
        GROUP BY migration_id) switched
  WHERE migration.migration_id = switched.migration_id;
  UPDATE files SET class_id = (SELECT final_class_id FROM migrating_files WHERE has_key(file_id, files.file_id)),
                   is_mismatched = CASE WHEN migration_id IS NULL THEN is_mismatched END,
                   is_archived = true, migration_id = NULL, copy_pool_ids = NULL
  WHERE has_any_key(file_id, file_ids);
  -- An update could violate the primary key halfway. A copy to drop gets a null number.
  WITH removed AS (DELETE FROM segments WHERE has_any_key(file_id, file_ids)
                   RETURNING segments segment, file_id id, coalesce(tape_id, detached_tape_id) owner_id)
  SELECT array_agg(jsonb_populate_record(segment, jsonb_build_object('is_read_back', NULL,
                                                                     'copy_number', array_position(
           (SELECT pool_ids FROM file_conditions WHERE has_key(file_id, id)),
           (SELECT pool_id FROM tapes WHERE has_key(tape_id, owner_id))))))
  INTO renumbered FROM removed;
  INSERT INTO segments SELECT * FROM unnest(renumbered) WHERE copy_number IS NOT NULL;
  PERFORM record_dead_segments(array_agg(tape_id), array_agg(detached_tape_id), array_agg(position),
                               array_agg((SELECT size FROM files WHERE file_id = dropped.file_id)), get_time())
  FROM unnest(renumbered) dropped WHERE copy_number IS NULL;
  DELETE FROM archive_jobs job
  WHERE has_any_key(file_id, file_ids)
        AND pool_id IS DISTINCT FROM (SELECT pool_ids[copy_number] FROM file_conditions WHERE file_id = job.file_id);
  PERFORM reconcile_locked_files(file_ids);
  RETURN cardinality(queued_ids);
END $$;

-- Reconciles all migrating files again and again, slowly, because a recall can give up, a dispute can end and a tape
-- can be enabled with no change to the file.
CREATE FUNCTION retry_migrating_files(row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  page_interval_s CONSTANT float8 := 5;
  after_id bigint := (SELECT after_file_id FROM migration_cursor WHERE resume_at_uptime_s <= get_service_time());
  -- The expression selects the partial index.
  file_ids bigint[] := ARRAY(SELECT file_id FROM files
                             WHERE copy_pool_ids IS NOT NULL AND bypass_index(file_id) > after_id
                             ORDER BY bypass_index(file_id) LIMIT row_limit);
BEGIN
  IF file_ids = '{}' AND coalesce(after_id, 0) = 0 THEN RETURN 0; END IF;
  PERFORM reconcile_migrating_files(lock_files(file_ids));
  UPDATE migration_cursor SET after_file_id = coalesce(file_ids[row_limit], 0),
                              resume_at_uptime_s = get_service_time() + page_interval_s;
  RETURN cardinality(file_ids);
END $$;

-- Precondition: no scan is queued. Finishes the migrations with no file left, and resumes those that have got space
-- or whose waiting files are all gone.
CREATE FUNCTION advance_migrations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE class_migrations SET outcome = 'finished'
  WHERE outcome IS NULL AND (full_pool_id IS NULL OR get_path(directory_id) IS NULL)
        AND migration_id NOT IN (SELECT key FROM class_totals WHERE kind = 'migration' AND file_count > 0);
  WITH resumed AS (
    UPDATE class_migrations SET full_pool_id = NULL, needed_bytes = NULL
    WHERE outcome IS NULL AND full_pool_id IS NOT NULL
          AND (least(get_uncommitted_bytes(full_pool_id), get_max_free_bytes(full_pool_id)) >= needed_bytes
               OR migration_id NOT IN (SELECT key FROM class_totals WHERE kind = 'waiting' AND file_count > 0))
    RETURNING directory_id)
  INSERT INTO class_scans (entry_id) TABLE resumed;
END $$;
