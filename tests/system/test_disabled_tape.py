"""`tape disable` keeps a tape's deleted files, also from an erase mount that is already running."""

import pytest

import known_bugs
from harness import wait_until
from test_tape_recovery import count_tapes_containing, get_copies, wait_until_no_mount, write_evicted_files


def disable_tape_at_fault_point(cluster, fault_point):
    ((path, content),) = write_evicted_files(cluster, file_count=1).items()
    tape = get_copies(cluster, path)[0].tape
    with cluster.arm_fault_point(fault_point, "pause", role="tape") as pause:
        cluster.run_fta("rm", path)
        pause.wait_until_reached()
        cluster.run_fta("tape", "disable", tape)
    wait_until_no_mount(cluster)
    return tape, content


@pytest.mark.settings(tape_copies=1, delete_grace_fraction=0)
@pytest.mark.parametrize("fault_point", ["mount.after_load", "mount.after_begin"])
def test_tape_that_is_disabled_during_its_erase_mount_is_not_erased(cluster, fault_point):
    tape, content = disable_tape_at_fault_point(cluster, fault_point)
    assert count_tapes_containing(cluster, content) == 1
    cluster.run_fta("tape", "enable", tape)
    wait_until(lambda: count_tapes_containing(cluster, content) == 0, description="the erase")


@known_bugs.expect_failure("X49: `tape disable` does not stop an erase that the catalog has just permitted")
@pytest.mark.settings(tape_copies=1, delete_grace_fraction=0)
def test_tape_that_is_disabled_after_the_last_catalog_call_is_not_erased(cluster):
    _, content = disable_tape_at_fault_point(cluster, "relabel.before_erase")
    with known_bugs.check_promise():
        assert count_tapes_containing(cluster, content) == 1
