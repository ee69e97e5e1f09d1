-- R10: each name is recorded in `entries` and in `entry_links`. A name resolves only if both agree (select_child), and
-- the purge needs a link that is marked as deleted. Only the holder of an entry's row lock changes a live link.

-- A removed entry marks its link only if they agree, and a new one replaces only a marked link. So no change to a stale
-- row of `entries` reaches the second record. Placeholders have no link. If old_rows did not fit in work_mem, the
-- planner would scan it for each link.
CREATE FUNCTION update_entry_links() RETURNS trigger LANGUAGE plpgsql SET work_mem = '1GB' AS $$
BEGIN
  IF TG_OP <> 'INSERT' THEN
    UPDATE entry_links SET is_deleted = true, needs_rewrite = false
    WHERE entry_id = ANY (ARRAY(SELECT entry_id FROM old_rows WHERE entry_id > 0))
          AND CASE WHEN (entry_id, parent_id, name, is_protected)
                        IN (SELECT entry_id, parent_id, name, is_protected FROM old_rows) THEN true END;
  END IF;
  IF TG_OP <> 'DELETE' THEN
    INSERT INTO entry_links AS link (entry_id, parent_id, name, is_protected)
    SELECT entry_id, parent_id, name, is_protected FROM new_rows WHERE entry_id > 0
    ON CONFLICT (entry_id) DO UPDATE
    SET parent_id = excluded.parent_id, name = excluded.name, is_protected = excluded.is_protected, is_deleted = false,
        needs_rewrite = true
    WHERE link.entry_id = excluded.entry_id AND link.is_deleted;
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER on_insert AFTER INSERT ON entries REFERENCING NEW TABLE new_rows EXECUTE FUNCTION update_entry_links();
CREATE TRIGGER on_delete AFTER DELETE ON entries REFERENCING OLD TABLE old_rows EXECUTE FUNCTION update_entry_links();
CREATE TRIGGER on_update AFTER UPDATE ON entries REFERENCING OLD TABLE old_rows NEW TABLE new_rows
  EXECUTE FUNCTION update_entry_links();

-- One transaction writes both records of a move, so one bit of pg_xact could return both to the source directory, whose
-- delete would then purge the entry. This writes the link again, in a later transaction.
CREATE FUNCTION rewrite_moved_links(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE entry_ids bigint[];
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  entry_ids := ARRAY(
    SELECT link.entry_id
    FROM entry_links link, LATERAL (SELECT FROM entries WHERE has_key(entry_id, link.entry_id)
                                    FOR UPDATE SKIP LOCKED) entry
    WHERE needs_rewrite LIMIT (request->>'limit')::int);
  WITH rewritten AS (UPDATE entry_links SET needs_rewrite = false WHERE has_any_key(entry_id, entry_ids)
                     RETURNING entry_id)
  SELECT ARRAY(TABLE rewritten) INTO entry_ids;
  RETURN make_item_count(cardinality(entry_ids));
END $$;

-- Returns, sorted, those of `entry_ids` whose link confirms their delete, and removes these links. The others are kept.
CREATE FUNCTION confirm_deletes(entry_ids bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  sorted_ids bigint[] := ARRAY(SELECT unnest(entry_ids) ORDER BY 1);
  confirmed_ids bigint[];
  links record;
BEGIN
  WITH confirmed AS (DELETE FROM entry_links WHERE has_any_key(entry_id, sorted_ids) AND is_deleted AND NOT is_protected
                     RETURNING entry_id, parent_id, name)
  SELECT array_agg(entry_id) ids, array_agg(parent_id) parent_ids, array_agg(name) names INTO links
  FROM (TABLE confirmed ORDER BY entry_id) sorted;
  PERFORM record_purged_names(links.ids, links.parent_ids, links.names);
  confirmed_ids := coalesce(links.ids, '{}');
  IF confirmed_ids <> sorted_ids THEN
    INSERT INTO name_disputes SELECT unnest(sorted_ids), true EXCEPT SELECT unnest(confirmed_ids), true
    ON CONFLICT (entry_id) DO UPDATE SET is_purge_refused = true;
  END IF;
  RETURN confirmed_ids;
END $$;

-- Reads both tables in full, and none of their indexes.
CREATE VIEW name_disagreements (entry_id, detail) AS
WITH queued AS (SELECT unnest(coalesce(file_ids, ARRAY[directory_id])) entry_id FROM purge_queue),
names AS (
  SELECT entry_id, parent_id, name, sum(entry_count) entry_count, sum(link_count) link_count
  FROM (SELECT bypass_index(entry_id) entry_id, parent_id, name, is_protected, 1 entry_count, 0 link_count FROM entries
        UNION ALL
        SELECT bypass_index(entry_id), parent_id, name, is_protected, 0, 1 FROM entry_links
        WHERE NOT is_deleted) records
  GROUP BY entry_id, parent_id, name, is_protected)
SELECT entry_id, format('%s rows of entries and %s of entry_links record its name "%s" in directory %s', entry_count,
                        link_count, name, parent_id)
FROM names WHERE entry_count <> 1 OR link_count <> 1
UNION ALL
SELECT unnest(array_agg(entry_id)), format('%s entries have the name "%s" in directory %s', count(*), name, parent_id)
FROM names WHERE entry_count > 0 AND link_count > 0 GROUP BY parent_id, name HAVING count(*) > 1
UNION ALL
SELECT entry_id, 'entry_links records its delete, and purge_queue does not' FROM entry_links link
WHERE is_deleted AND NOT EXISTS (SELECT FROM queued WHERE entry_id = bypass_index(link.entry_id))
UNION ALL
SELECT bypass_index(parent_id), format('it has no name, and is the directory of %s entries', count(*))
FROM entries child
WHERE entry_id <> 1
      AND NOT EXISTS (SELECT FROM entries WHERE is_directory AND bypass_index(entry_id) = bypass_index(child.parent_id))
      AND NOT EXISTS (SELECT FROM purge_queue
                      WHERE directory_id = bypass_index(child.parent_id) AND after_name < child.name)
GROUP BY 1;

CREATE VIEW name_alarms (message) AS
SELECT format('the catalog''s records of %s names disagree, and their files are kept; see `fta audit`, then run '
              '`fta repair-names`', count(*))
FROM name_disputes HAVING count(*) > 0;

-- Brings name_disputes up to date with name_disagreements, and returns the cause of each dispute.
CREATE FUNCTION refresh_name_disputes() RETURNS TABLE (disputed_id bigint, cause text) LANGUAGE plpgsql
SET enable_seqscan = on SET enable_hashjoin = on SET enable_mergejoin = on SET enable_nestloop = off AS $$
BEGIN
  IF pg_is_in_recovery() THEN  -- A sole copy is checked before it may lead.
    RETURN QUERY SELECT entry_id, detail COLLATE "default" FROM name_disagreements;
    RETURN;
  END IF;
  RETURN QUERY
  WITH causes AS (SELECT entry_id, string_agg(detail, '; ') detail FROM name_disagreements GROUP BY entry_id),
  added AS (INSERT INTO name_disputes SELECT entry_id, false FROM causes ORDER BY 1 ON CONFLICT DO NOTHING),
  removed AS (DELETE FROM name_disputes dispute
              WHERE NOT is_purge_refused AND NOT EXISTS (SELECT FROM causes WHERE entry_id = dispute.entry_id))
  SELECT entry_id, concat_ws('; ', refusal, detail) COLLATE "default"
  FROM causes FULL JOIN (SELECT entry_id, 'the purge kept it, because entry_links does not confirm its delete' refusal
                        FROM name_disputes WHERE is_purge_refused) refused USING (entry_id);
END $$;
