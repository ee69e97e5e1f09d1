-- See upload_intent_operations.h. The records are rows of open_transfers: an intent under its directory's key, a
-- failure under its file's, and an exemption under either.
-- start_offset holds the transaction id, which orders them.

CREATE FUNCTION insert_ordered_record(request jsonb, kind text) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN open_transfer(jsonb_build_object(
    'read_id', kind,
    'range', request || jsonb_build_object('start_offset', pg_current_xact_id()::text::bigint, 'end_offset', 0)));
END $$;

CREATE FUNCTION replace_ordered_record(request jsonb, kind text) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM close_transfer(jsonb_build_object('transfer', jsonb_build_object('range', request, 'read_id', kind)));
  RETURN insert_ordered_record(request, kind);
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
  PERFORM close_transfer(jsonb_build_object('transfer', jsonb_build_object('range', request, 'read_id', 'intent')));
  RETURN replace_ordered_record(request, 'exemption');
END $$;

-- True if an intent or a failure is later than all exemptions of the file.
CREATE FUNCTION is_cleanup_expected(request jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  file_key uuid := get_reader_key(request);
  parent_key uuid := get_parent_reader_key(request);
  exempted_by bigint := (SELECT coalesce(max(start_offset), 0) FROM open_transfers
                         WHERE reader_key IN (file_key, parent_key) AND read_id = 'exemption');
BEGIN
  RETURN EXISTS (SELECT FROM upload_intents WHERE reader_key = parent_key AND transaction_id > exempted_by)
         OR EXISTS (SELECT FROM open_transfers
                    WHERE reader_key = file_key AND read_id = 'failure' AND start_offset > exempted_by
                          AND bypass_index(uptime_s) >= get_service_time() - get_cut_read_lifetime_s());
END $$;

CREATE FUNCTION exempt_from_upload_intents(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  IF NOT is_cleanup_expected(request) THEN RETURN '{}'; END IF;
  RETURN replace_ordered_record(request, 'exemption');
END $$;

CREATE FUNCTION check_upload_intents(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT is_cleanup_expected(request) OR is_file_id((resolve_path(request->>'path')).entry_id) IS NOT TRUE THEN
    RETURN '{}';
  END IF;
  RETURN make_error('precondition_failed', format(
    '%s is a complete file, and an upload to its directory has failed or not arrived since it was listed, so this '
    'DELETE may be a cleanup; to delete the file, run the command again', request->>'path'));
END $$;
