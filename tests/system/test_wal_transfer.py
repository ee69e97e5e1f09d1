"""The copy of WAL files from a catalog member whose PostgreSQL cannot start."""

from catalog_harness import MEMBERS
from harness import wait_until
from test_catalog_stalls import corrupt_control_file


def test_election_waits_while_the_only_copy_of_a_commit_is_in_a_truncated_segment(catalog):
    catalog.age_disks("old")
    primary, standby, other = catalog.get_roles()
    catalog.kill(other)
    catalog.insert_rows(1)
    (segment_name,), = catalog.query_catalog("SELECT pg_walfile_name(pg_current_wal_flush_lsn())")
    catalog.query_as_superuser("SELECT pg_switch_wal()")
    catalog.insert_rows(1)
    catalog.kill_all()
    catalog.replace_disk(primary, "old")
    corrupt_control_file(catalog, standby)
    segment_path = catalog.get_data_directory(standby) / "postgresql/pg_wal" / segment_name
    content = segment_path.read_bytes()
    segment_path.write_bytes(b"")
    catalog.start(*MEMBERS)
    expected_message = f"{standby} lacks the WAL file {segment_name}"
    wait_until(lambda: any(expected_message in catalog.read_log(name) for name in (primary, other)))
    catalog.check_no_primary()
    segment_path.write_bytes(content)
    catalog.check_recovery()
