"""Class migration, one transaction at a time. Tapes 1 to 3 are in pool-0, and 4 to 6 in pool-1."""

import pytest


@pytest.fixture(autouse=True)
def define_classes(catalog):
    for index in range(2):
        catalog.require("define_storage_class", name=f"only-{index}", pools=[f"pool-{index}"])
    catalog.require("make_directory", identity=catalog.create_identity(), path="/d")


def set_class(catalog, path, name):
    catalog.require("set_directory_class", path=path, storage_class=name)


def start_migration(catalog, name, path="/d"):
    return catalog.require("start_migration", identity=catalog.create_identity(), path=path, storage_class=name)


def move_entry(catalog, source, destination):
    catalog.require("move_entry", identity=catalog.create_identity(), source=source, destination=destination,
                    may_replace=False)


def get_migration_state(catalog):
    return catalog.require("list_migrations", limit=1)[0]["state"]


def get_placement(catalog, path):
    entry = catalog.look_up(path)
    return entry["storage_class"], [(copy["copy_number"], copy["tape"]) for copy in entry["tape_copies"] or []]


def count_mismatched_files(catalog):
    catalog.maintain()
    classes = catalog.require("get_status")["classes"]
    assert classes["pending_scans"] == 0
    return classes["mismatched_files"] or 0


def run_retries(catalog):
    catalog.query("UPDATE migration_cursor SET resume_at_uptime_s = 0, after_file_id = 0")
    catalog.maintain()


def create_file_in_pool_0(catalog):
    set_class(catalog, "/d", "only-0")
    file_id = catalog.put("/d/f")
    catalog.archive([1])
    return file_id


def test_old_copy_is_dropped_only_after_the_new_one_is_recorded(catalog):
    file_id = create_file_in_pool_0(catalog)
    catalog.evict_all()
    assert start_migration(catalog, "only-1")["migration_id"] == start_migration(catalog, "only-1")["migration_id"]
    catalog.maintain()
    assert catalog.look_up("/d/f")["locality"] == "tape"
    assert catalog.query("SELECT tape_id, request_file_count FROM recall_jobs") == [(1, 2 * 10**9)]
    assert catalog.query("SELECT migration_bytes > 0 FROM pools ORDER BY pool_id") == [(False,), (True,)]
    catalog.publish(file_id)
    mount = catalog.mount(4, "write", is_repack=True)
    record = catalog.write_jobs(mount)
    run_retries(catalog)
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001")])
    catalog.require("record_segments", **record)
    assert catalog.look_up("/d/f")["locality"] == "disk_and_tape"
    catalog.maintain()
    assert get_placement(catalog, "/d/f") == ("only-1", [(1, "L1-000001")])
    assert (get_migration_state(catalog), count_mismatched_files(catalog)) == ("finished", 0)
    assert catalog.get_value("SELECT sum(migration_bytes) FROM pools") == 0


def test_shared_copy_stays_and_is_renumbered(catalog):
    catalog.put("/d/f")
    catalog.archive()
    catalog.evict_all()
    start_migration(catalog, "only-1")
    catalog.maintain()
    catalog.confirm_read_backs()
    assert get_placement(catalog, "/d/f") == ("only-1", [(1, "L1-000001")])


@pytest.mark.parametrize(("damage", "repair"), [
    ("UPDATE segments SET is_damaged = tape_id = 4", "UPDATE segments SET is_damaged = false"),
    ("UPDATE tapes SET is_disabled = tape_id = 4", "UPDATE tapes SET is_disabled = false"),
    ("UPDATE tapes SET end_position = 10 WHERE tape_id = 4", "UPDATE tapes SET end_position = 210 WHERE tape_id = 4"),
    ("INSERT INTO disputed_tapes VALUES (4, 0, 'member')", "DELETE FROM disputed_tapes"),
    ("INSERT INTO disputed_files SELECT file_id, 'member' FROM files", "DELETE FROM disputed_files")])
def test_doubtful_copy_does_not_replace_the_others(catalog, damage, repair):
    catalog.put("/d/f")
    catalog.archive()
    catalog.evict_all()
    start_migration(catalog, "only-1")
    catalog.require("sweep_classes", term=catalog.term, limit=100)
    assert catalog.get_value("SELECT count(*) FROM copied_files") == 1
    catalog.query(damage)
    run_retries(catalog)
    catalog.confirm_read_backs()
    assert get_placement(catalog, "/d/f") == ("default", [(1, "L0-000001"), (2, "L1-000001")])
    catalog.query(repair)
    run_retries(catalog)
    catalog.confirm_read_backs()
    assert get_migration_state(catalog) == "finished"


def test_one_wrong_record_of_the_class_drops_nothing(catalog):
    create_file_in_pool_0(catalog)
    start_migration(catalog, "default")
    catalog.maintain()
    catalog.query("UPDATE class_migrations SET class_id = (SELECT class_id FROM storage_classes WHERE name = 'only-1')")
    catalog.archive([4], is_repack=True)
    run_retries(catalog)
    assert len(get_placement(catalog, "/d/f")[1]) == 2


@pytest.mark.parametrize("is_recorded_first", [False, True])
def test_cancelled_migration_keeps_the_old_class(catalog, is_recorded_first):
    create_file_in_pool_0(catalog)
    start_migration(catalog, "only-1")
    catalog.maintain()
    record = catalog.write_jobs(catalog.mount(4, "write", is_repack=True))
    if is_recorded_first:
        catalog.require("record_segments", **record)
    set_class(catalog, "/d", "only-0")
    catalog.maintain()
    catalog.require("record_segments", **record)
    assert (get_migration_state(catalog), count_mismatched_files(catalog)) == ("cancelled", 0)
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001")])
    assert catalog.query("SELECT * FROM class_deltas") == []


def test_migration_back_finishes_only_when_the_cancelled_copy_is_dropped(catalog):
    set_class(catalog, "/d", "only-0")
    catalog.put("/d/f")
    start_migration(catalog, "only-1")
    catalog.maintain()
    catalog.archive([4])
    start_migration(catalog, "only-0")
    catalog.maintain()
    assert (get_migration_state(catalog), get_placement(catalog, "/d/f")) == ("copying", ("only-0", [(2, "L1-000001")]))
    catalog.archive([1])
    catalog.maintain()
    assert get_migration_state(catalog) == "finished"
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001")])


def test_unarchived_file_needs_only_the_copies_of_the_new_class(catalog):
    set_class(catalog, "/d", "only-0")
    catalog.put("/d/f")
    start_migration(catalog, "only-1")
    catalog.maintain()
    catalog.archive([4])
    assert catalog.look_up("/d/f")["locality"] == "disk"
    assert not catalog.get_value("SELECT is_archived FROM files")
    catalog.maintain()
    assert catalog.look_up("/d/f")["locality"] == "disk_and_tape"
    assert catalog.get_value("SELECT count(*) FROM archive_jobs") == 0


def test_file_that_moves_behind_the_scan_is_migrated(catalog):
    for name in "bcdez":
        catalog.put(f"/d/{name}")
    catalog.archive()
    start_migration(catalog, "only-0")
    catalog.require("sweep_classes", term=catalog.term, limit=2)
    move_entry(catalog, "/d/z", "/d/a")
    move_entry(catalog, "/d/b", "/outside")
    catalog.maintain()
    catalog.confirm_read_backs()
    assert (count_mismatched_files(catalog), get_migration_state(catalog)) == (0, "finished")
    assert [get_placement(catalog, path)[0] for path in ("/d/a", "/d/e", "/outside")] == ["only-0", "only-0", "default"]


@pytest.mark.parametrize("is_recorded_first", [False, True])
def test_pending_file_that_moves_out_within_the_target_class_leaves_the_migration(catalog, is_recorded_first):
    create_file_in_pool_0(catalog)
    start_migration(catalog, "default")
    catalog.maintain()
    record = catalog.write_jobs(catalog.mount(4, "write", is_repack=True))
    if is_recorded_first:
        catalog.require("record_segments", **record)
    move_entry(catalog, "/d/f", "/f")
    catalog.require("record_segments", **record)
    run_retries(catalog)
    assert (get_migration_state(catalog), count_mismatched_files(catalog)) == ("finished", 1)
    assert get_placement(catalog, "/f") == ("only-0", [(1, "L0-000001")])


def test_count_follows_class_changes_moves_and_deletes(catalog):
    for path in ("/d/a", "/d/sub/b", "/d/sub/c", "/d/own/e", "/other/f", "/other/g"):
        catalog.put(path)
    set_class(catalog, "/d/own", "default")
    set_class(catalog, "/d", "only-0")
    assert count_mismatched_files(catalog) == 3
    move_entry(catalog, "/other", "/d/other")
    assert count_mismatched_files(catalog) == 5
    move_entry(catalog, "/d/a", "/d/own/a")
    assert count_mismatched_files(catalog) == 4
    catalog.delete("/d/sub")
    assert count_mismatched_files(catalog) == 2
    set_class(catalog, "/d", "")
    assert count_mismatched_files(catalog) == 0


def test_migration_leaves_the_spare_tape_and_resumes_with_space(catalog):
    create_file_in_pool_0(catalog)
    catalog.require("set_tapes_disabled", names=["L1-000001", "L1-000002"], is_disabled=True)
    start_migration(catalog, "default")
    assert (count_mismatched_files(catalog), get_migration_state(catalog)) == (1, "waiting_for_space")
    assert "waits for space in pool pool-1" in str(catalog.require("get_status")["alarms"])
    assert catalog.get_value("SELECT count(*) FROM archive_jobs") == 0
    catalog.require("set_tapes_disabled", names=["L1-000001"], is_disabled=False)
    for _ in range(2):
        catalog.maintain()
    catalog.archive([4], is_repack=True)
    assert (count_mismatched_files(catalog), get_migration_state(catalog)) == (0, "finished")


def test_copy_adopted_from_another_pool_stays_until_the_recorded_one_is_read_back(catalog):
    """The commits that an older catalog lacks have migrated the file, and can have erased its recorded copy."""
    file_id = create_file_in_pool_0(catalog)
    catalog.evict_all()
    catalog.query("UPDATE segments SET is_read_back = true")
    catalog.query("""SELECT adopt_tape_content(4, jsonb_build_object(
                       'generation', 1, 'truncation_count', 0, 'retained_length', position, 'last_file_id', file_id,
                       'end_position', position + length, 'adopted', jsonb_build_array(description)))
                     FROM described_segments""")
    run_retries(catalog)
    catalog.maintain()
    assert catalog.query("SELECT file_id, tape_id FROM segments ORDER BY 2") == [(file_id, 1), (file_id, 4)]
    catalog.confirm_read_backs()
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001")])
