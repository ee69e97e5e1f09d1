"""`tape disable` keeps a tape's deleted files, also from an erase mount that is already running."""

import pytest

from harness import check_problem, wait_until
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


def pause_permitted_erase(cluster):
    """Returns the tape, the content of its deleted file, and the fault point at which its drive waits."""
    ((path, content),) = write_evicted_files(cluster, file_count=1).items()
    tape = get_copies(cluster, path)[0].tape
    pause = cluster.arm_fault_point("relabel.before_erase", "pause", role="tape")
    cluster.run_fta("rm", path)
    pause.wait_until_reached()
    return tape, content, pause


@pytest.mark.settings(tape_copies=1, delete_grace_fraction=0)
@pytest.mark.parametrize("is_lease_expired", [False, True])
def test_disable_succeeds_only_after_a_permitted_erase_and_reports_it(cluster, is_lease_expired):
    tape, content, pause = pause_permitted_erase(cluster)
    server = pause.wait_until_reached()
    with pause:
        if is_lease_expired:
            cluster.pause(server)
            wait_until_no_mount(cluster)
        result = cluster.run_fta("--timeout", "6", "tape", "disable", tape, check=False)
        cluster.resume(server)
        assert result.returncode == 75
        assert f"tape server {server} has not confirmed an erase" in result.stderr
    assert f"tape {tape} was being erased" in cluster.run_fta("tape", "disable", tape).stderr
    assert count_tapes_containing(cluster, content) == 0
    cluster.run_fta("tape", "enable", tape)
    wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["oldest_delete_age_s"] is None)
    assert cluster.run_fta("tape", "disable", tape).stderr == ""


@pytest.mark.settings(tape_copies=1, delete_grace_fraction=0)
def test_restart_of_a_tape_server_ends_its_permit_to_erase(cluster):
    tape, content, pause = pause_permitted_erase(cluster)
    server = pause.wait_until_reached()
    with pause:
        response = cluster.request("POST", "/api/admin/set_tapes_disabled", json={"names": [tape], "is_disabled": True})
        check_problem(response, 503)
        cluster.kill(server)
    cluster.start(server)
    cluster.run_fta("tape", "disable", tape)
    wait_until_no_mount(cluster)
    assert count_tapes_containing(cluster, content) == 1


@pytest.mark.settings(tape_copies=1, libraries=1, tape_servers=2, drives=2, catalog_members=1, delete_grace_fraction=0)
def test_permit_of_a_removed_tape_server_ends_only_with_its_process(cluster):
    tape, content, pause = pause_permitted_erase(cluster)
    server = pause.wait_until_reached()
    with pause:
        cluster.pause(server)
        wait_until(lambda: cluster.run_fta("node", "remove", server, check=False).returncode == 0)
        response = cluster.request("POST", "/api/admin/set_tapes_disabled", json={"names": [tape], "is_disabled": True})
        cluster.kill(server)
    check_problem(response, 503)
    assert f"tape server {server} has not confirmed an erase" in response.text
    assert f"tape {tape} was being erased" in cluster.run_fta("tape", "disable", tape).stderr
    wait_until_no_mount(cluster)
    assert count_tapes_containing(cluster, content) == 1
