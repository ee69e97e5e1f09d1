"""Nothing of a file or tape about which members disagree is destroyed."""

import pytest


def set_disputes(catalog, file_ids=(), tape_ids=(), source="catalog-0"):
    catalog.require("set_disputes", source=source, file_ids=file_ids, tape_ids=tape_ids)


def list_alarm_sources(catalog):
    return [alarm["source"] for alarm in catalog.get_value("SELECT get_alarms()") or []
            if "disagree" in alarm["message"]]


def list_reclaimed_tapes(catalog):
    catalog.maintain()
    return [tape_id for tape_id, in catalog.query("SELECT tape_id FROM tapes WHERE generation > 1 ORDER BY 1")]


def test_file_is_evicted_only_after_every_source_has_cleared_it(catalog):
    file_id = catalog.put("/disputed")
    catalog.put("/other")
    catalog.archive()
    for source in ("catalog-0", "catalog-1"):
        set_disputes(catalog, [file_id, file_id], source=source)
    assert catalog.evict_all() == ["disputed", "removed"] * 2
    set_disputes(catalog)
    assert (catalog.evict_all(), list_alarm_sources(catalog)) == (["disputed"] * 2, ["catalog-1"])
    set_disputes(catalog, source="catalog-1")
    assert (catalog.evict_all(), list_alarm_sources(catalog)) == (["removed"] * 2, [])


def test_copy_on_a_disputed_tape_permits_no_eviction(catalog):
    catalog.put("/f")
    catalog.archive()
    set_disputes(catalog, tape_ids=[4])
    assert catalog.evict_all() == ["disputed"] * 2


def test_disputed_file_is_not_purged(catalog):
    file_id = catalog.put("/a/disputed")
    catalog.put("/a/other")
    catalog.archive()
    set_disputes(catalog, [file_id])
    catalog.delete("/a")
    assert (list_reclaimed_tapes(catalog), catalog.query("SELECT file_id FROM files")) == ([], [(file_id,)])


def test_dispute_suspends_the_unlink_and_the_reclaim_of_a_purged_file(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    disk = catalog.build_eviction(0)
    catalog.delete("/f")
    set_disputes(catalog, tape_ids=[1])
    assert list_reclaimed_tapes(catalog) == [4]
    set_disputes(catalog, [file_id], [1])
    assert {notice["state"] for notice in catalog.require("poll_replica_notices", **disk, limit=10)} == {"disputed"}
    set_disputes(catalog)
    assert (catalog.require("resolve_replicas", **disk), list_reclaimed_tapes(catalog)) == (["removed"], [1, 4])


@pytest.mark.parametrize("kind, mount_count", [("write", 0), ("erase", 0), ("read", 1), ("verify", 1)])
def test_tape_of_a_disputed_file_is_only_read(catalog, kind, mount_count):
    file_id = catalog.put("/f")
    catalog.archive()
    set_disputes(catalog, [file_id])
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], repack_tape_ids=[1],
                    mounts=[{"drive_id": 1, "tape_id": 1, "kind": kind, "is_repack": False}])
    assert catalog.get_value("SELECT count(*) FROM mounts") == mount_count
    assert catalog.query("SELECT 1 FROM tapes WHERE is_repacking") == []


def test_dispute_suspends_a_repack(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.repack_tape("L0-000001")
    set_disputes(catalog, tape_ids=[1])
    catalog.maintain()
    assert catalog.query("TABLE archive_jobs") == []


def test_tape_stays_disputed_after_a_queued_job_has_moved_its_disputed_file(catalog):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.repack_tape("L0-000001")
    catalog.maintain()
    set_disputes(catalog, [file_id])
    catalog.archive([2], is_repack=True)
    set_disputes(catalog, [file_id])
    assert list_reclaimed_tapes(catalog) == []
    set_disputes(catalog)
    assert list_reclaimed_tapes(catalog) == [1]


def test_scheduler_view_reports_each_change_of_a_dispute(catalog):
    view = catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)
    for tape_ids, expected in (([2], [(2, True)]), ([2], []), ([], [(2, False)])):
        set_disputes(catalog, tape_ids=tape_ids)
        view = catalog.require("get_scheduler_view", term=catalog.term, last_tick=view["tick"])
        assert [(tape["tape_id"], tape["is_disputed"]) for tape in view["tapes"]] == expected
