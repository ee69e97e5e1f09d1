-- Generates call_operation(function_name, requests) from the functions of all other files, so this one is loaded last.
-- Dynamic SQL would be parsed and planned on every call.

-- The PL/pgSQL statements that set `response` for one request of the operation `name`.
CREATE FUNCTION format_request_call(name text) RETURNS text LANGUAGE sql STABLE
RETURN format(CASE WHEN name = ANY (list_outcome_operations())
                   THEN 'call_identity := make_call_identity(%1$L, requests->request_index);
                         response := coalesce(find_outcome(call_identity, %1$L),
                                              find_legacy_outcome(%1$L, requests->request_index),
                                              store_outcome(call_identity, %1$L, %1$I(requests->request_index)))::text;'
                   ELSE 'response := %1$I(requests->request_index)::text;' END, name);

-- The PL/pgSQL statements that run a batch of the operation `name`.
CREATE FUNCTION format_operation_call(name text) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN to_regproc(name || '_batch') IS NOT NULL THEN format('RETURN %I(requests)::text[];', name || '_batch')
            ELSE concat(CASE WHEN to_regproc('lock_for_' || name) IS NOT NULL
                             THEN format('IF request_count > 1 THEN PERFORM %I(requests); END IF;', 'lock_for_' || name)
                        END,
                        format('FOR request_index IN 0..request_count - 1 LOOP
                                  %s
                                  responses := responses || response;
                                END LOOP;
                                RETURN responses;', format_request_call(name))) END;

-- A binary search for function_name among the sorted `names`.
CREATE FUNCTION format_operation_search(names text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE middle_index int := cardinality(names) / 2;
BEGIN
  IF middle_index = 0 THEN
    RETURN format('IF function_name = %L THEN %s END IF;', names[1], format_operation_call(names[1]));
  END IF;
  RETURN format('IF function_name <= %L COLLATE "C" THEN %s ELSE %s END IF;', names[middle_index],
                format_operation_search(names[:middle_index]), format_operation_search(names[middle_index + 1:]));
END $$;

DO $generate$
BEGIN
  EXECUTE format($$
    CREATE FUNCTION call_operation(function_name text, requests jsonb) RETURNS text[] LANGUAGE plpgsql AS $body$
    DECLARE
      request_count int := jsonb_array_length(requests);
      call_identity jsonb;
      response text;
      responses text[] := '{}';
    BEGIN
      %s
      RAISE undefined_function USING MESSAGE = 'the catalog has no operation ' || function_name;
    END $body$ $$,
    format_operation_search(ARRAY(
      SELECT DISTINCT regexp_replace(proname, '_batch$', '') COLLATE "C" FROM pg_proc
      WHERE pronamespace = 'fta'::regnamespace AND proargnames[1] IN ('request', 'requests')
            AND pronargs - pronargdefaults = 1 AND prorettype = ANY ('{json, jsonb, json[], jsonb[]}'::regtype[])
      ORDER BY 1)));
END $generate$;
