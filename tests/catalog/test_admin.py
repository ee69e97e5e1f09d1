"""The status and the explanations, in states that a running cluster leaves too quickly to observe."""

import pytest


def get_wait_codes(catalog, path):
    return [reason["code"] for reason in catalog.require("explain_file", path=path)]


def test_queue_counts_are_exact_before_and_after_folding(catalog):
    def get_counts():
        status = catalog.require("get_status")
        return status["queues"]["archive_jobs"], status["buffer"]["unarchived_bytes"]

    catalog.put("/a")
    assert get_counts() == (2, 100)
    catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)
    catalog.put("/b")
    catalog.claim(catalog.mount(1, "write"))
    catalog.claim(catalog.mount(4, "write"))
    assert get_counts() == (4, 200)
    assert catalog.require("get_status")["buffer"]["oldest_unarchived_age_s"] > 0


def get_stored_report(catalog, node):
    rows = catalog.require("load_membership", after_version=0)["rows"]
    return next(row["stored"] for row in rows if row["node"]["node_id"] == node["node_id"])


def test_counters_outlive_their_incarnation(catalog):
    for mount_count in (3, 4, 5):
        node = catalog.register("restarted", "tape")
        stored = get_stored_report(catalog, node) | {"report": {"counters": {"mount_count": mount_count}}}
        catalog.require("store_reports", reports=[stored | node])
    assert get_stored_report(catalog, catalog.register("restarted", "tape"))["past_counters"] == {"mount_count": 12}


def test_scheduler_view_names_the_pools(catalog):
    pools = catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)["pools"]
    assert {pool["pool_id"]: pool["name"] for pool in pools} == {1: "pool-0", 2: "pool-1"}


def test_archive_explanations(catalog):
    file_id = catalog.put("/a")
    catalog.require("set_tapes_disabled", names=["L1-000001", "L1-000002", "L1-000003"], is_disabled=True)
    assert get_wait_codes(catalog, "/a") == ["queued", "no_tape"]
    catalog.store_report(catalog.servers[0], {"alarms": ["pool pool-0 has no scratch tape"]})
    assert catalog.require("explain_file", path="/a")[0]["detail"].endswith("; pool pool-0 has no scratch tape")
    mount = catalog.mount(1, "write")
    catalog.claim(mount)
    assert get_wait_codes(catalog, "/a")[0] == "writing"
    catalog.require("defer_archive_job", mount_id=mount["mount_id"], file_id=file_id, copy_number=1, retry_delay_s=9)
    assert get_wait_codes(catalog, "/a")[0] == "deferred"
    catalog.query("UPDATE nodes SET is_alive = false WHERE role = 'buffer'")
    assert get_wait_codes(catalog, "/a") == ["no_replica", "no_replica"]


@pytest.mark.parametrize("mount_kind, expected_code", [("read", "reading"), ("verify", "tape_busy")])
def test_recall_explanations(catalog, mount_kind, expected_code):
    catalog.put("/a")
    catalog.archive()
    catalog.evict_all()
    catalog.stage("/a")
    assert get_wait_codes(catalog, "/a") == ["no_buffer_space"]
    for limit_bytes, oversize_code in ((99, "queued"), (100, "no_buffer_space")):
        catalog.store_report(catalog.buffers[0],
                             {"buffer": {"recall_limit_bytes": limit_bytes, "max_oversize_recall_bytes": 200}})
        assert get_wait_codes(catalog, "/a") == [oversize_code]
    catalog.store_report(catalog.buffers[0], {"buffer": {"max_recall_file_bytes": 100}})
    assert get_wait_codes(catalog, "/a") == ["queued"]
    catalog.mount(catalog.get_value("SELECT tape_id FROM recall_jobs"), mount_kind)
    assert get_wait_codes(catalog, "/a") == [expected_code]
    catalog.require("apply_decisions", term=catalog.term, blocked_users=["user"])
    assert get_wait_codes(catalog, "/a") == ["user_blocked"]


def test_total_capacity_of_the_tapes_is_limited(catalog):
    def add_tapes(tape_count):
        return catalog.call("add_blank_tapes", identity=catalog.create_identity(), library="L0", tape_count=tape_count,
                            capacity_bytes=10**15)

    assert len(add_tapes(3000)) == 3000
    assert "4 EB" in str(add_tapes(1000))
    assert "4 EB" in str(catalog.call(
        "register_drives", incarnation=catalog.register("tape-2", "tape")["incarnation"], library="L2",
        failure_domain="L2", pool="pool-2", tape_count=10_000, tape_capacity_bytes=10**15, drive_names=["drive-2"]))
    assert catalog.get_value("SELECT count(*) FROM tapes") == 3006
