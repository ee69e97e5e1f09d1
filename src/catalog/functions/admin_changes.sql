-- The operations of admin_operations.h that change something.

-- Returns the error for the first of `names` that is not among `known_names`, or null.
CREATE FUNCTION check_names(noun text, names text[], known_names text[]) RETURNS jsonb LANGUAGE sql STABLE
RETURN (SELECT make_error('not_found', format('there is no %s named "%s"', noun, name))
        FROM (SELECT unnest(names) EXCEPT SELECT unnest(known_names)) missing (name) ORDER BY name LIMIT 1);

CREATE FUNCTION check_new_name(noun text, name text) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN name !~ '^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$'
            THEN make_error('invalid_argument',
                            format('%s name "%s" must be 1 to 64 letters, digits, dots, hyphens or underscores', noun,
                                   name)) END;

CREATE FUNCTION check_tape_names(names text[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN check_names('tape', names, ARRAY(SELECT name FROM tapes WHERE name = ANY (names) AND NOT is_removed));
END $$;

CREATE FUNCTION check_directory(path text, id bigint) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN id IS NULL THEN fail_not_found(path)
            WHEN is_file_id(id) THEN make_error('not_a_directory', path || ' is a file') END;

-- sync_drives orders the mount of a drive that is down, or of a tape that is disabled, to stop.
CREATE FUNCTION set_drives_up(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  refusal jsonb := check_names('drive', names, ARRAY(SELECT name FROM drives));
  drive_ids int[];
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  drive_ids := ARRAY(SELECT drive_id FROM drives WHERE (request->'selects_all')::boolean OR name = ANY (names)
                     ORDER BY drive_id FOR UPDATE);
  UPDATE drives SET is_up = (request->'is_up')::boolean WHERE drive_id = ANY (drive_ids);
  RETURN make_item_count(cardinality(drive_ids));
END $$;

CREATE FUNCTION set_tapes_disabled(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  tape_ids int[] := ARRAY(SELECT tape_id FROM tapes WHERE name = ANY (names));
BEGIN
  IF check_tape_names(names) IS NOT NULL THEN RETURN check_tape_names(names); END IF;
  PERFORM advance_revocations_version();  -- See ListRestrictedNames. It locks `cluster`, which comes first.
  PERFORM lock_tapes(tape_ids);
  -- Such a permit ended before this call, and belongs to an earlier disable.
  DELETE FROM erase_permits
  WHERE tape_id = ANY (tape_ids) AND has_ended
        AND NOT (SELECT is_disabled FROM tapes WHERE tape_id = erase_permits.tape_id);
  UPDATE tapes SET is_disabled = (request->'is_disabled')::boolean, retry_at_s = NULL WHERE tape_id = ANY (tape_ids);
  RETURN make_item_count(cardinality(tape_ids));
END $$;

CREATE FUNCTION repack_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  tape_ids int[] := ARRAY(SELECT tape_id FROM tapes WHERE name = ANY (names) ORDER BY tape_id);
BEGIN
  IF check_tape_names(names) IS NOT NULL THEN RETURN check_tape_names(names); END IF;
  PERFORM lock_tapes(tape_ids);
  PERFORM request_repacks(tape_ids);
  RETURN make_item_count((SELECT count(*) FROM tapes WHERE tape_id = ANY (tape_ids) AND is_repack_requested));
END $$;

CREATE FUNCTION set_nodes_draining(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  refusal jsonb := check_names('buffer node', names, ARRAY(SELECT name FROM nodes WHERE role = 'buffer'));
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  PERFORM pg_advisory_xact_lock(get_drain_lock_class(), 0);
  UPDATE nodes SET is_draining = (request->'is_draining')::boolean WHERE name = ANY (names);
  PERFORM start_repair(node_id) FROM nodes WHERE name = ANY (names);  -- Its notices move the pinned files.
  RETURN make_item_count((SELECT count(*) FROM nodes WHERE name = ANY (names)));
END $$;

CREATE FUNCTION remove_nodes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  names text[] := to_text_array(request->'names');
  node_ids int[] := ARRAY(SELECT node_id FROM nodes WHERE name = ANY (names) ORDER BY node_id FOR UPDATE);
  refusal jsonb;
BEGIN
  refusal := coalesce(check_names('node', names, ARRAY(SELECT name FROM nodes)), (
    SELECT make_error('invalid_argument', format('node %s is alive; only a dead node can be removed', name))
    FROM nodes WHERE node_id = ANY (node_ids) AND is_alive LIMIT 1));
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  UPDATE nodes SET is_removed = true WHERE node_id = ANY (node_ids);
  DELETE FROM drives WHERE node_id = ANY (node_ids);
  RETURN make_item_count(cardinality(node_ids));
END $$;

-- Returns the error if two of the pools have tapes in one failure domain. With a planned tape of `added_pool_id`, it
-- checks only `added_domain`. Precondition: the cluster's row is locked, which serializes changes of pools and classes.
CREATE FUNCTION check_failure_domains(class_name text, pool_ids int[], added_pool_id int,
                                      added_domain text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT make_error('invalid_argument', format('pools %s of storage class %s would share the failure domain %s',
                                                       string_agg(DISTINCT pool, ' and '), class_name, failure_domain))
          FROM (SELECT (SELECT name FROM pools WHERE pool_id = placed.pool_id) pool, failure_domain
                FROM (SELECT pool_id, (SELECT failure_domain FROM libraries WHERE library_id = used.library_id)
                      FROM (SELECT DISTINCT pool_id, library_id FROM tapes WHERE NOT is_removed) used
                      UNION SELECT added_pool_id, added_domain) placed
                WHERE pool_id = ANY (pool_ids) AND failure_domain = coalesce(added_domain, failure_domain)) domains
          GROUP BY failure_domain HAVING count(DISTINCT pool) > 1 LIMIT 1);
END $$;

-- Returns the error if a storage class forbids a tape of `pool` in `domain`. Precondition: as above.
CREATE FUNCTION check_tape_placement(pool int, domain text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT refusal FROM storage_classes, check_failure_domains(name, pool_ids, pool, domain) refusal
          WHERE pool = ANY (pool_ids) AND refusal IS NOT NULL LIMIT 1);
END $$;

CREATE FUNCTION add_blank_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  outcome jsonb;
  tape_count int := request->>'tape_count';
  capacity bigint := nullif((request->>'capacity_bytes')::bigint, 0);
  pool_name text := nullif(request->>'pool', '');
  library libraries;
  pool int;
  last_tape tapes;
  max_tape_count CONSTANT int := 100000;
  min_capacity_bytes CONSTANT bigint := 10000;
BEGIN
  PERFORM FROM cluster FOR UPDATE;
  SELECT * INTO library FROM libraries WHERE name = request->>'library' AND NOT is_removed;
  SELECT * INTO last_tape FROM tapes WHERE library_id = library.library_id ORDER BY tape_id DESC LIMIT 1;
  capacity := coalesce(capacity, last_tape.capacity_bytes);
  pool_name := coalesce(pool_name, (SELECT name FROM pools WHERE pool_id = (
    SELECT pool_id FROM tapes WHERE library_id = library.library_id AND NOT is_retired ORDER BY tape_id LIMIT 1)));
  pool := (SELECT pool_id FROM pools WHERE name = pool_name);
  outcome := coalesce(
    check_names('library', ARRAY[request->>'library'], ARRAY[library.name]),
    CASE WHEN pool_name IS NULL THEN make_error('invalid_argument', 'the library has no tape in service; name a pool')
         WHEN pool IS NULL THEN make_error('not_found', format(
           'there is no pool named "%s"; see `fta pool ls` and `fta pool create`', pool_name)) END,
    CASE WHEN tape_count NOT BETWEEN 1 AND max_tape_count
         THEN make_error('invalid_argument', format('tape_count is %s; expected 1 to %s', tape_count, max_tape_count))
         WHEN coalesce(capacity, 0) NOT BETWEEN min_capacity_bytes AND 1e15
         THEN make_error('invalid_argument', format('capacity_bytes is %s; expected 10 kB to 1 PB', capacity)) END,
    check_total_capacity(tape_count, capacity), check_tape_placement(pool, library.failure_domain));
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  PERFORM add_tapes(library, pool, tape_count, capacity);
  RETURN to_jsonb(ARRAY(
    SELECT name FROM tapes WHERE library_id = library.library_id AND tape_id > coalesce(last_tape.tape_id, 0)
    ORDER BY tape_id));
END $$;

CREATE FUNCTION define_storage_class(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  class_name text := request->>'name';
  pool_names text[] := to_text_array(request->'pools');
  new_pool_ids int[] := ARRAY(SELECT (SELECT pool_id FROM pools WHERE name = pool_name)
                              FROM unnest(pool_names) pool_name);
  refusal jsonb;
BEGIN
  PERFORM FROM cluster FOR UPDATE;
  refusal := coalesce(
    check_new_name('class', class_name), check_names('pool', pool_names, ARRAY(SELECT name FROM pools)),
    CASE WHEN pool_names = '{}' OR (SELECT count(DISTINCT name) < count(*) FROM unnest(pool_names) name)
         THEN make_error('invalid_argument',
                         'a storage class needs at least one pool, and a different pool for each copy') END,
    check_failure_domains(class_name, new_pool_ids, NULL, NULL),
    (SELECT make_error('already_exists',
                       format('storage class %s exists with other pools, and a class cannot change', name))
     FROM storage_classes WHERE name = class_name AND pool_ids <> new_pool_ids));
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  INSERT INTO storage_classes (name, pool_ids) VALUES (class_name, new_pool_ids) ON CONFLICT DO NOTHING;
  RETURN '{}';
END $$;