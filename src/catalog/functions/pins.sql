-- The pin budget. A recall reserves its space on a node; a pin on a file that is already on disk does not, so the budget
-- keeps such pins out of the other classes' floors, and within their user's share.

-- The bytes that `owner` may still pin. One user's maximum is kMaxPinnedShare of scheduler/read_demands.cc.
CREATE FUNCTION get_pin_budget(owner text) RETURNS float8 LANGUAGE plpgsql STABLE AS $$
DECLARE
  limit_bytes float8 := (SELECT coalesce(pin_limit_bytes::float8, 'Infinity') FROM scheduler_state
                         WHERE owner <> ALL (blocked_users));
BEGIN
  RETURN (SELECT coalesce(least(limit_bytes - coalesce(sum(byte_count), 0),
                                0.9 * limit_bytes - coalesce(sum(byte_count) FILTER (WHERE user_name = owner), 0)), 0)
          FROM queue_totals WHERE kind = 'pin');
END $$;

-- Precondition: the files are locked. Reconciles them, and pins those on disk while `owner` has budget.
CREATE FUNCTION pin_within_budget(file_ids bigint[], owner text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  budget_bytes float8;
  ids record;
BEGIN
  -- Concurrent calls would each spend the same budget. Calls for under 1% of the limit need not wait.
  IF (SELECT sum(size) FROM files WHERE file_id = ANY (file_ids)) > (SELECT pin_limit_bytes / 100 FROM scheduler_state) THEN
    PERFORM pg_advisory_xact_lock(3, 0);
  END IF;
  budget_bytes := get_pin_budget(owner);
  SELECT array_agg(file_id) FILTER (WHERE earlier_bytes < budget_bytes) within_budget,
         array_agg(file_id) FILTER (WHERE earlier_bytes >= budget_bytes) over_budget
  INTO ids FROM (SELECT file_id, coalesce(sum(size) FILTER (WHERE is_on_disk) OVER earlier, 0) earlier_bytes
                 FROM file_states WHERE file_id = ANY (file_ids)
                 WINDOW earlier AS (ORDER BY file_id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)) totals;
  PERFORM reconcile_locked_files(ids.within_budget, true), reconcile_locked_files(ids.over_budget);
END $$;

-- See maintenance_operations.h. Each call serves one of the waiting users who have budget.
CREATE FUNCTION grant_pins(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  budget_bytes float8;
  file_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  WITH RECURSIVE users (name) AS (
    SELECT min(user_name) FROM pin_waiters
    UNION ALL SELECT (SELECT min(user_name) FROM pin_waiters WHERE user_name > name) FROM users WHERE name IS NOT NULL)
  SELECT name, budget INTO owner, budget_bytes FROM (SELECT * FROM users WHERE name IS NOT NULL) named, get_pin_budget(name) budget
  WHERE budget > 0 ORDER BY random() LIMIT 1;
  IF NOT FOUND THEN RETURN make_item_count(0); END IF;
  file_ids := ARRAY(
    SELECT file_id FROM (SELECT file_id, sum(size) OVER (ORDER BY file_id) - size earlier_bytes FROM pin_waiters
                         WHERE user_name = owner ORDER BY file_id LIMIT (request->>'limit')::int) page
    WHERE earlier_bytes < budget_bytes);
  PERFORM lock_files(file_ids);
  DELETE FROM pin_waiters WHERE user_name = owner AND file_id = ANY (file_ids);
  PERFORM pin_within_budget(ARRAY(SELECT file_id FROM stage_files
                                  WHERE file_id = ANY (file_ids) AND user_name = owner AND state = 'submitted'), owner);
  RETURN make_item_count(cardinality(file_ids));
END $$;
