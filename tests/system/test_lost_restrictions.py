"""Accepting an older catalog lifts no revocation, protection or `tape disable` of the lost commits."""

import json
import shutil

import pytest

from harness import wait_until
from test_credentials import get_statuses
from test_older_catalog import accept_backup, end_backup, restore_backup

pytestmark = pytest.mark.settings(catalog_members=1, backup_nodes=1, backup_is_synchronous=False)


def list_disabled_tapes(cluster):
    return [tape["name"] for tape in cluster.run_fta_json("tape", "ls") if tape["state"] == "disabled"]


def wait_for_node_records(cluster, paths, tape_names):
    """Returns the path of each node's record, once all list exactly these protections and disabled tapes."""
    record_paths = {cluster.directory / f"restrictions/names-{name}.json"
                    for role in ("buffer", "tape", "scheduler") for name in cluster.get_node_names(role)}
    expected = {"revocations": [], "protected_paths": paths, "disabled_tapes": tape_names}
    wait_until(lambda: all(path.exists() and json.loads(path.read_text())["added"] == expected
                           for path in record_paths), description="the nodes' records")
    return record_paths


def test_revocations_stay(cluster):
    tokens = {name: cluster.create_token(name, "storage.read:/") for name in ("alice", "bob", "carol", "dave")}
    end_backup(cluster)
    cluster.run_fta("token", "revoke", tokens["alice"])
    for subject in ("bob", "carol"):
        cluster.run_fta("token", "revoke", "--subject", subject)
    cluster.run_fta("token", "unrevoke", "--subject", "carol")
    tokens["renewed"] = cluster.create_token("bob", "storage.read:/")
    cluster.run_fta("token", "revoke", "--subject", "dave", "--block")
    tokens["blocked"] = cluster.create_token("dave", "storage.read:/")
    wait_until(lambda: get_statuses(cluster, tokens["blocked"]) == {401})
    accept_backup(cluster)
    assert {name: get_statuses(cluster, token) for name, token in tokens.items()} == {
        "alice": {401}, "bob": {401}, "carol": {200}, "dave": {401}, "renewed": {200}, "blocked": {401}}


def test_revocation_stays_without_the_record_of_its_gateway(cluster):
    token = cluster.create_token("alice", "storage.read:/")
    end_backup(cluster)
    cluster.run_fta("token", "revoke", "--subject", "alice")
    node_record = cluster.directory / "restrictions/node-scheduler-0.json"
    wait_until(node_record.exists)
    for path in set(node_record.parent.glob("*.json")) - {node_record}:  # As if on a machine that is lost too.
        path.unlink()
    (node_record.parent / "damaged.json").write_text("{")
    accept_backup(cluster)
    assert get_statuses(cluster, token) == {401}


@pytest.mark.parametrize("is_gateway_lost", [False, True])
def test_protections_and_disabled_tapes_stay(cluster, is_gateway_lost):
    for directory in ("/kept", "/lifted"):
        cluster.write_file(f"{directory}/file", b"content")
    end_backup(cluster)
    cluster.write_file("/newer/file", b"content")
    for directory in ("/kept", "/lifted", "/newer"):
        cluster.run_fta("protect", directory)
    cluster.run_fta("unprotect", "/lifted")
    kept_tape, lifted_tape = (tape["name"] for tape in cluster.run_fta_json("tape", "ls")[-2:])
    cluster.run_fta("tape", "disable", kept_tape, lifted_tape)
    cluster.run_fta("tape", "enable", lifted_tape)
    node_records = wait_for_node_records(cluster, ["/kept", "/newer"], [kept_tape])
    cluster.down()
    for path in cluster.directory.glob("restrictions/*.json"):
        if (path in node_records) != is_gateway_lost:  # Either kind of record must suffice.
            path.unlink()
    restore_backup(cluster)
    report = cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog", "--dry-run").stdout
    assert cluster.query_catalog("SELECT name FROM tapes WHERE is_disabled") == []
    cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up()
    assert [cluster.delete(path).status_code for path in ("/kept/file", "/lifted/file")] == [403, 204]
    assert list_disabled_tapes(cluster) == [kept_tape]
    assert 'keep "/kept" protected' in report


@pytest.mark.parametrize("is_lost_again", [False, True])
def test_second_acceptance_repeats_a_restriction_only_if_it_is_lost_again(cluster, is_lost_again):
    tape_name = cluster.run_fta_json("tape", "ls")[-1]["name"]
    end_backup(cluster)
    backup_copy = shutil.copytree(cluster.get_data_directory("backup-0"), cluster.directory / "backup-copy")
    cluster.run_fta("tape", "disable", tape_name)
    accept_backup(cluster)
    assert list_disabled_tapes(cluster) == [tape_name]
    if is_lost_again:
        accept_backup(cluster, backup_copy)
    else:
        cluster.run_fta("tape", "enable", tape_name)
        end_backup(cluster)
        accept_backup(cluster)
    assert list_disabled_tapes(cluster) == [tape_name] * is_lost_again
