"""Runs a cluster of catalog members only, and reaches into its processes."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time

import psycopg2
import pytest

import harness
import page_damage
from harness import wait_until

MEMBERS = ["catalog-0", "catalog-1", "catalog-2"]
OBSERVATION_S = 10  # Twice the longest timeout of the election.


class Catalog(harness.Cluster):
    """A cluster of catalog members only, with a table in which every acknowledged row must survive."""

    def __init__(self, directory):
        super().__init__(directory)
        self.acknowledged_ids = set()
        self.next_ids = itertools.count()

    def wait_until_redundant(self):
        def is_redundant():
            details = sorted(node["detail"] for node in self.get_nodes("catalog", True))
            return details == ["primary"] + ["standby"] * (len(details) - 1)
        wait_until(is_redundant, 120, "one primary and caught-up standbys")

    def get_roles(self):
        """Returns the name of the primary, and then those of the standbys."""
        primary = self.wait_for_leader("catalog")
        return primary, *(name for name in self.get_node_names("catalog") if name != primary)

    def make_primary(self, name):
        self.wait_until_redundant()
        self.run_fta("cluster", "switchover", name)
        assert self.wait_for_leader("catalog") == name

    def get_timeline(self):
        return int(self.query_catalog("SELECT pg_walfile_name(pg_current_wal_lsn())")[0][0][:8], 16)

    def query_as_superuser(self, sql, name=None):
        password = json.loads((self.directory / "secrets/secrets.json").read_text())["superuser_password"]
        with contextlib.closing(self.connect_to_catalog(name, user="postgres", password=password)) as connection:
            connection.cursor().execute(sql)

    def get_member(self, name=None):
        return page_damage.load_member(self.directory, name or self.wait_for_leader("catalog"))

    def wait_for_replay(self, standby):
        page_damage.wait_for_replay(self.get_member(), self.get_member(standby))

    def write_checkpoints(self, name):
        page_damage.write_checkpoint(self.get_member(), self.get_member(name))

    def try_insert(self, name=None):
        row_id = next(self.next_ids)
        with contextlib.suppress(psycopg2.Error), contextlib.closing(self.connect_to_catalog(name)) as connection:
            connection.cursor().execute("INSERT INTO public.probe VALUES (%s)", [row_id])
            if not connection.notices:  # A warning means that the commit was not replicated.
                self.acknowledged_ids.add(row_id)
                return True
        return False

    def insert_rows(self, count, name=None):
        for _ in range(count):
            wait_until(lambda: self.try_insert(name), description="a commit")

    def read_ids(self, name=None):
        return {row[0] for row in self.query_catalog("SELECT id FROM public.probe", name=name)}

    def check_rows(self, may_demote=False):
        """`may_demote` waits for a primary: one that was paused beyond its key's lifetime can commit and demote."""
        def read_from_primary():
            with contextlib.suppress(psycopg2.OperationalError):
                return [self.read_ids()]
        self.insert_rows(1)
        expected_ids = set(self.acknowledged_ids)
        # libpq gives up its search at a former primary that is just restarting, so the member is named.
        actual_ids = (wait_until(read_from_primary, description="a primary")[0] if may_demote
                      else self.read_ids(self.wait_for_leader("catalog")))
        assert expected_ids - actual_ids == set()

    def check_recovery(self, may_demote=False):
        def has_all_rows(name):
            with contextlib.suppress(psycopg2.OperationalError, psycopg2.errors.UndefinedTable):  # It still replays.
                return self.acknowledged_ids <= self.read_ids(name)
        self.check_rows(may_demote)
        for name in self.get_node_names("catalog"):
            wait_until(lambda: has_all_rows(name), 120, f"all rows on {name}")
        self.wait_until_redundant()

    def check_no_primary(self):
        deadline_s = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline_s:
            with pytest.raises(psycopg2.OperationalError):
                self.connect_to_catalog()
            time.sleep(0.05)

    def kill_all(self):
        self.pause(*self.get_node_names("catalog"))
        self.kill(*self.get_node_names("catalog"))

    def copy_disk(self, name):
        """Takes the equivalent of a disk snapshot."""
        self.pause(name)
        shutil.copytree(self.get_data_directory(name), self.directory / f"{name}.copy", symlinks=True)
        self.resume(name)

    def replace_disk(self, name, state):
        shutil.rmtree(self.get_data_directory(name))
        if state == "old":
            shutil.copytree(self.directory / f"{name}.copy", self.get_data_directory(name), symlinks=True)

    def age_disks(self, state):
        """Prepares replace_disk for every member, and then writes rows that the copies lack."""
        for name in MEMBERS if state == "old" else []:
            self.copy_disk(name)
        self.wait_until_redundant()
        self.insert_rows(200)

    @contextlib.contextmanager
    def write_continuously(self):
        is_done = threading.Event()

        def write_rows():
            while not is_done.is_set():
                if not self.try_insert():
                    time.sleep(0.05)
        threads = [threading.Thread(target=write_rows, daemon=True) for _ in range(3)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_done.set()
        for thread in threads:
            thread.join()


def start_catalog(directory, **settings):
    catalog = Catalog(directory)
    catalog.up("--catalog-only", **harness.DEFAULT_SETTINGS, catalog_max_wal_bytes="64MiB", log_level="debug",
               **settings)
    catalog.wait_until_redundant()
    catalog.query_catalog("CREATE TABLE public.probe (id int PRIMARY KEY)")
    catalog.insert_rows(5)
    return catalog


def list_pids(cluster, name, title):
    """Returns the descendants of node `name` whose command line contains `title`, except for the copies that a process
    has just forked: a new backend has the postmaster's command line until it sets its own."""
    listing = subprocess.check_output(["ps", "-ewwo", "pid,ppid,args"], text=True)
    rows = [line.split(None, 2) for line in listing.splitlines()]
    pids = {str(cluster.get_node(name)["pid"])}
    for _ in range(3):
        pids |= {pid for pid, parent_pid, _ in rows if parent_pid in pids}
    parent_pids = {pid: parent_pid for pid, parent_pid, command in rows if pid in pids and title in command}
    return [int(pid) for pid, parent_pid in parent_pids.items() if parent_pid not in parent_pids]


def signal_processes(catalog, names, title, signal_number):
    pids = [pid for name in names for pid in wait_until(lambda: list_pids(catalog, name, title), description=title)]
    for pid in pids:
        os.kill(pid, signal_number)
    return pids


def stop_wal_sender(catalog, standby):
    """`standby` remains caught up, but receives no more WAL."""
    (pid,), = catalog.query_catalog("SELECT active_pid FROM pg_replication_slots WHERE slot_name = %s",
                                    standby.replace("-", "_"))
    os.kill(pid, signal.SIGSTOP)


def fork_primary(catalog, sql="INSERT INTO public.probe VALUES (-1)"):
    """Kills the primary after a write that no standby has received. Returns its name."""
    primary, *standbys = catalog.get_roles()
    for name in standbys:
        stop_wal_sender(catalog, name)
    catalog.get_member(primary).query(sql)
    catalog.kill(primary)
    catalog.wait_for_leader("catalog", excluded_name=primary)
    return primary


@contextlib.contextmanager
def pause_replication(cluster):
    """Stops the WAL receivers of both standbys, so that the primary runs and no commit is confirmed."""
    catalog = Catalog(cluster.directory)
    catalog.wait_until_redundant()
    pids = signal_processes(catalog, set(MEMBERS) - {catalog.wait_for_leader("catalog")}, "walreceiver", signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
