"""A file with no healthy copy is read from whichever copy may still be intact."""

from test_full_pool import archive_files, report_loss
from test_read_backs import report_wrong_data


def test_recall_alternates_between_a_damaged_copy_and_a_missing_tape(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    report_wrong_data(catalog, 4, file_id)
    report_loss(catalog, 1)
    catalog.stage("/0")
    tape_ids = []
    for _ in range(4):
        tape_ids.append(catalog.get_value("SELECT tape_id FROM recall_jobs"))
        report_wrong_data(catalog, tape_ids[-1], file_id, "read")
    assert tape_ids == [4, 1, 4, 1]
    catalog.delete("/0")


def test_file_behind_an_unreadable_label_is_lost_only_after_its_read_fails(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    report_loss(catalog, 1)
    report_loss(catalog, 4, has_salvageable_data=True)
    catalog.maintain()
    assert catalog.look_up("/0")["locality"] == "unavailable"
    assert catalog.query("SELECT tape_id FROM recall_jobs") == [(4,)]
    report_wrong_data(catalog, 4, file_id, "read")
    assert catalog.look_up("/0")["locality"] == "lost"
    assert catalog.query("SELECT file_id FROM lost_files") == [(file_id,)]
    catalog.delete("/0")


def report_read_errors(catalog, tape_id, file_id):
    for _ in range(2):
        mount = catalog.mount(tape_id, "read")
        catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10,
                        is_data_wrong=False, message="Input/output error")
        catalog.unmount(mount)


def check_listed_locality(catalog, expected_locality):
    assert catalog.look_up("/0")["locality"] == expected_locality
    assert [file["locality"] for file in catalog.require("list_lost_files", limit=10)] == [expected_locality]
    assert catalog.require("get_status")["tape"]["lost_file_count"] == 1
    assert [violation["kind"] for violation in catalog.require("check_invariants")["violations"]] == ["lost_file"]


def test_read_errors_alone_do_not_make_a_file_lost(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    report_loss(catalog, 1)
    catalog.stage("/0")
    report_read_errors(catalog, 4, file_id)
    check_listed_locality(catalog, "unavailable")
    report_wrong_data(catalog, 4, file_id, "read")
    check_listed_locality(catalog, "lost")
    report_read_errors(catalog, 4, file_id)
    check_listed_locality(catalog, "lost")
    catalog.delete("/0")
