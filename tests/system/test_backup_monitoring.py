"""The age and the alarms of the catalog's backup."""

import contextlib
import json
import os
import re
import signal
import time

import pytest

from catalog_harness import signal_processes
from harness import wait_until

INTERVAL_S = 4


def has_alarm(cluster, text):
    return any(alarm["source"] == "backup-0" and text in alarm["message"]
               for alarm in cluster.run_fta_json("status")["alarms"])


def wait_for_base_backup(cluster):
    """Returns the server's process id for a base backup that waits for its checkpoint."""
    password = json.loads((cluster.directory / "secrets/secrets.json").read_text())["superuser_password"]
    with contextlib.closing(cluster.connect_to_catalog(user="postgres", password=password)) as connection:
        def find_sender():
            cursor = connection.cursor()
            cursor.execute("SELECT pid FROM pg_stat_progress_basebackup WHERE phase ~ 'checkpoint'")
            return cursor.fetchone()
        return wait_until(find_sender, description="a base backup")[0]


def get_ages(cluster):
    return {backup["node"]: backup["age_s"] for backup in cluster.run_fta_json("status")["backups"]}


@pytest.mark.settings(catalog_members=1, backup_nodes=1, backup_interval_s=INTERVAL_S)
def test_base_backup_that_fails_late_is_logged_and_alarmed_until_one_succeeds(cluster):
    wait_until(lambda: get_ages(cluster).get("backup-0") is not None, description="the first base backup")
    # A base backup starts with a checkpoint. The attempt that fails has run for longer than the retry interval.
    [checkpointer_pid] = signal_processes(cluster, ["catalog-0"], "checkpointer", signal.SIGSTOP)
    try:
        sender_pid = wait_for_base_backup(cluster)
        time.sleep(INTERVAL_S + 1)
        assert not has_alarm(cluster, "has failed")
        os.kill(sender_pid, signal.SIGTERM)
        wait_until(lambda: has_alarm(cluster, "the base backup has failed"), 15, "the alarm for the failure")
        assert "the base backup has failed" in cluster.read_log("backup-0")
        wait_for_base_backup(cluster)
        assert has_alarm(cluster, "the base backup has failed") and has_alarm(cluster, "the backup is too old")
        assert get_ages(cluster)["backup-0"] > 2 * INTERVAL_S
    finally:
        os.kill(checkpointer_pid, signal.SIGCONT)
    wait_until(lambda: not has_alarm(cluster, ""), description="the end of the alarms")


@pytest.mark.settings(catalog_members=1, backup_nodes=2)
def test_status_and_metrics_have_the_age_of_each_backup_even_if_its_node_is_down(cluster):
    [manifest] = cluster.up("--wait").get_data_directory("backup-1").glob("chain-*/base-*/backup_manifest")
    os.utime(manifest, (0, manifest.stat().st_mtime - 7200))
    wait_until(lambda: (ages := get_ages(cluster)).get("backup-0") and (ages.get("backup-1") or 0) > 7200)
    cluster.kill("backup-1")
    age_s = get_ages(cluster)["backup-1"]
    metrics = cluster.get("/metrics/cluster").text
    ages = dict(re.findall(r'^fta_cluster_backup_age_seconds\{node="(.*)"\} (.*)', metrics, re.MULTILINE))
    assert 0 < float(ages["backup-0"]) < 600 and age_s < float(ages["backup-1"]) < 7800
    assert 'fta_cluster_backup_max_age_seconds{node="backup-1"} 172800' in metrics
    assert re.search(r"Backup +backup-1: last base backup (2.* h|120 min).* ago", cluster.run_fta("status").stdout)


@pytest.mark.settings(catalog_members=1, backup_nodes=1)
def test_age_continues_after_a_copy_without_modification_times(cluster):
    wait_until(lambda: (get_ages(cluster).get("backup-0") or 0) > 2)
    completed_before_s = time.time() - 2
    cluster.kill("backup-0")
    for path in cluster.get_data_directory("backup-0").glob("chain-*/**/*"):
        os.utime(path)
    [[incarnation]] = cluster.query_catalog("SELECT incarnation FROM nodes WHERE role = 'backup'")
    cluster.start("backup-0")
    [[completed_at_s]] = wait_until(lambda: cluster.query_catalog(
        "SELECT report#>'{backup,completed_at_s}' FROM node_reports "
        "WHERE incarnation > %s AND report#>>'{backup,completed_at_s}' IS NOT NULL", incarnation))
    assert completed_at_s < completed_before_s


@pytest.mark.settings(catalog_members=1, backup_nodes=1, catalog_wait_s=5)
def test_error_names_the_backup_while_no_backup_node_runs(cluster):
    cluster.up("--wait").kill("backup-0")
    wait_until(lambda: "no backup node has received" in cluster.get("/metrics/cluster").text, 20)


@pytest.mark.settings(catalog_members=1, backup_nodes=1, catalog_wait_s=9)
def test_command_names_the_backup_while_no_backup_node_runs(cluster):
    cluster.up("--wait").kill("backup-0")
    result = cluster.run_fta("status", "--timeout=3s", check=False)
    assert "no backup node" in result.stdout + result.stderr
