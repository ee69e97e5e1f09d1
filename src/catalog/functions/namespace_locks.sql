-- R9: a name change locks the path of each of its ancestors, shared, and resolves its paths afterwards. Moving,
-- deleting or protecting a directory locks the directory's own path exclusively, so it waits only for changes below it.
-- A path is locked whether or not it exists.

-- Only a lock. A change with too many paths to lock takes it in SHARE mode, and the change of a directory in ROW
-- EXCLUSIVE mode. Each conflicts only with the other. It precedes the paths' locks, so an upload never queues behind a
-- move that waits for a long delete.
CREATE VIEW all_directories AS SELECT;

CREATE FUNCTION lock_all_directories() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK all_directories IN SHARE MODE;
END $$;

CREATE FUNCTION get_path_lock_key(path text) RETURNS int LANGUAGE sql IMMUTABLE RETURN hashtext(rtrim(path, '/'));

-- Keeps the ancestors of `paths` in place until the commit. A path that ends in a slash counts as its own ancestor.
-- With is_exclusive, also excludes all changes below `paths`.
CREATE FUNCTION lock_paths(paths text[], is_exclusive boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  max_lock_count CONSTANT int := 512;  -- The lock table has a fixed size.
  exclusive_keys int[];
  keys int[];
BEGIN
  IF is_exclusive THEN
    LOCK all_directories IN ROW EXCLUSIVE MODE;
    SELECT array_agg(get_path_lock_key(path)), array_agg(path || '/') INTO exclusive_keys, paths
    FROM unnest(paths) path;
  END IF;
  keys := ARRAY(
    SELECT DISTINCT get_path_lock_key(array_to_string(names[:generate_series(1, cardinality(names) - 1)], '/'))
    FROM (SELECT string_to_array(get_parent_path(path) || '/', '/') names
          FROM unnest(paths[:max_lock_count]) path GROUP BY get_parent_path(path)) parents ORDER BY 1);
  IF greatest(cardinality(paths), cardinality(keys)) > max_lock_count THEN
    PERFORM lock_all_directories();
  ELSE
    PERFORM CASE WHEN key = ANY (exclusive_keys) THEN pg_advisory_xact_lock(1, key)
                 ELSE pg_advisory_xact_lock_shared(1, key) END FROM unnest(keys) key;
  END IF;
END $$;
