-- See import_operations.h.

CREATE FUNCTION begin_import(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE issued bigint;
BEGIN
  INSERT INTO incarnations DEFAULT VALUES RETURNING incarnation INTO issued;
  INSERT INTO issued_file_ids VALUES (issued, ((issued + 1) << 36) - 1);
  RETURN jsonb_build_object('incarnation', issued);
END $$;

CREATE TYPE imported_file AS (file_id bigint, path text, size bigint, adler32 bigint, "position" bigint, length bigint);

CREATE FUNCTION import_tapes(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  tape_ids int[] := select_ids(request, '$.tape_ids[*]');
  imported imported_file[] := ARRAY(SELECT jsonb_populate_recordset(NULL::imported_file, request->'files'));
  last_file imported_file := imported[cardinality(imported)];
  class storage_classes := (SELECT storage_classes FROM storage_classes WHERE name = 'default');
  directory record;
BEGIN
  PERFORM lock_all_directories(), lock_tapes(tape_ids);
  IF EXISTS (SELECT FROM files WHERE file_id = last_file.file_id) THEN RETURN '{}'; END IF;  -- A repeat.
  IF last_file.file_id IS NULL OR EXISTS (SELECT FROM mounts WHERE tape_id = ANY (tape_ids))
     OR ARRAY(SELECT pool_id FROM tapes WHERE tape_id = ANY (tape_ids) AND is_scratch AND NOT is_retired ORDER BY 1)
        <> class.pool_ids THEN
    RETURN make_error('precondition_failed',
                      'an import needs files, and one idle scratch tape in each pool of the default class');
  END IF;
  FOR directory IN SELECT get_parent_path(path) path, array_agg(file_id) file_ids, array_agg(get_base_name(path)) names
                   FROM unnest(imported) GROUP BY 1 ORDER BY 1 LOOP
    INSERT INTO entries (entry_id, name, parent_id, is_directory, created_at_s)
    SELECT *, (SELECT create_directories(directory.path)), false, get_time()
    FROM unnest(directory.file_ids, directory.names);
  END LOOP;
  INSERT INTO files SELECT file_id, size, adler32, hashtextextended(get_parent_path(path), 0) | 1, class.class_id, true
  FROM unnest(imported);
  INSERT INTO segments (file_id, position, length, tape_id, copy_number)
  SELECT file_id, position, length, tape_id, array_position(class.pool_ids, pool_id) FROM tapes, unnest(imported)
  WHERE tape_id = ANY (tape_ids) AND size > 0;
  UPDATE tapes
  SET capacity_bytes = (request->>'capacity_bytes')::bigint, end_position = last_file.position + last_file.length,
                   last_file_id = last_file.file_id, is_scratch = false, is_full = true, verified_at_s = get_time(),
                   (live_file_count, live_bytes, max_file_bytes) =
                     (SELECT count(*), coalesce(sum(size), 0), greatest(max_file_bytes, max(size))
                      FROM unnest(imported) WHERE size > 0)
  WHERE tape_id = ANY (tape_ids);
  RETURN '{}';
EXCEPTION WHEN unique_violation OR not_null_violation THEN
  RETURN make_error('already_exists', 'an imported path already exists, or lies below a file');
END $$;
