-- Protected directories. Neither they nor their ancestors can move, so protected_ancestors changes only with the
-- protection, and with a repair of the names.

CREATE FUNCTION record_protected_ancestors(id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM protected_ancestors WHERE has_key(protected_id, id);
  WITH RECURSIVE walk (ancestor_id) AS (
    SELECT parent_id FROM entries WHERE has_key(entry_id, id) AND is_protected
    UNION
    SELECT (SELECT parent_id FROM entries WHERE has_key(entry_id, ancestor_id) LIMIT 1) FROM walk)
  INSERT INTO protected_ancestors SELECT ancestor_id, id FROM walk WHERE ancestor_id > 1;
END $$;

CREATE FUNCTION record_protection_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM record_protected_ancestors(NEW.entry_id);
  RETURN NULL;
END $$;
CREATE TRIGGER on_protection AFTER UPDATE OF is_protected ON entries FOR EACH ROW
  EXECUTE FUNCTION record_protection_change();

CREATE FUNCTION contains_protected_directory(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM protected_ancestors
                 WHERE has_key(directory_id, id)
                       AND (SELECT bool_or(is_protected) FROM entries WHERE has_key(entry_id, protected_id)));
END $$;

-- The exclusive lock waits for the deletes that have already passed their check.
CREATE FUNCTION set_directory_protected(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE id bigint;
BEGIN
  PERFORM advance_revocations_version();  -- See ListRestrictedNames. It locks `cluster`, which comes first.
  PERFORM lock_paths(ARRAY[request->>'path'], is_exclusive => true);
  id := (resolve_path(request->>'path')).entry_id;
  UPDATE entries SET is_protected = (request->'is_protected')::boolean WHERE has_key(entry_id, id) AND is_directory;
  RETURN coalesce(check_directory(request->>'path', id), '{}');
END $$;
