"""The pin budget."""

import pytest


@pytest.fixture
def waiting_request_id(catalog):
    """A request whose file /f is pinned, and whose file /g is on disk and waits for budget."""
    catalog.put("/f")
    catalog.put("/g")
    catalog.archive()
    catalog.set_pin_limit(100)
    request_id = catalog.stage("/f", "/g")
    catalog.maintain()
    assert catalog.get_stage_states(request_id) == {"/f": "completed", "/g": "submitted"}
    return request_id


def test_file_on_disk_completes_without_a_recall_when_budget_frees(catalog, waiting_request_id):
    assert catalog.query("TABLE recall_jobs") == []
    assert catalog.require("check_invariants")["violations"] is None
    assert [reason["code"] for reason in catalog.require("explain_file", path="/g")] == ["no_pin_budget"]
    catalog.require("release_files", request_id=waiting_request_id, user="user", paths=["/f"])
    catalog.maintain()
    assert catalog.get_stage_states(waiting_request_id)["/g"] == "completed"


def test_waiting_file_that_is_evicted_is_recalled(catalog, waiting_request_id):
    assert catalog.evict_all() == ["recall", "removed", "removed", "removed"]
    catalog.require("release_files", request_id=waiting_request_id, user="user", paths=["/f"])
    catalog.publish(catalog.get_value("SELECT file_id FROM recall_jobs"))
    assert catalog.get_stage_states(waiting_request_id)["/g"] == "completed"


def test_one_user_cannot_pin_the_whole_share(catalog):
    paths = [f"/{index}" for index in range(11)]
    for path in paths:
        catalog.put(path)
    catalog.set_pin_limit(1000)
    assert list(catalog.get_stage_states(catalog.stage(*paths[:10])).values()).count("completed") == 9
    stage = catalog.build_stage(paths[10]) | {"user": "other"}
    catalog.require("stage_files", **stage)
    assert catalog.query("SELECT state FROM stage_files WHERE user_name = 'other'") == [("completed",)]


@pytest.mark.parametrize("step_s", [-10 ** 7, 10 ** 7])
def test_clock_step_neither_ends_nor_extends_a_pin(catalog, step_s):
    def count_pins():
        catalog.maintain()
        return catalog.get_value("SELECT count(pin_expires_at_s) FROM stage_files")
    catalog.put("/f")
    catalog.stage("/f")
    catalog.query("CREATE OR REPLACE FUNCTION get_time() RETURNS float8 LANGUAGE sql STABLE "
                  f"RETURN date_part('epoch', statement_timestamp()) + {step_s}")
    assert count_pins() == 1
    catalog.query("UPDATE scheduler_state SET uptime_s = uptime_s + (SELECT pin_lifetime_s FROM stage_files)")
    assert count_pins() == 0


def archive_files(catalog, file_count):
    """Returns the ids of files that are only on tape, by path."""
    file_ids = {f"/{index}": catalog.put(f"/{index}") for index in range(file_count)}
    catalog.archive()
    catalog.evict_all()
    return file_ids


def count_pins_by_user(catalog):
    catalog.maintain()
    return dict(catalog.query("SELECT user_name, count(pin_expires_at_s) FROM stage_files GROUP BY 1"))


def test_recalls_stop_at_the_limit_and_resume_after_a_release(catalog):
    file_ids = archive_files(catalog, 12)
    catalog.set_pin_limit(1050)
    request_id = catalog.stage(*file_ids)
    mount = catalog.mount(catalog.get_value("SELECT tape_id FROM recall_jobs"), "read")
    job_request = {"mount_id": mount["mount_id"], "start_position": 0, "limit": 100}
    for file_id in list(file_ids.values())[:10]:
        catalog.publish(file_id)
    assert count_pins_by_user(catalog) == {"user": 9}
    assert catalog.require("get_recall_jobs", **job_request) == []
    catalog.require("release_files", request_id=request_id, user="user", paths=["/0", "/1"])
    assert count_pins_by_user(catalog) == {"user": 8}
    assert len(catalog.require("get_recall_jobs", **job_request)) == 2


def test_pin_of_another_user_does_not_raise_the_limit(catalog):
    file_ids = archive_files(catalog, 10)
    catalog.set_pin_limit(1000)
    catalog.stage(*file_ids)
    catalog.require("stage_files", **catalog.build_stage("/9") | {"user": "other"})
    for file_id in file_ids.values():
        catalog.publish(file_id)
    assert count_pins_by_user(catalog) == {"user": 9, "other": 1}


def test_two_users_leave_space_on_one_node_for_a_third(catalog):
    file_ids = archive_files(catalog, 6)
    catalog.store_report(catalog.buffers[1], {"buffer": {"recall_limit_bytes": 390}})
    catalog.set_pin_limit(390)
    for index, (path, file_id) in enumerate(file_ids.items()):
        catalog.require("stage_files", **catalog.build_stage(path) | {"user": "first" if index < 3 else "second"})
        catalog.publish(file_id, index % 2)
    assert count_pins_by_user(catalog) == {"first": 3, "second": 2}


def test_node_reports_decide_above_a_thousand_pins(catalog):
    def leaves_space(held_bytes):
        catalog.store_report(catalog.buffers[0],
                             {"buffer": {"recall_limit_bytes": 1000, "recall_bytes": held_bytes}})
        return catalog.get_value("SELECT leaves_recall_space('{}', 1001, 100)")
    assert leaves_space(900) and not leaves_space(901)


def test_two_draining_nodes_do_not_hand_a_pin_back_and_forth(catalog):
    def get_states():
        return [catalog.require("get_replica_states", **catalog.build_eviction(index))[0] for index in range(3)]

    def request_eviction(index):
        catalog.require("request_replica_eviction", incarnation=catalog.buffers[index]["incarnation"], file_id=file_id)

    file_id = catalog.put("/f")
    catalog.archive()
    catalog.set_pin_limit(100)
    catalog.stage("/f")
    catalog.maintain()
    catalog.buffers.append(catalog.register("buffer-2", "buffer"))
    catalog.require("mark_node_ready", incarnation=catalog.buffers[2]["incarnation"])
    catalog.require("set_nodes_draining", names=["buffer-0", "buffer-1"], is_draining=True)
    catalog.publish(file_id, node_index=2)
    request_eviction(0)
    request_eviction(1)
    assert get_states() == ["spare", "spare", "recall"]

    # The pin can return to a node whose drain was cancelled before it evicted its replica.
    catalog.require("set_nodes_draining", names=["buffer-1"], is_draining=False)
    catalog.require("set_nodes_draining", names=["buffer-2"], is_draining=True)
    request_eviction(2)
    assert get_states() == ["spare", "recall", "spare"]


@pytest.mark.parametrize("limit_bytes, expected_pin_count", [(150, 2), (290, 2), (300, 3)])
def test_first_pins_of_recalls_exceed_the_share_by_at_most_one_file(catalog, limit_bytes, expected_pin_count):
    """A recall into repack's space has reserved no recall space. One that fits on its node is always pinned."""
    file_ids = archive_files(catalog, 3)
    catalog.store_report(catalog.buffers[1], {"buffer": {"recall_limit_bytes": limit_bytes}})
    catalog.query("UPDATE scheduler_state SET pin_limit_bytes = 200")
    for path, file_id in file_ids.items():
        catalog.require("stage_files", **catalog.build_stage(path) | {"user": f"user of {path}"})
        catalog.publish(file_id, node_index=1)
    assert catalog.get_value("SELECT count(pin_expires_at_s) FROM stage_files") == expected_pin_count
