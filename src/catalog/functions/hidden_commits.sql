-- R10: a zeroed or stale page of pg_xact hides committed rows in all tables at once, so a second table is no defence.
-- The absence of a row from request_keys or issued_file_ids is evidence only while has_hidden_commits() is false.
-- Autovacuum freezes both tables early, which leaves only a few pages to check.

CREATE FUNCTION get_xact_page_size() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 32768;  -- In transactions.

-- Returns the time of the latest commit that pg_commit_ts records and an unfrozen page of pg_xact has lost, or null.
-- A zeroed or stale page lacks its last commit, so only that one is tested. The current page never leaves memory.
CREATE FUNCTION find_hidden_commit_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
DECLARE
  candidate_count CONSTANT int := 64;  -- The last commit is searched among this many ids at the page's end.
  first_page bigint := (SELECT last_value FROM first_unfrozen_xact_page);
  current_page bigint := txid_snapshot_xmax(txid_current_snapshot()) / get_xact_page_size();
BEGIN
  IF first_page >= current_page OR NOT current_setting('track_commit_timestamp')::boolean THEN RETURN NULL; END IF;
  RETURN (SELECT max(committed_at)
          FROM generate_series(first_page + 1, current_page) next_page,
               LATERAL (SELECT transaction_id, pg_xact_commit_timestamp(transaction_id) committed_at
                        FROM (SELECT (next_page * get_xact_page_size()
                                      - generate_series(1, candidate_count))::text::xid8::xid) ids (transaction_id)
                        ORDER BY committed_at DESC NULLS LAST LIMIT 1) last_commit
          WHERE is_commit_hidden(transaction_id));
END $$;

CREATE FUNCTION has_hidden_commits() RETURNS boolean LANGUAGE sql STABLE RETURN find_hidden_commit_time() IS NOT NULL;

-- Excludes the pages whose rows are frozen from the check. Vacuum removes a hidden row instead of freezing it, so a
-- damaged page stays included until its commits are older than retention_s.
CREATE FUNCTION skip_frozen_xact_pages(retention_s float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  first_page bigint := (SELECT txid_current() + age(pg_current_xact_id()::xid) - max(age(relfrozenxid)) FROM pg_class
                        WHERE oid IN ('request_keys'::regclass, 'issued_file_ids'::regclass)) / get_xact_page_size();
BEGIN
  IF first_page <= (SELECT last_value FROM first_unfrozen_xact_page) THEN RETURN; END IF;
  IF date_part('epoch', find_hidden_commit_time()) > get_time() - retention_s THEN RETURN; END IF;
  PERFORM setval('first_unfrozen_xact_page', first_page);
END $$;
