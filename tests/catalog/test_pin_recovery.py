"""Pins whose replica is lost, or passed to another node."""

import pytest


def get_replica_states(catalog):
    return [state for (state,) in catalog.query("SELECT state FROM replica_states ORDER BY node_id")]


def pass_pin(catalog, file_id):
    catalog.require("request_replica_eviction", incarnation=catalog.buffers[0]["incarnation"], file_id=file_id,
                    successor_id=catalog.buffers[1]["node_id"])


@pytest.mark.parametrize("is_blocked_first", [True, False])
def test_lost_pinned_file_of_a_blocked_user_is_recalled(catalog, is_blocked_first):
    def block_user():
        catalog.publish(waiting_id, node_index=1)
        catalog.maintain()
        assert catalog.get_value("SELECT get_blocked_users()") == ["user"]

    pinned_id, waiting_id, _ = (catalog.put(path) for path in ("/pinned", "/waiting", "/queued"))
    catalog.archive()
    catalog.evict_all()
    catalog.set_pin_limit(100)
    catalog.stage("/pinned", "/waiting", "/queued")
    catalog.publish(pinned_id)
    if is_blocked_first:
        block_user()
    catalog.require("report_lost_replicas", **catalog.build_eviction(0))
    if not is_blocked_first:
        block_user()

    mount = catalog.mount(catalog.get_value("SELECT tape_id FROM recall_jobs WHERE file_id = %s", pinned_id), "read")
    jobs = catalog.require("get_recall_jobs", mount_id=mount["mount_id"], start_position=0, limit=10)
    assert [(job["segment"]["file_id"], job["space_class"]) for job in jobs] == [(pinned_id, "recall")]


def test_passed_pin_stays_with_its_successor_when_the_file_is_pinned_again(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.stage("/f")
    pass_pin(catalog, file_id)
    catalog.stage("/f")
    assert get_replica_states(catalog) == ["spare", "recall"]


def test_late_transfer_of_a_pin_evicts_nothing(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    pass_pin(catalog, file_id)
    assert get_replica_states(catalog) == ["cached", "spare"]
