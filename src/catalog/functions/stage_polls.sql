-- The polls of stage_operations.h. A version is the snapshot of the statement that returned it, and stage_changes has
-- the transaction of each change. So a poll reads only the changes that its version did not see, and no writer waits
-- for a counter.

CREATE FUNCTION record_stage_changes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'UPDATE' THEN  -- A poll shows nothing that changes after a file has finished.
    INSERT INTO stage_changes SELECT request_id, pg_current_xact_id(), array_agg(path_key) FROM changed_rows
    WHERE finished_at_s = get_time() GROUP BY request_id;
  ELSE
    INSERT INTO stage_changes SELECT request_id, pg_current_xact_id() FROM changed_rows GROUP BY request_id;
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER on_add AFTER INSERT ON stage_files REFERENCING NEW TABLE changed_rows
  EXECUTE FUNCTION record_stage_changes();
CREATE TRIGGER on_finish AFTER UPDATE ON stage_files REFERENCING NEW TABLE changed_rows
  EXECUTE FUNCTION record_stage_changes();
CREATE TRIGGER on_remove AFTER DELETE ON stage_files REFERENCING OLD TABLE changed_rows
  EXECUTE FUNCTION record_stage_changes();

CREATE VIEW described_stage_files AS
SELECT *, json_build_object('key', path_key, 'path', path, 'other_spellings', other_spellings, 'state', state,
                            'finished_at_s', finished_at_s, 'error', error) description
FROM stage_files;

CREATE FUNCTION get_stage_request(request jsonb) RETURNS json LANGUAGE plpgsql STABLE AS $$
DECLARE
  id uuid := get_request_id(request);
  after_key uuid := coalesce(nullif(request->>'cursor', ''), repeat('0', 32));
  row_limit int := request->>'limit';
BEGIN
  RETURN coalesce(check_stage_request(request)::json, (
    SELECT json_build_object(
      'created_at_s', (SELECT created_at_s FROM stage_requests WHERE request_id = id), 'version', pg_current_snapshot(),
      'files', json_agg(description),
      'next_cursor', CASE WHEN count(*) = row_limit THEN (array_agg(path_key))[row_limit] END)
    FROM (SELECT path_key, description FROM described_stage_files WHERE request_id = id AND path_key > after_key
          ORDER BY path_key LIMIT row_limit) page));
END $$;

-- Those changes of the request that `version` does not include. The planner inlines it in a FROM clause.
CREATE FUNCTION select_stage_changes(id uuid, version pg_snapshot) RETURNS TABLE (path_keys uuid[]) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT path_keys FROM stage_changes
  WHERE has_key(request_id, id) AND transaction_id >= pg_snapshot_xmin(version)
        AND NOT pg_visible_in_snapshot(transaction_id, version);
END;

CREATE FUNCTION describe_stage_changes(id uuid, version pg_snapshot, row_limit int) RETURNS json
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (SELECT bool_or(path_keys IS NULL) OR sum(cardinality(path_keys)) > row_limit
      FROM select_stage_changes(id, version)) THEN
    RETURN '{"needs_reload": true}';
  END IF;
  RETURN json_build_object('version', pg_current_snapshot(), 'files', ARRAY(
    SELECT description FROM select_stage_changes(id, version), unnest(path_keys) key,
           LATERAL (SELECT description FROM described_stage_files
                    WHERE request_id = id AND path_key = key OFFSET 0) file));
END $$;

CREATE FUNCTION get_stage_changes_batch(requests jsonb) RETURNS json[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN (SELECT request->>'user' IN ('', user_name) FROM stage_requests
                      WHERE request_id = id AND NOT is_ending) IS NOT TRUE
                THEN check_stage_request(request)::json
                WHEN (SELECT true FROM select_stage_changes(id, version) LIMIT 1)
                THEN describe_stage_changes(id, version, (request->'limit')::int) ELSE '{}' END
    FROM (SELECT request, get_request_id(request) id, (request->>'version')::pg_snapshot "version"
          FROM jsonb_array_elements(requests) request OFFSET 0) polls);
END $$;
