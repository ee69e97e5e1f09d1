-- The backup nodes that count: those of the most recently modified inventory. It has one row. See backup.sql.
CREATE TABLE backup_inventory (
  inventory_version bigint NOT NULL,
  node_names text[] NOT NULL,
  former_node_names text[] NOT NULL DEFAULT '{}'  -- Dropped, but they count until one of node_names has a base backup.
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);

INSERT INTO backup_inventory VALUES (-1, '{}');
