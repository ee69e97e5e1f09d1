"""Migrations and retirements that cannot finish are refused or reported, and block no repack."""

from test_class_migration import (create_file_in_pool_0, define_classes, get_migration_state,  # noqa: F401
                                  get_placement, set_class, start_migration)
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
