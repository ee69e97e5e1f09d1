-- See upload_intent_operations.h. The records are rows of open_transfers: an intent under its directory's key, and an
-- exemption under its file's. start_offset holds the transaction id, which orders them.

CREATE FUNCTION get_parent_reader_key(request jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN get_reader_key(request || jsonb_build_object('path', regexp_replace(request->>'path', '/[^/]*$', '')));

CREATE FUNCTION insert_ordered_record(request jsonb, kind text) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN open_transfer(jsonb_build_object(
    'read_id', kind,
    'range', request || jsonb_build_object('start_offset', pg_current_xact_id()::text::bigint, 'end_offset', 0)));
END $$;

CREATE VIEW upload_intents AS
SELECT ctid row_id, reader_key, start_offset transaction_id FROM open_transfers
WHERE read_id = 'intent' AND bypass_index(uptime_s) >= get_service_time() - get_open_transfer_window_s();

CREATE FUNCTION record_upload_intent(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN insert_ordered_record(request, 'intent');
END $$;

-- Removes the oldest, so that the intent of a lost upload neither expires early nor precedes an exemption.
CREATE FUNCTION match_upload_intent(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE key uuid := get_parent_reader_key(request);
BEGIN
  DELETE FROM open_transfers WHERE ctid = ANY (ARRAY(
    SELECT row_id FROM upload_intents WHERE reader_key = key ORDER BY transaction_id LIMIT 1 FOR UPDATE SKIP LOCKED));
  RETURN '{}';
END $$;

CREATE FUNCTION clear_upload_intents(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN close_transfer(jsonb_build_object('transfer', jsonb_build_object('range', request, 'read_id', 'intent')));
END $$;

CREATE FUNCTION exempt_from_upload_intents(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE key uuid := get_parent_reader_key(request);
BEGIN
  PERFORM FROM upload_intents WHERE reader_key = key LIMIT 1;
  IF NOT FOUND THEN RETURN '{}'; END IF;
  RETURN insert_ordered_record(request, 'exemption');
END $$;

CREATE FUNCTION check_upload_intents(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  file_key uuid := get_reader_key(request);
  parent_key uuid := get_parent_reader_key(request);
  exempted_by bigint := (SELECT max(start_offset) FROM open_transfers
                         WHERE reader_key = file_key AND read_id = 'exemption');
BEGIN
  PERFORM FROM upload_intents WHERE reader_key = parent_key AND transaction_id > coalesce(exempted_by, 0) LIMIT 1;
  IF NOT FOUND OR is_file_id((resolve_path(request->>'path')).entry_id) IS NOT TRUE THEN RETURN '{}'; END IF;
  RETURN make_error('precondition_failed', format(
    '%s is a complete file, and no upload has followed a MKCOL of its directory, so this DELETE may be the cleanup of '
    'a failed upload; to delete the file, run the command again', request->>'path'));
END $$;
