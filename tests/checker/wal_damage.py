"""Damage to confirmed WAL under a running supervisor, while only one other member has that WAL."""

import contextlib
import os
import pathlib
import random
import signal
import time

import psycopg2

from injector import Injector
from member_damage import open_member
from page_damage import PAGE_BYTES, Page

RESIGNATION_AND_ELECTION_S = 10


def zero_wal_page(injector: Injector, generator: random.Random) -> int | None:
    """The primary restarts and replays up to the page. It must not elect with the standby that has no later WAL."""
    members = injector.cluster.list_nodes("catalog")
    with injector.reserve_nodes(members), contextlib.ExitStack() as stack:
        name = injector.choose_node(generator, "catalog", 1)
        stale, *holders = generator.sample([member for member in members if member != name], len(members) - 1)
        primary = open_member(injector.cluster, name)
        try:
            (sender_pid,), = primary.query(
                "SELECT active_pid FROM pg_replication_slots WHERE active AND slot_name = %s", stale.replace("-", "_"))
            sender = os.pidfd_open(sender_pid)
            stack.callback(resume_and_close, sender)
            signal.pidfd_send_signal(sender, signal.SIGSTOP)
            time.sleep(generator.uniform(0.5, 1))
            (segment_name, offset), = primary.query("SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())")
        except (psycopg2.Error, OSError, ValueError) as error:  # A partition or a failover.
            injector.client.recorder.append("damage_postponed", reason=str(error))
            return None
        time.sleep(generator.uniform(0.1, 0.5))
        fault_id = injector.record_fault("zeroed_wal_catalog", [name, *holders], segment=segment_name, offset=offset)
        with injector.kill_nodes(holders):
            with injector.pause_nodes([name]):
                if pathlib.Path(f"/proc/{sender_pid}").exists():  # The primary has not resigned yet.
                    Page(primary.postgresql_directory / "pg_wal" / segment_name, offset // PAGE_BYTES).fill_with_zeros()
                    if generator.random() < 0.7:  # A crash leaves no time for a checkpoint after the page.
                        signal.pidfd_send_signal(sender, signal.SIGKILL)
                else:
                    injector.client.recorder.append("not_reached", fault_id=fault_id)
            time.sleep(RESIGNATION_AND_ELECTION_S)
    return fault_id


def resume_and_close(process_descriptor: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process_descriptor, signal.SIGCONT)
    os.close(process_descriptor)
