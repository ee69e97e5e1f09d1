-- Acts on the times in the catalog: pins, retries, clock jumps and old records. See maintenance_operations.h.

CREATE FUNCTION expire_pins(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  now_s float8 := get_service_time();
  file_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  file_ids := lock_files(ARRAY(SELECT file_id FROM stage_files
                               WHERE pin_expires_at_s <= now_s LIMIT (request->>'limit')::int));
  UPDATE stage_files SET file_id = NULL, pin_expires_at_s = NULL
  WHERE file_id = ANY (file_ids) AND coalesce(pin_expires_at_s <= now_s, false);
  PERFORM finish_pins(file_ids);
  RETURN make_item_count(cardinality(file_ids));
END $$;

CREATE FUNCTION resume_deferred(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  now_s float8 := get_time();
  resumed_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  UPDATE archive_jobs SET retry_at_s = NULL
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM archive_jobs WHERE retry_at_s < now_s
                          LIMIT (request->>'limit')::int FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS resumed_count = ROW_COUNT;
  RETURN make_item_count(resumed_count);
END $$;

-- Repairs the timers after a backward clock step. No job is deferred for over a minute. The creation times of jobs are
-- too many to rewrite; see ClusterState::get_age_s.
CREATE FUNCTION lower_future_times(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  now_s float8 := get_time();
  tape_count int;
  job_count int;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  UPDATE tapes SET oldest_delete_at_s = CASE WHEN oldest_delete_at_s > now_s THEN now_s ELSE oldest_delete_at_s END,
                   tail_since_s = CASE WHEN tail_since_s > now_s THEN now_s ELSE tail_since_s END,
                   last_purge_at_s = CASE WHEN last_purge_at_s > now_s THEN now_s ELSE last_purge_at_s END,
                   prefix_delete_at_s = CASE WHEN prefix_delete_at_s > now_s THEN now_s ELSE prefix_delete_at_s END,
                   verified_at_s = least(verified_at_s, now_s),
                   retry_at_s = CASE WHEN failed_at_s > now_s + 1 THEN NULL ELSE retry_at_s END,
                   failed_at_s = CASE WHEN failed_at_s > now_s + 1 THEN NULL ELSE failed_at_s END
  WHERE tape_id = ANY (ARRAY(SELECT tape_id FROM tapes
                             WHERE tape_id > 0 AND greatest(oldest_delete_at_s, tail_since_s, last_purge_at_s,
                                                            prefix_delete_at_s, verified_at_s, failed_at_s) > now_s + 1
                             LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS tape_count = ROW_COUNT;
  UPDATE archive_jobs SET retry_at_s = NULL
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM archive_jobs
                          WHERE retry_at_s > now_s + 61 LIMIT row_limit FOR UPDATE SKIP LOCKED));
  GET DIAGNOSTICS job_count = ROW_COUNT;
  RETURN make_item_count(tape_count + job_count);
END $$;

-- Starts a record's lifetime. It runs in service time, so that no clock step ends it (R5).
CREATE FUNCTION set_record_service_time() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.uptime_s := fta.get_service_time();
  RETURN NEW;
END $$;
CREATE TRIGGER start_lifetime BEFORE INSERT ON delete_log FOR EACH ROW EXECUTE FUNCTION set_record_service_time();
CREATE TRIGGER start_lifetime BEFORE INSERT ON stage_requests FOR EACH ROW EXECUTE FUNCTION set_record_service_time();
CREATE TRIGGER start_lifetime BEFORE INSERT ON purged_names FOR EACH ROW EXECUTE FUNCTION set_record_service_time();
CREATE TRIGGER start_lifetime BEFORE INSERT ON purged_copies FOR EACH ROW EXECUTE FUNCTION set_record_service_time();

CREATE FUNCTION expire_records(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  row_limit int := request->>'limit';
  service_time_s float8 := get_service_time();
  client_key_cutoff_s float8 := service_time_s - (request->'idempotency_key_lifetime_s')::float8;
  retry_lifetime_s CONSTANT float8 := 600;  -- No node repeats a call for longer.
  max_upload_duration_s CONSTANT float8 := 86400;
  retry_cutoff_s float8 := service_time_s - retry_lifetime_s;
  stage_cutoff_s float8 := service_time_s - (request->'stage_request_lifetime_s')::float8;
  item_count int;  -- Includes every step with a row limit, because the caller pauses only after zero.
  log_row_count int;
  id uuid;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  item_count := expire_outcomes(true, client_key_cutoff_s, row_limit)
                + expire_outcomes(false, retry_cutoff_s, row_limit);
  DELETE FROM delete_log WHERE log_id = ANY (ARRAY(SELECT log_id FROM delete_log ORDER BY log_id LIMIT row_limit))
                               AND uptime_s < service_time_s - (request->'delete_log_lifetime_s')::float8;
  GET DIAGNOSTICS log_row_count = ROW_COUNT;
  PERFORM abort_uploads(ARRAY(SELECT file_id FROM uploads
                              WHERE NOT is_aborted AND uptime_s < service_time_s - max_upload_duration_s));
  FOR id IN SELECT request_id FROM stage_requests
            WHERE uptime_s < stage_cutoff_s LIMIT row_limit FOR UPDATE SKIP LOCKED LOOP
    IF EXISTS (SELECT FROM stage_files WHERE request_id = id AND coalesce(file_id, 0) <> 0) THEN
      UPDATE stage_requests SET checked_at_s = get_time(), uptime_s = service_time_s WHERE request_id = id;
    ELSE
      item_count := item_count + remove_stage_files(id, row_limit);
    END IF;
    EXIT WHEN item_count >= row_limit;
  END LOOP;
  PERFORM expire_aborted_uploads(retry_cutoff_s);
  PERFORM skip_frozen_xact_pages((request->'idempotency_key_lifetime_s')::float8);
  item_count := item_count + log_row_count
                + expire_purged_files(service_time_s - (request->'reclaim_deadline_s')::float8);
  RETURN make_item_count(item_count);
END $$;
