-- See read_operations.h. A listing is a row of open_transfers whose start_offset holds created_at_us.

CREATE FUNCTION record_listing(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE listing jsonb := request->'listing';
BEGIN
  PERFORM close_transfer(jsonb_build_object(
    'transfer', jsonb_build_object('range', listing - 'file_id', 'read_id', 'listing')));
  RETURN open_transfer(jsonb_build_object(
    'read_id', 'listing',
    'range', listing || jsonb_build_object('start_offset', listing->'created_at_us', 'end_offset', 0)));
END $$;

CREATE FUNCTION check_listed_version(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  file jsonb := request->'file';
  file_key uuid := get_reader_key(file);
  parent_key uuid := get_parent_reader_key(file);
BEGIN
  IF (SELECT bool_or(CASE reader_key WHEN file_key THEN file_id = (file->>'file_id')::bigint
                                     ELSE start_offset >= (file->>'created_at_us')::bigint END)
      FROM open_transfers WHERE reader_key IN (file_key, parent_key) AND read_id = 'listing') IS NOT FALSE THEN
    RETURN '{}';
  END IF;
  RETURN make_error('precondition_failed', format(
    '%s was replaced since the listing from which this Range derives; list it again', file->>'path'));
END $$;
