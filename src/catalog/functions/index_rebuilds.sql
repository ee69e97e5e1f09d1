-- Ids only increase, and PostgreSQL reuses a B-tree page only once it is empty. So the indexes of the tables whose rows
-- are long-lived grow with the number of files ever written, unless they are rebuilt.

-- compact_bytes estimates the size after a rebuild: pages of tuple headers, aligned keys and line pointers, 90% full.
-- Like the planner, it scales the last row count by the table's growth since. It is null without statistics.
CREATE VIEW index_sizes AS
SELECT indexrelid::regclass index_name, indisvalid is_valid, pg_relation_size(indexrelid) actual_bytes,
       CASE WHEN indpred IS NULL THEN
         reltuples / nullif(relpages, 0) * pg_relation_size(indrelid) / current_setting('block_size')::int / 0.9
         * (SELECT 12 + ceil(sum(avg_width) / 8.0) * 8 FROM pg_attribute, pg_stats
            WHERE attrelid = indrelid AND attnum = ANY (indkey)
                  AND (schemaname, tablename, pg_stats.attname) = ('public', relname, pg_attribute.attname))
       END compact_bytes
FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
WHERE indrelid = ANY ('{entries, entry_links, files, replicas, segments}'::regclass[]);

-- An interrupted rebuild leaves an invalid index, which every write still updates. A purge is about to change the
-- sizes, so a rebuild waits for it. Half-full pages are normal after splits, which gives 1.8 times the compact size.
CREATE FUNCTION get_index_statement(request jsonb) RETURNS jsonb LANGUAGE plpgsql
SET enable_seqscan = on SET enable_hashjoin = on AS $$
DECLARE min_excess_bytes CONSTANT int := 65536;
BEGIN
  IF NOT lock_term(request) THEN RETURN make_fenced_error('term'); END IF;
  RETURN jsonb_build_object('sql', (
    SELECT format(CASE WHEN is_valid THEN 'REINDEX INDEX CONCURRENTLY %s'
                       ELSE 'DROP INDEX CONCURRENTLY IF EXISTS %s' END,
                  index_name)
    FROM index_sizes
    WHERE NOT EXISTS (SELECT FROM pg_stat_progress_create_index)
          AND (NOT is_valid OR actual_bytes > 2 * compact_bytes + min_excess_bytes
                               AND NOT EXISTS (SELECT FROM purge_queue))
    ORDER BY is_valid, actual_bytes - compact_bytes DESC LIMIT 1));
END $$;
