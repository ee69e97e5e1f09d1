-- The read-only operations of namespace_operations.h.

CREATE VIEW described_entries AS
SELECT *, CASE WHEN is_directory
               THEN jsonb_build_object('name', name, 'is_directory', true, 'created_at_s', created_at_s,
                                       'is_protected', is_protected,
                                       'storage_class',
                                       (SELECT name FROM storage_classes WHERE class_id = entries.class_id))
               ELSE coalesce((SELECT jsonb_build_object('name', name, 'created_at_s', created_at_s, 'file_id', file_id,
                                                        'size', size, 'adler32', adler32, 'locality', locality)
                              FROM file_states WHERE has_key(file_id, entry_id)),
                             to_jsonb(raise_name_damage(parent_id, name))) END description
FROM entries;

CREATE FUNCTION describe_file_details(id bigint, stage_request_id text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'storage_class', (SELECT name FROM storage_classes
                      WHERE class_id = (SELECT class_id FROM files WHERE has_key(file_id, id))),
    'crc32c', (SELECT crc32c FROM files WHERE has_key(file_id, id)),
    'is_pinned', CASE WHEN stage_request_id <> ''
                      THEN EXISTS (SELECT FROM stage_files
                                   WHERE has_key(file_id, id) AND state = 'completed'
                                         AND replace(request_id::text, '-', '') = lower(stage_request_id))
                      ELSE (SELECT is_pinned FROM file_states WHERE has_key(file_id, id)) END,
    'tape_copies', (
      SELECT jsonb_agg(jsonb_build_object('copy_number', copy_number, 'tape', tape_name, 'position', position,
                                          'library', (SELECT name FROM libraries
                                                      WHERE library_id = tape_copies.library_id),
                                          'is_healthy', is_healthy) ORDER BY copy_number)
      FROM tape_copies WHERE has_key(file_id, id)));
END $$;

CREATE FUNCTION look_up_entry_batch(requests jsonb) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT coalesce(
      (SELECT description
              || jsonb_build_object('replicas', (SELECT replica_locations FROM file_states WHERE has_key(file_id, id)))
              || CASE WHEN include_details AND NOT is_directory THEN describe_file_details(id, stage_request_id)
                      ELSE '{}' END
       FROM described_entries WHERE has_key(entry_id, id) LIMIT 1),
      CASE WHEN requested_id IS NULL THEN fail_not_found(path)
           ELSE make_error('not_found', format('file %s has been deleted', requested_id)) END)
    FROM (SELECT path, include_details, stage_request_id, file_id requested_id,
                 CASE WHEN file_id IS NULL THEN (SELECT entry_id FROM select_resolution(path))
                      WHEN get_path(file_id) IS NOT NULL THEN file_id END id
          FROM jsonb_to_recordset(requests)
               request (path text, file_id bigint, include_details boolean, stage_request_id text)
          OFFSET 0) resolved);
END $$;

CREATE FUNCTION get_localities(request jsonb) RETURNS json LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN array_to_json(ARRAY(SELECT answer FROM (
    SELECT (SELECT locality FROM file_states WHERE has_key(file_id, id)), NOT is_file_id(id) is_directory
    FROM unnest(resolve_paths(to_text_array(request->'paths'))) id) answer));
END $$;

CREATE FUNCTION list_directory(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  directory_id bigint := (resolve_path(request->>'path')).entry_id;
  after_name text := request->>'after_name';
BEGIN
  IF directory_id IS NULL THEN RETURN fail_not_found(request->>'path'); END IF;
  IF is_file_id(directory_id) THEN RETURN make_error('not_a_directory', request->>'path' || ' is a file'); END IF;
  IF (request->>'skip_count')::int > 0 THEN
    after_name := (SELECT name FROM entries WHERE has_key(parent_id, directory_id) AND name > after_name
                   ORDER BY name OFFSET (request->>'skip_count')::int - 1 LIMIT 1);
  END IF;
  IF (request->'is_names_only')::boolean THEN
    RETURN to_jsonb(ARRAY(SELECT jsonb_build_object('name', name, 'is_directory', is_directory) FROM entries
                          WHERE has_key(parent_id, directory_id) AND name > after_name
                          ORDER BY name LIMIT (request->>'limit')::int));
  END IF;
  RETURN to_jsonb(ARRAY(SELECT description FROM described_entries
                        WHERE has_key(parent_id, directory_id) AND name > after_name
                        ORDER BY name LIMIT (request->>'limit')::int));
END $$;
