-- The entry point of every transaction, and what all operations share. Files are loaded in name order.

-- Pins every plan to index lookups, because a plan that is cached while a queue is empty must still be good when it has
-- millions of rows. With is_local the settings last for the transaction, and otherwise for the session.
CREATE FUNCTION apply_settings(is_local boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config(name, setting, is_local) FROM (VALUES
    ('search_path', 'fta, public'), ('plan_cache_mode', 'force_generic_plan'), ('jit', 'off'), ('work_mem', '64MB'),
    ('enable_seqscan', 'off'), ('enable_bitmapscan', 'off'), ('enable_hashjoin', 'off'), ('enable_mergejoin', 'off'),
    ('max_parallel_workers_per_gather', '0'), ('fta.has_settings', 'on')) settings (name, setting);
END $$;

-- Calls fta.FUNCTION_NAME_batch if it exists. Otherwise calls fta.FUNCTION_NAME for each request, after
-- fta.lock_for_FUNCTION_NAME if a batch has one. Returns a JSON array, with a tab between its responses.
CREATE FUNCTION execute_batch(function_name text, requests jsonb, requires_standby boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE responses text[];
BEGIN
  IF current_setting('fta.has_settings', true) IS DISTINCT FROM 'on' THEN PERFORM fta.apply_settings(true); END IF;
  IF requires_standby AND current_setting('synchronous_standby_names') = '' THEN
    RAISE cannot_connect_now USING MESSAGE = 'the primary has no synchronous standby';
  END IF;
  responses := call_operation(function_name, requests);
  IF current_setting('fta.request_keys', true) <> '' THEN PERFORM insert_deferred_keys(); END IF;
  -- A lost row can make a function return null, which would shift the responses of the other requests.
  IF num_nonnulls(VARIADIC responses) IS DISTINCT FROM jsonb_array_length(requests) THEN
    RAISE data_corrupted USING MESSAGE = function_name || ' has no response for one of its requests';
  END IF;
  RETURN '[' || array_to_string(responses, E',\t') || ']';
END $$;

-- The catalog server's statement. Returns the topics to wake and [LSN, response...], with a tab before the array and
-- before each response. Without is_replicated, the LSN is zero and the commit waits for nothing.
CREATE FUNCTION serve_batch(function_name text, requests jsonb, requires_standby boolean, is_replicated boolean,
                            lock_timeout text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  -- An assignment is cheaper than PERFORM or SET.
  settings text := set_config('lock_timeout', lock_timeout, true)
                   || set_config('synchronous_commit', is_replicated::text, true);
  responses text;
BEGIN
  IF current_setting('fta.has_settings', true) IS DISTINCT FROM 'on' THEN PERFORM fta.apply_settings(false); END IF;
  responses := fta.execute_batch(function_name, requests, requires_standby);
  -- R1: the WAL record makes the commit wait for the standbys, even if the batch only read.
  RETURN concat(trim(current_setting('fta.topics', true), ','), E'\t[',
                CASE WHEN is_replicated THEN pg_logical_emit_message(true, 'fta', '') - '0/0' ELSE 0 END,
                E',\t', substr(responses, 2));
END $$;

-- An empty operation. The server calls it when no other quorum commit confirms its deferred transactions in time.
CREATE FUNCTION commit_barrier(request jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN '{}'::jsonb;

-- After the commit, the server wakes the clients that subscribe to `topic`, which has no comma. It is only a hint.
-- NOTIFY would hold a global lock during the wait for the standbys.
CREATE FUNCTION wake_subscribers(topic text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE topics text := coalesce(nullif(current_setting('fta.topics', true), ''), ',');
BEGIN
  IF strpos(topics, ',' || topic || ',') = 0 THEN
    topics := set_config('fta.topics', topics || topic || ',', true);
  END IF;
END $$;

-- An expected failure is a value, not an exception, so that the rest of the batch commits. Return it before any change.
CREATE FUNCTION make_error(code text, message text) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object('error_code', code, 'error_message', message);

CREATE FUNCTION make_fenced_error(token text) RETURNS jsonb LANGUAGE sql STABLE
RETURN make_error('fenced', 'the ' || token || ' has been revoked');

CREATE FUNCTION make_item_count(item_count bigint) RETURNS jsonb LANGUAGE sql STABLE
RETURN jsonb_build_object('item_count', item_count);

-- These equal the limits of common/path.h.
CREATE FUNCTION get_max_path_depth() RETURNS int LANGUAGE sql IMMUTABLE RETURN 64;
CREATE FUNCTION get_max_path_bytes() RETURNS int LANGUAGE sql IMMUTABLE RETURN 4096;
CREATE FUNCTION get_max_name_bytes() RETURNS int LANGUAGE sql IMMUTABLE RETURN 255;

-- Equals tape::kLabelBytes.
CREATE FUNCTION get_label_bytes() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 67;

CREATE FUNCTION get_time() RETURNS float8 LANGUAGE sql STABLE RETURN date_part('epoch', statement_timestamp());

-- The service time: the seconds for which the cluster has had a scheduler leader. It stops during an outage and ignores
-- steps of the clock, so neither expires a pin or an idempotency key. Columns named *uptime_s hold such times.
CREATE FUNCTION get_service_time() RETURNS float8 LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT uptime_s FROM scheduler_state);
END $$;

-- The values that a JSON path selects, such as '$.replicas[*].file_id'.
CREATE FUNCTION select_ids(document jsonb, selector jsonpath) RETURNS bigint[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(SELECT jsonb_path_query(document, selector)::bigint);
END $$;

CREATE FUNCTION to_text_array(elements jsonb) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(SELECT jsonb_array_elements_text(elements));
END $$;

-- R5: each of the next three checks a fencing token and locks it until the commit.
CREATE FUNCTION lock_term(request jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM leader WHERE term = (request->>'term')::bigint FOR SHARE;
  RETURN FOUND;
END $$;

-- Returns the node id, or null.
CREATE FUNCTION lock_incarnation(request jsonb) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT node_id FROM nodes
          WHERE has_key(incarnation, (request->>'incarnation')::bigint) AND NOT is_removed FOR SHARE);
END $$;

CREATE FUNCTION lock_mount(request jsonb) RETURNS mounts LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT mounts FROM mounts WHERE has_key(mount_id, (request->>'mount_id')::bigint) FOR SHARE);
END $$;

-- R4: callers re-check their condition in a later statement. Returns the ids of the files that exist.
CREATE FUNCTION lock_files(file_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT file_id FROM files WHERE file_id = ANY (file_ids) ORDER BY file_id FOR UPDATE);
END $$;

CREATE FUNCTION lock_tapes(tape_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM tapes WHERE tape_id = ANY (tape_ids) ORDER BY tape_id FOR UPDATE;
END $$;

-- R2. A request's identity is locked until the commit, so a repeat waits for the first attempt and sees its outcome.
CREATE FUNCTION get_request_key(request jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN md5((request->'identity')::text)::uuid;

-- What the client requires beyond the fingerprint, such as that no file is replaced.
CREATE FUNCTION get_conditions_digest(arguments jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN md5(concat(arguments->>'is_recursive', arguments->>'conditions'))::uuid;

-- Returns the first outcome of this identity, or null. `fingerprint` describes what the request does.
CREATE FUNCTION find_outcome(request jsonb, fingerprint text) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  key uuid := get_request_key(request);
  stored request_outcomes;
BEGIN
  PERFORM pg_advisory_xact_lock(uuid_hash_extended(key, 0));
  SELECT * INTO stored FROM request_outcomes WHERE has_key(request_key, key);
  IF NOT FOUND THEN PERFORM confirm_first_attempt(key); END IF;
  IF stored.fingerprint <> md5(fingerprint)::uuid OR stored.conditions_digest <> get_conditions_digest(request) THEN
    RETURN make_error('invalid_argument', 'this Idempotency-Key was already used for a different request');
  END IF;
  RETURN stored.outcome;
END $$;

CREATE FUNCTION store_outcome(request jsonb, fingerprint text, outcome jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  key uuid := get_request_key(request);
  deferred_keys text := defer_request_keys(ARRAY[key]);
BEGIN
  INSERT INTO request_outcomes VALUES (key, md5(fingerprint)::uuid, get_service_time(),
                                       (request#>'{identity,is_client_key}')::boolean, outcome,
                                       get_conditions_digest(request));
  RETURN outcome;
END $$;
