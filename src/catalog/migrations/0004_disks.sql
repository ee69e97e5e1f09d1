-- The disk of each library, buffer node and backup node (R8). See disk_operations.h.
CREATE TABLE disks (
  kind text NOT NULL,  -- library, buffer or backup
  name text NOT NULL,  -- Of the library or node.
  disk_id text,        -- Null until the first disk is registered.
  alarm text,
  alarm_at_s float8,   -- When a waiting process last repeated the alarm.
  PRIMARY KEY (kind, name)
) WITH (fillfactor = 50, vacuum_truncate = off, toast.vacuum_truncate = off);
