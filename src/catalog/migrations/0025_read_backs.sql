-- See read_backs.sql. False while a read-back is requested, true once it has found the segment intact, otherwise null.
ALTER TABLE segments ADD is_read_back boolean;
CREATE INDEX ON segments ((tape_id + 0), position) WHERE NOT is_read_back;
-- True once the read-backs that let this lost segment be detached have been requested, otherwise null.
ALTER TABLE segments ADD has_requested_read_backs boolean;

-- The migration that has no space for the file's new copies. class_deltas counts these files under the kind `waiting`.
ALTER TABLE files ADD waiting_migration_id int;
