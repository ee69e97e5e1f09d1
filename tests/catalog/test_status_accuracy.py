"""The status and its alarms agree with what the catalog's rows allow."""

from test_races import build_move


def get_status(catalog):
    return catalog.require("get_status", reclaim_deadline_s=100)


def sum_traffic(catalog):
    """Returns the ingested and the drained bytes."""
    catalog.require("get_scheduler_view", term=catalog.term, last_tick=0, pin_limit_bytes=0)
    samples = catalog.require("get_traffic")["samples"]
    return tuple(sum(sample[key] for sample in samples) for key in ("ingested_bytes", "drained_bytes"))


def test_traffic_counts_only_uploads_and_archived_files(catalog):
    catalog.require("define_storage_class", name="single", pools=["pool-0"])
    catalog.put("/raw/deleted")
    catalog.put("/raw/kept")
    catalog.require("set_directory_class", path="/raw", storage_class="single")
    catalog.maintain()
    function, request = build_move(catalog, "/raw/kept", "/kept")
    catalog.require(function, **request)
    catalog.delete("/raw")
    catalog.maintain()
    assert sum_traffic(catalog) == (200, 0)
    catalog.archive()
    assert sum_traffic(catalog) == (200, 100)


def test_delete_age_lasts_until_a_tail_is_erased(catalog):
    catalog.put("/file")
    mount = catalog.mount(1, "write")
    assert catalog.claim(mount)["jobs"]
    catalog.query("SELECT remove_mounts(%s::bigint[])", [mount["mount_id"]])
    catalog.delete("/file")
    catalog.maintain()
    assert get_status(catalog)["reclaim"]["oldest_delete_age_s"] is not None
    catalog.unmount(catalog.mount(1, "write"))
    assert get_status(catalog)["reclaim"]["oldest_delete_age_s"] is None


def test_library_without_drives_has_an_alarm_and_no_free_space(catalog):
    assert "L1" not in [alarm["source"] for alarm in get_status(catalog)["alarms"] or []]
    catalog.query("UPDATE nodes SET is_alive = false WHERE name = 'tape-1'")
    catalog.require("remove_nodes", names=["tape-1"])
    status = get_status(catalog)
    assert "L1" in [alarm["source"] for alarm in status["alarms"] or []]
    assert [(pool["scratch_tape_count"], pool["free_bytes"] or 0) for pool in status["tape"]["pools"]] == [
        (3, 3 * 10**6), (0, 0)]
    assert catalog.require("get_tape_usage")["free_bytes"] == 3 * 10**6
