-- R9: a name change locks the path of each of its ancestors, shared, and resolves its paths afterwards. Moving, deleting
-- or protecting a directory locks the directory's own path exclusively, so it waits only for changes below it. A path
-- is locked whether or not it exists.

-- Only a lock. A change with too many paths to lock takes it in SHARE mode, and the change of a directory in ROW
-- EXCLUSIVE mode. Each conflicts only with the other. It precedes the paths' locks, so an upload never queues behind a
-- move that waits for a long delete.
CREATE VIEW all_directories AS SELECT;

CREATE FUNCTION lock_all_directories() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK all_directories IN SHARE MODE;
END $$;

CREATE FUNCTION get_path_lock_key(path text) RETURNS int LANGUAGE sql IMMUTABLE RETURN hashtext(rtrim(path, '/'));

-- The lock keys of the ancestors of `paths`, with repeats. A path that ends in a slash counts as its own ancestor.
CREATE FUNCTION select_ancestor_keys(paths text[]) RETURNS TABLE (key int) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT get_path_lock_key(array_to_string(components[:generate_series(1, cardinality(components) - 1)], '/'))
  FROM (SELECT string_to_array(get_parent_path(path) || '/', '/') components
        FROM unnest(paths) path GROUP BY get_parent_path(path)) parents;
END;

-- Keeps the ancestors of `paths` in place until the commit. With is_exclusive, also excludes all changes below `paths`.
CREATE FUNCTION lock_paths(paths text[], is_exclusive boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF is_exclusive THEN
    LOCK all_directories IN ROW EXCLUSIVE MODE;
    paths := ARRAY(SELECT unnest(paths) || '/');
  END IF;
  PERFORM CASE WHEN key = ANY (ARRAY(SELECT get_path_lock_key(path) FROM unnest(paths) path WHERE is_exclusive))
               THEN pg_advisory_xact_lock(1, key) ELSE pg_advisory_xact_lock_shared(1, key) END
  FROM (SELECT DISTINCT key FROM select_ancestor_keys(paths) ORDER BY key) keys;
END $$;
