"""A copy is dropped without a replacement only after a remaining one has been read back."""

from test_class_migration import start_migration
from test_full_pool import archive_files, get_tape, list_copy_tapes, report_loss


def report_wrong_data(catalog, tape_id, file_id, kind="verify"):
    mount = catalog.mount(tape_id, kind)
    catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10, is_data_wrong=True,
                    message="wrong checksum")
    catalog.unmount(mount)


def test_migration_drops_a_copy_only_after_a_successful_read_back(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    catalog.require("define_storage_class", name="single", pools=["pool-0"])
    start_migration(catalog, "single", "/")
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
    assert get_tape(catalog, 1)["has_read_backs"] and not get_tape(catalog, 4)["has_read_backs"]
    report_wrong_data(catalog, 1, file_id)
    assert not get_tape(catalog, 1)["has_read_backs"]
    catalog.publish(file_id)
    catalog.archive([2], is_repack=True)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000002", "L1-000001"]
    catalog.confirm_read_backs()
    assert list_copy_tapes(catalog, "/0") == ["L0-000002"]


def test_salvageable_copy_of_a_full_pool_is_read_if_the_other_is_corrupt(catalog):
    file_ids = archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    catalog.query("UPDATE tapes SET is_full = true")
    report_loss(catalog, 1, has_salvageable_data=True)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
    report_wrong_data(catalog, 4, file_ids[0])
    catalog.query("SELECT start_sweep(1)")
    catalog.maintain()
    assert catalog.query("SELECT tape_id FROM recall_jobs") == [(1,)]
    catalog.delete("/0")


def test_read_back_from_before_the_loss_of_a_label_does_not_count(catalog):
    archive_files(catalog, [(1, 4), (2, 5), (3, 6)])
    catalog.query("SELECT request_read_backs(ARRAY[file_id], ARRAY[tape_id]) FROM segments WHERE tape_id = 4")
    catalog.confirm_read_backs()
    catalog.query("UPDATE tapes SET is_full = true")
    report_loss(catalog, 1, has_salvageable_data=True)
    catalog.maintain()
    assert list_copy_tapes(catalog, "/0") == ["L0-000001", "L1-000001"]
    catalog.confirm_read_backs()
    assert list_copy_tapes(catalog, "/0") == ["L1-000001"]
