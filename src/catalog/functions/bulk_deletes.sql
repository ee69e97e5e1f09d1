-- See DeleteFiles in namespace_operations.h.

CREATE TYPE listed_directory AS (path text, names text[], entry_id bigint, inherits_protection boolean);

-- Returns the directories that exist, resolved. Nothing can be created below the others until the commit, because
-- create_directories locks a file or inserts a placeholder.
CREATE FUNCTION resolve_listed_directories(directories listed_directory[]) RETURNS listed_directory[]
LANGUAGE plpgsql AS $$
DECLARE
  resolved listed_directory[];
  absent listed_directory[];
BEGIN
  SELECT array_agg((path, names, target.entry_id, target.inherits_protection)::listed_directory)
           FILTER (WHERE NOT is_file_id(target.entry_id)),
         array_agg(listed) FILTER (WHERE is_file_id(target.entry_id) IS NOT FALSE)
  INTO resolved, absent FROM unnest(directories) listed, select_resolution(path) target;
  -- Sorted, so that concurrent calls lock directories in one order.
  directories := ARRAY(SELECT listed FROM (SELECT listed, path FROM unnest(absent) listed ORDER BY path OFFSET 0) sorted
                       WHERE create_directories(path, is_placeholder => true) > 0);
  IF cardinality(directories) = 0 THEN RETURN resolved; END IF;
  RETURN resolved || resolve_listed_directories(directories);  -- These were created concurrently.
END $$;

-- Inserts a placeholder for each absent name that is not among deleted_paths. Returns the names that are files, because
-- they are protected or were changed concurrently.
CREATE FUNCTION lock_absent_names(directories listed_directory[], deleted_paths text[]) RETURNS listed_directory[]
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO entries (entry_id, parent_id, name, is_directory, created_at_s)
  SELECT -nextval('directory_ids'), entry_id, name, true, 0 FROM unnest(directories), unnest(names) name
  WHERE path || '/' || name NOT IN (SELECT unnest(deleted_paths)) ON CONFLICT DO NOTHING;
  -- A name that conflicts and is not found is tried again too.
  RETURN ARRAY(
    SELECT (path, array_agg(name), entry_id, inherits_protection)::listed_directory
    FROM unnest(directories) listed, unnest(names) name
    WHERE CASE WHEN path || '/' || name NOT IN (SELECT unnest(deleted_paths))
               THEN (SELECT is_file_id(entry_id) FROM select_child(listed.entry_id, name)) IS NOT FALSE END
    GROUP BY path, entry_id, inherits_protection);
END $$;

-- Precondition: the paths are locked, and each directory's names are distinct. Detaches the files among them, unless
-- they are protected. Absent names are locked too. Otherwise a file that moves between two could be missed at both.
CREATE FUNCTION detach_files(directories listed_directory[], OUT deleted_ids bigint[], OUT deleted_paths text[],
                             OUT protected_paths text[]) LANGUAGE plpgsql AS $$
DECLARE
  paths_by_id jsonb;
  detached record;
BEGIN
  directories := resolve_listed_directories(directories);
  paths_by_id := (SELECT jsonb_object_agg(entry_id, path) FROM unnest(directories));
  FOR attempt IN 1..get_max_insert_attempts() LOOP
    -- For `name = ANY (names)` the planner may scan the whole directory.
    WITH removed AS (
      DELETE FROM entries
      WHERE ctid = ANY (ARRAY(
        SELECT (SELECT ctid FROM entries WHERE has_key(parent_id, listed.entry_id) AND has_key(name, listed_name))
        FROM (SELECT entry_id, unnest(names) listed_name FROM unnest(directories)
              WHERE NOT inherits_protection) listed))
        AND NOT is_directory
      RETURNING entry_id, concat(paths_by_id->>parent_id::text, '/', name) path)
    SELECT array_agg(entry_id) ids, array_agg(path) paths INTO detached FROM removed;
    deleted_ids := deleted_ids || detached.ids;
    deleted_paths := deleted_paths || detached.paths;
    IF cardinality(detached.ids) = (SELECT sum(cardinality(names)) FROM unnest(directories)) THEN RETURN; END IF;
    directories := lock_absent_names(directories, deleted_paths);
    protected_paths := protected_paths || ARRAY(
      SELECT path || '/' || name FROM unnest(directories) listed, unnest(names) name
      WHERE inherits_protection AND (SELECT is_file_id(entry_id) FROM select_child(listed.entry_id, name)));
    directories := ARRAY(SELECT listed FROM unnest(directories) listed WHERE NOT inherits_protection);
    IF cardinality(directories) = 0 THEN RETURN; END IF;
  END LOOP;
  PERFORM raise_name_damage(directories[1].entry_id, directories[1].names[1]);
END $$;

-- A long list occupies a core, and many at once delay every other request (journal/delete-latency.md). So each holds
-- one of two locks.
CREATE FUNCTION get_long_delete_lock_class() RETURNS int LANGUAGE sql IMMUTABLE RETURN 4;

CREATE FUNCTION lock_long_delete_slot() RETURNS void LANGUAGE plpgsql AS $$
DECLARE lock_class int := get_long_delete_lock_class();
BEGIN
  IF pg_try_advisory_xact_lock(lock_class, 0) THEN RETURN; END IF;
  IF pg_try_advisory_xact_lock(lock_class, 1) THEN RETURN; END IF;
  PERFORM pg_advisory_xact_lock(lock_class, round(random())::int);
END $$;

-- Returns false if a long delete is running. Otherwise none starts until the commit.
CREATE FUNCTION try_exclude_long_deletes() RETURNS boolean LANGUAGE sql
RETURN pg_try_advisory_xact_lock_shared(get_long_delete_lock_class(), 0)
       AND pg_try_advisory_xact_lock_shared(get_long_delete_lock_class(), 1);

-- Returns the path_index of each AlternativePath that names a file.
CREATE FUNCTION select_ambiguous_indexes(alternatives jsonb) RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  IF coalesce(alternatives, '[]') = '[]' THEN RETURN '{}'; END IF;
  RETURN ARRAY(
    SELECT path_index
    FROM unnest(select_ids(alternatives, '$[*].path_index'),
                resolve_paths(to_text_array(jsonb_path_query_array(alternatives, '$[*].path')))) listed (path_index, id)
    WHERE is_file_id(id));
END $$;

CREATE FUNCTION delete_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  max_short_path_count CONSTANT int := 1000;
  listed_paths text[] := to_text_array(request->'paths');
  paths text[] := listed_paths;
  ambiguous_indexes bigint[];
  fingerprint text := 'delete_files ' || md5(paths::text);
  outcome jsonb := find_outcome(request, fingerprint);
  directories listed_directory[];
  deleted_ids bigint[];
  deleted_paths text[];
  protected_paths text[];
  protected_indexes bigint[];
  not_found_indexes bigint[] := '{}';
BEGIN
  IF outcome IS NOT NULL THEN RETURN outcome; END IF;
  ambiguous_indexes := select_ambiguous_indexes(request->'alternatives');
  IF ambiguous_indexes <> '{}' THEN
    paths := ARRAY(SELECT path FROM unnest(listed_paths) WITH ORDINALITY listed (path, number)
                   WHERE number - 1 NOT IN (SELECT unnest(ambiguous_indexes)));
  END IF;
  directories := ARRAY(
    SELECT (get_parent_path(path), array_agg(DISTINCT get_base_name(path) COLLATE "C"), NULL, NULL)::listed_directory
    FROM unnest(paths) path GROUP BY get_parent_path(path) ORDER BY get_parent_path(path));
  IF cardinality(paths) > max_short_path_count THEN PERFORM lock_long_delete_slot(); END IF;
  PERFORM lock_paths(ARRAY(SELECT unnest(paths) || '/'));  -- A listed directory must remain one.
  -- A list without files, such as a repeated one, needs only one snapshot and no placeholders.
  IF is_file_id((resolve_path(coalesce(paths[1], '/'))).entry_id)
     OR EXISTS (SELECT FROM unnest(resolve_paths(paths)) id WHERE is_file_id(id)) THEN
    SELECT * INTO deleted_ids, deleted_paths, protected_paths FROM detach_files(directories);
  END IF;
  deleted_ids := coalesce(deleted_ids, '{}');
  IF cardinality(deleted_ids) < cardinality(paths) THEN
    DELETE FROM entries WHERE entry_id < 0 AND bypass_index(entry_id) < 0;  -- See has_key.
    SELECT coalesce(array_agg(path_index) FILTER (WHERE NOT inherits_protection), '{}'),
           array_agg(path_index) FILTER (WHERE inherits_protection)
    INTO not_found_indexes, protected_indexes
    FROM (SELECT min(number) - 1 path_index, bool_or(path IN (SELECT unnest(protected_paths))) inherits_protection
          FROM unnest(listed_paths) WITH ORDINALITY listed (path, number)
          WHERE path NOT IN (SELECT unnest(deleted_paths)) AND number - 1 NOT IN (SELECT unnest(ambiguous_indexes))
          GROUP BY path COLLATE "C" ORDER BY 1) remaining;
  END IF;
  IF deleted_ids <> '{}' THEN
    PERFORM queue_purge(deleted_ids, get_time()),
            log_delete(request#>>'{identity,user}', 'delete', deleted_paths, deleted_ids);
  END IF;
  RETURN store_outcome(request, fingerprint, jsonb_strip_nulls(jsonb_build_object(
    'deleted_count', cardinality(deleted_ids), 'not_found_indexes', not_found_indexes,
    'protected_indexes', protected_indexes, 'ambiguous_indexes', nullif(ambiguous_indexes, '{}'))));
END $$;
