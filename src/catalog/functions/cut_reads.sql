-- See read_operations.h.

CREATE FUNCTION get_cut_read_lifetime_s() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 3600;

-- Exceeds a renewal interval plus rclone's I/O timeout, 300 s each.
CREATE FUNCTION get_open_transfer_window_s() RETURNS float8 LANGUAGE sql IMMUTABLE RETURN 900;

CREATE FUNCTION get_reader_key(arguments jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN md5(concat(arguments->>'path', E'\n', arguments->>'user'))::uuid;

CREATE FUNCTION get_parent_reader_key(arguments jsonb) RETURNS uuid LANGUAGE sql STABLE
RETURN get_reader_key(arguments || jsonb_build_object(
  'path', coalesce(nullif(regexp_replace(arguments->>'path', '/[^/]*$', ''), ''), '/')));

CREATE FUNCTION record_cut_read(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT int := 100;
  now_s float8 := get_service_time();
  cutoff_s float8 := now_s - get_cut_read_lifetime_s();
  cut cut_reads := jsonb_populate_record(NULL::cut_reads, (request->'range') || request);
  key uuid := get_reader_key(request->'range');
BEGIN
  DELETE FROM cut_reads
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM cut_reads WHERE uptime_s < cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED));
  DELETE FROM cut_reads WHERE ctid = ANY (ARRAY(  -- Repeated downloads keep one row.
    SELECT ctid FROM cut_reads
    WHERE reader_key = key AND (file_id, start_offset, cut_offset, end_offset)
                               = (cut.file_id, cut.start_offset, cut.cut_offset, cut.end_offset)
    FOR UPDATE SKIP LOCKED));
  INSERT INTO cut_reads VALUES (key, cut.file_id, cut.start_offset, cut.cut_offset, cut.end_offset, now_s);
  IF request->>'read_id' <> '' THEN PERFORM close_transfer(jsonb_build_object('transfer', request)); END IF;
  RETURN '{}';
END $$;

CREATE FUNCTION check_resumed_read(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_unreceived_bytes CONSTANT bigint := 64 << 20;  -- What sockets and proxies can discard of the bytes sent.
  open_end_offset CONSTANT bigint := 9223372036854775807;
  repeat_window_s CONSTANT float8 := 60;  -- Short, because a new download can have the same ranges.
  key uuid := get_reader_key(request->'range');
  resume_offset bigint := request#>>'{range,start_offset}';
  has_refused_resume boolean;
BEGIN
  PERFORM FROM (SELECT reader_key, file_id, end_offset, uptime_s, cut_offset max_offset,
                       greatest(start_offset, cut_offset - max_unreceived_bytes) min_offset FROM cut_reads
                UNION ALL
                SELECT reader_key, file_id, end_offset, uptime_s, end_offset, start_offset FROM open_transfers) reads
  WHERE reader_key = key AND file_id <> (request#>>'{range,file_id}')::bigint
        AND bypass_index(uptime_s) >= get_service_time() - get_cut_read_lifetime_s()
        AND resume_offset > min_offset AND resume_offset <= max_offset
        AND (request#>>'{range,end_offset}')::bigint IN (end_offset, open_end_offset);
  IF NOT FOUND AND (request->'refuses_repeat')::boolean THEN
    has_refused_resume := EXISTS (
      SELECT FROM cut_reads WHERE reader_key = key AND cut_offset = start_offset
                                  AND bypass_index(uptime_s) >= get_service_time() - repeat_window_s);
    PERFORM FROM (SELECT reader_key, file_id, start_offset, end_offset FROM cut_reads WHERE has_refused_resume
                  UNION ALL
                  SELECT reader_key, file_id, start_offset, end_offset FROM open_transfers
                  WHERE bypass_index(uptime_s) >= get_service_time() - get_open_transfer_window_s()) reads
    WHERE reader_key = key AND file_id <> (request#>>'{range,file_id}')::bigint
          AND start_offset = resume_offset AND end_offset = (request#>>'{range,end_offset}')::bigint;
  END IF;
  IF NOT FOUND THEN RETURN '{}'; END IF;
  RETURN make_error('precondition_failed', format(
    '%s was replaced since the interrupted read that this Range continues; read it from the start, or send If-Range',
    request#>>'{range,path}'));
END $$;
