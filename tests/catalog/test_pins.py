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
