-- The catalog cannot recall an erase that it has permitted, so it records the permit until the drive can no longer use
-- it. Only the drive's confirmation or a release of the cartridge's lock shows that. The node's lease expiry, removal
-- or new registration does not, because the former process may only be paused.

-- Precondition: the mount and its tape are locked, and the tape is enabled.
CREATE FUNCTION grant_erase_permit(mount mounts) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO erase_permits (tape_id, mount_id, node_id) VALUES (mount.tape_id, mount.mount_id, mount.node_id)
  ON CONFLICT DO NOTHING;
END $$;

-- The permit of a disabled tape stays, for the answer to `tape disable` and its repeats.
CREATE FUNCTION finish_erase(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE id bigint := request->>'mount_id';
BEGIN
  DELETE FROM erase_permits
  WHERE mount_id = id AND NOT (SELECT is_disabled FROM tapes WHERE tape_id = erase_permits.tape_id);
  UPDATE erase_permits SET has_ended = true WHERE mount_id = id;
  RETURN '{}';
END $$;

CREATE FUNCTION list_erase_permits(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE tape_ids int[] := ARRAY(SELECT tape_id FROM tapes WHERE name = ANY (to_text_array(request->'names')));
BEGIN
  RETURN to_jsonb(ARRAY(
    SELECT (SELECT jsonb_build_object('tape', (SELECT name FROM tapes WHERE tape_id = permit.tape_id), 'node', name,
                                      'mount_id', mount_id, 'has_ended', has_ended)
            FROM nodes WHERE node_id = permit.node_id)
    FROM erase_permits permit WHERE tape_id = ANY (tape_ids) ORDER BY tape_id));
END $$;
