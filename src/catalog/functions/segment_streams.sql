-- A streaming mount, a read mount with is_repack, sends its segments to the write mounts of its pool, so that a repack
-- needs no buffer space. The recall job stays until the new copy is recorded.

-- One row for each copy of the file that a mount can stream. The file's recall job can be on the tape of another copy.
CREATE FUNCTION select_streaming_mounts(id bigint) RETURNS TABLE (mount_id bigint, node_id int, copy_number smallint)
LANGUAGE plpgsql STABLE AS $$
DECLARE job_tape_id int := (SELECT tape_id FROM recall_jobs WHERE file_id = id);
BEGIN
  RETURN QUERY
  SELECT mount.mount_id, mount.node_id, copy.copy_number
  FROM tape_copies copy, LATERAL (SELECT * FROM mounts WHERE tape_id = copy.tape_id OFFSET 0) mount
  WHERE has_key(copy.file_id, id) AND copy.is_repacking AND job_tape_id IS NOT NULL
        AND (copy.is_healthy OR bypass_index(copy.tape_id) = job_tape_id) AND mount.kind = 'read' AND mount.is_repack;
END $$;

-- See StreamSource in tape_operations.h. Null if no mount streams that copy of the file.
CREATE FUNCTION describe_stream_source(id bigint, copy smallint) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('mount_id', mount_id, 'node_id', node_id,
                                    'url', (SELECT url FROM nodes WHERE node_id = source.node_id))
          FROM select_streaming_mounts(id) source WHERE copy_number = copy);
END $$;

-- See OfferSegment in tape_operations.h.
CREATE FUNCTION offer_segment(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  mount mounts := lock_mount(request);
  id bigint := request->>'file_id';
  copy smallint;
BEGIN
  IF mount.mount_id IS NULL THEN RETURN make_fenced_error('mount'); END IF;
  PERFORM lock_files(ARRAY[id]);
  copy := (SELECT copy_number FROM select_streaming_mounts(id) WHERE mount_id = mount.mount_id);
  IF copy IS NULL THEN RETURN 'false'; END IF;
  PERFORM queue_archive_jobs(ARRAY[id], copy);
  UPDATE archive_jobs SET retry_at_s = NULL WHERE file_id = id AND copy_number = copy AND retry_at_s IS NOT NULL;
  RETURN to_jsonb(EXISTS (SELECT FROM archive_jobs WHERE file_id = id AND copy_number = copy));
END $$;
