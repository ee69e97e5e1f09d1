"""A replica whose reads fail may be intact, so its record is removed only while the file has another copy."""

import pytest


@pytest.fixture
def replicas(catalog):
    catalog.put("/file")
    return [catalog.build_eviction(index)["replicas"][0] for index in range(2)]


def report_unreadable(catalog, replicas, index, verified_index=None):
    return catalog.require(
        "report_unreadable_replica", incarnation=catalog.buffers[index]["incarnation"], replica=replicas[index],
        verified_replica_id=None if verified_index is None else replicas[verified_index]["replica_id"])


def count_replicas(catalog):
    return catalog.get_value("SELECT count(*) FROM replicas")


def test_nodes_that_rely_on_each_other_keep_one_replica(catalog, replicas):
    for _ in range(2):
        assert report_unreadable(catalog, replicas, 0, verified_index=1) is True
        assert report_unreadable(catalog, replicas, 1, verified_index=0) is False
        assert catalog.query("SELECT replica_id FROM replicas") == [(replicas[1]["replica_id"],)]


def test_other_replica_must_be_verified_and_available(catalog, replicas):
    assert report_unreadable(catalog, replicas, 0) is False
    catalog.require("mark_node_ready", incarnation=catalog.buffers[1]["incarnation"], is_disk_hung=True)
    assert report_unreadable(catalog, replicas, 0, verified_index=1) is False
    assert count_replicas(catalog) == 2


def test_file_that_is_safe_on_tape_needs_no_replica(catalog, replicas):
    catalog.archive()
    assert [report_unreadable(catalog, replicas, index) for index in range(2)] == [True, True]
    assert count_replicas(catalog) == 0


def test_only_tape_copy_is_read_back_first(catalog, replicas):
    catalog.archive([1])
    assert report_unreadable(catalog, replicas, 0) is False
    assert count_replicas(catalog) == 2
    catalog.confirm_read_backs()
    assert report_unreadable(catalog, replicas, 0) is True
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=0)
    assert report_unreadable(catalog, replicas, 1) is False
    assert count_replicas(catalog) == 1
