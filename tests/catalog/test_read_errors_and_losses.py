"""When a read error damages a copy, and how lost files are counted and listed."""

import pytest

from catalog_session import SOURCE_DIRECTORY


def fail_mount(catalog, tape_id, kind, file_id=None, is_data_wrong=False):
    mount = catalog.mount(tape_id, kind)
    if file_id:
        position = catalog.get_value("SELECT position FROM segments WHERE file_id = %s AND tape_id = %s",
                                     file_id, tape_id)
        for _ in range(2):  # A repeated call is one error.
            catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=position,
                            is_data_wrong=is_data_wrong, message="medium error")
    catalog.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=False, is_tail_erased=True,
                    is_verified=False, error="medium error", retry_delay_s=60)


def list_damaged_copies(catalog):
    return catalog.query("SELECT file_id, tape_id FROM segments WHERE is_damaged")


def test_recall_errors_are_counted_by_copy(catalog):
    def fail_recall():
        tape_id = catalog.get_value("SELECT tape_id FROM recall_jobs")
        catalog.query("UPDATE tapes SET retry_at_s = NULL")
        fail_mount(catalog, tape_id, "read", file_id)
        catalog.require("reroute_recalls", term=catalog.term, tape_id=tape_id)
        return tape_id
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.evict_all()
    catalog.stage("/f")
    first_tape_id = fail_recall()
    assert fail_recall() != first_tape_id
    assert list_damaged_copies(catalog) == []
    assert fail_recall() == first_tape_id
    assert list_damaged_copies(catalog) == [(file_id, first_tape_id)]


def test_verification_errors_are_counted_by_copy(catalog):
    file_ids = [catalog.put("/f"), catalog.put("/g")]
    catalog.archive()
    for file_id in [None, *file_ids]:
        fail_mount(catalog, 1, "verify", file_id)
    assert list_damaged_copies(catalog) == []
    fail_mount(catalog, 1, "verify", file_ids[1])
    assert list_damaged_copies(catalog) == [(file_ids[1], 1)]


def check_lost_paths(catalog, expected_paths):
    catalog.maintain()
    assert catalog.require("get_status", catalog_member_names=[])["tape"]["lost_file_count"] == len(expected_paths)
    files = []
    while page := catalog.require("list_lost_files", after_file_id=files[-1]["file_id"] if files else None, limit=2000):
        files += page
    assert [file["path"] for file in files] == expected_paths


def lose_replicas(catalog):
    for index in range(2):
        catalog.require("report_lost_replicas", **catalog.build_eviction(index))


def remove_buffer_nodes(catalog):
    catalog.query("UPDATE nodes SET is_alive = false WHERE role = 'buffer'")
    catalog.require("remove_nodes", names=["buffer-0", "buffer-1"])


def corrupt_copies(catalog):
    catalog.archive()
    catalog.evict_all()
    for tape_id in (1, 4):
        check_lost_paths(catalog, [])
        fail_mount(catalog, tape_id, "verify", catalog.get_value("SELECT file_id FROM files"), is_data_wrong=True)


def lose_tapes_then_replicas(catalog):
    catalog.archive()
    for tape_id in (1, 4):
        catalog.require("report_tape_loss", tape_id=tape_id, generation=1, intact_length=0)
    check_lost_paths(catalog, [])
    lose_replicas(catalog)


@pytest.mark.parametrize("lose_file", [lose_replicas, remove_buffer_nodes, corrupt_copies, lose_tapes_then_replicas])
def test_lost_file_is_counted_until_its_delete_and_found_by_the_migration(catalog, lose_file):
    catalog.put("/f")
    lose_file(catalog)
    check_lost_paths(catalog, ["/f"])
    migration = next(SOURCE_DIRECTORY.glob("migrations/*_pins_and_losses.sql")).read_text()
    catalog.query("DROP TABLE lost_files; SET search_path = public;"
                  + migration[migration.index("CREATE TABLE lost_files"):] + "RESET search_path")
    check_lost_paths(catalog, ["/f"])
    catalog.delete("/f")
    check_lost_paths(catalog, [])


def test_replica_that_returns_ends_the_loss(catalog):
    file_id = catalog.put("/f")
    lose_replicas(catalog)
    check_lost_paths(catalog, ["/f"])
    catalog.publish(file_id)
    check_lost_paths(catalog, [])


def test_copy_that_a_mount_had_read_ends_the_loss(catalog):
    catalog.put("/f")
    request = catalog.write_jobs(catalog.mount(1, "write"))
    lose_replicas(catalog)
    check_lost_paths(catalog, ["/f"])
    catalog.require("record_segments", **request)
    check_lost_paths(catalog, [])
    catalog.delete("/f")


def test_lost_file_count_has_no_cap(catalog):
    first_id = catalog.require("begin_import")["incarnation"] << 36
    paths = [f"/lost/{index}" for index in range(5100)]
    catalog.require("import_tapes", tape_ids=[1, 4], capacity_bytes=10**6, files=[
        {"file_id": first_id + index, "path": path, "size": 1, "adler32": 7, "position": 100 * index, "length": 100}
        for index, path in enumerate(paths, 1)])
    for tape_id in (1, 4):
        catalog.require("report_tape_loss", tape_id=tape_id, generation=1, intact_length=0)
    while catalog.require("sweep_repacks", term=catalog.term, limit=1000)["item_count"]:
        pass
    check_lost_paths(catalog, paths)
    catalog.delete("/lost")


@pytest.mark.parametrize("is_unloadable", [True, False])
def test_pin_outlasts_a_failed_second_recall(catalog, is_unloadable):
    file_id = catalog.put("/f")
    catalog.archive()
    catalog.stage("/f")
    for node in catalog.buffers:
        catalog.require("expire_node", **node)
    waiting_id = catalog.stage("/f")
    if is_unloadable:
        catalog.query("UPDATE tapes SET failed_load_count = 4, failed_at_s = fta.get_time()")
    for _ in range(0 if is_unloadable else 6):
        catalog.query("UPDATE tapes SET retry_at_s = NULL")
        fail_mount(catalog, catalog.get_value("SELECT tape_id FROM recall_jobs"), "read", file_id)
    catalog.maintain()
    assert catalog.get_stage_states(waiting_id) == {"/f": "failed"}
    for node in catalog.buffers:
        catalog.require("revive_node", **node)
    catalog.maintain()
    assert catalog.look_up("/f")["is_pinned"]
