-- R7: one row for each time that a primary's catalog server began to serve. Rows are never removed, because a node can
-- be down for any time.
CREATE TABLE terms (
  term_id text PRIMARY KEY,  -- Random, so a restored catalog never repeats one.
  timeline bigint NOT NULL,
  end_lsn pg_lsn             -- Where this catalog's history left the term. Null for the current term.
);
