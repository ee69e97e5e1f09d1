-- Removes the rows of deleted files and directories. See maintenance_operations.h. R10: it destroys a file, or descends
-- into a directory, only if both purge_queue and entry_links record the delete (confirm_deletes).

CREATE FUNCTION confirm_directory_delete(id bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF confirm_deletes(ARRAY[id]) = '{}' THEN RETURN false; END IF;
  DELETE FROM directory_extents WHERE has_key(directory_id, id);
  RETURN true;
END $$;

-- Detaches one page of a deleted directory's children. The rest goes to the back of the queue, behind that page.
CREATE FUNCTION purge_directory(task purge_queue, row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  row_ids tid[];
  child_ids bigint[];
  first_name text;  -- The next cursor. The last name can be far ahead, if a damaged index entry leads to a sibling.
BEGIN
  IF task.after_name = '' THEN
    IF NOT confirm_directory_delete(task.directory_id) THEN RETURN 0; END IF;
  END IF;
  -- By ctid, because a stale row has the same entry_id as the current one.
  SELECT array_agg(ctid), coalesce(array_agg(entry_id), '{}'), min(name) INTO row_ids, child_ids, first_name
  FROM (SELECT ctid, entry_id, name FROM entries WHERE has_key(parent_id, task.directory_id) AND name > task.after_name
        ORDER BY name LIMIT row_limit) page;
  DELETE FROM entries WHERE ctid = ANY (row_ids);
  PERFORM queue_purge(ARRAY(SELECT id FROM unnest(child_ids) id WHERE is_file_id(id)), task.deleted_at_s);
  INSERT INTO purge_queue (deleted_at_s, directory_id, after_name)
  SELECT task.deleted_at_s, id, '' FROM unnest(child_ids) id WHERE NOT is_file_id(id)
  UNION ALL SELECT task.deleted_at_s, task.directory_id, first_name WHERE cardinality(child_ids) = row_limit;
  RETURN cardinality(child_ids);
END $$;

CREATE VIEW due_purges AS
SELECT * FROM purge_queue WHERE NOT is_deferred OR cardinality(list_disputed_files(file_ids)) < cardinality(file_ids);

-- Queues the files that catalog members disagree about again, and returns the others.
CREATE FUNCTION defer_disputed_files(file_ids bigint[], deleted_at_s float8) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE disputed_ids bigint[] := list_disputed_files(file_ids);
BEGIN
  IF disputed_ids = '{}' THEN RETURN file_ids; END IF;
  INSERT INTO purge_queue (deleted_at_s, file_ids, is_deferred) VALUES (deleted_at_s, disputed_ids, true);
  RETURN ARRAY(SELECT unnest(file_ids) EXCEPT SELECT unnest(disputed_ids));
END $$;

-- The age of the next delete in the queue, or zero.
CREATE FUNCTION get_purge_lag() RETURNS float8 LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN greatest(get_time() - (SELECT deleted_at_s FROM due_purges ORDER BY purge_id LIMIT 1), 0);
END $$;

-- Removes and returns the oldest unlocked task: a directory, a list of files, or either if is_directory is null.
CREATE FUNCTION take_purge_task(is_directory boolean) RETURNS purge_queue LANGUAGE plpgsql SET enable_sort = off AS $$
DECLARE
  id bigint;
  task purge_queue;
BEGIN
  IF is_directory IS NULL THEN
    SELECT purge_id INTO id FROM due_purges ORDER BY purge_id LIMIT 1 FOR UPDATE SKIP LOCKED;
  ELSE
    -- With bypass_index and without sorts, only the index by stage provides this order.
    SELECT purge_id INTO id FROM due_purges WHERE (directory_id IS NOT NULL) = is_directory
    ORDER BY bypass_index(purge_id) LIMIT 1 FOR UPDATE SKIP LOCKED;
  END IF;
  DELETE FROM purge_queue WHERE purge_id = id RETURNING * INTO task;
  RETURN task;
END $$;

CREATE FUNCTION purge_deleted(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  task purge_queue;
  file_ids bigint[] := '{}';
  delete_times_s float8[] := '{}';
  deleted_at_s float8;
  item_count int := 0;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  IF get_purge_lag() < (request->>'min_lag_s')::float8 THEN RETURN make_item_count(0); END IF;
  -- The long lists of delete_files go first, for up to a minute.
  IF get_purge_lag() < 60 AND NOT try_exclude_long_deletes() THEN RETURN make_item_count(0); END IF;
  WHILE item_count < row_limit LOOP
    task := take_purge_task((request->>'walks_directories')::boolean);
    EXIT WHEN task.purge_id IS NULL;
    IF task.directory_id IS NOT NULL THEN
      item_count := item_count + 1 + purge_directory(task, 4 * row_limit);
    ELSE
      item_count := item_count + cardinality(task.file_ids);
      task.file_ids := defer_disputed_files(task.file_ids, task.deleted_at_s);
      file_ids := file_ids || task.file_ids;
      delete_times_s := delete_times_s || array_fill(task.deleted_at_s, ARRAY[cardinality(task.file_ids)]);
      deleted_at_s := least(deleted_at_s, task.deleted_at_s);
    END IF;
  END LOOP;
  IF file_ids <> '{}' THEN
    PERFORM purge_files(confirm_deletes(file_ids), deleted_at_s, file_ids, delete_times_s);
  END IF;
  RETURN make_item_count(item_count);
END $$;
