-- Keeps a directory's move from taking an entry beyond the limits of common/path.h, where no request could name it.
-- directory_extents bounds the directories below each directory. Files are not recorded, so that an upload into an
-- existing directory costs nothing, and rows are only appended, so that no writer waits for another.

CREATE FUNCTION get_path_depth(path text) RETURNS int LANGUAGE sql IMMUTABLE RETURN regexp_count(path, '/');

CREATE FUNCTION exceeds_path_limits(depth int, byte_count int) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN depth > get_max_path_depth() OR byte_count > get_max_path_bytes();

-- Returns one row. It is only an upper bound, because a delete or a move out of the directory does not lower it.
CREATE FUNCTION select_extent(id bigint) RETURNS TABLE (depth int, byte_count int) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT coalesce(max(depth), 0), coalesce(max(byte_count), 0) FROM directory_extents WHERE has_key(directory_id, id);
END;

-- Precondition: its path is locked. Makes the extents above the directory `id`, which has a new name, cover it.
CREATE FUNCTION extend_ancestors(id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WHILE id IS NOT NULL LOOP
    INSERT INTO directory_extents
    SELECT parent_id, required.depth, required.byte_count
    FROM (SELECT parent_id, least(depth + 1, get_max_path_depth()) depth,
                 least(byte_count + 1 + octet_length(name), get_max_path_bytes()) byte_count
          FROM entries, select_extent(entry_id) WHERE has_key(entry_id, id) LIMIT 1) required,
         select_extent(parent_id) recorded
    WHERE parent_id > 1 AND (required.depth > recorded.depth OR required.byte_count > recorded.byte_count)
    RETURNING directory_id INTO id;
  END LOOP;
END $$;

-- Returns the reason why the entry `id` cannot move from source_path to destination_path, or null. It reads a
-- directory only if its extent, plus a file with the longest possible name, would exceed a limit.
CREATE FUNCTION check_path_limits(id bigint, source_path text, destination_path text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF is_file_id(id) OR (get_path_depth(destination_path) <= get_path_depth(source_path)
                        AND octet_length(destination_path) <= octet_length(source_path)) THEN
    RETURN NULL;
  END IF;
  RETURN (
    WITH RECURSIVE walk (walked_id, depth, byte_count) AS (
      SELECT id, get_path_depth(destination_path), octet_length(destination_path)
      UNION ALL
      SELECT entry_id, depth + 1, byte_count + 1 + octet_length(name)
      FROM walk, LATERAL (SELECT entry_id, name FROM entries WHERE has_key(parent_id, walked_id) OFFSET 0) child
      WHERE NOT is_file_id(walked_id)
            AND (SELECT exceeds_path_limits(walk.depth + depth + 1,
                                            walk.byte_count + byte_count + 1 + get_max_name_bytes())
                 FROM select_extent(walked_id)))
    SELECT make_error('invalid_argument', format(
      'moving %s to %s would give %s a path of %s components and %s bytes; the limits are %s and %s', source_path,
      destination_path, get_path(walked_id), depth, byte_count, get_max_path_depth(), get_max_path_bytes()))
    FROM walk WHERE exceeds_path_limits(depth, byte_count) LIMIT 1);
END $$;
