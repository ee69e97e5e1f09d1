-- R2 for the mutations of users and operators that do not call find_outcome themselves. An attempt can wait in a paused
-- gateway or backend until its repeat and later commands have committed, and must then change nothing.
-- tests/catalog/test_late_attempts.py classifies every operation.

-- call_operation stores the outcomes of these, also the errors. Their requests have an identity.
CREATE FUNCTION list_outcome_operations() RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN '{add_blank_tapes, cancel_stage_files, create_pool, define_storage_class, delete_stage_request, release_files,
         remove_libraries, remove_nodes, remove_pool, remove_revocation, remove_tapes, repack_tapes, repair_names,
         retire_tapes, revoke_tokens, set_directory_class, set_directory_protected, set_drives_up, set_nodes_draining,
         set_tapes_disabled, stage_files, start_migration}'::text[];

-- Returns the argument of find_outcome and store_outcome. One request of a client can take several calls, such as the
-- parts of a long list, so a call is a repeat only if its operation and its arguments are equal too.
CREATE FUNCTION make_call_identity(operation text, arguments jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF coalesce(arguments#>>'{identity,key}', '') = '' THEN
    RAISE invalid_parameter_value USING MESSAGE = operation || ' needs identity.key';
  END IF;
  RETURN jsonb_build_object('identity', jsonb_set(
    arguments->'identity', '{key}',
    to_jsonb(concat_ws(E'\n', arguments#>>'{identity,key}', operation,
                       md5((arguments - 'identity' - 'caller')::text)))));  -- A repeat can have a renewed token.
END $$;

-- Returns the outcome that commit 36844ca or an older one has stored for this call, or null. Those kept the outcomes
-- of three of these operations, under the request's own identity.
CREATE FUNCTION find_legacy_outcome(operation text, arguments jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  key uuid := get_request_key(arguments);
  details text;
BEGIN
  IF operation NOT IN ('add_blank_tapes', 'remove_pool', 'start_migration') THEN RETURN NULL; END IF;
  details := CASE operation WHEN 'remove_pool' THEN arguments->>'name' ELSE (arguments - 'identity')::text END;
  RETURN (SELECT outcome FROM request_outcomes
          WHERE has_key(request_key, key) AND fingerprint = md5(operation || ' ' || details)::uuid);
END $$;
