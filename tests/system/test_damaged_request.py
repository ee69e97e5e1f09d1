"""A request that reads a damaged catalog page fails alone and at once."""

import concurrent.futures
import contextlib

import pytest

# What PostgreSQL sends for a wrong checksum. It can rebuild some pages, and then sends only the warning. The pause
# makes concurrent requests share batches.
INJECT_DAMAGE = """
ALTER FUNCTION fta.execute_batch RENAME TO execute_intact_batch;
CREATE FUNCTION fta.execute_batch(name text, requests jsonb, flag boolean) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF name = 'look_up_entry' THEN PERFORM pg_sleep(0.02); END IF;
  IF requests::text ~ '"/(damaged|rebuilt)"' THEN RAISE WARNING data_corrupted USING MESSAGE = 'injected'; END IF;
  IF requests::text ~ '"/damaged"' THEN RAISE SQLSTATE '{}' USING MESSAGE = 'injected'; END IF;
  RETURN fta.execute_intact_batch(name, requests, flag);
END $$"""


@pytest.mark.settings(catalog_members=1)
@pytest.mark.parametrize("sql_state", ["XX001", "FTA10"])
def test_damaged_row_fails_only_its_own_request(cluster, sql_state):
    expected_statuses = {"/intact": 200, "/rebuilt": 200, "/damaged": 503}
    for path in expected_statuses:
        cluster.write_file(path, b"content")
    with contextlib.closing(cluster.connect_to_catalog()) as connection:
        connection.cursor().execute(INJECT_DAMAGE.format(sql_state))

    def get_status(path):
        return cluster.request("HEAD", path, endpoint=cluster.endpoints[0], timeout=15).status_code

    with concurrent.futures.ThreadPoolExecutor(30) as executor:
        assert list(executor.map(get_status, 10 * list(expected_statuses))) == 10 * list(expected_statuses.values())
