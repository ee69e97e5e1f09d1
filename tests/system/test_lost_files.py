"""A lost file is counted, raises an alarm and can be listed."""

import os

import pytest

from harness import wait_until

pytestmark = pytest.mark.settings(catalog_members=1)


def write_lost_and_intact_files(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/lost", os.urandom(100_000))
    for name in cluster.get_node_names("buffer"):
        for replica_path in cluster.get_data_directory(name).glob("replicas/*/*"):
            with replica_path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(64), 50_000)
    cluster.write_file("/intact", b"content")
    wait_until(lambda: not cluster.get("/lost").ok and cluster.get_locality("/lost") == "LOST")


def test_single_member_that_records_a_lost_file_leads_after_a_restart(cluster):
    write_lost_and_intact_files(cluster)
    cluster.down()
    cluster.up()
    assert cluster.read_file("/intact") == b"content"
    assert cluster.get_locality("/lost") == "LOST"


def test_file_whose_replicas_are_corrupt_before_it_reaches_tape(cluster):
    write_lost_and_intact_files(cluster)
    status = cluster.run_fta_json("status")
    assert status["tape"]["lost_file_count"] == 1
    assert any("`fta lost`" in alarm["message"] for alarm in status["alarms"])
    assert [(file["path"], file["size"]) for file in cluster.run_fta_json("lost")] == [("/lost", 100_000)]
    assert "/lost" in cluster.run_fta("lost").stdout

    cluster.write_file("/lost", b"replacement")
    assert cluster.run_fta_json("lost") == []
    wait_until(lambda: cluster.run_fta_json("status")["tape"]["lost_file_count"] == 0)
