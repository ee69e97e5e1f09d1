-- Retires tapes, and creates, lists and removes media. See media_operations.h. A retired tape is permanently full, so
-- nothing writes to it. Once it is empty it is reclaimed and erased like any other, which completes its retirement. If
-- its cartridge later loses the label or regains old data, it is erased again, and stays listed as retired.

-- The space that the pool's running repacks, repairs and migrations will take.
CREATE FUNCTION get_committed_bytes(pool int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN get_migration_bytes(pool) + coalesce((
    SELECT sum(detached_bytes + (is_repacking OR is_retired)::int * estimate_tape_bytes(live_bytes, live_file_count))
    FROM tapes WHERE pool_id = pool), 0);
END $$;

-- The free space that is left after that, and after the spare tapes of measure_pool_space in scheduler/pool_space.cc.
-- excluded_ids count as retired. Can be negative.
CREATE FUNCTION get_uncommitted_bytes(pool int, excluded_ids int[] DEFAULT '{}') RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
DECLARE
  tapes_per_spare CONSTANT int := 200;  -- kTapesPerSpare.
  usable_fraction CONSTANT float8 := 0.98;  -- Files do not span tapes, so their ends stay unused.
BEGIN
  RETURN coalesce((
    SELECT sum(CASE WHEN is_excluded THEN -estimate_tape_bytes(live_bytes, live_file_count)
                    ELSE usable_fraction * coalesce(free_bytes, 0) END)
           - CASE WHEN count(*) FILTER (WHERE NOT is_excluded) < 2 AND bool_and(is_excluded OR live_bytes = 0) THEN 0
                  ELSE (1 + count(*) / tapes_per_spare) * usable_fraction * max(capacity_bytes) END
    FROM (SELECT *, tape_id IN (SELECT unnest(excluded_ids)) is_excluded FROM tape_spaces
          WHERE pool_id = pool AND NOT is_retired) tape), 0) - get_committed_bytes(pool);
END $$;

-- The most free bytes of one tape, which bounds the size of a file. excluded_ids count as retired.
CREATE FUNCTION get_max_free_bytes(pool int, excluded_ids int[] DEFAULT '{}') RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(max(free_bytes), 0) FROM tape_spaces
          WHERE pool_id = pool AND tape_id NOT IN (SELECT unnest(excluded_ids)));
END $$;

-- Returns the error if a file of the tapes, which are in `pool`, fits on none of its other tapes.
CREATE FUNCTION check_file_sizes(pool int, tape_ids int[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE free_bytes bigint := get_max_free_bytes(pool, tape_ids);
BEGIN
  RETURN (SELECT make_error('precondition_failed', format(
                   'no other tape of its pool has space for the largest file of tape %s (%s bytes); '
                   'run `fta tape add` first', name, size))
          FROM tapes, LATERAL (SELECT max((SELECT size FROM files WHERE file_id = segments.file_id)) size
                               FROM segments WHERE tape_id = tapes.tape_id) largest
          WHERE tape_id = ANY (tape_ids) AND estimate_tape_bytes(max_file_bytes, 1) > free_bytes
                AND estimate_tape_bytes(size, 1) > free_bytes LIMIT 1);
END $$;

CREATE FUNCTION retire_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  tape_ids int[];
  refusal jsonb;
BEGIN
  PERFORM lock_classes();  -- Keeps migrations and other calls from counting on the same space.
  tape_ids := ARRAY(SELECT tape_id FROM tapes WHERE name = ANY (names) AND NOT is_retired ORDER BY tape_id FOR UPDATE);
  refusal := coalesce(check_tape_names(names), (
    SELECT make_error('precondition_failed', format(
             'pool %s would lack %s bytes for the files to move and a spare tape; run `fta tape add` first',
             (SELECT name FROM pools WHERE pool_id = tapes.pool_id), -get_uncommitted_bytes(pool_id, tape_ids)))
    FROM tapes WHERE tape_id = ANY (tape_ids) GROUP BY pool_id
    HAVING get_uncommitted_bytes(min(pool_id), tape_ids) < 0
           AND (sum(live_bytes) + get_committed_bytes(pool_id) > 0
                OR (NOT bool_and(is_disabled)
                    AND EXISTS (SELECT FROM tapes other WHERE other.pool_id = tapes.pool_id AND other.live_bytes > 0)))
    LIMIT 1), (
    SELECT error FROM (SELECT check_file_sizes(pool_id, array_agg(tape_id)) error FROM tapes
                       WHERE tape_id = ANY (tape_ids) GROUP BY pool_id) checked WHERE error IS NOT NULL LIMIT 1));
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  UPDATE tapes SET is_retired = true, is_full = true WHERE has_any_key(tape_id, tape_ids);
  PERFORM advance_retired_tapes(tape_ids);
  RETURN make_item_count((SELECT count(*) FROM tapes WHERE name = ANY (names)));
END $$;

-- Requests the repack of the retired ones among the tapes. One that was scratch with a write mount needs it only later.
-- Writes off the dead bytes of an empty one that is disabled, because no drive can erase it.
-- Completes the retirement of an erased one.
CREATE FUNCTION advance_retired_tapes(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  tape_ids := ARRAY(SELECT tape_id FROM tapes
                    WHERE tape_id = ANY (tape_ids) AND is_retired AND NOT is_repack_requested FOR UPDATE SKIP LOCKED);
  PERFORM request_repacks(tape_ids);
  UPDATE tapes SET dead_bytes = 0, oldest_delete_at_s = NULL, tail_since_s = NULL,
                   unerased_delete_at_s = least(unerased_delete_at_s, oldest_delete_at_s)
  WHERE has_any_key(tape_id, tape_ids) AND is_scratch AND is_disabled;
  UPDATE tapes SET is_retirement_complete = true
  WHERE has_any_key(tape_id, tape_ids) AND is_erased(tapes)
        AND (SELECT true FROM mounts WHERE tape_id = tapes.tape_id AND kind = 'write') IS NULL;
END $$;

CREATE FUNCTION remove_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  present_names text[];
  outcome jsonb;
BEGIN
  PERFORM lock_classes();
  present_names := ARRAY(SELECT name FROM tapes WHERE name = ANY (names) AND NOT is_removed
                         ORDER BY tape_id FOR UPDATE);
  outcome := coalesce(
    check_names('tape', names, ARRAY(SELECT name FROM tapes WHERE name = ANY (names))),
    (SELECT make_error('precondition_failed', format('tape %s %s', name, obstacle))
     FROM (SELECT name, CASE WHEN is_retired AND NOT is_retirement_complete THEN 'is still retiring'
                             WHEN NOT (is_retired OR is_erased(tapes))
                             THEN 'is not empty and erased; run `fta tape retire` first'
                             WHEN is_tape_disputed(tape_id) OR NOT agrees_with_segments(tapes) THEN 'is disputed'
                             WHEN EXISTS (SELECT FROM mounts WHERE tape_id = tapes.tape_id AND kind = 'write')
                             THEN 'is mounted for writing' END obstacle
           FROM tapes WHERE name = ANY (present_names)) tape
     WHERE obstacle IS NOT NULL LIMIT 1),
    retire_tapes(jsonb_build_object('names', present_names)));
  IF outcome ? 'error_code' THEN RETURN outcome; END IF;
  UPDATE tapes SET is_removed = true, is_disabled = true WHERE name = ANY (present_names) AND is_retirement_complete;
  RETURN make_item_count((SELECT count(*) FROM tapes WHERE name = ANY (names)));
END $$;

CREATE FUNCTION create_pool(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE refusal jsonb := check_new_name('pool', request->>'name');
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  INSERT INTO pools (name) VALUES (request->>'name') ON CONFLICT DO NOTHING;
  RETURN '{}';
END $$;

CREATE FUNCTION list_pools(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT pool FROM (
    SELECT name, totals.*, ARRAY(SELECT name FROM storage_classes WHERE pool_id = ANY (pool_ids) AND NOT is_removed
                                 ORDER BY name) classes
    FROM pools, LATERAL (SELECT count(*) tape_count, sum(capacity_bytes) capacity_bytes, sum(live_bytes) live_bytes
                         FROM tape_states WHERE pool_id = pools.pool_id) totals
    ORDER BY name) pool));
END $$;

CREATE FUNCTION remove_pool(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  pool_name text := request->>'name';
  outcome jsonb;
  pool int;
  class_ids int[];
BEGIN
  PERFORM lock_classes();
  PERFORM FROM cluster FOR UPDATE;
  pool := (SELECT pool_id FROM pools WHERE has_key(name, pool_name) FOR UPDATE);
  IF pool IS NULL THEN RETURN check_names('pool', ARRAY[pool_name], '{}'); END IF;
  class_ids := ARRAY(SELECT class_id FROM storage_classes WHERE pool = ANY (pool_ids) AND NOT is_removed);
  SELECT make_error('precondition_failed', format('pool %s %s', pool_name, obstacle)) INTO outcome FROM (
    SELECT format('has %s tapes; retire and remove them first', count(*)) FROM tape_states WHERE pool_id = pool
    HAVING count(*) > 0
    UNION ALL SELECT format('is in the class of %s; run `fta class migrate` first', path)
              FROM entries, get_path(entry_id) path WHERE class_id = ANY (class_ids) AND path IS NOT NULL
    UNION ALL SELECT format('is in the class of the lost file %s, which can return; delete it first', path)
              FROM lost_files, get_path(file_id) path
              WHERE (SELECT class_id FROM files WHERE file_id = lost_files.file_id) = ANY (class_ids)
                    AND path IS NOT NULL
    UNION ALL SELECT 'has queued copies; migrate or delete their files first'
              FROM queue_totals WHERE kind LIKE '%archive' AND key = pool) obstacles (obstacle) LIMIT 1;
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  UPDATE storage_classes SET is_removed = true, name = format('%s (removed, id %s)', name, class_id)
  WHERE has_any_key(class_id, class_ids);
  DELETE FROM pools WHERE has_key(pool_id, pool);
  RETURN '{}';
END $$;

CREATE FUNCTION list_libraries(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT library FROM (
    SELECT name, failure_domain, (SELECT count(*) FROM drives WHERE library_id = libraries.library_id) drive_count,
           (SELECT count(*) FROM tape_states WHERE library_id = libraries.library_id) tape_count
    FROM libraries WHERE is_removed = (request @> '{"selects_removed": true}') ORDER BY name) library));
END $$;

CREATE FUNCTION remove_libraries(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  library_ids int[];
  refusal jsonb;
BEGIN
  PERFORM FROM cluster FOR UPDATE;
  library_ids := ARRAY(SELECT library_id FROM libraries WHERE name = ANY (names) ORDER BY library_id FOR UPDATE);
  refusal := coalesce(check_names('library', names, ARRAY(SELECT name FROM libraries)), (
    SELECT make_error('precondition_failed', format(
      'library %s has %s tapes and %s drives; run `fta tape remove`, and `fta node remove` for its servers, first',
      name, tape_count, drive_count))
    FROM jsonb_to_recordset(list_libraries('{}')) library (name text, tape_count int, drive_count int)
    WHERE name = ANY (names) AND tape_count + drive_count > 0 LIMIT 1));
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  UPDATE libraries SET is_removed = true WHERE has_any_key(library_id, library_ids);
  RETURN make_item_count(cardinality(library_ids));
END $$;
