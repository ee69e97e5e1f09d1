-- Walks of the name tree. The STABLE functions read one snapshot, so each walk is atomic (R9).

CREATE FUNCTION is_file_id(entry_id bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN entry_id >> 36 > 0;

CREATE FUNCTION get_base_name(path text) RETURNS text LANGUAGE sql IMMUTABLE RETURN split_part(path, '/', -1);

-- The parent of a top-level name is '', which resolves to the root.
CREATE FUNCTION get_parent_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN left(path, -length(split_part(path, '/', -1)) - 1);

-- Fails the request. The other requests of its batch are repeated without it.
CREATE FUNCTION raise_name_damage(directory_id bigint, entry_name text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE SQLSTATE 'FTA10' USING MESSAGE = format(
    'the catalog''s records of the name "%s" in directory %s disagree; see `fta audit`', entry_name, directory_id);
END $$;

-- Returns one row: whether entry_links has the same record of an entry. The planner inlines it, and select_child, in a
-- FROM clause.
CREATE FUNCTION select_confirmation(id bigint, directory_id bigint, entry_name text, is_entry_protected boolean)
RETURNS TABLE (is_confirmed boolean) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT (SELECT true FROM entry_links
          WHERE has_key(entry_id, id) AND NOT is_deleted
                AND (parent_id, name, is_protected) = (directory_id, entry_name, is_entry_protected) LIMIT 1) IS TRUE;
END;

-- The lookup of one name. R10: reading entry_id raises an error unless both records of the name agree. A
-- placeholder has only one.
CREATE FUNCTION select_child(directory_id bigint, child_name text)
RETURNS TABLE (entry_id bigint, class_id int, is_protected boolean) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT CASE WHEN is_confirmed OR entry_id < 0 THEN entry_id ELSE raise_name_damage(parent_id, name) END,
         class_id, is_protected
  FROM entries, select_confirmation(entry_id, parent_id, name, is_protected)
  WHERE has_key(parent_id, directory_id) AND has_key(name, child_name);
END;

-- Returns the id of the entry, or null. The second statement sees the link of a transaction that the first waited for.
CREATE FUNCTION lock_child(directory_id bigint, child_name text) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM entries WHERE has_key(parent_id, directory_id) AND has_key(name, child_name) FOR UPDATE;
  IF NOT FOUND THEN RETURN NULL; END IF;
  RETURN (SELECT entry_id FROM select_child(directory_id, child_name));
END $$;

-- entry_id is null if the path is missing. class_id is inherited along the part that exists, and
-- inherits_protection is true if any directory of that part has is_protected, its own setting.
-- parent_id is null unless the path's parent is an existing directory.
CREATE TYPE resolution AS (entry_id bigint, class_id int, inherits_protection boolean, is_below_file boolean,
                           parent_id bigint);

-- Returns one row. The planner inlines it in a FROM clause.
CREATE FUNCTION select_resolution(path text) RETURNS SETOF resolution LANGUAGE sql STABLE
BEGIN ATOMIC
  WITH RECURSIVE walk (entry_id, class_id, inherits_protection, parent_id, components) AS (
    SELECT coalesce(entry_id, raise_name_damage(0, '/' || left(path, 0))), class_id, is_protected, NULL::bigint,
           string_to_array(substr(path, 2), '/')
    FROM (SELECT) start LEFT JOIN (SELECT * FROM entries WHERE has_key(entry_id, 1::bigint) LIMIT 1) root ON true
    UNION ALL
    SELECT child.entry_id, coalesce(child.class_id, walk.class_id),
           walk.inherits_protection OR child.is_protected IS TRUE, walk.entry_id, components[2:]
    FROM walk LEFT JOIN LATERAL (SELECT * FROM select_child(walk.entry_id, components[1]) LIMIT 1) child ON true
    WHERE cardinality(components) > 0 AND NOT is_file_id(walk.entry_id))
  SELECT CASE WHEN cardinality(components) = 0 THEN entry_id END, class_id, inherits_protection,
         cardinality(components) > 0 AND entry_id IS NOT NULL, CASE WHEN cardinality(components) = 0 THEN parent_id END
  FROM walk WHERE cardinality(components) = 0 OR is_file_id(entry_id) IS NOT FALSE LIMIT 1;
END;

CREATE FUNCTION resolve_path(path text) RETURNS resolution LANGUAGE plpgsql STABLE AS $$
DECLARE result resolution;
BEGIN
  SELECT * INTO result FROM select_resolution(path);
  RETURN result;
END $$;

-- Returns the entry id of each path, or null. Paths in one directory share its walk.
CREATE FUNCTION resolve_paths(paths text[]) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN base_name = '' THEN directory_id
                ELSE (SELECT entry_id FROM select_child(directory_id, base_name) LIMIT 1) END
    FROM (SELECT unnest(numbers) number, unnest(names) base_name, entry_id directory_id
          FROM (SELECT get_parent_path(path) parent_path, array_agg(number) numbers,
                       array_agg(get_base_name(path)) names
                FROM unnest(paths) WITH ORDINALITY listed (path, number) GROUP BY 1) parents,
               select_resolution(parent_path)) children
    ORDER BY number);
END $$;

-- Returns one row, which is null unless the entry's ancestors reach the root: the definition of a live file. The
-- planner inlines it in a FROM clause. A stale page can close a cycle.
CREATE FUNCTION select_path(id bigint) RETURNS TABLE (path text) LANGUAGE sql STABLE
BEGIN ATOMIC
  WITH RECURSIVE walk (ancestor_id, suffix, visited_ids) AS (
    SELECT id, '' COLLATE "C", '{1}'::bigint[]
    UNION ALL
    SELECT parent_id, '/' || name || suffix, visited_ids || ancestor_id
    FROM walk, LATERAL (SELECT * FROM entries WHERE has_key(entry_id, ancestor_id) OFFSET 0) entry
    WHERE ancestor_id <> ALL (visited_ids))
  SELECT min(coalesce(nullif(suffix, ''), '/')) COLLATE "default" FROM walk WHERE ancestor_id = 1;
END;

CREATE FUNCTION get_path(id bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT path FROM select_path(id));
END $$;

-- R10: the second record of liveness. A file without a path is deleted only if its links do not reach the root either.
CREATE FUNCTION is_linked_to_root(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (WITH RECURSIVE walk (ancestor_id) AS (
            SELECT id
            UNION
            SELECT parent_id
            FROM walk, LATERAL (SELECT * FROM entry_links WHERE has_key(entry_id, ancestor_id) OFFSET 0) link
            WHERE NOT is_deleted)
          SELECT count(*) > 0 FROM walk WHERE ancestor_id = 1);
END $$;

-- Precondition: `path` is locked. Returns the directory's id, or null if a component is a file, whose name is
-- then locked. A placeholder has a negative id, and the caller removes it before the commit: it locks an absent name,
-- and thereby every path below it, so the walk ends there.
CREATE FUNCTION create_directories(path text, is_placeholder boolean = false) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  directory_id bigint := 1;
  child_id bigint;
  component text;
BEGIN
  FOREACH component IN ARRAY string_to_array(substr(path, 2), '/') LOOP
    LOOP
      SELECT entry_id INTO child_id FROM select_child(directory_id, component);
      IF is_file_id(child_id) THEN child_id := lock_child(directory_id, component); END IF;
      EXIT WHEN child_id IS NOT NULL;
      PERFORM insert_entry(nextval('directory_ids') * CASE WHEN is_placeholder THEN -1 ELSE 1 END, directory_id,
                           component);
    END LOOP;
    IF is_file_id(child_id) THEN RETURN NULL; END IF;
    directory_id := child_id;
    EXIT WHEN is_placeholder AND directory_id < 0;
  END LOOP;
  RETURN directory_id;
END $$;

-- An insert can conflict with a row that the next statement does not find: once if a concurrent transaction has removed
-- the row, and every time if the index entry leads to another name's row.
CREATE FUNCTION get_max_insert_attempts() RETURNS int LANGUAGE sql IMMUTABLE RETURN 20;

-- Returns false if the name is taken. A conflict target would not cover the copy of the index during a rebuild.
CREATE FUNCTION insert_entry(id bigint, directory_id bigint, entry_name text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1..get_max_insert_attempts() LOOP
    INSERT INTO entries (entry_id, parent_id, name, is_directory, created_at_s)
    VALUES (id, directory_id, entry_name, NOT is_file_id(id), get_time()) ON CONFLICT DO NOTHING;
    IF FOUND THEN
      IF id > 0 AND NOT is_file_id(id) THEN PERFORM extend_ancestors(id); END IF;
      RETURN true;
    END IF;
    PERFORM entry_id FROM select_child(directory_id, entry_name);
    IF FOUND THEN RETURN false; END IF;
  END LOOP;
  PERFORM raise_name_damage(directory_id, entry_name);
END $$;

CREATE FUNCTION fail_not_found(path text) RETURNS jsonb LANGUAGE sql STABLE
RETURN make_error('not_found', path || ' does not exist');

CREATE FUNCTION make_protected_error(path text) RETURNS jsonb LANGUAGE sql STABLE
RETURN make_error('protected_directory', path || ' is in, or contains, a directory that an operator has protected');
