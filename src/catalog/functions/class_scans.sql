-- Compares files with the class of their directory, in the background. A scan marks the files that differ, so that the
-- status can count them, and gives them to their directory's migration if one runs. See class_operations.h.

-- Serializes sweep_classes with changes of directories' classes. It precedes all other locks but the leader's term.
CREATE FUNCTION lock_classes() RETURNS void LANGUAGE plpgsql AS $$
DECLARE classes_lock_class CONSTANT int := 18;
BEGIN
  PERFORM pg_advisory_xact_lock(classes_lock_class, 0);
END $$;

-- The nearest directory at or above the entry `id` that has a class, and its running migration. All are null below a
-- deleted directory.
CREATE FUNCTION find_class_source(id bigint, OUT source_class_id int, OUT source_migration_id int)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  WITH RECURSIVE walk (directory_id, next_id, class_id) AS (
    SELECT NULL::bigint, id, NULL::int
    UNION  -- A stale page can close a cycle.
    SELECT entry_id, parent_id, entry.class_id
    FROM walk, LATERAL (SELECT * FROM entries WHERE has_key(entry_id, next_id) LIMIT 1) entry
    WHERE walk.class_id IS NULL)
  SELECT class_id, (SELECT migration_id FROM class_migrations
                    WHERE has_key(directory_id, walk.directory_id) AND class_id = walk.class_id AND outcome IS NULL)
  INTO source_class_id, source_migration_id FROM walk WHERE class_id IS NOT NULL;
END $$;

CREATE FUNCTION record_class_deltas() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO class_deltas
  SELECT kind, key, sum(sign), sum(sign * (file).size)
  FROM (VALUES (-1, OLD), (1, NEW)) versions (sign, file), LATERAL (
    SELECT 'mismatched', 0 WHERE (file).is_mismatched
    UNION ALL SELECT 'migration', (file).migration_id WHERE (file).migration_id IS NOT NULL
    UNION ALL SELECT 'waiting', (file).waiting_migration_id WHERE (file).waiting_migration_id IS NOT NULL
    UNION ALL SELECT 'pool', unnest((file).copy_pool_ids[cardinality(pool_ids) + 1:])
              FROM storage_classes WHERE (file).copy_pool_ids IS NOT NULL AND class_id = (file).class_id
  ) keys (kind, key)
  GROUP BY kind, key HAVING sum(sign) <> 0;
  RETURN NULL;
END $$;
CREATE TRIGGER on_class_update AFTER UPDATE OF is_mismatched, migration_id, waiting_migration_id, copy_pool_ids ON files
  FOR EACH ROW EXECUTE FUNCTION record_class_deltas();
CREATE TRIGGER on_class_delete AFTER DELETE ON files FOR EACH ROW
  WHEN (OLD.is_mismatched OR OLD.copy_pool_ids IS NOT NULL) EXECUTE FUNCTION record_class_deltas();

-- The condition selects the index, which shrinks after a burst, unlike the heap.
CREATE VIEW class_totals AS
SELECT kind, key, sum(file_count)::bigint file_count, sum(byte_count)::bigint byte_count, count(*) delta_count
FROM class_deltas WHERE kind > '' GROUP BY kind, key;

CREATE FUNCTION fold_class_deltas() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM class_totals WHERE delta_count > 1 OR kind = 'pool') THEN RETURN; END IF;
  WITH deltas AS (DELETE FROM class_deltas WHERE kind > '' RETURNING *)
  INSERT INTO class_deltas
  SELECT kind, key, sum(file_count), sum(byte_count) FROM deltas GROUP BY kind, key HAVING sum(file_count) <> 0;
  UPDATE pools SET migration_bytes = get_migration_bytes(pool_id) WHERE migration_bytes <> get_migration_bytes(pool_id);
END $$;

CREATE FUNCTION get_class_status() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('mismatched_files', sum(file_count) FILTER (WHERE kind = 'mismatched'),
                                    'mismatched_bytes', sum(byte_count) FILTER (WHERE kind = 'mismatched'),
                                    'migrating_files', sum(file_count) FILTER (WHERE kind = 'migration'),
                                    'migrating_bytes', sum(byte_count) FILTER (WHERE kind = 'migration'),
                                    'pending_scans', (SELECT count(*) FROM class_scans WHERE scan_id > 0))
          FROM class_totals);
END $$;

CREATE FUNCTION has_class_scans() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT max(scan_id) FROM class_scans) IS NOT NULL;
END $$;

-- A move within one class needs a scan only while another scan runs, which the entry may have evaded, or a migration to
-- that class, which it may have entered or left.
CREATE FUNCTION scan_moved_entry(id bigint, old_class_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO class_scans (entry_id)
  SELECT id FROM find_class_source(id)
  WHERE source_class_id <> old_class_id OR has_class_scans()
        OR EXISTS (SELECT FROM class_migrations WHERE outcome IS NULL AND class_id = source_class_id);
END $$;

-- The exclusive lock waits for the uploads and moves that have resolved the old class, so the scan sees their files.
CREATE FUNCTION set_directory_class(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  path text := request->>'path';
  class_name text := coalesce(nullif(request->>'storage_class', ''), CASE path WHEN '/' THEN 'default' END);
  class storage_classes;
  id bigint;
  refusal jsonb;
BEGIN
  PERFORM lock_classes(), lock_paths(ARRAY[path], is_exclusive => true);
  id := (resolve_path(path)).entry_id;
  SELECT * INTO class FROM storage_classes WHERE name = class_name AND NOT is_removed;
  refusal := coalesce(check_directory(path, id),
                      check_names('storage class', array_remove(ARRAY[class_name], NULL), ARRAY[class.name]));
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  UPDATE entries SET class_id = class.class_id WHERE has_key(entry_id, id) AND class_id IS DISTINCT FROM class.class_id;
  IF FOUND THEN
    UPDATE class_migrations SET outcome = 'cancelled' WHERE directory_id = id AND outcome IS NULL;
    INSERT INTO class_scans (entry_id) VALUES (id);
  END IF;
  RETURN '{}';
END $$;

-- Takes up to row_limit entries off the scans, and returns their number. The newest scan goes first, so the walk is
-- depth-first and class_scans stays small.
CREATE FUNCTION scan_classes(row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  scan class_scans;
  page entries[];
  scanned scanned_file[] := '{}';
  item_count int := 0;
BEGIN
  WHILE item_count < row_limit LOOP
    DELETE FROM class_scans WHERE scan_id = (SELECT max(scan_id) FROM class_scans) RETURNING * INTO scan;
    EXIT WHEN NOT FOUND;
    page := ARRAY(SELECT entries FROM entries WHERE has_key(parent_id, scan.entry_id) AND name > scan.after_name
                  ORDER BY name LIMIT row_limit);
    INSERT INTO class_scans (entry_id, after_name)
    SELECT scan.entry_id, page[row_limit].name WHERE cardinality(page) = row_limit
    UNION ALL SELECT entry_id, '' FROM unnest(page) WHERE is_directory AND class_id IS NULL;
    scanned := scanned || ARRAY(
      SELECT (id, source_class_id, source_migration_id)::scanned_file
      FROM find_class_source(scan.entry_id), (SELECT scan.entry_id UNION ALL SELECT entry_id FROM unnest(page)) ids (id)
      WHERE is_file_id(id) AND source_class_id IS NOT NULL);
    item_count := item_count + 1 + cardinality(page);
  END LOOP;
  IF scanned <> '{}' THEN PERFORM mark_scanned_files(scanned); END IF;
  RETURN item_count;
END $$;

-- See maintenance_operations.h. A step locks only one set of files, which keeps the lock order.
CREATE FUNCTION sweep_classes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  item_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  PERFORM lock_classes();
  item_count := switch_copied_files(row_limit);
  IF item_count = 0 THEN item_count := scan_classes(row_limit); END IF;
  IF item_count = 0 THEN item_count := retry_migrating_files(row_limit); END IF;
  PERFORM fold_class_deltas();
  IF NOT has_class_scans() THEN PERFORM advance_migrations(); END IF;
  RETURN make_item_count(item_count);
END $$;
