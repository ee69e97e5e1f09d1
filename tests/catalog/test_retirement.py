"""Retiring and removing tapes, one transaction at a time."""

import pytest


def get_tape_state(catalog, name="L0-000001"):
    return catalog.require("describe_tapes", names=[name], library="", pool="", limit=1)[0]["state"]


def test_scratch_tape_that_is_retired_during_its_first_write_is_emptied(catalog):
    catalog.put("/f")
    mount = catalog.mount(1, "write")
    record = catalog.write_jobs(mount)
    catalog.require("retire_tapes", names=["L0-000001"])
    assert get_tape_state(catalog) == "retiring"
    assert catalog.call("remove_tapes", names=["L0-000001"])["error_code"] == "precondition_failed"
    catalog.require("record_segments", **record)
    catalog.unmount(mount)
    catalog.maintain()
    catalog.admit_repacks()
    catalog.maintain()
    catalog.archive([2], is_repack=True)
    catalog.maintain()
    assert catalog.query("SELECT is_scratch, is_full FROM tapes WHERE tape_id = 1") == [(True, True)]
    assert get_tape_state(catalog) == "retiring"  # It is not erased yet.


def test_retirement_needs_space_for_the_live_files(catalog):
    catalog.put("/f")
    catalog.archive()
    assert "would lack" in catalog.call("retire_tapes", names=[f"L0-00000{n}" for n in (1, 2, 3)])["error_message"]
    catalog.require("retire_tapes", names=["L0-000001"])
    assert "would lack" in catalog.call("remove_tapes", names=["L0-000002", "L0-000003"])["error_message"]


def test_tape_whose_row_disagrees_with_its_segments_is_not_removed(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.query("UPDATE tapes SET is_scratch = true, live_file_count = 0 WHERE tape_id = 1")
    assert "disputed" in catalog.call("remove_tapes", names=["L0-000001"])["error_message"]
    catalog.query("UPDATE tapes SET is_scratch = false, live_file_count = 1 WHERE tape_id = 1")


def erase_tape(catalog):
    generation = catalog.get_value("SELECT generation FROM tapes WHERE tape_id = 1")
    mount = catalog.mount(1, "erase")
    catalog.require("record_segments", mount_id=mount["mount_id"], generation=generation, start_position=0,
                    end_position=catalog.get_value("SELECT get_label_bytes()"), segments=[])
    catalog.unmount(mount)
    return generation


@pytest.mark.parametrize("report", ["report_tape_loss", "report_tape_tail"])
def test_retired_tape_stays_retired_while_it_is_erased_again(catalog, report):
    catalog.put("/f")
    catalog.archive()
    catalog.delete("/f")
    catalog.maintain()
    catalog.require("retire_tapes", names=["L0-000001"])
    assert get_tape_state(catalog) == "retiring"
    generation = erase_tape(catalog)
    catalog.maintain()
    assert get_tape_state(catalog) == "retired"

    catalog.require(report, tape_id=1, generation=generation, intact_length=0, end_of_data=10**6)
    assert get_tape_state(catalog) == "retired"
    catalog.maintain()
    assert get_tape_state(catalog) == "retired"
    assert catalog.get_value("SELECT tail_since_s FROM tapes WHERE tape_id = 1")  # The erase is still due.

    catalog.require("remove_tapes", names=["L0-000001"])
    catalog.maintain()
    assert catalog.query("SELECT is_removed, tail_since_s FROM tapes WHERE tape_id = 1") == [(True, None)]
