-- See RenewUpload in transfer_operations.h.

CREATE FUNCTION renew_upload(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE id bigint := request->>'file_id';
BEGIN
  UPDATE uploads SET uptime_s = get_service_time() WHERE file_id = id AND NOT is_aborted;
  RETURN '{}';
END $$;
