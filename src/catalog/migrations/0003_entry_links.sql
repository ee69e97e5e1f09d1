-- The second record of each name (R10); see entry_links.sql. It stays from the entry's delete until its purge.
CREATE TABLE entry_links (
  entry_id bigint NOT NULL,
  parent_id bigint NOT NULL,
  is_protected boolean NOT NULL,
  is_deleted boolean NOT NULL DEFAULT false,
  needs_rewrite boolean NOT NULL DEFAULT false,  -- See rewrite_moved_links.
  name text COLLATE "C" NOT NULL
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);

INSERT INTO entry_links (entry_id, parent_id, name, is_protected, is_deleted)
SELECT entry_id, parent_id, name, is_protected, false FROM entries
UNION ALL
SELECT unnest(coalesce(file_ids, ARRAY[directory_id])), 0, '', false, true FROM purge_queue WHERE after_name = '';

ALTER TABLE entry_links ADD PRIMARY KEY (entry_id);
CREATE INDEX ON entry_links (needs_rewrite) WHERE needs_rewrite;

-- The entries whose records the purge or the audit found to disagree. Each raises an alarm until repair_names runs.
CREATE TABLE name_disputes (
  entry_id bigint PRIMARY KEY,
  is_purge_refused boolean NOT NULL
) WITH (vacuum_truncate = off);

-- Its files were in disputed_files when it was queued.
ALTER TABLE purge_queue ADD is_deferred boolean NOT NULL DEFAULT false;

-- The maximum over a directory's rows bounds the relative paths of the directories below it; see path_limits.sql.
CREATE TABLE directory_extents (
  directory_id bigint NOT NULL,
  depth int NOT NULL,
  byte_count int NOT NULL
) WITH (vacuum_truncate = off);

WITH RECURSIVE directories AS (SELECT entry_id, parent_id, name FROM entries WHERE is_directory AND parent_id > 1),
walk (directory_id, depth, byte_count) AS (
  SELECT parent_id, 1, 1 + max(octet_length(name)) FROM directories GROUP BY parent_id
  UNION
  SELECT parent_id, depth + 1, byte_count + 1 + octet_length(name)
  FROM walk JOIN directories ON entry_id = directory_id)
INSERT INTO directory_extents SELECT directory_id, max(depth), max(byte_count) FROM walk GROUP BY directory_id;

CREATE INDEX ON directory_extents (directory_id);
