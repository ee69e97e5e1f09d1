-- R10 for R2: a repeat that is taken for a first attempt would delete, move or replace a newer file. So the key of each
-- row of request_outcomes is also in request_keys, and a request is a first attempt only if both tables lack its key.

-- Precondition: this transaction has stored the outcomes of `keys`. execute_batch inserts them at its end.
CREATE FUNCTION defer_request_keys(keys uuid[]) RETURNS text LANGUAGE sql
RETURN set_config('fta.request_keys',
                  concat_ws(',', nullif(current_setting('fta.request_keys', true), ''), array_to_string(keys, ',')),
                  true);

-- The keys get a subtransaction, whose id has its own commit bit in pg_xact, so one cleared bit cannot hide both
-- records. A batch needs only one: more than 64 in a transaction would slow down all snapshots.
CREATE FUNCTION insert_deferred_keys() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  keys uuid[] := string_to_array(current_setting('fta.request_keys'), ',');
  setting text := set_config('fta.request_keys', '', true);
BEGIN
  INSERT INTO request_keys SELECT unnest(keys);
EXCEPTION WHEN raise_exception THEN RAISE;  -- A handler makes the block a subtransaction.
END $$;

-- Precondition: `key` is locked and has no visible outcome. Fails the request if damage may have hidden one.
CREATE FUNCTION confirm_first_attempt(key uuid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM request_keys WHERE has_key(request_key, key)) THEN
    RAISE SQLSTATE 'FTA10' USING MESSAGE = 'this request was already executed, and its stored outcome is missing';
  END IF;
  IF has_hidden_commits() THEN
    RAISE data_corrupted USING MESSAGE = 'pg_xact has lost commits, so this request may already have been executed';
  END IF;
END $$;

-- Removes both records of up to row_limit outcomes whose is_client_key equals has_client_key, and that were stored
-- before cutoff_service_time_s. Returns their count.
CREATE FUNCTION expire_outcomes(has_client_key boolean, cutoff_service_time_s float8, row_limit int) RETURNS int
LANGUAGE plpgsql AS $$
DECLARE
  keys uuid[] := ARRAY(
    SELECT request_key
    FROM (SELECT request_key FROM request_outcomes
          WHERE has_key(is_client_key, has_client_key) AND uptime_s < cutoff_service_time_s
                AND coalesce(uptime_s < cutoff_service_time_s, false)  -- Checks the row itself, as has_key does.
          LIMIT row_limit) expired
    ORDER BY 1);
  expired_count int;
BEGIN
  DELETE FROM request_keys WHERE has_any_key(request_key, keys);
  DELETE FROM request_outcomes WHERE has_any_key(request_key, keys);
  GET DIAGNOSTICS expired_count = ROW_COUNT;
  RETURN expired_count;
END $$;
