-- The records that R10 requires before a replica or a tape is destroyed.

-- Only a notice with this flag is an order to unlink. Earlier, any notice for a replica without a row was one.
ALTER TABLE replica_notices ADD is_unlink_order boolean NOT NULL DEFAULT false;
UPDATE replica_notices notice SET is_unlink_order = true
WHERE NOT EXISTS (SELECT FROM replicas WHERE (file_id, replica_id) = (notice.file_id, notice.replica_id));

-- The ids of purged files and aborted uploads, kept forever: bit N, from the left, is the id block_number * 1024 + N.
CREATE TABLE tombstones (
  block_number bigint PRIMARY KEY,
  id_bits bit(1024) NOT NULL
) WITH (fillfactor = 90, vacuum_truncate = off);

-- Every id that was issued so far and is not in use. An import reserves all 2^36 ids of its incarnation, so its range
-- ends at its last remaining file.
INSERT INTO tombstones
SELECT block_number, (~0::bit(1024) << greatest(0, block_number * 1024 + 1023 - last_id)::int)
                     & ~coalesce(used.id_bits, 0::bit(1024))
FROM (SELECT incarnation << 36 first_id,
             CASE WHEN (max_file_id + 1) >> 36 = incarnation THEN max_file_id
                  ELSE (SELECT max(file_id) FROM files WHERE file_id BETWEEN incarnation << 36 AND max_file_id)
             END last_id
      FROM issued_file_ids) issued
CROSS JOIN generate_series(first_id / 1024, last_id / 1024) block_number
LEFT JOIN (SELECT id / 1024 block_number, bit_or(set_bit(0::bit(1024), (id % 1024)::int, 1)) id_bits
           FROM (SELECT file_id FROM files UNION ALL SELECT file_id FROM replicas
                 UNION ALL SELECT file_id FROM uploads WHERE NOT is_aborted) ids (id)
           GROUP BY 1) used USING (block_number);

-- See TapeInfo in tape_operations.h.
ALTER TABLE tapes ADD past_end_positions bigint[] NOT NULL DEFAULT '{}';

-- See SetDisputes in dispute_operations.h. These are not columns of `files` and `tapes`, because a write to a damaged
-- page would copy that page to the other members.
CREATE TABLE disputed_files (
  file_id bigint NOT NULL,
  source text NOT NULL,
  PRIMARY KEY (file_id, source)
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);

CREATE TABLE disputed_tapes (
  tape_id int NOT NULL,
  file_id bigint NOT NULL,  -- The disputed file that the tape holds or held, or 0 if the tape itself is disputed.
  source text NOT NULL,     -- Empty if the tape's row disagrees with its segments; see tape_agreement.sql.
  PRIMARY KEY (tape_id, file_id, source)
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
CREATE INDEX ON disputed_tapes (source) WHERE source = '';
