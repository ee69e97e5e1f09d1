-- The operations of namespace_operations.h that create directories, move and delete (R9).

CREATE FUNCTION queue_purge(file_ids bigint[], deleted_at_s float8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO purge_queue (deleted_at_s, file_ids)
  SELECT deleted_at_s, file_ids[first_index : first_index + 999] FROM generate_series(1, cardinality(file_ids), 1000) first_index;
END $$;

CREATE FUNCTION log_delete(user_name text, operation text, paths text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO delete_log (deleted_at_s, user_name, operation, paths) VALUES (get_time(), user_name, operation, paths);
END $$;

CREATE FUNCTION contains_protected_directory(path text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM entries WHERE is_protected AND starts_with(get_path(entry_id), path || '/'));
END $$;

-- Takes the namespace lock that changing `path` needs, and then resolves it. A file's name is locked too.
CREATE FUNCTION lock_and_resolve(path text) RETURNS resolution LANGUAGE plpgsql AS $$
DECLARE
  is_exclusive boolean := coalesce(NOT is_file_id((resolve_path(path)).entry_id), false);
  target resolution;
BEGIN
  PERFORM lock_namespace(is_exclusive);
  target := resolve_path(path);
  IF is_file_id(target.entry_id) THEN
    target.entry_id := lock_child(target.parent_id, get_base_name(path));
  END IF;
  IF NOT is_file_id(target.entry_id) AND NOT is_exclusive THEN
    RAISE serialization_failure USING MESSAGE = 'the path became a directory';
  END IF;
  RETURN target;
END $$;

-- Returns the reason why `path` cannot be moved or deleted, or null.
CREATE FUNCTION check_removal(path text, target resolution) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN target.entry_id IS NULL THEN fail_not_found(path)
            WHEN target.entry_id = 1 THEN make_error('invalid_argument', 'the root directory cannot be moved or deleted')
            WHEN target.is_protected OR (NOT is_file_id(target.entry_id) AND contains_protected_directory(path))
            THEN make_protected_error(path) END;

CREATE FUNCTION check_delete(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  path text := request->>'path';
  target resolution := resolve_path(path);
BEGIN
  RETURN coalesce(check_removal(path, target), (look_up_entry_batch(jsonb_build_array(request)))[1]);
END $$;

-- Returns the reason why a new entry cannot take `path`, whose resolution is `target`, or null.
CREATE FUNCTION check_destination(path text, target resolution, may_replace boolean) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN target.is_below_file THEN make_error('not_a_directory', 'a parent of ' || path || ' is a file')
            WHEN target.entry_id IS NULL THEN NULL
            WHEN NOT is_file_id(target.entry_id) THEN make_error('is_a_directory', path || ' is a directory')
            WHEN NOT may_replace THEN make_error('already_exists', path || ' already exists')
            WHEN target.is_protected THEN make_protected_error(path) END;

-- Precondition: the namespace is locked. Gives `path` to the entry `id`, which has no name, and returns the refusal or
-- {"has_replaced"}. A replaced name is updated in place, so that a concurrent delete of the path finds the new file.
CREATE FUNCTION link_entry(id bigint, path text, target resolution, may_replace boolean, user_name text) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
  refusal jsonb := check_destination(path, target, may_replace);
  directory_id bigint;
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  directory_id := coalesce(target.parent_id, create_directories(get_parent_path(path)));
  target.is_below_file := directory_id IS NULL;
  LOOP
    target.entry_id := lock_child(directory_id, get_base_name(path));
    refusal := check_destination(path, target, may_replace);
    IF refusal IS NOT NULL THEN RETURN refusal; END IF;
    EXIT WHEN target.entry_id IS NOT NULL;
    IF insert_entry(id, directory_id, get_base_name(path)) THEN RETURN '{"has_replaced": false}'; END IF;
  END LOOP;
  UPDATE entries SET entry_id = id, created_at_s = get_time()
  WHERE has_key(parent_id, directory_id) AND has_key(name, get_base_name(path));
  PERFORM queue_purge(ARRAY[target.entry_id], get_time()), log_delete(user_name, 'replace', ARRAY[path]);
  RETURN '{"has_replaced": true}';
END $$;

-- Precondition: lock_and_resolve has returned `id`. Removes and returns the row that both records confirm.
CREATE FUNCTION unlink_entry(id bigint, OUT entry entries) LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM entries
  WHERE has_key(entry_id, id) AND (SELECT * FROM select_confirmation(entry_id, parent_id, name, is_protected))
  RETURNING * INTO entry;
  IF NOT FOUND THEN
    PERFORM raise_name_damage(parent_id, name) FROM entry_links WHERE has_key(entry_id, id);
  END IF;
END $$;

CREATE FUNCTION make_directory(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  outcome jsonb := find_outcome(request, 'mkdir ' || path);
  directory_id bigint;
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  PERFORM lock_namespace(false);
  directory_id := (resolve_path(get_parent_path(path))).entry_id;
  IF directory_id IS NULL OR is_file_id(directory_id) THEN
    outcome := make_error('parent_missing', get_parent_path(path) || ' is not an existing directory');
  ELSIF path = '/' OR NOT insert_entry(nextval('directory_ids'), directory_id, get_base_name(path)) THEN
    outcome := make_error('already_exists', path || ' already exists');
  END IF;
  RETURN store_outcome(request, 'mkdir ' || path, coalesce(outcome, '{}'));
END $$;

CREATE FUNCTION move_entry(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  source_path text := request->>'source';
  destination_path text := request->>'destination';
  fingerprint text := E'move\n' || source_path || E'\n' || destination_path;
  outcome jsonb := find_outcome(request, fingerprint);
  source resolution;
  moved entries;
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  source := lock_and_resolve(source_path);
  outcome := check_removal(source_path, source);
  IF outcome IS NULL AND starts_with(destination_path || '/', source_path || '/') THEN
    outcome := make_error('invalid_argument', format('%s cannot be moved to itself or below itself', source_path));
  END IF;
  outcome := coalesce(outcome, check_path_limits(source.entry_id, source_path, destination_path));
  IF outcome IS NULL THEN
    moved := unlink_entry(source.entry_id);
    outcome := link_entry(moved.entry_id, destination_path, resolve_path(destination_path),
                          (request->'may_replace')::boolean AND NOT moved.is_directory, request#>>'{identity,user}');
    IF outcome ? 'error_code' THEN RAISE SQLSTATE 'FTA01'; END IF;
    UPDATE entries SET created_at_s = moved.created_at_s, class_id = moved.class_id
    WHERE has_key(entry_id, moved.entry_id);
  END IF;
  RETURN store_outcome(request, fingerprint, outcome);
EXCEPTION WHEN SQLSTATE 'FTA01' THEN  -- Restores the source's name. The rollback also released the identity's lock.
  RETURN coalesce(find_outcome(request, fingerprint), store_outcome(request, fingerprint, outcome));
END $$;

CREATE FUNCTION delete_entry(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  outcome jsonb := find_outcome(request, 'delete ' || path);
  target resolution;
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  target := lock_and_resolve(path);
  outcome := check_removal(path, target);
  IF outcome IS NULL AND NOT (request->'is_recursive')::boolean
     AND EXISTS (SELECT FROM entries WHERE has_key(parent_id, target.entry_id)) THEN
    outcome := make_error('directory_not_empty', path || ' is not empty');
  END IF;
  IF outcome IS NULL THEN
    PERFORM unlink_entry(target.entry_id);
    IF is_file_id(target.entry_id) THEN
      PERFORM queue_purge(ARRAY[target.entry_id], get_time());
    ELSIF (request->'is_recursive')::boolean THEN
      INSERT INTO purge_queue (deleted_at_s, directory_id) VALUES (get_time(), target.entry_id);
    ELSE  -- Only one index says that it is empty, so the purge must not descend into it (R10).
      PERFORM confirm_directory_delete(target.entry_id);
    END IF;
    PERFORM log_delete(request#>>'{identity,user}',
                       CASE WHEN is_file_id(target.entry_id) THEN 'delete' ELSE 'delete_directory' END, ARRAY[path]);
  END IF;
  RETURN store_outcome(request, 'delete ' || path, coalesce(outcome, '{}'));
END $$;

-- Precondition: the namespace is locked, and `names` is sorted and distinct. Detaches and returns the files among those
-- children of directory_path. It locks the absent names with placeholders, like create_directories. In a protected
-- directory it detaches nothing, and returns only the files' names.
CREATE FUNCTION detach_files(directory_path text, names text[], OUT file_ids bigint[], OUT file_names text[],
                             OUT is_protected boolean) LANGUAGE plpgsql AS $$
DECLARE
  directory resolution := resolve_path(directory_path);
  listed_names text[] := names;
  locked_names text[];
BEGIN
  IF directory.entry_id IS NULL OR is_file_id(directory.entry_id) THEN
    -- Nothing can be created below a locked file or a placeholder.
    IF coalesce(create_directories(directory_path, is_placeholder => true), -1) < 0 THEN RETURN; END IF;
    directory := resolve_path(directory_path);
  END IF;
  is_protected := directory.is_protected;
  FOR attempt IN 1..get_max_insert_attempts() LOOP
    -- For `name = ANY (names)` the planner may scan the whole directory.
    WITH detached AS (
      DELETE FROM entries
      WHERE ctid = ANY (ARRAY(SELECT (SELECT ctid FROM entries
                                      WHERE has_key(parent_id, directory.entry_id) AND has_key(name, listed))
                              FROM unnest(names) listed)) AND NOT is_directory AND NOT directory.is_protected
      RETURNING entry_id, name)
    SELECT file_ids || array_agg(entry_id), array_agg(name) INTO file_ids, locked_names FROM detached;
    file_names := file_names || locked_names;
    IF cardinality(locked_names) = cardinality(names) THEN RETURN; END IF;
    WITH placeholders AS (
      INSERT INTO entries (entry_id, parent_id, name, is_directory, created_at_s)
      SELECT -nextval('directory_ids'), directory.entry_id, listed, true, 0 FROM unnest(names) listed
      WHERE listed NOT IN (SELECT unnest(locked_names)) ON CONFLICT DO NOTHING RETURNING name)
    SELECT locked_names || array_agg(name) INTO locked_names FROM placeholders;
    -- Any other name is a directory or is protected, so the namespace lock keeps it, or was changed concurrently.
    names := ARRAY(SELECT listed FROM unnest(names) listed
                   WHERE CASE WHEN listed NOT IN (SELECT unnest(locked_names))
                              THEN (SELECT is_file_id(entry_id) AND NOT directory.is_protected
                                    FROM select_child(directory.entry_id, listed)) IS NOT FALSE END);
    CONTINUE WHEN names <> '{}';
    IF directory.is_protected THEN
      file_names := ARRAY(SELECT listed FROM unnest(listed_names) listed
                          WHERE (SELECT is_file_id(entry_id) FROM select_child(directory.entry_id, listed)));
    END IF;
    RETURN;
  END LOOP;
  PERFORM raise_name_damage(directory.entry_id, names[1]);
END $$;

-- Absent names are locked too. Otherwise a file that moves between two listed paths could be missed at both.
CREATE FUNCTION delete_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  paths text[] := to_text_array(request->'paths');
  fingerprint text := 'delete_files ' || md5(paths::text);
  outcome jsonb := find_outcome(request, fingerprint);
  deleted_ids bigint[];
  deleted_paths text[];
  protected_paths text[];
  protected_indexes bigint[];
  not_found_indexes bigint[] := '{}';
  has_files boolean;
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  -- A long list occupies a core, and several at once delay every other request (journal/delete-latency.md).
  IF cardinality(paths) > 1000 THEN PERFORM pg_advisory_xact_lock(4, 0); END IF;
  PERFORM lock_namespace(false);
  -- A list without files, such as a repeated one, needs only one snapshot and no placeholders.
  has_files := is_file_id((resolve_path(coalesce(paths[1], '/'))).entry_id);
  IF has_files IS NOT TRUE THEN has_files := EXISTS (SELECT FROM unnest(resolve_paths(paths)) id WHERE is_file_id(id)); END IF;
  -- Sorted, so that concurrent calls lock directories in one order.
  SELECT coalesce(array_agg(file_id) FILTER (WHERE NOT is_protected), '{}'),
         array_agg(parent_path || '/' || name) FILTER (WHERE NOT is_protected),
         array_agg(parent_path || '/' || name) FILTER (WHERE is_protected)
  INTO deleted_ids, deleted_paths, protected_paths
  FROM (SELECT parent_path, (detached).is_protected, unnest((detached).file_ids) file_id, unnest((detached).file_names) "name"
        FROM (SELECT get_parent_path(path) COLLATE "C" parent_path, array_agg(DISTINCT get_base_name(path) COLLATE "C") names
              FROM unnest(paths) path WHERE has_files GROUP BY 1 ORDER BY 1) directories,
             LATERAL (SELECT detach_files(parent_path, names) detached OFFSET 0) calls) detached_files;
  IF cardinality(deleted_ids) < cardinality(paths) THEN
    DELETE FROM entries WHERE entry_id < 0 AND entry_id + 0 < 0;  -- See has_key.
    SELECT coalesce(array_agg(path_index) FILTER (WHERE NOT is_protected), '{}'),
           array_agg(path_index) FILTER (WHERE is_protected)
    INTO not_found_indexes, protected_indexes
    FROM (SELECT min(number) - 1 path_index, bool_or(path IN (SELECT unnest(protected_paths))) is_protected
          FROM unnest(paths) WITH ORDINALITY listed (path, number)
          WHERE path NOT IN (SELECT unnest(deleted_paths)) GROUP BY path COLLATE "C" ORDER BY 1) remaining;
  END IF;
  IF deleted_ids <> '{}' THEN
    PERFORM queue_purge(deleted_ids, get_time()), log_delete(request#>>'{identity,user}', 'delete', deleted_paths);
  END IF;
  RETURN store_outcome(request, fingerprint, jsonb_strip_nulls(jsonb_build_object(
    'deleted_count', cardinality(deleted_ids), 'not_found_indexes', not_found_indexes,
    'protected_indexes', protected_indexes)));
END $$;
