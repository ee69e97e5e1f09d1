-- R5 for a batch whose requests come from different processes.

-- Like lock_incarnation for each request: returns their node ids in order, with null for a revoked incarnation.
CREATE FUNCTION lock_incarnations(requests jsonb) RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE incarnations bigint[];
BEGIN
  IF jsonb_array_length(requests) = 1 THEN RETURN ARRAY[lock_incarnation(requests->0)]; END IF;  -- A smaller plan.
  incarnations := ARRAY(SELECT (jsonb_array_elements(requests)->>'incarnation')::bigint);
  RETURN (SELECT ARRAY(SELECT node_ids[array_position(locked_incarnations, id)] FROM unnest(incarnations) id)
          FROM (SELECT array_agg(incarnation) locked_incarnations, array_agg(node_id) node_ids
                FROM (SELECT incarnation, node_id FROM nodes WHERE incarnation = ANY (incarnations) AND NOT is_removed
                      ORDER BY incarnation FOR SHARE) node) locked);
END $$;
