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

-- Takes the namespace lock that changing `path` needs, and then resolves it. A file's name is locked too.
CREATE FUNCTION lock_and_resolve(path text) RETURNS resolution LANGUAGE plpgsql AS $$
DECLARE
  is_exclusive boolean := coalesce(NOT is_file_id((resolve_path(path)).entry_id), false);
  target resolution;
  directory_id bigint;
BEGIN
  PERFORM lock_namespace(is_exclusive);
  target := resolve_path(path);
  IF is_file_id(target.entry_id) THEN
    directory_id := (resolve_path(get_parent_path(path))).entry_id;
    SELECT entry_id INTO target.entry_id FROM entries WHERE parent_id = directory_id AND name = get_base_name(path) FOR UPDATE;
  END IF;
  IF NOT is_file_id(target.entry_id) THEN
    IF NOT is_exclusive THEN RAISE serialization_failure USING MESSAGE = 'the path became a directory'; END IF;
    target.is_protected := target.is_protected OR EXISTS (
      SELECT FROM entries WHERE is_protected AND starts_with(get_path(entry_id), path || '/'));
  END IF;
  RETURN target;
END $$;

-- Returns the reason why `path` cannot be moved or deleted, or null.
CREATE FUNCTION check_removal(path text, target resolution) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE WHEN target.entry_id IS NULL THEN fail_not_found(path)
            WHEN target.entry_id = 1 THEN fail('invalid_argument', 'the root directory cannot be moved or deleted')
            WHEN target.is_protected THEN fail_protected(path) END;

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
    outcome := fail('parent_missing', get_parent_path(path) || ' is not an existing directory');
  ELSIF path = '/' OR NOT insert_entry(nextval('directory_ids'), directory_id, get_base_name(path)) THEN
    outcome := fail('already_exists', path || ' already exists');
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
    outcome := fail('invalid_argument', format('%s cannot be moved to itself or below itself', source_path));
  END IF;
  IF outcome IS NULL THEN
    DELETE FROM entries WHERE entry_id = source.entry_id RETURNING * INTO moved;
    outcome := link_entry(moved.entry_id, destination_path, resolve_path(destination_path),
                          (request->'may_replace')::boolean AND NOT moved.is_directory, request#>>'{identity,user}');
    IF outcome ? 'error_code' THEN RAISE SQLSTATE 'FTA01'; END IF;
    UPDATE entries SET created_at_s = moved.created_at_s, class_id = moved.class_id WHERE entry_id = moved.entry_id;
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
     AND EXISTS (SELECT FROM entries WHERE parent_id = target.entry_id) THEN
    outcome := fail('directory_not_empty', path || ' is not empty');
  END IF;
  IF outcome IS NULL THEN
    DELETE FROM entries WHERE entry_id = target.entry_id;
    IF is_file_id(target.entry_id) THEN
      PERFORM queue_purge(ARRAY[target.entry_id], get_time());
    ELSE
      INSERT INTO purge_queue (deleted_at_s, directory_id) VALUES (get_time(), target.entry_id);
    END IF;
    PERFORM log_delete(request#>>'{identity,user}',
                       CASE WHEN is_file_id(target.entry_id) THEN 'delete' ELSE 'delete_directory' END, ARRAY[path]);
  END IF;
  RETURN store_outcome(request, 'delete ' || path, coalesce(outcome, '{}'));
END $$;

-- Returns the file's id, or null if the name is absent or a directory.
CREATE FUNCTION detach_file(directory_id bigint, file_name text, OUT file_id bigint) LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM entries WHERE parent_id = directory_id AND name = file_name AND NOT is_directory RETURNING entry_id INTO file_id;
END $$;

-- Absent names are locked too. Otherwise a file that moves between two listed paths could be missed at both.
CREATE FUNCTION delete_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  paths text[] := to_text_array(request->'paths');
  fingerprint text := 'delete_files ' || md5(paths::text);
  outcome jsonb := find_outcome(request, fingerprint);
  target record;
  directory_path text;
  directory resolution;
  deleted_id bigint;
  deleted_ids bigint[] := '{}';
  deleted_paths text[] := '{}';
  not_found_indexes bigint[] := '{}';
  has_files boolean;
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  PERFORM lock_namespace(false);
  -- A list without files, such as a repeated one, needs only one snapshot. Locking an absent name costs six lookups.
  has_files := is_file_id((resolve_path(coalesce(paths[1], '/'))).entry_id);
  IF has_files IS NOT TRUE THEN has_files := EXISTS (SELECT FROM unnest(resolve_paths(paths)) id WHERE is_file_id(id)); END IF;
  -- Sorted, so that each directory is resolved once and concurrent calls lock names in one order.
  FOR target IN SELECT get_parent_path(path) COLLATE "C" parent_path, get_base_name(path) COLLATE "C" base_name,
                       min(number) - 1 path_index
                FROM unnest(paths) WITH ORDINALITY listed (path, number) GROUP BY 1, 2 ORDER BY 1, 2 LOOP
    IF NOT has_files THEN
      not_found_indexes := not_found_indexes || target.path_index;
      CONTINUE;
    ELSIF target.parent_path IS DISTINCT FROM directory_path THEN
      directory_path := target.parent_path;
      directory := resolve_path(directory_path);
    END IF;
    deleted_id := detach_file(directory.entry_id, target.base_name);
    IF deleted_id IS NULL AND create_directories(directory_path || '/' || target.base_name, is_placeholder => true) IS NULL THEN
      directory := resolve_path(directory_path);
      deleted_id := detach_file(directory.entry_id, target.base_name);
    END IF;
    IF deleted_id IS NULL THEN
      not_found_indexes := not_found_indexes || target.path_index;
    ELSIF directory.is_protected THEN
      outcome := fail_protected(directory_path || '/' || target.base_name);
      RAISE SQLSTATE 'FTA01';
    ELSE
      deleted_ids := deleted_ids || deleted_id;
      deleted_paths := deleted_paths || (directory_path || '/' || target.base_name);
    END IF;
  END LOOP;
  IF not_found_indexes <> '{}' THEN DELETE FROM entries WHERE entry_id < 0; END IF;
  IF deleted_ids <> '{}' THEN
    PERFORM queue_purge(deleted_ids, get_time()), log_delete(request#>>'{identity,user}', 'delete', deleted_paths);
  END IF;
  RETURN store_outcome(request, fingerprint, jsonb_build_object(
    'deleted_count', cardinality(deleted_ids), 'not_found_indexes', ARRAY(SELECT unnest(not_found_indexes) ORDER BY 1)));
EXCEPTION WHEN SQLSTATE 'FTA01' THEN  -- Restores the names. The rollback also released the identity's lock.
  RETURN coalesce(find_outcome(request, fingerprint), store_outcome(request, fingerprint, outcome));
END $$;
