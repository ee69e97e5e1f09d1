"""A member's disk loses confirmed WAL while its supervisor runs."""

import contextlib
import os
import re
import shutil
import signal
import threading
import time

import psycopg2
import pytest

from catalog_harness import signal_processes, stop_wal_sender
from harness import FaultPoint, wait_until

PAGE_BYTES = 8192
SERVER_OPEN_MESSAGE = "ready to accept read-only connections"
ELECTION_S = 3  # Longer than an election among the running members takes.


def commit_on_new_page(catalog, primary):
    """Returns the segment name and the offset of a WAL page that begins after this call and precedes a commit."""
    catalog.query_catalog("SELECT pg_logical_emit_message(true, '', repeat('x', %s))", PAGE_BYTES, name=primary)
    (segment_name, offset), = catalog.query_catalog(
        "SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())", name=primary)
    catalog.insert_rows(5, primary)
    return segment_name, offset - offset % PAGE_BYTES


def zero_wal(catalog, name, segment_name, offset, byte_count=None):
    with open(catalog.get_data_directory(name) / "postgresql/pg_wal" / segment_name, "r+b") as segment:
        remaining_bytes = segment.seek(0, os.SEEK_END) - offset
        os.pwrite(segment.fileno(), bytes(byte_count or remaining_bytes), offset)


def count_server_starts(catalog, name):
    return catalog.read_log(name).count(SERVER_OPEN_MESSAGE)


def count_replayed_starts(catalog, name):
    """Also counts a server that never opens, because it had written a page after the WAL that it has lost."""
    pattern = f"entering standby mode.*?({SERVER_OPEN_MESSAGE}|waiting for WAL)"
    return len(re.findall(pattern, catalog.read_log(name), re.DOTALL))


def check_election_waits_for_holder(catalog, damaged, start_count, holder):
    # The page guard can keep the server from opening on an old disk.
    wait_until(lambda: count_replayed_starts(catalog, damaged) > start_count
               or "its WAL ends at" in catalog.read_log(damaged), description="the position of the restarted server")
    time.sleep(ELECTION_S)
    catalog.start(holder)
    catalog.check_recovery()


@pytest.mark.parametrize("damage", ["zeroed_page", "old_disk"])
def test_resigned_primary_that_has_lost_wal_does_not_elect_with_a_stale_standby(catalog, damage):
    primary, holder, stale = catalog.get_roles()
    data_directory = catalog.get_data_directory(primary) / "postgresql"
    if damage == "old_disk":
        catalog.copy_disk(primary)
        catalog.make_primary(primary)
        catalog.wait_until_redundant()
    start_count = count_replayed_starts(catalog, primary)
    stop_wal_sender(catalog, stale)
    page = commit_on_new_page(catalog, primary)
    commit_on_new_page(catalog, primary)
    if damage == "zeroed_page":
        zero_wal(catalog, primary, *page, PAGE_BYTES)
    else:
        old_directory = catalog.directory / f"{primary}.copy/postgresql"
        for path in [old_directory, *old_directory.rglob("*")]:
            shutil.chown(path, data_directory.owner())
        data_directory.rename(data_directory.with_name("hidden"))
        old_directory.rename(data_directory)
    catalog.kill(holder)
    check_election_waits_for_holder(catalog, primary, start_count, holder)


def test_standby_whose_server_crashes_and_loses_its_last_wal_does_not_elect_with_a_stale_standby(catalog):
    """Its supervisor has never seen the lost WAL, and the files show no gap."""
    primary, damaged, stale = catalog.get_roles()
    start_count = count_replayed_starts(catalog, damaged)
    stop_wal_sender(catalog, stale)
    signal_processes(catalog, [damaged], "run-catalog-member", signal.SIGSTOP)
    page = commit_on_new_page(catalog, primary)
    catalog.pause(damaged)
    catalog.kill(primary)
    for title in ("postgres: ", "postgres -D"):
        signal_processes(catalog, [damaged], title, signal.SIGKILL)
    zero_wal(catalog, damaged, *page)
    catalog.resume(damaged)
    check_election_waits_for_holder(catalog, damaged, start_count, primary)


def has_waiting_insert(member):
    with contextlib.suppress(psycopg2.OperationalError):  # A primary without confirmations resigns.
        return member.query("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ^@ 'INSERT'")


def test_standby_confirms_no_commit_between_its_last_position_and_its_kill(catalog):
    """The disk then loses that commit, which neither the supervisor's query nor the files would show."""
    primary, damaged, stale = catalog.get_roles()
    start_count = count_replayed_starts(catalog, damaged)
    with FaultPoint("member.before_server_kill", "pause", [catalog.get_node(damaged)]) as point:
        point.paths[damaged].parent.chmod(0o777)
        signal_processes(catalog, [damaged], "postgres -D", signal.SIGTERM)  # It streams until it is restarted.
        point.wait_until_reached()
        stop_wal_sender(catalog, stale)
        member = catalog.get_member(primary)
        member.query("SELECT pg_logical_emit_message(true, '', repeat('x', %s))", PAGE_BYTES)
        (segment_name, offset), = member.query("SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())")
        writer = threading.Thread(target=catalog.try_insert, args=[primary])
        writer.start()
        wait_until(lambda: not writer.is_alive() or has_waiting_insert(member), description="the insert's commit")
        writer.join(ELECTION_S)
        catalog.kill(primary)
        writer.join()
        zero_wal(catalog, damaged, segment_name, offset - offset % PAGE_BYTES)
    check_election_waits_for_holder(catalog, damaged, start_count, primary)


@pytest.mark.parametrize("cause", ["promotion", "reconnection"])
def test_damaged_wal_page_that_is_streamed_again_loses_no_commit(catalog, cause):
    """A stream begins at the start of a segment, and overwrites what the standby has of it."""
    primary, *standbys = catalog.get_roles()
    page = commit_on_new_page(catalog, primary)
    commit_on_new_page(catalog, primary)
    for name in standbys:
        catalog.wait_for_replay(name)
    if cause == "promotion":
        zero_wal(catalog, standbys[0], *page, PAGE_BYTES)
        catalog.run_fta("cluster", "switchover", standbys[0], check=False)
    else:
        zero_wal(catalog, primary, *page, PAGE_BYTES)
        signal_processes(catalog, standbys, "walreceiver", signal.SIGTERM)
    catalog.check_recovery()
    catalog.kill_all()
    catalog.start(primary, *standbys)
    catalog.check_recovery()
