-- See transfer_operations.h.

CREATE FUNCTION record_push(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  description text := 'push ' || (request->>'path');
  key uuid := get_request_key(request);
  stored jsonb := find_outcome(request, description);
  proposed jsonb := request->'record';
BEGIN
  IF stored ? 'error_code' OR proposed->>'attempt_id' = '' THEN RETURN coalesce(stored, '{}'); END IF;
  IF stored IS NULL THEN RETURN store_outcome(request, description, proposed); END IF;
  IF stored->>'state' = 'verified'
     OR (stored->>'state' = 'sent' AND stored->'attempt_id' <> proposed->'attempt_id'
         AND proposed->>'state' <> 'verified') THEN
    RETURN stored;
  END IF;
  UPDATE request_outcomes SET outcome = proposed, uptime_s = get_service_time() WHERE has_key(request_key, key);
  RETURN proposed;
END $$;
