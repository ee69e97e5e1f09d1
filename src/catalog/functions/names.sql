-- The operations of namespace_operations.h that create directories, move and delete (R9).

CREATE FUNCTION queue_purge(file_ids bigint[], deleted_at_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE files_per_row CONSTANT int := 1000;
BEGIN
  INSERT INTO purge_queue (deleted_at_s, file_ids)
  SELECT deleted_at_s, file_ids[first_index : first_index + files_per_row - 1]
  FROM generate_series(1, cardinality(file_ids), files_per_row) first_index;
END $$;

CREATE FUNCTION log_delete(user_name text, operation text, paths text[], entry_ids bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO delete_log (deleted_at_s, user_name, operation, paths, entry_ids)
  VALUES (get_time(), user_name, operation, paths, entry_ids);
END $$;

-- Takes the locks that deleting or moving `path` needs, and then resolves it. A file's name is locked too.
CREATE FUNCTION lock_and_resolve(path text, destination_path text DEFAULT NULL) RETURNS resolution
LANGUAGE plpgsql AS $$
DECLARE
  is_exclusive boolean := coalesce(NOT is_file_id((resolve_path(path)).entry_id), false);
  target resolution;
BEGIN
  PERFORM lock_paths(array_remove(ARRAY[path, destination_path], NULL), is_exclusive);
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
            WHEN target.entry_id = 1
            THEN make_error('invalid_argument', 'the root directory cannot be moved or deleted')
            WHEN target.inherits_protection
                 OR (NOT is_file_id(target.entry_id) AND contains_protected_directory(target.entry_id))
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
            WHEN target.inherits_protection THEN make_protected_error(path) END;

-- Precondition: `path` is locked. Gives `path` to the entry `id`, which has no name, and returns the refusal or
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
  PERFORM queue_purge(ARRAY[target.entry_id], get_time()),
          log_delete(user_name, 'replace', ARRAY[path], ARRAY[target.entry_id]);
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
  PERFORM lock_paths(ARRAY[path]);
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
  source := lock_and_resolve(source_path, destination_path);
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
    PERFORM scan_moved_entry(moved.entry_id, source.class_id);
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
                       CASE WHEN is_file_id(target.entry_id) THEN 'delete' ELSE 'delete_directory' END, ARRAY[path],
                       ARRAY[target.entry_id]);
  END IF;
  RETURN store_outcome(request, 'delete ' || path, coalesce(outcome, '{}'));
END $$;
