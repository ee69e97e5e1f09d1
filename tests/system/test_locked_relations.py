"""The files of a table that a crash has left locked lag behind its WAL, which is no damage."""

from catalog_harness import MEMBERS
from harness import wait_until
from page_damage import PAGE_BYTES
from test_catalog_verification import wait_until_independent
from test_damage_verdicts import crash_under_lock, freeze_locked_table, list_damaged_members, start_until_verdict


def test_table_that_was_truncated_and_extended_since_the_checkpoint_is_not_damaged(catalog):
    """Its new blocks are zeros in the file, and the file of the visibility map still has the bits of the old ones."""
    def is_truncated_by_vacuum():
        member.query("VACUUM public.locked")
        return member.query("SELECT pg_relation_size('public.locked')") == [(PAGE_BYTES,)]

    wait_until_independent(catalog)
    member = catalog.get_member()
    catalog.query_catalog("CREATE TABLE public.locked (id int) WITH (autovacuum_enabled = off)")
    insert_sql = "INSERT INTO public.locked SELECT generate_series(1, 1000)"
    catalog.query_catalog(insert_sql)
    freeze_locked_table(member)
    for name in catalog.get_roles()[1:]:
        catalog.write_checkpoints(name)
    catalog.query_catalog("DELETE FROM public.locked WHERE id > 1")
    wait_until(is_truncated_by_vacuum)
    catalog.query_catalog(insert_sql)
    crash_under_lock(catalog, "LOCK TABLE public.locked")
    assert start_until_verdict(catalog, MEMBERS[0]) == "verified this copy"
    catalog.check_recovery()
    assert list_damaged_members(catalog) == []
