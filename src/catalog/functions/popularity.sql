-- Which datasets users request repeatedly. See PopularDataset in tape_operations.h.

CREATE FUNCTION get_dataset_slot(dataset bigint) RETURNS int LANGUAGE sql IMMUTABLE RETURN hashint8(dataset) & 65535;

-- Counts one request for each dataset of the first files. It skips a slot that another transaction is writing, so it
-- never waits and has no position in the lock order.
CREATE FUNCTION record_dataset_requests(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  sampled_file_count CONSTANT int := 16;
  recorded_request_count CONSTANT int := 16;
  slot_lock_class CONSTANT int := 16;
  burst_fraction CONSTANT float8 := 0.001;
  -- Requests that are closer than this count as one: a client that sends one for each file shows no repeated use.
  burst_s float8 := burst_fraction * (SELECT popularity_window_s FROM scheduler_state);
BEGIN
  IF burst_s = 0 THEN RETURN; END IF;
  INSERT INTO dataset_requests AS old
  SELECT DISTINCT ON (1) get_dataset_slot(dataset_id), dataset_id, ARRAY[get_time()] FROM files
  WHERE file_id = ANY (file_ids[:sampled_file_count])
        AND pg_try_advisory_xact_lock(slot_lock_class, get_dataset_slot(dataset_id))
  ON CONFLICT (slot) DO UPDATE
  SET dataset_id = excluded.dataset_id,
      request_times_s = get_time() || CASE WHEN old.dataset_id = excluded.dataset_id
                                           THEN old.request_times_s[:recorded_request_count - 1] END
  WHERE old.dataset_id <> excluded.dataset_id OR abs(get_time() - old.request_times_s[1]) >= burst_s;
END $$;

-- Returns one row if the dataset is popular.
CREATE FUNCTION select_popularity(dataset bigint) RETURNS TABLE (request_count bigint, observed_s float8)
LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT count(*), get_time() - min(time_s) FROM dataset_requests, unnest(request_times_s) time_s
  WHERE slot = get_dataset_slot(dataset) AND dataset_id = dataset
        AND abs(get_time() - time_s) < (SELECT popularity_window_s FROM scheduler_state)
  HAVING count(*) >= 2;
END;

CREATE FUNCTION is_file_popular(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM files, select_popularity(dataset_id) WHERE file_id = id);
END $$;

-- It changes nothing, so it checks the mount without a lock.
CREATE FUNCTION get_prefetch_offer(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  offered_file_count CONSTANT int := 100;
  max_counted_file_count CONSTANT int := 2000;  -- No file of a larger dataset is worth a prefetch.
  id int := (SELECT tape_id FROM mounts WHERE mount_id = (request->>'mount_id')::bigint);
  center bigint := request->>'position';
  library libraries;
BEGIN
  IF id IS NULL THEN RETURN make_fenced_error('mount'); END IF;
  SELECT * INTO library FROM libraries WHERE library_id = (SELECT library_id FROM tapes WHERE tape_id = id);
  IF library.prefetch_horizon_s = 0 OR (SELECT popularity_window_s = 0 FROM scheduler_state) THEN RETURN '{}'; END IF;
  RETURN jsonb_build_object(
    'horizon_s', library.prefetch_horizon_s, 'has_spare_drives', library.has_spare_drives, 'datasets', ARRAY(
    WITH nearby AS (
      (SELECT file_id FROM segments WHERE tape_id = id AND position >= center AND NOT is_damaged
       ORDER BY position LIMIT offered_file_count)
      UNION ALL
      (SELECT file_id FROM segments WHERE tape_id = id AND position < center AND NOT is_damaged
       ORDER BY position DESC LIMIT offered_file_count)
    ), datasets AS (
      SELECT (SELECT dataset_id FROM files WHERE file_id = nearby.file_id), array_agg(file_id) file_ids
      FROM nearby GROUP BY 1)
    SELECT jsonb_build_object(
      'request_count', request_count, 'observed_s', abs(observed_s),
      'file_count', (SELECT count(*) FROM (
        SELECT FROM entries WHERE parent_id = (SELECT parent_id FROM entries WHERE entry_id = file_ids[1])
        LIMIT max_counted_file_count) counted),
      'segments', ARRAY(
        SELECT description FROM described_segments segment
        WHERE file_id = ANY (file_ids) AND bypass_index(tape_id) = id
              AND (SELECT count(*) = 0 FROM replicas WHERE file_id = segment.file_id)
              AND (SELECT count(*) = 0 FROM recall_jobs WHERE file_id = segment.file_id)))
    FROM datasets, select_popularity(dataset_id)));
END $$;
