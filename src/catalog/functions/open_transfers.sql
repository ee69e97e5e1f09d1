-- See transfer_operations.h.

CREATE FUNCTION open_transfer(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT int := 100;
  cutoff_s float8 := get_service_time() - get_cut_read_lifetime_s();
BEGIN
  DELETE FROM open_transfers WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM open_transfers WHERE uptime_s < cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED));
  INSERT INTO open_transfers
  SELECT get_reader_key(request->'range'), request->>'read_id', coalesce(file_id, 0), start_offset, end_offset,
         get_service_time()
  FROM jsonb_populate_record(NULL::open_transfers, request->'range');
  RETURN '{}';
END $$;

CREATE FUNCTION close_transfer(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE key uuid := get_reader_key(request#>'{transfer,range}');
BEGIN
  DELETE FROM open_transfers WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM open_transfers
    WHERE reader_key = key AND read_id = request#>>'{transfer,read_id}' FOR UPDATE SKIP LOCKED));
  RETURN '{}';
END $$;
