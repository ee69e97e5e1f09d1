-- Key conditions for every lookup that leads to bytes or to destruction (R10). PostgreSQL does not compare a row with
-- the index entry that led to it, so after a lost or stale page `column = key` returns whichever row has reused the
-- slot. The planner inlines these functions: the first condition selects the index, and the second, which no index can
-- serve, drops such a row. The second argument must be a variable or a column, because a subquery prevents inlining.
-- An index-only scan reads no row, so a query must also use a column outside the index.

CREATE FUNCTION has_key(key_column anyelement, key anyelement) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT key_column = key AND coalesce(key_column = key, false)
$$;

-- `keys` has no null element. The check is a binary search if it is sorted, and a linear search otherwise.
CREATE FUNCTION has_any_key(key_column anyelement, keys anyarray) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT key_column = ANY (keys)
         AND coalesce(keys[width_bucket(key_column, keys)] = key_column OR key_column = ANY (keys), false)
$$;

-- A planner hint that returns `value`. It is inlined as `value + 0`, which no index on the plain column can serve. The
-- query then uses the index of its other condition, or an index that a migration has built on that expression.
-- Plans are cached while tables are empty and all indexes look alike: without the hint,
-- `file_id = id AND node_id = node` could read all of a node's replicas to find one.
CREATE FUNCTION bypass_index(value anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS $$
  SELECT value + 0
$$;
