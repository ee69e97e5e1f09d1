-- The pin budget. A pin lasts for days and is never revoked, so each one is checked before it is granted. A file that
-- is refused stays on disk, evictable, and its request waits in pin_waiters. See journal/pin-budget.md.

-- The users for whom no tape is read: those over their fair share, and those whose files could not be pinned.
CREATE FUNCTION get_blocked_users() RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT blocked_users || over_budget_users FROM scheduler_state);
END $$;

-- The name under which a new request's jobs and pins are counted. Once a user's pins approach its limit, its requests
-- for one file count as those of a second user, so that a stalled large request does not stop a small download.
CREATE FUNCTION select_pin_account(owner text, file_count bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF file_count <> 1 THEN RETURN owner; END IF;
  RETURN CASE WHEN owner = ANY (get_blocked_users())
                   OR (SELECT sum(byte_count) FROM queue_totals WHERE kind = 'pin' AND user_name = owner)
                      > (SELECT pin_limit_bytes / 2 FROM scheduler_state)
              THEN owner || ' (single files)' ELSE owner END;
END $$;

-- True if the recall share of some node would still take a file of `file_bytes` with `added_ids` pinned too, which
-- makes `pin_count` pins. The nodes' reports lag, so they decide only when the pins are too many to add up.
CREATE FUNCTION leaves_recall_space(added_ids bigint[], pin_count bigint, file_bytes bigint) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE max_summed_pin_count CONSTANT int := 1000;
BEGIN
  RETURN (
    WITH pins AS MATERIALIZED (
      SELECT (SELECT node_id FROM located_replicas WHERE file_id = pinned.file_id AND is_available
              ORDER BY bypass_index(replica_id) LIMIT 1) node_id,
             count(*) file_count, sum((SELECT size FROM files WHERE file_id = pinned.file_id)) byte_count
      FROM (SELECT file_id FROM stage_files WHERE pin_expires_at_s IS NOT NULL UNION SELECT unnest(added_ids)) pinned
      WHERE pin_count <= max_summed_pin_count GROUP BY 1
    ), shares AS (
      SELECT (report#>'{buffer,recall_limit_bytes}')::bigint limit_bytes,
             coalesce(CASE WHEN pin_count > max_summed_pin_count THEN (report#>'{buffer,recall_bytes}')::bigint
                           ELSE (SELECT byte_count FROM pins WHERE node_id = node_reports.node_id) END, 0) held_bytes
      FROM node_reports WHERE is_alive AND NOT is_draining)
    -- A file that is not on disk will take the space of one.
    SELECT coalesce(sum(div(limit_bytes - held_bytes, least(file_bytes, limit_bytes))), 0)
           > coalesce((SELECT file_count FROM pins WHERE node_id IS NULL), 0)
    FROM shares WHERE limit_bytes > held_bytes);
END $$;

-- Returns the files that `owner` may pin now: those that it has pinned already, and the others in id order until one is
-- refused. With has_reserved_space they were just recalled, so their nodes have admitted them to the recall share or
-- to repack's space.
CREATE FUNCTION select_pinnable_files(file_ids bigint[], owner text, has_reserved_space boolean) RETURNS bigint[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_user_share CONSTANT numeric := 0.9;  -- Equals kMaxPinnedShare of scheduler/read_demands.cc.
  state scheduler_state := (SELECT scheduler_state FROM scheduler_state);
  node_count int := (SELECT count(*) FROM nodes WHERE role = 'buffer' AND is_alive);
  pin_count bigint;
  free_bytes bigint;
  own_bytes bigint;
  file record;
  pinnable_ids bigint[] := '{}';
BEGIN
  IF state.pin_limit_bytes IS NULL THEN RETURN file_ids; END IF;
  SELECT coalesce(sum(job_count), 0), state.pin_limit_bytes - coalesce(sum(byte_count), 0),
         coalesce(sum(byte_count) FILTER (WHERE user_name = owner), 0)
  INTO pin_count, free_bytes, own_bytes FROM queue_totals WHERE kind = 'pin';
  -- is_own_pin is null if no one has pinned the file.
  FOR file IN SELECT file_id, size, (SELECT bool_or(user_name = owner) FROM stage_files pin
                                     WHERE file_id = files.file_id AND pin.state = 'completed') is_own_pin
              FROM files WHERE file_id = ANY (file_ids) ORDER BY is_own_pin DESC NULLS LAST, file_id LOOP
    -- The floors of the other classes, and the user's fair share.
    EXIT WHEN file.is_own_pin IS NULL AND NOT has_reserved_space
              AND (free_bytes <= 0 OR owner = ANY (state.blocked_users));
    IF file.is_own_pin IS NULL AND free_bytes <= 0 AND file.size * node_count <= state.pin_limit_bytes THEN
      EXIT WHEN NOT leaves_recall_space(pinnable_ids, pin_count, file.size);  -- It was read into repack's space.
    END IF;
    -- The space that other users need. A user's first pin may take it, whatever its size.
    IF own_bytes > 0 AND file.is_own_pin IS NOT TRUE THEN
      EXIT WHEN own_bytes + file.size > max_user_share * state.pin_limit_bytes;
      -- With more free bytes than this, some node has the space.
      IF file.is_own_pin IS NULL AND free_bytes - file.size < node_count * file.size THEN
        EXIT WHEN NOT leaves_recall_space(pinnable_ids || file.file_id, pin_count + 1, file.size);
      END IF;
    END IF;
    pinnable_ids := pinnable_ids || file.file_id;
    pin_count := pin_count + 1;
    own_bytes := own_bytes + file.size;
    free_bytes := free_bytes - file.size;
  END LOOP;
  RETURN pinnable_ids;
END $$;

-- Precondition: the files are locked, distinct and on disk. Completes the requests of `owner` that its budget allows.
CREATE FUNCTION pin_files(file_ids bigint[], owner text, has_reserved_space boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  small_call_share CONSTANT numeric := 0.01;
  uncontended_share CONSTANT numeric := 0.5;
  limit_bytes bigint;
  service_time_s float8;
BEGIN
  IF file_ids = '{}' THEN RETURN; END IF;
  SELECT pin_limit_bytes, uptime_s INTO limit_bytes, service_time_s FROM scheduler_state;
  -- Concurrent calls would each spend the same budget. Small calls need not wait while the limits are distant.
  IF (SELECT sum(size) FROM files WHERE file_id = ANY (file_ids)) > small_call_share * limit_bytes
     OR (SELECT sum(byte_count) FROM queue_totals WHERE kind = 'pin') > uncontended_share * limit_bytes THEN
    PERFORM pg_advisory_xact_lock(3, 0);
  END IF;
  file_ids := select_pinnable_files(file_ids, owner, has_reserved_space);
  UPDATE stage_files
  SET state = 'completed', finished_at_s = get_time(), pin_expires_at_s = service_time_s + pin_lifetime_s
  WHERE file_id = ANY (file_ids) AND state = 'submitted' AND user_name = owner;
  -- A file with a replica that stays keeps its requests, or its pin would return to a node that has passed it on.
  UPDATE replicas SET is_eviction_requested = false
  WHERE file_id = ANY (file_ids) AND is_eviction_requested
        AND (SELECT bool_and(is_eviction_requested OR NOT is_available) FROM located_replicas other
             WHERE other.file_id = replicas.file_id);
END $$;

-- The step of reconcile_locked_files for files on disk. Unless they were just recalled, it leaves them to grant_pins,
-- because the caller may hold locks that come after the pin budget's.
CREATE FUNCTION serve_waiting_requests(file_ids bigint[], has_reserved_space boolean) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pin_files(array_agg(DISTINCT file_id), user_name, true) FROM stage_files
  WHERE has_reserved_space AND file_id = ANY (file_ids) AND state = 'submitted' GROUP BY user_name;
  INSERT INTO pin_waiters
  SELECT user_name, file_id, size FROM stage_files WHERE file_id = ANY (file_ids) AND state = 'submitted'
  ON CONFLICT DO NOTHING;
END $$;

-- The files for which `owner` has a waiting request.
CREATE FUNCTION select_awaited_files(file_ids bigint[], owner text) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT file_id FROM stage_files
               WHERE file_id = ANY (file_ids) AND user_name = owner AND state = 'submitted');
END $$;

-- Precondition: the files are locked, and `owner` waits for them. Pins those on disk within its budget, and reconciles
-- them all.
CREATE FUNCTION pin_within_budget(file_ids bigint[], owner text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pin_files(ARRAY(SELECT file_id FROM file_states WHERE file_id = ANY (file_ids) AND is_on_disk), owner, false);
  PERFORM reconcile_locked_files(file_ids);
END $$;

-- See maintenance_operations.h. Each call serves one of the waiting users who have budget. It also stops the recalls of
-- those who have none, which would evict each other and be read again. A user without pins can always pin a recall
-- that has recall space.
CREATE FUNCTION grant_pins(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  page_ids bigint[];
  awaited_ids bigint[];
  refused_ids bigint[];
  refused_users text[] := '{}';
  served_user text;
  served_ids bigint[] := '{}';
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  FOR owner IN
    WITH RECURSIVE users (name) AS (
      SELECT min(user_name) FROM pin_waiters
      UNION ALL
      SELECT (SELECT min(user_name) FROM pin_waiters WHERE user_name > name) FROM users WHERE name IS NOT NULL)
    SELECT name FROM users WHERE name IS NOT NULL ORDER BY random()
  LOOP
    page_ids := ARRAY(SELECT file_id FROM pin_waiters WHERE user_name = owner
                      ORDER BY file_id LIMIT (request->>'limit')::int);
    awaited_ids := select_awaited_files(page_ids, owner);
    refused_ids := ARRAY(SELECT unnest(awaited_ids)
                         EXCEPT SELECT unnest(select_pinnable_files(awaited_ids, owner, false)));
    IF refused_ids <> '{}' THEN refused_users := refused_users || owner; END IF;
    IF served_ids = '{}' THEN
      served_user := owner;
      served_ids := ARRAY(SELECT unnest(page_ids) EXCEPT SELECT unnest(refused_ids));
    END IF;
  END LOOP;
  IF served_ids <> '{}' THEN
    PERFORM lock_files(served_ids);
    DELETE FROM pin_waiters WHERE user_name = served_user AND file_id = ANY (served_ids);
    PERFORM pin_within_budget(select_awaited_files(served_ids, served_user), served_user);
  END IF;
  refused_users := ARRAY(SELECT user_name FROM queue_totals WHERE kind = 'pin' AND user_name = ANY (refused_users)
                         ORDER BY user_name COLLATE "C");
  UPDATE scheduler_state SET over_budget_users = refused_users WHERE over_budget_users <> refused_users;
  RETURN make_item_count(cardinality(served_ids));
END $$;
