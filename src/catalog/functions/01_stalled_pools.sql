-- A pool is stalled while it cannot take rewrites; the leader decides. A file that lacks only copies in such pools is
-- not read, and its replicas stay evictable, so that it takes no buffer space from the repacks of other pools.

CREATE FUNCTION list_stalled_pools() RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT pool_id FROM stalled_pools WHERE pool_id > 0 ORDER BY pool_id);
END $$;

-- pool_ids is sorted.
CREATE FUNCTION set_stalled_pools(pool_ids int[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pool_ids = list_stalled_pools() THEN RETURN; END IF;
  DELETE FROM stalled_pools WHERE pool_id > 0 AND pool_id <> ALL (pool_ids);
  INSERT INTO stalled_pools (pool_id) SELECT unnest(pool_ids) ON CONFLICT DO NOTHING;
  PERFORM wake_subscribers('repacks');
END $$;

-- Precondition: the files are locked. Returns those whose read only stalled pools need, and records them for
-- sweep_stalled_pools. A file with no healthy copy is read at once.
CREATE FUNCTION defer_rewrites(file_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE stalled_ids int[] := list_stalled_pools();
BEGIN
  IF stalled_ids = '{}' THEN RETURN '{}'; END IF;
  WITH deferred AS (
    SELECT file_id, missing_ids
    FROM (SELECT file_id, ARRAY(
            SELECT pool_id FROM unnest(coalesce(copy_pool_ids, pool_ids)) WITH ORDINALITY copies (pool_id, copy_number)
            WHERE CASE WHEN is_migrating THEN copy_number = ANY (list_missing_copies(file_id))
                       ELSE copy_number <> ALL (current_copy_numbers) END) missing_ids
          FROM file_conditions
          WHERE file_id = ANY (file_ids) AND is_archived AND is_waiting IS NULL AND is_on_disk IS NOT TRUE
                AND healthy_copy_count > 0 OFFSET 0) file
    WHERE missing_ids <> '{}' AND missing_ids <@ stalled_ids
  ), recorded AS (
    INSERT INTO deferred_rewrites SELECT unnest(missing_ids), file_id FROM deferred ON CONFLICT DO NOTHING)
  SELECT ARRAY(SELECT file_id FROM deferred) INTO file_ids;
  RETURN file_ids;
END $$;

CREATE FUNCTION has_unstalled_archive_job(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) > 0 FROM archive_jobs WHERE file_id = id AND pool_id <> ALL (list_stalled_pools()));
END $$;

-- Reconciles up to row_limit files: those with jobs after a pool has stalled, and else the deferred ones of pools that
-- have resumed. Returns zero if nothing is left.
CREATE FUNCTION sweep_stalled_pools(row_limit int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  stall stalled_pools;
  resumed_ids int[];
  file_ids bigint[];
BEGIN
  SELECT * INTO stall FROM stalled_pools WHERE pool_id > 0 AND after_file_id IS NOT NULL LIMIT 1;
  IF FOUND THEN
    file_ids := ARRAY((SELECT file_id FROM recall_jobs WHERE file_id > stall.after_file_id ORDER BY 1 LIMIT row_limit)
                      UNION (SELECT DISTINCT file_id FROM archive_jobs WHERE file_id > stall.after_file_id
                             ORDER BY 1 LIMIT row_limit) ORDER BY 1 LIMIT row_limit);
    PERFORM reconcile_files(file_ids);
    UPDATE stalled_pools SET after_file_id = file_ids[row_limit]
    WHERE pool_id = stall.pool_id AND after_file_id = stall.after_file_id;
    RETURN 1 + cardinality(file_ids);
  END IF;
  resumed_ids := ARRAY(SELECT generate_series(min(pool_id), max(pool_id)) FROM deferred_rewrites
                       EXCEPT SELECT unnest(list_stalled_pools()));
  file_ids := ARRAY(SELECT file_id FROM deferred_rewrites WHERE pool_id = ANY (resumed_ids) LIMIT row_limit);
  IF file_ids = '{}' THEN RETURN 0; END IF;
  PERFORM lock_files(file_ids);
  DELETE FROM deferred_rewrites WHERE pool_id = ANY (resumed_ids) AND file_id = ANY (file_ids);
  PERFORM reconcile_files(file_ids);
  RETURN cardinality(file_ids);
END $$;
