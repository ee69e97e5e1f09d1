-- Triggers that keep the queue summaries and the leader's caches incremental. Each statement appends one delta for
-- each queue that it changed, so no two writers update the same row.

DO $generate$
DECLARE
  source record;
  -- Arguments: the projection, the sign and the transition table.
  append_deltas text := 'INSERT INTO queue_deltas
    SELECT kind, key, user_name, %2$s count(*), %2$s sum(size), min(at_s), max(size), min(position), max(position),
           min(file_count), min(size), TG_OP
    FROM (SELECT %1$s FROM %3$s) jobs (kind, key, user_name, size, at_s, position, file_count)
    WHERE kind IS NOT NULL GROUP BY kind, key, user_name;';
BEGIN
  FOR source IN SELECT * FROM (VALUES
    ('recall_jobs', $$'recall'::text, tape_id, user_name, size, created_at_s, position, request_file_count$$),
    ('archive_jobs', $$CASE WHEN mount_id IS NOT NULL OR retry_at_s IS NOT NULL THEN 'held_archive'
                            WHEN is_repack THEN 'repack_archive' ELSE 'archive' END,
                       pool_id, ''::text, size, created_at_s, 0, 0$$),
    ('stage_files', $$CASE WHEN pin_expires_at_s IS NOT NULL THEN 'pin' END, 0, user_name, size, finished_at_s, 0, 0$$),
    ('files', $$CASE WHEN NOT is_archived THEN 'unarchived' END, 0, ''::text, size, 0, 0, 0$$)
  ) sources (table_name, projection) LOOP
    EXECUTE format($$
      CREATE FUNCTION summarize_%1$s() RETURNS trigger LANGUAGE plpgsql AS $body$
      BEGIN
        IF TG_OP <> 'DELETE' THEN %2$s END IF;
        IF TG_OP <> 'INSERT' THEN %3$s END IF;
        RETURN NULL;
      END $body$;
      CREATE TRIGGER on_insert AFTER INSERT ON %1$s REFERENCING NEW TABLE new_rows EXECUTE FUNCTION summarize_%1$s();
      CREATE TRIGGER on_delete AFTER DELETE ON %1$s REFERENCING OLD TABLE old_rows EXECUTE FUNCTION summarize_%1$s();
      CREATE TRIGGER on_update AFTER UPDATE ON %1$s REFERENCING OLD TABLE old_rows NEW TABLE new_rows
        EXECUTE FUNCTION summarize_%1$s();$$,
      source.table_name, format(append_deltas, source.projection, '+', 'new_rows'),
      format(append_deltas, source.projection, '-', 'old_rows'));
  END LOOP;
END $generate$;

CREATE FUNCTION record_tape_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO changed_tapes VALUES (NEW.tape_id);
  RETURN NULL;
END $$;
CREATE TRIGGER on_change AFTER INSERT OR UPDATE ON tapes FOR EACH ROW EXECUTE FUNCTION record_tape_change();

-- A change of the set of drives, or of their servers' liveness, makes the next view list all drives.
CREATE FUNCTION record_drive_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_NARGS = 0 THEN
    INSERT INTO changed_drives VALUES (coalesce(NEW.drive_id, OLD.drive_id));
  ELSE
    INSERT INTO changed_drives VALUES (0);
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER on_change AFTER INSERT OR UPDATE OR DELETE ON mounts FOR EACH ROW EXECUTE FUNCTION record_drive_change();
CREATE TRIGGER on_change AFTER UPDATE ON drives FOR EACH ROW EXECUTE FUNCTION record_drive_change();
CREATE TRIGGER on_registration AFTER INSERT OR DELETE ON drives EXECUTE FUNCTION record_drive_change('all');
CREATE TRIGGER on_liveness AFTER UPDATE OF is_alive ON nodes EXECUTE FUNCTION record_drive_change('all');

-- The exact totals, including the deltas that the leader has not folded yet. The age is an upper bound.
CREATE VIEW queue_totals AS
SELECT kind, key, user_name, sum(job_count)::bigint job_count, sum(byte_count)::bigint byte_count,
       greatest(get_time() - min(oldest_at_s), 0) oldest_age_s
FROM (SELECT *, NULL operation FROM queue_summaries UNION ALL SELECT * FROM queue_deltas WHERE kind > '') parts
GROUP BY kind, key, user_name HAVING sum(job_count) <> 0;
