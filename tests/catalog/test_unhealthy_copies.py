"""A file with no healthy copy is read from whichever copy may still be intact."""

import known_bugs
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


@known_bugs.expect_failure("X32: a file is LOST after read errors of every copy, although no read found wrong bytes")
def test_read_errors_alone_do_not_make_a_file_lost(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    report_loss(catalog, 1)
    catalog.stage("/0")
    for _ in range(2):
        mount = catalog.mount(4, "read")
        catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10,
                        is_data_wrong=False, message="Input/output error")
        catalog.unmount(mount)
    locality = catalog.look_up("/0")["locality"]
    catalog.delete("/0")
    with known_bugs.check_promise():
        assert locality == "unavailable"
