-- See stage_operations.h.

CREATE FUNCTION get_request_id(request jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN CASE WHEN request->>'request_id' ~ '^[0-9a-fA-F]{32}$' THEN (request->>'request_id')::uuid END;

CREATE FUNCTION get_path_keys(paths jsonb) RETURNS uuid[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(SELECT md5(jsonb_array_elements_text(paths))::uuid);
END $$;

CREATE FUNCTION get_requested_path(target jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(nullif(target->>'requested_path', ''), target->>'path');

-- Returns the reason why the user cannot use the stage request, or null. One that is partly removed would look
-- complete, so it exists only for its removal.
CREATE FUNCTION check_stage_request(request jsonb, is_removal boolean DEFAULT false) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  id uuid := get_request_id(request);
  owner text := (SELECT user_name FROM stage_requests WHERE request_id = id AND (is_removal OR NOT is_ending));
BEGIN
  RETURN CASE WHEN owner IS NULL
              THEN make_error('not_found', format('stage request %s does not exist', request->>'request_id'))
              WHEN request->>'user' NOT IN ('', owner)
              THEN make_error('permission_denied', 'the stage request belongs to another user') END;
END $$;

-- Precondition: as below. Adds the new request to the jobs that other requests already have, by the rule of
-- queue_recalls but without reading those requests. Returns the other files.
CREATE FUNCTION join_recall_jobs(file_ids bigint[], owner text, file_count bigint) RETURNS bigint[]
LANGUAGE plpgsql AS $$
DECLARE
  blocked_users text[] := get_blocked_users();
  joined_ids bigint[] := ARRAY(SELECT file_id FROM recall_jobs job
                               WHERE file_id = ANY (file_ids) AND user_name <> ''
                                     AND (SELECT count(*) = 0 FROM replicas WHERE file_id = job.file_id));
BEGIN
  IF joined_ids = '{}' THEN RETURN file_ids; END IF;
  UPDATE recall_jobs SET shared_users = coalesce(shared_users, ARRAY[user_name]) || owner
  WHERE file_id = ANY (joined_ids) AND owner <> ALL (coalesce(shared_users, ARRAY[user_name]));
  UPDATE recall_jobs SET user_name = owner, request_file_count = file_count,
                         created_at_s = CASE user_name WHEN owner THEN created_at_s ELSE get_time() END
  WHERE file_id = ANY (joined_ids) AND (owner, file_count) <> (user_name, request_file_count)
        AND (owner = ANY (blocked_users), file_count) <= (user_name = ANY (blocked_users), request_file_count);
  RETURN ARRAY(SELECT unnest(file_ids) EXCEPT SELECT unnest(joined_ids));
END $$;

-- Precondition: the files are locked and have waiting requests of `owner`. Does what reconcile_files would, in one
-- insert for the files that are only on tape and not yet queued. Each tape's cost is read once, so that the files of a
-- request stay on the same copies.
CREATE FUNCTION queue_staged_files(file_ids bigint[], owner text, file_count bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  busy_ids bigint[] := ARRAY(SELECT file_id FROM replicas WHERE file_id = ANY (file_ids)
                             UNION SELECT file_id FROM recall_jobs WHERE file_id = ANY (file_ids)
                             UNION SELECT file_id FROM segments WHERE file_id = ANY (file_ids) AND is_damaged
                             UNION SELECT file_id FROM files WHERE file_id = ANY (file_ids) AND NOT is_archived);
  tape_only_ids bigint[] := ARRAY(SELECT unnest(file_ids) EXCEPT SELECT unnest(busy_ids));
  read_costs int[] := '{}';
  intact_lengths bigint[] := '{}';
  tape record;
BEGIN
  IF busy_ids <> '{}' THEN busy_ids := join_recall_jobs(busy_ids, owner, file_count); END IF;
  IF busy_ids <> '{}' THEN PERFORM pin_within_budget(busy_ids, owner); END IF;
  FOR tape IN SELECT tape_id, intact_length FROM tapes
              WHERE tape_id = ANY (ARRAY(SELECT DISTINCT tape_id FROM segments
                                         WHERE file_id = ANY (tape_only_ids))) LOOP
    read_costs[tape.tape_id] := get_read_cost(tape.tape_id);
    intact_lengths[tape.tape_id] := tape.intact_length;
  END LOOP;
  INSERT INTO recall_jobs (file_id, tape_id, position, size, created_at_s, user_name, request_file_count)
  SELECT file_id, tape_id, position, (SELECT size FROM files WHERE file_id = chosen.file_id), get_time(), owner,
         file_count
  FROM (SELECT DISTINCT ON (file_id) file_id, tape_id, position FROM segments WHERE file_id = ANY (tape_only_ids)
        ORDER BY file_id, coalesce(position + length > intact_lengths[tape_id], false), read_costs[tape_id],
                 hashint4(tape_id)) chosen;
END $$;

-- Returns the entry id of each path, and locks the files among them. A file that is replaced during the wait for its
-- lock may be gone afterwards, so its path is resolved again.
CREATE FUNCTION lock_path_files(paths text[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  entry_ids bigint[];
  previous_ids bigint[];
BEGIN
  LOOP
    entry_ids := resolve_paths(paths);
    EXIT WHEN entry_ids = previous_ids;
    EXIT WHEN cardinality(lock_files(entry_ids))
              = (SELECT count(DISTINCT id) FROM unnest(entry_ids) id WHERE is_file_id(id));
    previous_ids := entry_ids;
  END LOOP;
  RETURN entry_ids;
END $$;

-- Precondition: the files are locked. Gives the members that the request has already the spellings of `targets`, and
-- their pin lifetimes if these are longer.
CREATE FUNCTION merge_stage_targets(id uuid, targets jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE repeat record;
BEGIN
  FOR repeat IN
    SELECT path_key, greatest((target->'pin_lifetime_s')::float8 - pin_lifetime_s, 0) extension_s,
           (SELECT jsonb_agg(DISTINCT spelling)
            FROM jsonb_array_elements_text(coalesce(other_spellings, '[]') || coalesce(target->'other_spellings', '[]')
                                           || to_jsonb(get_requested_path(target))) spelling
            WHERE spelling <> path) spellings
    FROM jsonb_array_elements(targets) target,
         LATERAL (SELECT * FROM stage_files
                  WHERE request_id = id AND path_key = md5(target->>'path')::uuid LIMIT 1) file
  LOOP
    UPDATE stage_files SET other_spellings = repeat.spellings, pin_lifetime_s = pin_lifetime_s + repeat.extension_s,
                           pin_expires_at_s = pin_expires_at_s + repeat.extension_s
    WHERE request_id = id AND path_key = repeat.path_key;
  END LOOP;
  IF FOUND THEN INSERT INTO stage_changes VALUES (id, pg_current_xact_id()); END IF;  -- Polls reload the request.
END $$;

-- Removes the members among `targets` that are completed but no longer pinned. Returns them as targets, or null.
CREATE FUNCTION remove_unpinned_members(id uuid, targets jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  members jsonb := (
    SELECT jsonb_agg(jsonb_build_object('path', target->'path', 'requested_path', path, 'pin_lifetime_s',
                                        pin_lifetime_s, 'other_spellings', coalesce(other_spellings, '[]')))
    FROM jsonb_array_elements(targets) target,
         LATERAL (SELECT * FROM stage_files
                  WHERE request_id = id AND path_key = md5(target->>'path')::uuid LIMIT 1) file
    WHERE state = 'completed' AND file_id IS NULL);
BEGIN
  IF members IS NULL THEN RETURN NULL; END IF;
  DELETE FROM stage_files
  WHERE request_id = id AND path_key = ANY (get_path_keys(jsonb_path_query_array(members, '$[*].path')))
        AND file_id IS NULL;
  RETURN members;
END $$;

CREATE FUNCTION stage_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  id uuid := get_request_id(request);
  owner text := request->>'user';
  file_count bigint := request->>'request_file_count';
  account text := select_pin_account(owner, file_count);
  paths jsonb := jsonb_path_query_array(request, '$.files[*].path');
  entry_ids bigint[];
  waiting_ids bigint[];
  is_new boolean;
  unpinned_members jsonb;
BEGIN
  INSERT INTO stage_requests VALUES (id, owner, get_time(), get_time(), file_count) ON CONFLICT DO NOTHING;
  is_new := FOUND;
  PERFORM FROM stage_requests WHERE request_id = id FOR KEY SHARE;
  IF NOT FOUND THEN RAISE serialization_failure USING MESSAGE = 'the stage request was removed'; END IF;
  IF check_stage_request(request) IS NOT NULL THEN RETURN check_stage_request(request); END IF;
  entry_ids := lock_path_files(to_text_array(paths));
  IF (request->'restarts_finished')::boolean THEN
    DELETE FROM stage_files WHERE request_id = id AND path_key = ANY (get_path_keys(paths)) AND file_id IS NULL;
  ELSIF NOT is_new THEN
    unpinned_members := remove_unpinned_members(id, request->'files');
    PERFORM merge_stage_targets(id, request->'files');
  END IF;
  WITH targets AS (
    SELECT target, entry_id, size,
           coalesce(nullif(target->>'error', ''),
                    CASE WHEN NOT is_file_id(entry_id) THEN 'the path is a directory'
                         WHEN size IS NULL THEN 'the file does not exist'
                         WHEN size = 0 THEN 'the file is empty and has no tape copy' END) error
    FROM (SELECT *, (SELECT size FROM files WHERE file_id = entry_id)
          FROM ROWS FROM (jsonb_array_elements(request->'files'), unnest(entry_ids)) listed (target,
                                                                                             entry_id) OFFSET 0) sized
  ), added AS (
    INSERT INTO stage_files (request_id, path_key, path, other_spellings, user_name, file_id, size, pin_lifetime_s,
                             state, finished_at_s, error)
    SELECT id, md5(target->>'path')::uuid, get_requested_path(target),
           nullif(target->'other_spellings', 'null'), account, CASE WHEN error IS NULL THEN entry_id END, size,
           (target->'pin_lifetime_s')::float8,
           CASE WHEN error IS NULL THEN 'submitted' ELSE 'failed' END, CASE WHEN error IS NOT NULL
                                                                            THEN get_time() END, error
    FROM targets ON CONFLICT DO NOTHING RETURNING file_id
  )
  SELECT array_agg(file_id) INTO waiting_ids FROM added WHERE file_id IS NOT NULL;
  IF unpinned_members IS NOT NULL THEN PERFORM merge_stage_targets(id, unpinned_members); END IF;
  IF is_new THEN PERFORM record_dataset_requests(waiting_ids); END IF;
  PERFORM queue_staged_files(waiting_ids, account, file_count);
  RETURN '{}';
END $$;

-- Cancels the waiting ones among the request's files and drops the pins of the others.
CREATE FUNCTION finish_stage_files(id uuid, path_keys uuid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  file_ids bigint[] := lock_files(ARRAY(SELECT file_id FROM stage_files
                                        WHERE request_id = id AND path_key = ANY (path_keys)));
BEGIN
  UPDATE stage_files SET file_id = NULL, pin_expires_at_s = NULL, finished_at_s = coalesce(finished_at_s, get_time()),
                         state = CASE state WHEN 'submitted' THEN 'cancelled' ELSE state END
  WHERE request_id = id AND path_key = ANY (path_keys) AND (file_id IN (SELECT unnest(file_ids))) IS TRUE;
  PERFORM finish_pins(file_ids);
END $$;

-- Precondition: the files are locked, and some of their pins or waiting requests have ended.
CREATE FUNCTION finish_pins(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reconcile_locked_files(ARRAY(SELECT file_id FROM recall_jobs WHERE file_id = ANY (file_ids)));
  PERFORM notify_replicas(file_ids);
END $$;

CREATE FUNCTION cancel_stage_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  id uuid := get_request_id(request);
  refusal jsonb := coalesce(check_stage_request(request), (
    SELECT make_error('invalid_argument', path || ' is not in the stage request')
    FROM jsonb_array_elements_text(request->'paths') listed (path)
    WHERE (SELECT true FROM stage_files WHERE request_id = id AND path_key = md5(listed.path)::uuid) IS NULL LIMIT 1));
BEGIN
  IF refusal IS NOT NULL THEN RETURN refusal; END IF;
  PERFORM finish_stage_files(id, get_path_keys(request->'paths'));
  RETURN '{}';
END $$;

CREATE FUNCTION delete_stage_request(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN coalesce(check_stage_request(request, true),
                  make_item_count(remove_stage_files(get_request_id(request), (request->>'limit')::int)));
END $$;

-- Returns the number of files removed, and removes the request if that is under row_limit.
CREATE FUNCTION remove_stage_files(id uuid, row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE path_keys uuid[];
BEGIN
  PERFORM FROM stage_requests WHERE request_id = id FOR UPDATE;
  path_keys := ARRAY(SELECT path_key FROM stage_files WHERE request_id = id ORDER BY path_key LIMIT row_limit);
  PERFORM finish_stage_files(id, path_keys);
  DELETE FROM stage_files WHERE request_id = id AND path_key = ANY (path_keys);
  DELETE FROM stage_requests WHERE request_id = id AND cardinality(path_keys) < row_limit;
  IF FOUND THEN DELETE FROM stage_changes WHERE request_id = id; END IF;
  UPDATE stage_requests SET is_ending = true WHERE request_id = id AND NOT is_ending;
  RETURN cardinality(path_keys);
END $$;

-- A path selects the member that was requested under it, or else the member whose file has been moved to it.
CREATE FUNCTION release_request_files(id uuid, paths jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE members record;
BEGIN
  SELECT array_agg(path_key) FILTER (WHERE path_key IS NOT NULL) path_keys,
         array_agg(number - 1) FILTER (WHERE path_key IS NULL) unknown_indexes INTO members
  FROM unnest(get_path_keys(paths), resolve_paths(to_text_array(paths))) WITH ORDINALITY listed (key, entry_id, number)
       LEFT JOIN LATERAL (SELECT path_key FROM stage_files WHERE request_id = id AND path_key = key
                          UNION  -- After moves, a path can be one file's requested path and another's present one.
                          SELECT path_key FROM stage_files
                          WHERE file_id = entry_id AND (request_id = id) IS TRUE) member ON true;
  PERFORM finish_stage_files(id, members.path_keys);
  RETURN make_item_count(0) || jsonb_build_object('unknown_indexes', members.unknown_indexes);
END $$;

CREATE FUNCTION release_files(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  refusal jsonb := check_stage_request(request, true);
  entry_ids bigint[];
  file_ids bigint[];
  eviction_count bigint;
BEGIN
  IF get_request_id(request) IS NOT NULL THEN
    IF refusal->>'error_code' <> 'not_found' THEN RETURN refusal; END IF;
    RETURN release_request_files(get_request_id(request), request->'paths');
  END IF;
  entry_ids := resolve_paths(to_text_array(request->'paths'));
  file_ids := lock_files(entry_ids);
  UPDATE stage_files SET file_id = NULL, pin_expires_at_s = NULL
  WHERE file_id = ANY (file_ids) AND state = 'completed'
        AND request->>'user' IN ('', (SELECT user_name FROM stage_requests WHERE request_id = stage_files.request_id));
  UPDATE replicas SET is_eviction_requested = true
  WHERE file_id = ANY (file_ids) AND NOT (SELECT is_pinned FROM file_states WHERE file_id = replicas.file_id)
        AND (SELECT state FROM select_replica_state(file_id, replica_id)) IN ('cached', 'spare', 'eviction_requested',
                                                                              'repack_queued');
  GET DIAGNOSTICS eviction_count = ROW_COUNT;
  PERFORM finish_pins(file_ids);
  RETURN make_item_count(eviction_count) || jsonb_build_object('unknown_indexes', ARRAY(
    SELECT number - 1 FROM unnest(entry_ids) WITH ORDINALITY listed (id, number) WHERE is_file_id(id) IS NOT TRUE));
END $$;
