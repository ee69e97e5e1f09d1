-- See transfer_operations.h. An upload's record has a file id once the upload has committed. It then replaces the
-- earlier records, and a close with a file id removes only that one.

CREATE FUNCTION open_transfer(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT int := 100;
  cutoff_s float8 := get_service_time() - get_cut_read_lifetime_s();
BEGIN
  DELETE FROM open_transfers WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM open_transfers WHERE uptime_s < cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED));
  IF request->>'read_id' = '' AND (request#>>'{range,file_id}')::bigint <> 0 THEN
    PERFORM close_transfer(jsonb_build_object('transfer', request #- '{range,file_id}'));
  END IF;
  INSERT INTO open_transfers
  SELECT get_reader_key(request->'range'), request->>'read_id', coalesce(file_id, 0), start_offset, end_offset,
         get_service_time()
  FROM jsonb_populate_record(NULL::open_transfers, request->'range');
  RETURN '{}';
END $$;

CREATE FUNCTION close_transfer(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  key uuid := get_reader_key(request#>'{transfer,range}');
  id bigint := coalesce((request#>>'{transfer,range,file_id}')::bigint, 0);
BEGIN
  DELETE FROM open_transfers WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM open_transfers
    WHERE reader_key = key AND read_id = request#>>'{transfer,read_id}' AND id IN (0, file_id)
    FOR UPDATE SKIP LOCKED));
  RETURN '{}';
END $$;
