"""`fta cluster force-promotion NAME` applies to exactly the majorities that include NAME."""

import time

from catalog_harness import stop_wal_sender
from harness import wait_until
from test_member_wal_loss import ELECTION_S


def force_promotion(catalog, name):
    wait_until(lambda: catalog.run_fta("cluster", "force-promotion", name, check=False).returncode == 0,
               description="the supervisor's start")


def test_forced_election_waits_for_the_position_of_the_named_member(catalog):
    named, emptied, stale = catalog.get_roles()
    stop_wal_sender(catalog, stale)
    catalog.insert_rows(5)
    catalog.pause(emptied)
    catalog.kill(named, emptied)
    catalog.replace_disk(emptied, "empty")
    catalog.start(emptied)
    # The supervisor cannot write this file, so PostgreSQL does not start.
    configuration_path = catalog.get_data_directory(named) / "postgresql/pg_hba.conf"
    configuration_path.unlink()
    configuration_path.mkdir()
    catalog.start(named)
    force_promotion(catalog, named)
    time.sleep(2 * ELECTION_S)
    configuration_path.rmdir()
    catalog.check_recovery()


def test_forced_election_includes_a_member_that_starts_later(catalog):
    named, later, _ = catalog.get_roles()
    catalog.kill_all()
    catalog.start(named)
    force_promotion(catalog, named)
    catalog.start(later)
    catalog.check_rows()
