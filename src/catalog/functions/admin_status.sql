-- See status_operations.h. The functions are STABLE, so one status is one snapshot.

CREATE VIEW drive_states AS
SELECT drives.*, node.name node_name,
       CASE WHEN NOT is_up THEN 'down' WHEN NOT node.is_alive THEN 'offline'
            WHEN is_faulty THEN 'faulty' ELSE 'up' END state,
       node.is_alive
FROM drives, LATERAL (SELECT * FROM nodes WHERE node_id = drives.node_id OFFSET 0) node;

-- True if nothing is left of the tape's files, deleted ones included.
CREATE FUNCTION is_erased(tape tapes) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN (tape).is_scratch AND (tape).dead_bytes + (tape).detached_bytes = 0 AND (tape).tail_since_s IS NULL;

CREATE VIEW tape_states AS
SELECT tapes.*, CASE WHEN is_retirement_complete THEN 'retired' WHEN is_retired THEN 'retiring'
                     WHEN is_disabled THEN 'disabled' WHEN intact_length IS NOT NULL OR is_foreign THEN 'lost'
                     WHEN is_repacking OR is_repack_requested THEN 'repacking' WHEN is_scratch THEN 'scratch'
                     WHEN is_full THEN 'full' ELSE 'filling' END state
FROM tapes WHERE NOT is_removed;

-- free_bytes is null unless the tape takes writes, which it does not once its library's servers have been removed.
CREATE VIEW tape_spaces AS
SELECT *, CASE WHEN state IN ('scratch', 'filling') AND library_id = ANY (ARRAY(SELECT DISTINCT library_id FROM drives))
               THEN capacity_bytes - end_position END free_bytes
FROM tape_states;

-- Unlike greatest(), it keeps null.
CREATE FUNCTION get_age(at_s float8) RETURNS float8 LANGUAGE sql STABLE
RETURN CASE WHEN at_s > get_time() THEN 0 ELSE get_time() - at_s END;

CREATE FUNCTION get_buffer_status(reported_totals jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  oldest_at_s float8 := least(
    (SELECT min(get_oldest_archive_time(pool_id, false)) FROM pools),
    (SELECT min(bypass_index(created_at_s)) FROM archive_jobs WHERE mount_id IS NOT NULL AND NOT is_repack),
    (SELECT min(bypass_index(created_at_s)) FROM archive_jobs WHERE retry_at_s IS NOT NULL AND NOT is_repack));
BEGIN
  RETURN coalesce(reported_totals, '{}')
      || (SELECT jsonb_build_object(
            'unarchived_files', sum(job_count) FILTER (WHERE kind = 'unarchived'),
            'unarchived_bytes', sum(byte_count) FILTER (WHERE kind = 'unarchived'),
            'pinned_files', sum(job_count) FILTER (WHERE kind = 'pin'),
            'pinned_bytes', sum(byte_count) FILTER (WHERE kind = 'pin'),
            'oldest_unarchived_age_s', get_age(oldest_at_s))
          FROM queue_totals WHERE kind IN ('unarchived', 'pin'));
END $$;

-- Reads only the segments that are damaged, or that lie on a lost tape.
CREATE VIEW damaged_segments AS
SELECT file_id FROM segments WHERE is_damaged
UNION ALL
SELECT lost.file_id FROM tapes, LATERAL (
  SELECT file_id FROM segments
  WHERE tape_id = tapes.tape_id AND position + length > tapes.intact_length AND NOT is_damaged OFFSET 0) lost
WHERE intact_length IS NOT NULL;

CREATE FUNCTION get_tape_status(counters jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    WITH totals AS (
      SELECT pool_id, count(*) tape_count, count(free_bytes) FILTER (WHERE state = 'scratch') scratch_tape_count,
             sum(free_bytes) free_bytes,
             sum(capacity_bytes) capacity_bytes, sum(live_bytes) live_bytes, sum(dead_bytes) dead_bytes
      FROM tape_spaces GROUP BY pool_id)
    SELECT jsonb_build_object(
      'capacity_bytes', sum(capacity_bytes), 'live_bytes', sum(live_bytes), 'dead_bytes', sum(dead_bytes),
      'mount_count', round((counters->'mount_count')::numeric),
      'read_bytes', round((counters->'tape_read_bytes')::numeric),
      'written_bytes', round((counters->'tape_written_bytes')::numeric),
      'damaged_copy_count', (SELECT count(*) FROM damaged_segments),
      'lost_file_count', (SELECT count(*) FROM lost_files WHERE file_id > 0),
      'pools', jsonb_agg(jsonb_build_object(
        'name', name, 'tape_count', tape_count, 'scratch_tape_count', scratch_tape_count, 'free_bytes', free_bytes,
        'archive_jobs',
        (SELECT sum(job_count) FROM queue_totals WHERE kind IN ('archive', 'repack_archive', 'held_archive')
                                                       AND key = pools.pool_id)) ORDER BY name))
    FROM pools LEFT JOIN totals USING (pool_id));
END $$;

CREATE FUNCTION get_alarms() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_agg(alarm ORDER BY source, message) FROM (
    SELECT name source, message FROM node_reports, jsonb_array_elements_text(report->'alarms') message WHERE is_alive
    UNION ALL SELECT * FROM dispute_alarms
    UNION ALL SELECT 'cluster', message FROM name_alarms
    UNION ALL SELECT 'cluster', message FROM migration_alarms
    UNION ALL SELECT 'cluster', list_tape_alarms()
    UNION ALL SELECT * FROM disk_alarms
    UNION ALL SELECT * FROM backup_alarms
    UNION ALL SELECT * FROM member_alarms
    UNION ALL SELECT name, format('the library has %s tapes and no drive; start a tape server for it, or run `fta tape '
                                  'disable`, `retire` and `remove` on them', tape_count)
    FROM jsonb_to_recordset(list_libraries('{}')) library (name text, tape_count int, drive_count int)
    WHERE tape_count > 0 AND drive_count = 0
    UNION ALL SELECT name, 'the node is down' FROM node_reports
    WHERE NOT (is_alive OR is_removed OR (is_draining AND is_node_empty(node_id, report->'buffer')))
    UNION ALL SELECT 'cluster', format('%s of %s catalog members replicate; see `fta cluster status` on their machines',
                                       count(*) FILTER (WHERE is_streaming) + 1, count(*) + 1)
    FROM regexp_matches(current_setting('synchronous_standby_names'), '"([^"]+)"', 'g') standby,
         LATERAL (SELECT standby[1] IN (SELECT application_name FROM pg_stat_replication) is_streaming) replication
    HAVING NOT bool_and(is_streaming)
    UNION ALL SELECT 'cluster', 'no scheduler is leading, so no tape is mounted and nothing is purged'
    FROM scheduler_state WHERE get_time() - ticked_at_s > 10) alarm);
END $$;

-- request->'reports' has the sums of the nodes' reports.
CREATE FUNCTION get_status(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  counters jsonb := request#>'{reports,counters}';
BEGIN
  RETURN jsonb_build_object(
    'now_s', get_time(), 'counters', counters, 'buffer', get_buffer_status(request#>'{reports,buffer}'),
    'tape', get_tape_status(counters),
    'classes', get_class_status(),
    'alarms', get_alarms(),
    'backups', get_backup_status(),
    'queues', (
      SELECT jsonb_build_object(
        'archive_jobs', sum(job_count) FILTER (WHERE kind <> 'recall'), 'archive_bytes',
        sum(byte_count) FILTER (WHERE kind <> 'recall'),
        'recall_jobs', sum(job_count) FILTER (WHERE kind = 'recall'), 'recall_bytes',
        sum(byte_count) FILTER (WHERE kind = 'recall'),
        'oldest_recall_age_s', max(oldest_age_s) FILTER (WHERE kind = 'recall'))
      FROM queue_totals WHERE kind NOT IN ('unarchived', 'pin')),
    'reclaim', (
      SELECT jsonb_build_object(
        'pending_purges', purge_count, 'repacking_tape_count', repacking_count, 'deadline_s',
        request->'reclaim_deadline_s',
        -- No record lists the files in a tail, so it counts as deleted data.
        'oldest_delete_age_s',
        get_age(least(unpurged.oldest_at_s, unreclaimed.oldest_at_s, (SELECT min(tail_since_s) FROM tapes))))
      FROM (SELECT count(*) purge_count, min(deleted_at_s) oldest_at_s FROM purge_queue) unpurged,
           (SELECT count(*) FILTER (WHERE is_repacking OR is_repack_requested) repacking_count,
                   min(oldest_delete_at_s) oldest_at_s
            FROM tapes) unreclaimed),
    'drives', (
      SELECT jsonb_build_object('total_count', count(*), 'usable_count', count(*) FILTER (WHERE state = 'up'),
                                'busy_count', (SELECT count(*) FROM mounts))
      FROM drive_states),
    'nodes', (
      SELECT jsonb_build_object('total_count', count(*), 'alive_count', count(*) FILTER (WHERE is_alive),
                                'leader', min(name) FILTER (WHERE incarnation = (SELECT incarnation FROM leader)))
      FROM nodes WHERE NOT is_removed));
END $$;

CREATE FUNCTION get_traffic_interval_s() RETURNS int LANGUAGE sql IMMUTABLE RETURN 5;
CREATE FUNCTION get_traffic_slot_count() RETURNS int LANGUAGE sql IMMUTABLE RETURN 720;

-- Only the leader deletes deltas, when it folds them, so the ring has one writer. The two deltas of an update cancel
-- unless it has archived the file.
CREATE FUNCTION record_traffic() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE interval_number bigint := floor(get_time() / get_traffic_interval_s());
BEGIN
  INSERT INTO traffic_samples AS sample
  SELECT interval_number % get_traffic_slot_count(), interval_number * get_traffic_interval_s(),
         coalesce(sum(byte_count) FILTER (WHERE operation = 'INSERT'), 0),
         greatest(-sum(byte_count) FILTER (WHERE operation = 'UPDATE'), 0)
  FROM old_rows WHERE kind = 'unarchived' HAVING count(*) > 0
  ON CONFLICT (slot) DO UPDATE
  SET started_at_s = excluded.started_at_s,
      ingested_bytes = excluded.ingested_bytes
                       + sample.ingested_bytes * (sample.started_at_s = excluded.started_at_s)::int,
      drained_bytes = excluded.drained_bytes
                      + sample.drained_bytes * (sample.started_at_s = excluded.started_at_s)::int;
  RETURN NULL;
END $$;
CREATE TRIGGER on_fold AFTER DELETE ON queue_deltas REFERENCING OLD TABLE old_rows EXECUTE FUNCTION record_traffic();

CREATE FUNCTION get_traffic(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object('interval_s', get_traffic_interval_s(), 'samples', ARRAY(
    SELECT traffic_samples FROM traffic_samples
    WHERE get_time() - started_at_s BETWEEN 0 AND get_traffic_slot_count() * get_traffic_interval_s()
    ORDER BY started_at_s));
END $$;
