-- Removes the rows of deleted files and directories. See maintenance_operations.h.

-- Detaches one page of a deleted directory's children. The rest goes to the back of the queue, behind that page.
CREATE FUNCTION purge_directory(task purge_queue, row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  child_ids bigint[];
  last_name text;
BEGIN
  SELECT coalesce(array_agg(entry_id), '{}'), max(name) INTO child_ids, last_name
  FROM (SELECT entry_id, name FROM entries WHERE parent_id = task.directory_id AND name > task.after_name
        ORDER BY name LIMIT row_limit) page;
  DELETE FROM entries WHERE entry_id = ANY (child_ids);
  PERFORM queue_purge(ARRAY(SELECT id FROM unnest(child_ids) id WHERE is_file_id(id)), task.deleted_at_s);
  INSERT INTO purge_queue (deleted_at_s, directory_id, after_name)
  SELECT task.deleted_at_s, id, '' FROM unnest(child_ids) id WHERE NOT is_file_id(id)
  UNION ALL SELECT task.deleted_at_s, task.directory_id, last_name WHERE cardinality(child_ids) = row_limit;
  RETURN cardinality(child_ids);
END $$;

-- The age of the next delete in the queue, or zero.
CREATE FUNCTION get_purge_lag() RETURNS float8 LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN greatest(get_time() - (SELECT deleted_at_s FROM purge_queue ORDER BY purge_id LIMIT 1), 0);
END $$;

CREATE FUNCTION purge_deleted(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  task purge_queue;
  file_ids bigint[] := '{}';
  deleted_at_s float8;
  item_count int := 0;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  IF get_purge_lag() < (request->>'min_lag_s')::float8 THEN RETURN make_item_count(0); END IF;
  -- The long lists of delete_files go first, for up to a minute.
  IF get_purge_lag() < 60 AND NOT pg_try_advisory_xact_lock_shared(4, 0) THEN RETURN make_item_count(0); END IF;
  WHILE item_count < row_limit LOOP
    DELETE FROM purge_queue WHERE purge_id = (SELECT purge_id FROM purge_queue ORDER BY purge_id LIMIT 1 FOR UPDATE SKIP LOCKED)
    RETURNING * INTO task;
    EXIT WHEN NOT FOUND;
    IF task.directory_id IS NOT NULL THEN
      item_count := item_count + 1 + purge_directory(task, 4 * row_limit);
    ELSE
      file_ids := file_ids || task.file_ids;
      deleted_at_s := least(deleted_at_s, task.deleted_at_s);
      item_count := item_count + cardinality(task.file_ids);
    END IF;
  END LOOP;
  IF file_ids <> '{}' THEN PERFORM purge_files(file_ids, deleted_at_s); END IF;
  RETURN make_item_count(item_count);
END $$;
