-- See TapeInfo in tape_operations.h.
ALTER TABLE tapes ADD first_dead_position bigint, ADD repack_position bigint NOT NULL DEFAULT 0,
                  ADD prefix_delete_at_s float8;
UPDATE tapes SET first_dead_position = 0 WHERE dead_bytes > 0 AND NOT is_scratch;
