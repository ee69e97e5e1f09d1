-- The grace period of deleted files. It runs in service time, so that no clock step or skew shortens it (R5).

-- Gives each reclaim timestamp of a tape its service time when it is set, and clears the two together.
CREATE FUNCTION set_reclaim_service_times() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE service_time_s float8 := fta.get_service_time();
BEGIN
  NEW.oldest_delete_uptime_s := CASE WHEN NEW.oldest_delete_at_s IS NOT NULL
                                     THEN coalesce(NEW.oldest_delete_uptime_s, service_time_s) END;
  NEW.prefix_delete_uptime_s := CASE WHEN NEW.prefix_delete_at_s IS NOT NULL
                                     THEN coalesce(NEW.prefix_delete_uptime_s, service_time_s) END;
  NEW.tail_since_uptime_s := CASE WHEN NEW.tail_since_s IS NOT NULL
                                  THEN coalesce(NEW.tail_since_uptime_s, service_time_s) END;
  RETURN NEW;
END $$;
CREATE TRIGGER on_reclaim_time BEFORE UPDATE OF oldest_delete_at_s, prefix_delete_at_s, tail_since_s ON tapes
  FOR EACH ROW EXECUTE FUNCTION set_reclaim_service_times();

-- True if a write or an erase can destroy files that were purged less than grace_period_s ago. See has_dead_tail in
-- scheduler/grace_period.cc.
CREATE FUNCTION is_in_grace_period(tape tapes, grace_period_s float8) RETURNS boolean LANGUAGE sql STABLE
RETURN (((tape).is_scratch OR ((tape).repack_position > 0 AND NOT (tape).is_repacking)
         OR ((tape).tail_since_s IS NOT NULL AND (tape).end_position = ANY ((tape).truncated_lengths)))
        AND greatest(get_service_time() - (tape).last_purge_uptime_s, 0) < grace_period_s
        AND (tape).last_purge_uptime_s IS NOT NULL) IS TRUE;
