"""`tape disable` keeps a tape's deleted files, also from an erase mount that is already running."""

import pytest

from harness import wait_until
from test_tape_recovery import count_tapes_containing, get_copies, wait_until_no_mount, write_evicted_files


@pytest.mark.settings(tape_copies=1, delete_grace_fraction=0)
@pytest.mark.parametrize("fault_point", ["mount.after_load", "mount.after_begin"])
def test_tape_that_is_disabled_during_its_erase_mount_is_not_erased(cluster, fault_point):
    ((path, content),) = write_evicted_files(cluster, file_count=1).items()
    tape = get_copies(cluster, path)[0].tape
    with cluster.arm_fault_point(fault_point, "pause", role="tape") as pause:
        cluster.run_fta("rm", path)
        pause.wait_until_reached()
        cluster.run_fta("tape", "disable", tape)
    wait_until_no_mount(cluster)
    assert count_tapes_containing(cluster, content) == 1
    cluster.run_fta("tape", "enable", tape)
    wait_until(lambda: count_tapes_containing(cluster, content) == 0, description="the erase")
