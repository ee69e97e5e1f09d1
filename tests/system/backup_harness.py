"""A workload whose acknowledged changes a restore must keep, and the steps of that restore."""

import contextlib
import itertools
import os
import shutil
import signal
import threading

import requests

from catalog_harness import MEMBERS, signal_processes
from harness import wait_until


class Workload:
    """Writes files and deletes every third one, and records what was acknowledged."""

    def __init__(self, cluster):
        self.cluster, self.contents, self.deleted_paths = cluster, {}, []
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=self.run_client, args=[index], daemon=True) for index in range(3)]
        for thread in self.threads:
            thread.start()

    def run_client(self, client_index):
        for index in itertools.takewhile(lambda _: not self.stop_event.wait(0.02), itertools.count()):
            path, content = f"/client-{client_index}/{index}", os.urandom(2000)
            try:
                if self.cluster.put(path, content, endpoint=client_index).status_code != 201:
                    continue
                if index % 3:
                    self.contents[path] = content
                elif self.cluster.delete(path, endpoint=client_index).status_code == 204:
                    self.deleted_paths.append(path)
            except requests.RequestException:
                pass  # Either outcome is correct.

    def wait_for_progress(self):
        expected_count = len(self.deleted_paths) + 10
        wait_until(lambda: len(self.deleted_paths) >= expected_count, description="acknowledged deletes")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_event.set()

    def check_acknowledged_changes(self):
        for thread in self.threads:
            thread.join()
        assert {path: self.cluster.read_file(path) for path in self.contents} == self.contents
        assert {self.cluster.get(path).status_code for path in self.deleted_paths} == {404}
        self.cluster.wait_until_archived(list(self.contents))
        self.cluster.check_audit()


@contextlib.contextmanager
def block_base_backups(cluster):
    """A base backup starts with a checkpoint."""
    [pid] = signal_processes(cluster, [cluster.wait_for_leader("catalog")], "checkpointer", signal.SIGSTOP)
    descriptor = os.pidfd_open(pid)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        os.close(descriptor)


def wait_for_base_backup_start(cluster):
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM pg_stat_progress_basebackup"), description="a base backup")


def wait_for_all_backups(cluster):
    [[lsn]] = cluster.query_catalog("SELECT pg_current_wal_flush_lsn()")
    wait_until(lambda: cluster.query_catalog(
        "SELECT bool_and(restart_lsn >= %s) FROM pg_replication_slots WHERE slot_name ~ '^fta_backup_'", lsn)[0][0])


def destroy_catalog(cluster):
    for name in MEMBERS:
        cluster.kill(name)
        shutil.rmtree(cluster.get_data_directory(name))


def restore_catalog(cluster, *backup_directories, **options):
    arguments = [f"--from={directory}" for directory in backup_directories]
    return cluster.run_fta("cluster", "restore-catalog", "catalog-1", *arguments, **options)
