"""A registration that a dead process has left in a backend does not fence the node's next process."""

import json

RECORD_REQUESTS_SQL = """
    CREATE TABLE public.registrations (request jsonb);
    ALTER FUNCTION fta.register_node RENAME TO register_recorded_node;
    CREATE FUNCTION fta.register_node(request jsonb) RETURNS jsonb LANGUAGE sql AS $$
      INSERT INTO public.registrations VALUES (request);
      SELECT fta.register_recorded_node(request) $$"""


def test_late_registration_of_an_earlier_process_changes_nothing(cluster):
    """That process has sent the requests of its successor, with its own process_token."""
    def get_incarnation():
        return cluster.query_catalog("SELECT incarnation FROM nodes WHERE name = 'buffer-0'")[0][0]

    def register_node(request):
        return cluster.query_catalog("SELECT fta.register_recorded_node(%s)", json.dumps(request))[0][0]

    cluster.query_catalog(RECORD_REQUESTS_SQL)
    cluster.kill("buffer-0")
    cluster.up()
    incarnation = get_incarnation()
    rows = cluster.query_catalog("SELECT request FROM public.registrations WHERE request->>'name' = 'buffer-0'")
    assert rows
    for request, in rows:
        register_node(request | {"process_token": "earlier"})
        assert register_node(request)["incarnation"] == incarnation  # A late attempt of the running process.
        assert get_incarnation() == incarnation
