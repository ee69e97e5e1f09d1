-- R7: the history of the catalog, against which each client's position is checked.

-- The first transaction of a primary's server. `end_lsns` maps each earlier timeline to the LSN at which this server's
-- history left it. Returns the operations that cannot write.
CREATE FUNCTION begin_term(request jsonb) RETURNS jsonb LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
  LOCK terms IN EXCLUSIVE MODE;  -- An earlier attempt may still be committing.
  UPDATE terms SET end_lsn = coalesce((request->'end_lsns'->>timeline::text)::pg_lsn, pg_current_wal_insert_lsn())
  WHERE end_lsn IS NULL;
  INSERT INTO terms VALUES (request->>'term_id', (request->>'timeline')::bigint, NULL, false);
  RETURN to_jsonb(ARRAY(SELECT regexp_replace(proname, '_batch$', '') FROM pg_proc
                        WHERE pronamespace = 'fta'::regnamespace AND provolatile <> 'v'));
END $$;

-- A position of version 0.1.0 has a transaction id and a heartbeat count instead of a term.
CREATE FUNCTION contains_position(node_name text, seen jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF seen->>'term_id' <> '' THEN
    RETURN (SELECT (seen->'lsn')::bigint <= coalesce(end_lsn, pg_current_wal_insert_lsn()) - '0/0'
            FROM terms WHERE term_id = seen->>'term_id') IS TRUE;
  END IF;
  RETURN ((seen->'transaction_id')::bigint >= pg_current_xact_id()::text::bigint
          OR (seen->'heartbeat_count')::bigint > coalesce(
            (SELECT (SELECT heartbeat_count FROM incarnations WHERE incarnation = nodes.incarnation)
             FROM nodes WHERE name = node_name), 0)) IS NOT TRUE;
END $$;

-- See OpenSession in protocol.h.
CREATE FUNCTION open_session(request jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE own_id text := (SELECT cluster_id FROM cluster);
BEGIN
  IF own_id <> request->>'cluster_id' THEN
    RETURN make_error('halted', format('the catalog belongs to cluster %s, not %s', own_id, request->>'cluster_id'));
  END IF;
  IF NOT contains_position(request->>'node_name', request->'position') THEN
    PERFORM halt_cluster(jsonb_build_object('reason', format(
      'the catalog is older than what node %s has seen (%s)', request->>'node_name', request->'position')));
  END IF;
  IF request @> '{"can_change_data": true}' AND check_halt() IS NULL THEN
    UPDATE terms SET can_change_data = true WHERE end_lsn IS NULL AND NOT can_change_data;
  END IF;
  RETURN coalesce(check_halt(), '{}');
END $$;

-- See GetDataChangeEnd in protocol.h.
CREATE FUNCTION get_data_change_end(request jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE SET enable_seqscan = on AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM terms WHERE end_lsn IS NULL AND NOT can_change_data) THEN RETURN '{}'; END IF;
  RETURN coalesce((SELECT jsonb_build_object('term_id', term_id, 'lsn', end_lsn - '0/0')
                   FROM terms WHERE can_change_data ORDER BY end_lsn DESC LIMIT 1), '{}');
END $$;
