-- Keeps the names and the tape positions of purged files, for ListDeletedFiles in media_operations.h. The purge writes
-- two rows of arrays for a whole batch, and the rare listing does the work of joining them. Nothing else reads them.
-- The time of its statement identifies a delete, in the log and in each task of its purge.

-- Precondition: entry_ids is sorted.
CREATE FUNCTION record_purged_names(entry_ids bigint[], parent_ids bigint[], names text[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
BEGIN
  INSERT INTO purged_names VALUES (entry_ids[1], get_time(), entry_ids, parent_ids, names) ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION record_purged_copies(batch bigint, deleted_at_s float8, file_ids bigint[], sizes bigint[],
                                     segment_file_ids bigint[], tape_ids int[], positions bigint[],
                                     queued_file_ids bigint[], delete_times_s float8[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF file_ids IS NULL THEN RETURN; END IF;
  INSERT INTO purged_copies (batch_id, deleted_at_s, purged_at_s, file_ids, sizes, segment_file_ids, tape_ids,
                             positions, last_deleted_at_s, queued_file_ids, delete_times_s)
  VALUES (batch, deleted_at_s, get_time(), file_ids, sizes, segment_file_ids, tape_ids, positions,
          (SELECT max(time_s) FROM unnest(delete_times_s) time_s), queued_file_ids, delete_times_s);
END $$;

-- A purge locks the tape before it takes its batch number, so later batches have only copies that were written since.
CREATE FUNCTION record_erased_suffix() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO erased_suffixes
  SELECT OLD.tape_id, least(OLD.end_position, OLD.intact_length), batch_number FROM purged_copies
  ORDER BY batch_number DESC LIMIT 1 ON CONFLICT DO NOTHING;
  RETURN NULL;
END $$;
-- The tail of a truncation is erased or overwritten, or a truncation or reclaim ends a loss of absent data.
CREATE TRIGGER on_erased_suffix AFTER UPDATE OF end_position, tail_since_s ON tapes FOR EACH ROW
  WHEN ((OLD.tail_since_s IS NOT NULL AND OLD.end_position = ANY (OLD.truncated_lengths)
         AND (NEW.tail_since_s IS NULL OR NEW.end_position > OLD.end_position))
        OR (OLD.intact_length IS NOT NULL AND NEW.intact_length IS NULL AND NOT OLD.has_salvageable_data
            AND (NEW.truncated_lengths <> '{}' OR NEW.end_position = 0)))
  EXECUTE FUNCTION record_erased_suffix();

-- The path that the directory `id` had when `entry` of the log deleted it or one of its ancestors, or null.
CREATE FUNCTION get_purged_path(id bigint, entry delete_log) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE max_depth CONSTANT int := 4096;  -- A stale page can close a cycle.
BEGIN
  RETURN (WITH RECURSIVE walk (ancestor_id, suffix, depth) AS (
            SELECT id, '', 0
            UNION ALL
            SELECT parent_ids[1], '/' || names[1] || suffix, depth + 1  -- Each directory is a batch of its own.
            FROM walk, LATERAL (SELECT * FROM purged_names WHERE has_key(batch_id, ancestor_id) LIMIT 1) directory
            WHERE ancestor_id <> entry.entry_ids[1] AND depth < max_depth)
          SELECT entry.paths[1] || suffix FROM walk WHERE ancestor_id = entry.entry_ids[1]);
END $$;

-- The files of `batch` that `entry` of the log deleted. Joins of arrays have no index, so they need hash joins. A tape
-- still has a copy if its oldest unreclaimed delete is no later than the batch's. That includes the deletes that a
-- retirement left on it, unless it has been labelled since. A truncation can leave an older delete in the
-- prefix, so erased_suffixes must not cover the copy either.
CREATE FUNCTION describe_purged_files(batch purged_copies, entry delete_log) RETURNS jsonb[] LANGUAGE plpgsql STABLE
SET enable_hashjoin = on AS $$
DECLARE named purged_names := (SELECT purged_names FROM purged_names WHERE has_key(batch_id, batch.batch_id));
BEGIN
  RETURN ARRAY(
    WITH paths (file_id, path) AS (
      SELECT * FROM unnest(entry.entry_ids, entry.paths)
      UNION ALL
      SELECT unnest(ids), directory_path || '/' || unnest(names)
      FROM (SELECT get_purged_path(parent_id, entry) directory_path, array_agg(id) ids, array_agg(name) names
            FROM unnest(named.entry_ids, named.parent_ids, named.names) link (id, parent_id, name)
            WHERE entry.operation = 'delete_directory' GROUP BY parent_id) directories
    ), copies AS (
      SELECT file_id, jsonb_agg(jsonb_build_object('tape', name, 'position', position) ORDER BY name) copies
      FROM unnest(batch.segment_file_ids, batch.tape_ids, batch.positions) segment (file_id, id, position),
           LATERAL (SELECT * FROM tapes WHERE tape_id = id LIMIT 1) tape
      WHERE least(oldest_delete_at_s, CASE end_position WHEN 0 THEN unerased_delete_at_s END) <= batch.deleted_at_s
            AND (coalesce(position < intact_length, true) OR (has_salvageable_data AND NOT is_foreign))
            AND NOT is_removed
            AND (SELECT position < min(start_position) FROM erased_suffixes
                 WHERE tape_id = id AND last_batch_number >= batch.batch_number) IS NOT FALSE
      GROUP BY file_id)
    SELECT jsonb_build_object('file_id', file_id, 'path', path, 'size', size, 'copies', copies)
    FROM unnest(batch.file_ids, batch.sizes) file (file_id, size) JOIN paths USING (file_id)
         LEFT JOIN copies USING (file_id)
    WHERE path IS NOT NULL
          AND file_id NOT IN (SELECT id FROM unnest(batch.queued_file_ids, batch.delete_times_s) queued (id, time_s)
                              WHERE time_s <> entry.deleted_at_s)
    ORDER BY path);
END $$;

CREATE FUNCTION list_deleted_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_batch_count CONSTANT int := 10;
  max_purge_duration_s CONSTANT float8 := 60;  -- A purge also takes the deletes that commit while it runs.
  id bigint := request->>'delete_id';
  after_number bigint := coalesce((request->>'after_batch_number')::bigint, 0);
  entry delete_log := (SELECT delete_log FROM delete_log WHERE has_key(log_id, id));
BEGIN
  IF entry.log_id IS NULL THEN RETURN make_error('not_found', format('there is no delete with id %s', id)); END IF;
  IF entry.entry_ids IS NULL THEN
    RETURN make_error('not_found', format('delete %s precedes the lists of deleted files; use `fta tape dump`', id));
  END IF;
  IF EXISTS (SELECT FROM due_purges WHERE deleted_at_s = entry.deleted_at_s) THEN
    RETURN '{"is_purge_pending": true}';
  END IF;
  RETURN (
    WITH batches AS MATERIALIZED (
      SELECT batch_number, describe_purged_files(purged_copies, entry) files FROM purged_copies
      WHERE batch_number > after_number
            AND entry.deleted_at_s BETWEEN deleted_at_s AND coalesce(
              last_deleted_at_s, greatest(deleted_at_s, purged_at_s) + max_purge_duration_s)
      ORDER BY batch_number LIMIT max_batch_count)
    SELECT jsonb_build_object('files', ARRAY(SELECT unnest(files) FROM batches),
                              'disputed_count', (SELECT sum(cardinality(file_ids)) FROM purge_queue
                                                 WHERE deleted_at_s = entry.deleted_at_s),
                              'next_batch_number', CASE WHEN count(*) = max_batch_count THEN max(batch_number) END)
    FROM batches);
END $$;

-- Returns the number of rows removed.
CREATE FUNCTION expire_purged_files(cutoff_service_time_s float8) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT int := 500;
  name_row_count int;
  copy_row_count int;
BEGIN
  DELETE FROM purged_names
  WHERE batch_id = ANY (ARRAY(SELECT batch_id FROM purged_names
                              WHERE uptime_s < cutoff_service_time_s LIMIT row_limit));
  GET DIAGNOSTICS name_row_count = ROW_COUNT;
  DELETE FROM purged_copies
  WHERE batch_number = ANY (ARRAY(SELECT batch_number FROM purged_copies ORDER BY batch_number LIMIT row_limit))
        AND uptime_s < cutoff_service_time_s;
  GET DIAGNOSTICS copy_row_count = ROW_COUNT;
  DELETE FROM erased_suffixes
  WHERE last_batch_number < coalesce((SELECT min(batch_number) FROM purged_copies),
                                     (SELECT max(last_batch_number) + 1 FROM erased_suffixes));
  RETURN name_row_count + copy_row_count;
END $$;
