-- See RepairNames in name_operations.h.

-- Returns the row that replaces all records of the entry `id`, or null if nothing is left for it to name. parent_id is
-- null unless the records imply one name: either both confirm it, or there is only one, and no delete was requested.
CREATE FUNCTION merge_name_records(id bigint, is_purge_refused boolean) RETURNS entries LANGUAGE plpgsql STABLE AS $$
DECLARE
  link entry_links := (SELECT entry_links FROM entry_links WHERE has_key(entry_id, id)
                       ORDER BY is_deleted DESC LIMIT 1);
  name_count int := (SELECT count(*) FROM (SELECT parent_id, name FROM entries WHERE has_key(entry_id, id) UNION
                                           SELECT parent_id, name FROM entry_links WHERE has_key(entry_id, id)) names);
  confirmed entries := (SELECT entries FROM entries, select_confirmation(entry_id, parent_id, name, is_protected)
                        WHERE has_key(entry_id, id) AND is_confirmed LIMIT 1);
  entry entries := coalesce(confirmed, (SELECT entries FROM entries WHERE has_key(entry_id, id) LIMIT 1));
BEGIN
  IF NOT (CASE WHEN is_file_id(id) THEN EXISTS (SELECT FROM files WHERE has_key(file_id, id))
               ELSE entry.entry_id IS NOT NULL OR link.is_deleted IS FALSE
                    OR EXISTS (SELECT FROM entries WHERE has_key(parent_id, id)) END) THEN
    RETURN NULL;
  END IF;
  entry.parent_id := CASE WHEN confirmed.entry_id IS NOT NULL
                               OR (name_count = 1 AND NOT is_purge_refused AND link.is_deleted IS NOT TRUE)
                          THEN coalesce(entry.parent_id, link.parent_id) END;
  entry.entry_id := id;
  entry.name := coalesce(entry.name, link.name, '');
  entry.is_directory := NOT is_file_id(id);
  entry.is_protected := (entry.is_protected OR link.is_protected) IS TRUE;
  entry.created_at_s := coalesce(entry.created_at_s, get_time());
  IF id = 1 AND entry.class_id IS NULL THEN
    entry.class_id := (SELECT class_id FROM storage_classes WHERE NOT is_removed
                       ORDER BY name <> 'default', cardinality(pool_ids) DESC LIMIT 1);
  END IF;
  RETURN entry;
END $$;

-- It scans the tables, because an index can lack a row.
CREATE FUNCTION delete_disputed_records() RETURNS void LANGUAGE plpgsql
SET enable_seqscan = on SET enable_hashjoin = on AS $$
BEGIN
  DELETE FROM entry_links WHERE bypass_index(entry_id) IN (SELECT entry_id FROM name_disputes);
  DELETE FROM entries WHERE bypass_index(entry_id) IN (SELECT entry_id FROM name_disputes);
END $$;

-- An index can lack a row, and the index entries of a lost row would conflict with its replacement.
CREATE FUNCTION rebuild_name_indexes() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  REINDEX TABLE entries;
  REINDEX TABLE entry_links;
END $$;

CREATE FUNCTION move_to_lost_and_found(entry entries) RETURNS void LANGUAGE plpgsql AS $$
DECLARE max_character_bytes CONSTANT int := 4;
BEGIN
  entry.parent_id := create_directories('/lost+found');
  IF entry.parent_id IS NULL THEN RAISE '/lost+found is a file; move it, and repeat the repair'; END IF;
  entry.name := left(concat_ws('-', entry.entry_id, nullif(entry.name, '')),
                     get_max_name_bytes() / max_character_bytes);
  DELETE FROM entries WHERE has_key(entry_id, entry.entry_id);
  INSERT INTO entries SELECT entry.*;
END $$;

CREATE FUNCTION repair_names(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  merged entries[];
  entry entries;
  has_duplicates boolean := false;
BEGIN
  PERFORM lock_paths('{/}', is_exclusive => true);
  LOCK TABLE entries, entry_links, name_disputes;
  BEGIN
    PERFORM rebuild_name_indexes();
  EXCEPTION WHEN unique_violation THEN
    has_duplicates := true;
  END;
  -- These were deleted again after their dispute. The refresh restores the dispute unless the purge is queued.
  DELETE FROM name_disputes dispute
  WHERE (SELECT bool_and(is_deleted) FROM entry_links WHERE has_key(entry_id, dispute.entry_id));
  PERFORM refresh_name_disputes();
  merged := ARRAY(SELECT merged_entry FROM name_disputes dispute,
                                           merge_name_records(dispute.entry_id, is_purge_refused) merged_entry
                  WHERE merged_entry.entry_id IS NOT NULL ORDER BY dispute.entry_id);
  PERFORM delete_disputed_records();
  IF has_duplicates THEN PERFORM rebuild_name_indexes(); END IF;
  INSERT INTO entries SELECT * FROM unnest(merged) WHERE parent_id IS NOT NULL ORDER BY created_at_s DESC
  ON CONFLICT DO NOTHING;
  -- Entries without a row go first, because the others can be below them.
  FOR entry IN SELECT * FROM unnest(merged) listed
               ORDER BY (SELECT count(*) FROM entries WHERE entry_id = listed.entry_id), entry_id LOOP
    IF get_path(entry.entry_id) IS NULL THEN PERFORM move_to_lost_and_found(entry); END IF;
    IF entry.is_directory THEN PERFORM extend_ancestors(entry.entry_id); END IF;
  END LOOP;
  DELETE FROM name_disputes;
  PERFORM record_protected_ancestors(entry_id) FROM entries WHERE is_protected;
  -- A file that had no path has lost its jobs.
  PERFORM reconcile_files(ARRAY(SELECT file_id FROM files WHERE NOT is_archived UNION
                                SELECT file_id FROM stage_files WHERE file_id IS NOT NULL AND state = 'submitted'));
  RETURN to_jsonb(ARRAY(SELECT jsonb_build_object('entry_id', entry_id, 'path', get_path(entry_id))
                        FROM unnest(merged)));
END $$;
