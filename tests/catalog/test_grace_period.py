"""The transactions that permit an erase check their preconditions, and no clock step expires a record."""

import pytest

LIFETIME_S = 1000


def order_mount(catalog, kind, **preconditions):
    """Returns the id of the mount of tape 1, or None if the decision was skipped."""
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[
        {"drive_id": catalog.servers[0]["drive_ids"][0], "tape_id": 1, "kind": kind, "is_repack": False,
         **preconditions}])
    return catalog.get_value("SELECT max(mount_id) FROM mounts")


def archive_and_delete(catalog):
    catalog.put("/directory/f")
    catalog.archive()
    catalog.stage("/directory/f")
    catalog.delete("/directory")
    catalog.maintain()


def set_clock_offset(catalog, offset_s):
    catalog.query("CREATE OR REPLACE FUNCTION get_time() RETURNS float8 LANGUAGE sql STABLE "
                  "RETURN date_part('epoch', statement_timestamp()) + %s", offset_s)


def advance_service_time(catalog, duration_s):
    catalog.query("UPDATE scheduler_state SET uptime_s = uptime_s + %s", duration_s)


@pytest.mark.parametrize("kind", ["write", "erase"])
def test_decision_for_an_earlier_generation_is_skipped(catalog, kind):
    archive_and_delete(catalog)
    assert not order_mount(catalog, kind, generation=1, grace_period_s=0)
    assert order_mount(catalog, kind, generation=2, grace_period_s=0)


@pytest.mark.parametrize("offset_s", [0, -10**6, 10**6])
def test_erase_is_skipped_during_the_grace_period(catalog, offset_s):
    advance_service_time(catalog, 5000)
    archive_and_delete(catalog)
    for step_s in (offset_s, 0):
        set_clock_offset(catalog, step_s)
        catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)
        catalog.require("lower_future_times", term=catalog.term, limit=10)
        assert not order_mount(catalog, "erase", generation=2, grace_period_s=100)
    advance_service_time(catalog, 100)
    assert order_mount(catalog, "erase", generation=2, grace_period_s=100)


def test_enabled_retired_tape_keeps_its_grace_period(catalog):
    archive_and_delete(catalog)
    catalog.require("retire_tapes", names=["L0-000001"])
    for is_disabled in (True, False):
        catalog.require("set_tapes_disabled", names=["L0-000001"], is_disabled=is_disabled)
        catalog.maintain()
    catalog.require("report_tape_tail", tape_id=1, generation=2, end_of_data=210)
    assert not order_mount(catalog, "erase", generation=2, grace_period_s=100)


@pytest.mark.parametrize("has_begun", [False, True])
@pytest.mark.parametrize("kind", ["write", "erase"])
def test_disabling_a_tape_fences_its_mount(catalog, kind, has_begun):
    archive_and_delete(catalog)
    mount_id = order_mount(catalog, kind, generation=2, grace_period_s=0)
    if has_begun:
        catalog.require("begin_mount", mount_id=mount_id)
    catalog.require("set_tapes_disabled", names=["L0-000001"], is_disabled=True)
    assert catalog.call("begin_mount", mount_id=mount_id).get("error_code") == "fenced"


def test_erase_that_ends_during_an_enable_is_not_reported_to_the_next_disable(catalog):
    archive_and_delete(catalog)
    names = ["L0-000001"]
    mount_id = order_mount(catalog, "erase", generation=2, grace_period_s=0)
    catalog.require("begin_mount", mount_id=mount_id, will_erase=True)
    catalog.require("set_tapes_disabled", names=names, is_disabled=True)
    operator = catalog.open_session()
    operator.query("BEGIN")
    operator.require("set_tapes_disabled", names=names, is_disabled=False)
    catalog.require("finish_erase", mount_id=mount_id)
    operator.query("COMMIT")
    catalog.require("set_tapes_disabled", names=names, is_disabled=True)
    assert catalog.require("list_erase_permits", names=names) == []


@pytest.mark.parametrize("write_offset_s, expiry_offset_s", [(0, 10**6), (-10**6, 0), (10**6, 0)])
def test_records_expire_by_service_time(catalog, write_offset_s, expiry_offset_s):
    def list_retained_tables():
        catalog.require("expire_records", term=catalog.term, limit=100, idempotency_key_lifetime_s=LIFETIME_S,
                        stage_request_lifetime_s=LIFETIME_S, delete_log_lifetime_s=LIFETIME_S,
                        reclaim_deadline_s=LIFETIME_S)
        return [table for table in tables if catalog.get_value(f"SELECT count(*) FROM {table}")]

    tables = ["delete_log", "stage_requests", "purged_names", "purged_copies"]
    advance_service_time(catalog, 5000)
    set_clock_offset(catalog, write_offset_s)
    archive_and_delete(catalog)
    set_clock_offset(catalog, expiry_offset_s)
    advance_service_time(catalog, LIFETIME_S - 1)
    assert list_retained_tables() == tables
    advance_service_time(catalog, 2)
    assert list_retained_tables() == []
