-- The operations of revocation_operations.h.

-- Makes the nodes load the list again. The version follows the clock, so that a restored catalog does not repeat one.
CREATE FUNCTION advance_revocations_version() RETURNS void LANGUAGE sql AS $$
  UPDATE cluster SET revocations_version = greatest(revocations_version + 1, get_time()::bigint)
$$;

CREATE FUNCTION revoke_tokens(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  max_name_bytes CONSTANT int := 1024;
  revocation revocations;
BEGIN
  IF request->>'kind' = 'token' AND request->>'name' !~ '^[0-9a-f]{32}$' THEN
    RETURN make_error('invalid_argument', 'a token id is 32 hexadecimal digits, like token_id in the access log');
  ELSIF octet_length(request->>'name') NOT BETWEEN 1 AND max_name_bytes THEN
    RETURN make_error('invalid_argument', format('a subject has 1 to %s bytes', max_name_bytes));
  ELSIF starts_with(request->>'name', 'node:') THEN
    RETURN make_error('invalid_argument', 'the token of a node cannot be revoked; rotate the signing key');
  END IF;
  PERFORM advance_revocations_version();
  INSERT INTO revocations
  VALUES (request->>'kind', request->>'name', (request->'is_blocked')::boolean, get_time(),
          request->'identity'->>'user')
  ON CONFLICT (kind, name) DO UPDATE
  SET is_blocked = revocations.is_blocked OR excluded.is_blocked, revoked_by = excluded.revoked_by,
      revoked_at_s = greatest(revocations.revoked_at_s, excluded.revoked_at_s)
  RETURNING * INTO revocation;
  RETURN to_jsonb(revocation);
END $$;

CREATE FUNCTION remove_revocation(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM advance_revocations_version();
  DELETE FROM revocations WHERE kind = request->>'kind' AND name = request->>'name';
  RETURN make_item_count(FOUND::int);
END $$;

CREATE FUNCTION list_revocations(request jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_agg(revocations ORDER BY revoked_at_s), '[]') FROM revocations
$$;
