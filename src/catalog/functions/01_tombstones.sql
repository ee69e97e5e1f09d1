-- The permanent record that a file id is purged or aborted (R10). It explains a replica that an old disk brings back
-- after its order to unlink was confirmed.

CREATE FUNCTION get_tombstone_block(id bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN id / 1024;
CREATE FUNCTION get_tombstone_bit(id bigint) RETURNS int LANGUAGE sql IMMUTABLE RETURN id % 1024;

-- Takes the last locks of its transaction, because neighboring ids share a row.
CREATE FUNCTION add_tombstones(file_ids bigint[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tombstones
  SELECT get_tombstone_block(id), bit_or(set_bit(0::bit(1024), get_tombstone_bit(id), 1)) FROM unnest(file_ids) id
  GROUP BY 1 ORDER BY 1
  ON CONFLICT (block_number) DO UPDATE SET id_bits = tombstones.id_bits | excluded.id_bits
  WHERE tombstones.block_number = excluded.block_number;
END $$;

CREATE FUNCTION has_tombstone(id bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE block bigint := get_tombstone_block(id);
BEGIN
  RETURN EXISTS (SELECT FROM tombstones
                 WHERE has_key(block_number, block) AND get_bit(id_bits, get_tombstone_bit(id)) = 1);
END $$;
