"""Migrations and retirements that cannot finish are refused or reported, and block no repack."""

import pytest

from test_class_migration import (create_file_in_pool_0, define_classes, get_migration_state,  # noqa: F401
                                  get_placement, move_entry, set_class, start_migration)
from test_repack_admission import apply_decisions


def shrink_tapes(catalog, library):
    """Leaves the library many free bytes, but no tape with space for a file and its framing."""
    catalog.require("add_blank_tapes", identity=catalog.create_identity(), library=library, tape_count=20)
    catalog.query("UPDATE tapes SET capacity_bytes = 1000 WHERE starts_with(name, %s)", library)


def test_migration_of_a_file_that_fits_on_no_target_tape_waits_under_an_alarm(catalog):
    create_file_in_pool_0(catalog)
    shrink_tapes(catalog, "L1")
    start_migration(catalog, "only-1")
    catalog.maintain()
    assert get_migration_state(catalog) == "waiting_for_space"
    assert catalog.query("TABLE migration_alarms") and catalog.query("TABLE archive_jobs") == []
    catalog.require("add_blank_tapes", identity=catalog.create_identity(), library="L1", tape_count=1,
                    capacity_bytes=10**4)
    catalog.maintain()
    catalog.maintain()
    assert get_migration_state(catalog) == "copying"


@pytest.mark.parametrize("destination_class", [None, "only-0", "only-1"])
def test_migration_finishes_once_its_waiting_file_is_deleted_or_moved_out(catalog, destination_class):
    def get_progress():
        for _ in range(3):
            catalog.maintain()
        [migration] = catalog.require("list_migrations", limit=1)
        return migration["state"], migration.get("pending_files") or 0

    create_file_in_pool_0(catalog)
    shrink_tapes(catalog, "L1")
    start_migration(catalog, "only-1")
    waiting_progress = get_progress()
    if destination_class:
        set_class(catalog, "/", destination_class)
        move_entry(catalog, "/d/f", "/f")
    else:
        catalog.delete("/d/f")
    assert get_progress() == ("finished", 0)
    assert waiting_progress == ("waiting_for_space", 1)
    assert catalog.query("TABLE migration_alarms") == []


def test_tape_with_a_file_that_fits_on_no_other_tape_is_not_retired(catalog):
    create_file_in_pool_0(catalog)
    shrink_tapes(catalog, "L0")
    assert "largest file" in catalog.call("retire_tapes", names=["L0-000001"]).get("error_message", "")


def test_copy_of_a_cancelled_migration_is_repacked_while_it_cannot_be_dropped(catalog):
    create_file_in_pool_0(catalog)
    start_migration(catalog, "only-1")
    catalog.maintain()
    catalog.archive([4], is_repack=True)
    catalog.require("set_tapes_disabled", names=["L0-000001"], is_disabled=True)
    set_class(catalog, "/d", "only-0")
    catalog.maintain()
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001"), (2, "L1-000001")])
    apply_decisions(catalog, repack_tape_ids=[4])
    catalog.archive([5], is_repack=True)
    catalog.maintain()
    assert get_placement(catalog, "/d/f") == ("only-0", [(1, "L0-000001"), (2, "L1-000002")])
