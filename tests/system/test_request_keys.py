"""The second record of each outcome in a running cluster. tests/catalog/test_hidden_outcomes.py applies the damage."""

from harness import wait_until
from page_damage import advance_xact_pages, load_member

PAGE_COUNT = 4  # Exceeds the autovacuum_freeze_max_age of request_keys and issued_file_ids.


def test_autovacuum_bounds_the_pages_of_pg_xact_that_a_delete_checks(cluster):
    cluster.write_file("/file", b"content")
    primary = load_member(cluster.directory, cluster.wait_for_leader("catalog"))
    advance_xact_pages(primary, primary, PAGE_COUNT)
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM public.first_unfrozen_xact_page WHERE last_value > 0"))
    assert cluster.delete("/file").status_code == 204
