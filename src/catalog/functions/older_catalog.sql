-- For `fta cluster clear-halt --accept-older-catalog`, which calls these outside execute_batch while no node runs. The
-- lost commits can have archived or repacked the catalog's files, whose bytes are then where only the tapes show.

-- Returns those of `stored`, an array of written_segment, that are copies of the catalog's files.
CREATE FUNCTION select_known_segments(stored jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE
SET search_path = fta, public AS $$
BEGIN
  RETURN to_jsonb(ARRAY(SELECT segment FROM jsonb_populate_recordset(NULL::written_segment, stored) segment
                                            JOIN files USING (file_id, size, adler32) ORDER BY position));
END $$;

-- Adds blank tapes like its newest one to `config`, a LibraryConfig, until it has tape_count. Creates the library if it
-- is missing. Returns a row with the library, pool and capacity of such a tape.
CREATE FUNCTION extend_library(config jsonb, default_capacity_bytes bigint, tape_count int) RETURNS tapes
LANGUAGE plpgsql SET search_path = fta, public AS $$
DECLARE
  library libraries;
  newest tapes;
BEGIN
  INSERT INTO libraries (name, failure_domain) VALUES (config->>'name', config->>'failure_domain')
  ON CONFLICT DO NOTHING;
  SELECT * INTO library FROM libraries WHERE name = config->>'name';
  SELECT * INTO newest FROM tapes WHERE library_id = library.library_id AND NOT is_removed ORDER BY name DESC LIMIT 1;
  IF NOT FOUND THEN
    INSERT INTO pools (name) VALUES (config->>'pool') ON CONFLICT DO NOTHING;
    SELECT library.library_id, pool_id, default_capacity_bytes
    INTO newest.library_id, newest.pool_id, newest.capacity_bytes FROM pools WHERE name = config->>'pool';
  END IF;
  PERFORM add_tapes(library, newest.pool_id, tape_count - count(*)::int, newest.capacity_bytes)
  FROM tapes WHERE library_id = library.library_id;
  RETURN newest;
END $$;

-- Tape names are consecutive, so the missing ones before tape_name are added too.
CREATE FUNCTION add_unrecorded_tape(config jsonb, default_capacity_bytes bigint, id int, tape_name text,
                                    byte_count bigint) RETURNS void
LANGUAGE plpgsql SET search_path = fta, public AS $$
DECLARE newest tapes := extend_library(config, default_capacity_bytes, substring(tape_name FROM '[0-9]+$')::int - 1);
BEGIN
  INSERT INTO tapes (tape_id, name, library_id, pool_id, capacity_bytes) OVERRIDING SYSTEM VALUE
  VALUES (id, tape_name, newest.library_id, newest.pool_id, greatest(newest.capacity_bytes, byte_count));
END $$;

-- Takes the segments of file_ids off tape `id`, on which they have been erased or overwritten.
CREATE FUNCTION detach_erased_segments(id int, file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE detached record;
BEGIN
  WITH updated AS (
    UPDATE segments SET tape_id = NULL, detached_tape_id = id, is_damaged = true
    WHERE tape_id = id AND file_id = ANY (file_ids) RETURNING file_id, position)
  SELECT array_agg(id) tape_ids, array_agg(position) positions, array_agg(size) sizes, coalesce(sum(size), 0) byte_count
  INTO detached FROM updated JOIN files USING (file_id);
  PERFORM record_dead_segments(detached.tape_ids, '{}', detached.positions, detached.sizes, get_time());
  UPDATE tapes SET detached_bytes = detached_bytes + detached.byte_count WHERE tape_id = id;
  DELETE FROM recall_jobs WHERE file_id = ANY (file_ids);
END $$;

-- Makes the records of tape `id` agree with its cartridge. See TapeContent in launcher/tape_acceptance.cc.
CREATE FUNCTION adopt_tape_content(id int, content jsonb) RETURNS void LANGUAGE plpgsql
SET search_path = fta, public AS $$
DECLARE
  -- swap_in_segments takes the segments for which a mount has jobs.
  mount mounts := jsonb_populate_record(NULL::mounts, jsonb_build_object('mount_id', -1, 'tape_id', id));
  pool int := (SELECT pool_id FROM tapes WHERE tape_id = id);
  adopted written_segment[] := ARRAY(SELECT jsonb_populate_recordset(NULL::written_segment, content->'adopted'));
  erased_ids bigint[] := to_text_array(content->'erased_file_ids')::bigint[];
  new_generation bigint := content->>'generation';
  doubted_copies record;
  total record;
BEGIN
  PERFORM detach_erased_segments(id, erased_ids);
  UPDATE tapes
  SET truncated_lengths = CASE WHEN generation = new_generation THEN truncated_lengths
                               ELSE array_fill((content->>'retained_length')::bigint,
                                               ARRAY[(content->>'truncation_count')::int]) END,
      generation = new_generation, past_end_positions = '{}', end_position = (content->>'end_position')::bigint,
      last_file_id = (content->>'last_file_id')::bigint, is_scratch = false, is_full = is_retired, is_repacking = false,
      repack_position = 0, prefix_delete_at_s = NULL, intact_length = NULL, has_salvageable_data = false,
      verify_position = 0
  WHERE tape_id = id;
  -- A copy outside the file's class counts as one of a cancelled migration, so it stays until the class's copies exist.
  UPDATE files SET copy_pool_ids = coalesce(copy_pool_ids, pool_ids) || pool FROM storage_classes class
  WHERE class.class_id = files.class_id AND file_id IN (SELECT file_id FROM unnest(adopted))
        AND pool <> ALL (coalesce(copy_pool_ids, pool_ids));
  -- The lost commits can have erased those, in a library that no acceptance visits. So they are read back first.
  WITH doubted AS (
    UPDATE segments SET is_read_back = NULL FROM migrating_files file
    WHERE segments.file_id = file.file_id AND file.file_id IN (SELECT file_id FROM unnest(adopted))
          AND pool <> ALL (final_pool_ids) AND copy_pool_ids[copy_number] = ANY (final_pool_ids)
    RETURNING segments.file_id, tape_id)
  SELECT array_agg(file_id) file_ids, array_agg(tape_id) tape_ids INTO doubted_copies FROM doubted;
  PERFORM request_read_backs(doubted_copies.file_ids, doubted_copies.tape_ids);
  adopted := ARRAY(
    SELECT jsonb_populate_record(segment, jsonb_build_object('copy_number',
                                                             array_position(coalesce(copy_pool_ids, pool_ids), pool)))
    FROM unnest(adopted) segment JOIN file_conditions USING (file_id));
  INSERT INTO archive_jobs (file_id, copy_number, pool_id, size, dataset_id, created_at_s, is_repack, mount_id)
  SELECT DISTINCT ON (file_id, copy_number) file_id, copy_number, pool, size, dataset_id, get_time(), is_archived,
         mount.mount_id
  FROM unnest(adopted) JOIN files USING (file_id, size)
  ON CONFLICT (file_id, copy_number) DO UPDATE SET mount_id = excluded.mount_id, retry_at_s = NULL;
  SELECT count(*) file_count, coalesce(sum(size), 0) byte_count, max(size) max_size
  INTO total FROM unnest(swap_in_segments(mount, adopted, true));
  UPDATE tapes SET live_file_count = live_file_count + total.file_count, live_bytes = live_bytes + total.byte_count,
                   max_file_bytes = greatest(max_file_bytes, total.max_size),
                   (dead_bytes, first_dead_position, oldest_delete_at_s) = (
                     SELECT gap_bytes, CASE WHEN gap_bytes > 0 THEN 0 END,
                            CASE WHEN gap_bytes > 0 THEN coalesce(oldest_delete_at_s, get_time()) END
                     FROM count_gap_bytes(id, end_position) gap_bytes)
  WHERE tape_id = id;
  PERFORM reconcile_files(erased_ids), start_sweep(id);
END $$;

-- Records `lost`, a row of revocations, unless the catalog has a later revocation of the same name.
CREATE FUNCTION restore_revocation(lost jsonb) RETURNS void LANGUAGE plpgsql SET search_path = fta, public AS $$
DECLARE revocation revocations := jsonb_populate_record(NULL::revocations, lost);
BEGIN
  UPDATE cluster SET revocations_version = greatest(revocations_version, revocation.version) + 1;
  DELETE FROM revocations WHERE kind = revocation.kind AND name = revocation.name AND version < revocation.version;
  INSERT INTO revocations SELECT revocation.* ON CONFLICT DO NOTHING;
END $$;
