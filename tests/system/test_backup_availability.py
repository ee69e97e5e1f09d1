"""Backups cause no outage, and a restore still has every acknowledged change."""

import contextlib
import json
import os
import shutil

import psycopg2
import pytest
import requests

from backup_harness import Workload, block_base_backups, destroy_catalog, restore_catalog, wait_for_base_backup_start
from catalog_harness import MEMBERS, pause_replication
from harness import wait_until


def query_as_superuser(cluster, sql):
    password = json.loads((cluster.directory / "secrets/secrets.json").read_text())["superuser_password"]
    with contextlib.closing(cluster.connect_to_catalog(user="postgres", password=password)) as connection:
        cursor = connection.cursor()
        cursor.execute(sql)
        return cursor.fetchall()


def switch_segment(cluster):
    """Completes a WAL segment without a commit, and returns its name."""
    return query_as_superuser(
        cluster, "SELECT pg_logical_emit_message(false, 'test', ''); SELECT pg_walfile_name(pg_switch_wal())")[0][0]


def list_bases(cluster, name):
    return sorted(cluster.get_data_directory(name).glob("chain-*/base-*/backup_manifest"))


def check_restore(cluster, workload):
    """Loses all members under `workload`, and restores from backup-0."""
    cluster.kill("backup-0")
    destroy_catalog(cluster)
    restore_catalog(cluster, cluster.get_data_directory("backup-0"))
    cluster.up()
    workload.wait_for_progress()
    workload.stop_event.set()
    workload.check_acknowledged_changes()


def test_first_backup_node_stops_no_commit_and_has_all_once_its_base_backup_ends(cluster):
    cluster.down()
    cluster.up("--catalog-only", backup_nodes=1)
    with Workload(cluster) as workload:
        with block_base_backups(cluster):
            cluster.start(*set(cluster.get_node_names()) - {"backup-0", *MEMBERS})
            workload.wait_for_progress()
            cluster.start("backup-0")
            wait_for_base_backup_start(cluster)
            workload.wait_for_progress()
            assert not list_bases(cluster, "backup-0")
        wait_until(lambda: list_bases(cluster, "backup-0"), description="the base backup", interval_s=0.001)
        cluster.pause("backup-0")
        with pytest.raises(requests.Timeout):
            cluster.put("/unacknowledged", b"content", timeout=2)
        check_restore(cluster, workload)


@pytest.mark.settings(backup_nodes=1)
def test_new_primary_waits_for_a_backup_node_that_it_has_never_seen(cluster):
    cluster.up("--wait").kill("backup-0", primary := cluster.wait_for_leader("catalog"))
    cluster.wait_for_leader("catalog", excluded_name=primary)
    with pytest.raises(requests.Timeout):
        cluster.put("/unacknowledged", b"content", timeout=3)
    cluster.start("backup-0")
    cluster.write_file("/file", b"content")


def replace_backup_disk(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_fta("cluster", "replace-disk", name)


@pytest.mark.settings(backup_nodes=1)
def test_only_backup_node_stops_no_commit_while_it_fills_a_new_disk(cluster):
    replace_backup_disk(cluster.up("--wait"), "backup-0")
    with block_base_backups(cluster):
        cluster.start("backup-0")
        wait_for_base_backup_start(cluster)
        cluster.write_file("/file", b"content")
        assert not list_bases(cluster, "backup-0")


@pytest.mark.settings(backup_nodes=2)
def test_new_chain_confirms_during_its_base_backup_and_is_restored_with_the_other_node(cluster):
    directories = [cluster.up("--wait").get_data_directory(f"backup-{index}") for index in range(2)]
    with Workload(cluster) as workload, block_base_backups(cluster):
        replace_backup_disk(cluster, "backup-1")
        workload.wait_for_progress()
        cluster.kill("backup-0")
        for _ in range(2):
            switch_segment(cluster)
        cluster.start("backup-1")
        wait_for_base_backup_start(cluster)
        workload.wait_for_progress()
        cluster.kill("backup-1")
        destroy_catalog(cluster)
        assert "no complete base backup" in restore_catalog(cluster, directories[1], check=False).stderr
        restore_catalog(cluster, *directories)
        cluster.up()
        workload.wait_for_progress()
    workload.check_acknowledged_changes()


@pytest.mark.settings(backup_nodes=1, catalog_max_wal_bytes="64MiB", catalog_parameters="max_slot_wal_keep_size=16MB")
def test_wal_after_a_gap_confirms_nothing_until_it_has_a_base_backup(cluster):
    cluster.up("--wait").write_file("/before", b"before")
    cluster.kill("backup-0")
    needed_segment = switch_segment(cluster)
    while (needed_segment,) in query_as_superuser(cluster, "CHECKPOINT; SELECT name FROM pg_ls_waldir()"):
        switch_segment(cluster)
        wait_until(lambda: query_as_superuser(
            cluster, "SELECT bool_and(flush_lsn >= pg_current_wal_flush_lsn()) FROM pg_stat_replication")[0][0])
    with block_base_backups(cluster):
        cluster.start("backup-0")
        wait_for_base_backup_start(cluster)
        with pytest.raises(requests.Timeout):
            cluster.put("/unacknowledged", b"content", timeout=2)
    with Workload(cluster) as workload:
        workload.wait_for_progress()
        assert len(list_bases(cluster, "backup-0")) == 2
        check_restore(cluster, workload)
    assert cluster.read_file("/before") == b"before"


@pytest.mark.settings(backup_nodes=1)
def test_backup_that_is_ahead_of_the_new_primary_resumes_from_the_fork(cluster):
    expected_bases = list_bases(cluster.up("--wait"), "backup-0")
    primary = cluster.wait_for_leader("catalog")
    with Workload(cluster) as workload:
        workload.wait_for_progress()
        with pause_replication(cluster):
            segment = [switch_segment(cluster) for _ in range(3)][-1]  # More than the standbys' sockets can buffer.
            wait_until(lambda: list(cluster.get_data_directory("backup-0").glob(f"chain-*/wal/{segment}")))
            cluster.kill(primary)
        workload.wait_for_progress()
        assert list_bases(cluster, "backup-0") == expected_bases
        assert list(cluster.get_data_directory("backup-0").glob(f"chain-*/fork-*/{segment}"))
        check_restore(cluster, workload)


@pytest.mark.settings(backup_nodes=1)
def test_short_partial_segment_is_received_again(cluster):
    expected_bases = list_bases(cluster.up("--wait"), "backup-0")
    with Workload(cluster) as workload:
        workload.wait_for_progress()
        cluster.kill("backup-0")
        os.truncate(max(cluster.get_data_directory("backup-0").glob("chain-*/wal/*.partial")), 8192)
        cluster.start("backup-0")
        workload.wait_for_progress()
        assert list_bases(cluster, "backup-0") == expected_bases
        check_restore(cluster, workload)


@pytest.mark.settings(backup_nodes=1)
def test_backup_that_has_missed_a_whole_term_continues_and_is_restored(cluster):
    expected_bases = list_bases(cluster.up("--wait"), "backup-0")
    cluster.write_file("/before", b"before")
    cluster.down()
    cluster.up("--catalog-only")
    [[segment]] = cluster.query_catalog("SELECT pg_walfile_name(pg_current_wal_lsn())")
    cluster.down()
    with Workload(cluster.up()) as workload:
        workload.wait_for_progress()
        assert list_bases(cluster, "backup-0") == expected_bases
        assert not list(cluster.get_data_directory("backup-0").glob(f"chain-*/wal/{segment[:8]}.history"))
        check_restore(cluster, workload)


@pytest.mark.settings(backup_nodes=2)
def test_former_primary_keeps_no_slot_of_a_backup_node(cluster):
    def count_slots():
        with contextlib.suppress(psycopg2.OperationalError):
            return cluster.query_catalog(
                "SELECT count(*) FROM pg_replication_slots WHERE slot_name ~ '^fta_backup_'", name=primary)[0][0]

    primary = cluster.up("--wait").wait_for_leader("catalog")
    assert count_slots() == 2
    cluster.kill(primary)  # A pause would be followed by a rewind, which removes all slots anyway.
    cluster.write_file("/file", b"content")
    cluster.start(primary)
    wait_until(lambda: count_slots() == 0, description="the removal of the slots")


@pytest.mark.settings(backup_nodes=2)
def test_either_backup_node_can_be_paused(cluster):
    for name in cluster.up("--wait").get_node_names("backup"):
        cluster.pause(name)
        cluster.write_file(f"/{name}", b"content")
        cluster.resume(name)
