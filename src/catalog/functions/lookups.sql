-- The read-only operations of namespace_operations.h.

CREATE FUNCTION describe_entry(entry entries) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF entry.is_directory THEN
    RETURN jsonb_build_object('name', entry.name, 'is_directory', true, 'created_at_s', entry.created_at_s,
                              'is_protected', entry.is_protected,
                              'storage_class', (SELECT name FROM storage_classes WHERE class_id = entry.class_id));
  END IF;
  RETURN (SELECT jsonb_build_object('name', entry.name, 'created_at_s', entry.created_at_s, 'file_id', file_id, 'size', size,
                                    'adler32', adler32, 'locality', locality)
          FROM file_states WHERE file_id = entry.entry_id);
END $$;

CREATE FUNCTION look_up_entry(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  id bigint := request->>'file_id';
  description jsonb;
BEGIN
  IF id IS NULL THEN
    id := (resolve_path(request->>'path')).entry_id;
    IF id IS NULL THEN RETURN fail_not_found(request->>'path'); END IF;
  ELSIF get_path(id) IS NULL THEN
    RETURN fail('not_found', format('file %s has been deleted', id));
  END IF;
  SELECT describe_entry(entries) || jsonb_build_object('replicas', (SELECT replica_locations FROM file_states WHERE file_id = id))
  INTO description FROM entries WHERE entry_id = id;
  IF is_file_id(id) AND (request->'include_tape_copies')::boolean THEN
    description := description || jsonb_build_object(
      'storage_class', (SELECT name FROM storage_classes WHERE class_id = (SELECT class_id FROM files WHERE file_id = id)),
      'tape_copies', (
        SELECT jsonb_agg(jsonb_build_object('copy_number', copy_number, 'tape', tape_name, 'position', position,
                                            'library', (SELECT name FROM libraries WHERE library_id = tape_copies.library_id),
                                            'is_healthy', is_healthy) ORDER BY copy_number)
        FROM tape_copies WHERE file_id = id));
  END IF;
  RETURN description;
END $$;

CREATE FUNCTION get_localities(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('locality', (SELECT locality FROM file_states WHERE file_id = id),
                                                       'is_directory', NOT is_file_id(id))), '[]')
          FROM unnest(resolve_paths(to_text_array(request->'paths'))) id);
END $$;

CREATE FUNCTION list_directory(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  directory_id bigint := (resolve_path(request->>'path')).entry_id;
  after_name text := request->>'after_name';
BEGIN
  IF directory_id IS NULL THEN RETURN fail_not_found(request->>'path'); END IF;
  IF is_file_id(directory_id) THEN RETURN fail('not_a_directory', request->>'path' || ' is a file'); END IF;
  RETURN to_jsonb(ARRAY(SELECT describe_entry(entries) FROM entries WHERE parent_id = directory_id AND name > after_name
                        ORDER BY name LIMIT (request->>'limit')::int));
END $$;
