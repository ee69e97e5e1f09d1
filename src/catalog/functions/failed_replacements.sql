-- See replacement_operations.h.

CREATE FUNCTION get_cleanup_window_s() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 30;

CREATE FUNCTION record_failed_replacement(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT int := 100;
  id bigint := (resolve_path(request->>'path')).entry_id;
  cutoff_s float8 := get_service_time() - get_cleanup_window_s();
BEGIN
  DELETE FROM failed_replacements WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM failed_replacements WHERE uptime_s < cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED));
  INSERT INTO failed_replacements SELECT id, request->>'user', get_service_time() WHERE is_file_id(id);
  PERFORM replace_ordered_record(request, 'failure');
  RETURN close_transfer(jsonb_build_object('transfer', jsonb_build_object('range', request, 'read_id', '')));
END $$;

CREATE FUNCTION check_cleanup_delete(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  open_upload_window_s CONSTANT float8 := get_open_transfer_window_s();
  id bigint := (resolve_path(request->>'path')).entry_id;
  key uuid := get_reader_key(request);
BEGIN
  PERFORM FROM open_transfers
  WHERE is_file_id(id) AND reader_key = key AND read_id = ''
        AND bypass_index(uptime_s) >= get_service_time() - open_upload_window_s;
  IF FOUND THEN
    RETURN make_error('precondition_failed', format(
      '%s is a complete file, not the remains of the unfinished upload; it can be deleted after the next upload to it, '
      'or %s s after the interrupted one', request->>'path', open_upload_window_s));
  END IF;
  PERFORM FROM failed_replacements
  WHERE file_id = id AND user_name = request->>'user'
        AND bypass_index(uptime_s) >= get_service_time() - get_cleanup_window_s();
  IF NOT FOUND THEN RETURN '{}'; END IF;
  RETURN make_error('precondition_failed', format(
    '%s is a complete file, not the remains of the failed upload; it can be deleted %s s after that upload',
    request->>'path', get_cleanup_window_s()));
END $$;
