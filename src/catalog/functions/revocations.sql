-- The operations of revocation_operations.h.

-- Makes the nodes load the list again. The version follows the clock, so that a restored catalog does not repeat one.
CREATE FUNCTION advance_revocations_version() RETURNS bigint LANGUAGE sql AS $$
  UPDATE cluster SET revocations_version = greatest(revocations_version + 1, get_time()::bigint)
  RETURNING revocations_version
$$;

-- A node's copy of the list is up to a second old, which would let a revoked token undo its revocation. Locks the list
-- until the commit. JwtAuthority::is_revoked applies the same rule.
CREATE FUNCTION is_caller_revoked(caller jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM cluster FOR NO KEY UPDATE;
  RETURN EXISTS (SELECT FROM revocations WHERE kind = 'token' AND name = caller->>'token_id')
    OR EXISTS (SELECT FROM revocations
               WHERE kind = 'subject' AND name = caller->>'subject'
                 AND (is_blocked OR coalesce((caller->>'revocation_version')::bigint < version,
                                             (version > 1 AND name NOT LIKE '%#%')
                                             OR (caller->>'issued_at_s')::bigint <= revoked_at_s + clock_skew_s)));
END $$;

CREATE FUNCTION revoke_tokens(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  max_name_bytes CONSTANT int := 1024;
  issuer_skew_s CONSTANT float8 := 60;
  catalog_lag_s CONSTANT float8 := greatest((request#>>'{caller,issuer_time_s}')::float8 - get_time(), 0);
  revocation revocations;
BEGIN
  IF request->>'kind' = 'token' AND request->>'name' !~ '^[0-9a-f]{32}$' THEN
    RETURN make_error('invalid_argument', 'a token id is 32 hexadecimal digits, like token_id in the access log');
  ELSIF octet_length(request->>'name') NOT BETWEEN 1 AND max_name_bytes THEN
    RETURN make_error('invalid_argument', format('a subject has 1 to %s bytes', max_name_bytes));
  ELSIF is_caller_revoked(request->'caller') THEN
    RETURN make_error('unauthenticated', 'invalid bearer token: revoked');
  END IF;
  INSERT INTO revocations
  VALUES (request->>'kind', request->>'name', (request->'is_blocked')::boolean, get_time(),
          request->'identity'->>'user', advance_revocations_version(), issuer_skew_s + round(catalog_lag_s))
  ON CONFLICT (kind, name) DO UPDATE
  SET is_blocked = revocations.is_blocked OR excluded.is_blocked, revoked_by = excluded.revoked_by,
      revoked_at_s = greatest(revocations.revoked_at_s, excluded.revoked_at_s), version = excluded.version,
      clock_skew_s = greatest(excluded.clock_skew_s,  -- The covered period never shrinks.
                              revocations.clock_skew_s - greatest(excluded.revoked_at_s - revocations.revoked_at_s, 0))
  RETURNING * INTO revocation;
  IF EXISTS (SELECT FROM nodes WHERE 'node:' || name = revocation.name) THEN
    RETURN make_error('invalid_argument', 'the token of a node cannot be revoked; rotate the signing key. Any other '
                                          'token with this subject has been revoked');
  END IF;
  RETURN to_jsonb(revocation);
END $$;

CREATE FUNCTION remove_revocation(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  IF is_caller_revoked(request->'caller') THEN
    RETURN make_error('unauthenticated', 'invalid bearer token: revoked');
  END IF;
  PERFORM advance_revocations_version();
  DELETE FROM revocations WHERE kind = request->>'kind' AND name = request->>'name';
  RETURN make_item_count(FOUND::int);
END $$;

CREATE FUNCTION list_revocations(request jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_agg(revocations ORDER BY revoked_at_s), '[]') FROM revocations
$$;
