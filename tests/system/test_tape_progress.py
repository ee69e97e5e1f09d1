"""Work moves away from a tape or a tape server that makes no progress, and the alarm names the cause."""

import contextlib

import pytest

from harness import wait_until

ONE_LIBRARY = {"catalog_members": 1, "tape_copies": 1, "libraries": 1, "tape_servers": 2, "drives": 2, "tapes": 10}
pytestmark = pytest.mark.settings(**ONE_LIBRARY)
CONTENT = b"content"


def list_tapes(cluster, path):
    return [copy["tape"] for copy in cluster.run_fta_json("stat", path)["tape_copies"]]


def write_evicted_file(cluster, path):
    """Returns the tape of its first copy."""
    cluster.write_file(path, CONTENT)
    cluster.evict([path])
    wait_until(lambda: not cluster.query_catalog("TABLE mounts"))
    return list_tapes(cluster, path)[0]


def unload_drives(cluster):
    """Leaves all drives down."""
    cluster.run_fta("drive", "down", "--all")
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM drives WHERE loaded_tape_id IS NOT NULL"))


def count_log_lines(cluster, text):
    return sum(cluster.read_log(name).count(text) for name in cluster.get_node_names("tape"))


@pytest.mark.settings(drives=4)
def test_paused_server_with_two_cartridges_does_not_stop_archival(cluster):
    cluster.run_fta("drive", "down", "tape-1-drive-0", "tape-1-drive-1")
    first_tape = write_evicted_file(cluster, "/first")
    cluster.run_fta("tape", "disable", first_tape)
    held_tapes = {first_tape, write_evicted_file(cluster, "/second")}
    cluster.run_fta("tape", "enable", first_tape)
    assert {drive["tape"] for drive in cluster.run_fta_json("drive", "ls") if drive["node"] == "tape-0"} == held_tapes
    cluster.run_fta("drive", "up", "--all")
    cluster.pause("tape-0")
    wait_until(lambda: "tape-0" in cluster.list_alarm_sources("the node is down"))
    wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM tapes WHERE retry_at_s > get_time()"))
    cluster.write_file("/new", CONTENT)
    cluster.wait_until_archived(["/new"], 30)
    cluster.resume("tape-0")


def test_unwritable_tapes_do_not_stop_archival(cluster):
    cluster.run_fta("drive", "down", "tape-1-drive-0")
    for tape in cluster.run_fta_json("tape", "ls")[:2]:
        cluster.arm_fault_point(f"drive.write_error.{tape['name']}", "error", "tape")
    cluster.down()
    cluster.up(mount_s=1.2)  # Longer than the retry delay of a tape.
    cluster.write_file("/file", CONTENT)
    cluster.wait_until_archived(["/file"], 30)


def test_unreadable_label_counts_against_the_tape_and_not_the_drives(cluster):
    tape = write_evicted_file(cluster, "/file")
    unload_drives(cluster)
    with cluster.arm_fault_point(f"drive.label_read_error.{tape}", "error", "tape"):
        cluster.run_fta("drive", "up", "--all")
        cluster.wait_until_staged(cluster.stage(["/file"]), 30)
        assert cluster.read_file("/file") == CONTENT
        wait_until(lambda: list_tapes(cluster, "/file") not in ([], [tape]), description="the rewrite")
    assert count_log_lines(cluster, "is out of service") == 0


def test_read_outage_of_the_library_costs_no_copy(cluster):
    tape = write_evicted_file(cluster, "/file")
    unload_drives(cluster)
    with cluster.arm_fault_point("drive.read_error", "error", "tape"):
        cluster.run_fta("drive", "up", "--all")
        request_id = cluster.stage(["/file"])
        wait_until(lambda: count_log_lines(cluster, f"mount of tape {tape} in drive") >= 4, description="failed mounts")
        # They fail the recall job, and with it every request that joins it before then.
        wait_until(lambda: cluster.get_stage_status(request_id)["files"][0]["state"] == "FAILED")
        wait_until(lambda: not cluster.query_catalog("TABLE mounts"))
        assert cluster.get_locality("/file") == "TAPE"
    assert cluster.recall(["/file"]) == {"/file": CONTENT}
    assert list_tapes(cluster, "/file") == [tape]


@pytest.mark.settings(tape_servers=1, drives=1)
def test_unreadable_tape_counts_as_lost_while_its_drive_reads_another(cluster):
    def is_copy_lost():
        cluster.stage(["/file"])
        cluster.evict(["/other"])
        cluster.recall(["/other"])
        return cluster.get_locality("/file") != "TAPE"

    tape = write_evicted_file(cluster, "/file")
    cluster.run_fta("tape", "disable", tape)
    write_evicted_file(cluster, "/other")
    cluster.run_fta("tape", "enable", tape)
    with cluster.arm_fault_point(f"drive.read_error.{tape}", "error", "tape"):
        wait_until(is_copy_lost)


def test_recall_fails_if_no_second_drive_can_confirm_a_damaged_label(cluster):
    tape = write_evicted_file(cluster, "/file")
    unload_drives(cluster)
    with (cluster.library_directories[0] / f"{tape}.tape").open("r+b") as tape_file:
        tape_file.write(bytes(16))
    cluster.run_fta("drive", "up", "tape-0-drive-0")
    request_id = cluster.stage(["/file"])
    assert "can be retried" in wait_until(lambda: cluster.get_stage_status(request_id)["files"][0].get("error"), 40)
    assert cluster.list_alarm_sources(f"tape {tape} keeps failing")
    assert count_log_lines(cluster, "is out of service") == 1


@pytest.mark.settings(reclaim_deadline_s=10)
def test_unreadable_unrecorded_label_is_erased(cluster):
    with cluster.arm_fault_point("relabel.before_record", "pause", "tape") as point:
        cluster.write_file("/file", CONTENT)
        server = point.wait_until_reached()
        [(tape,)] = cluster.query_catalog("SELECT name FROM tapes JOIN mounts USING (tape_id)")
        cluster.arm_fault_point(f"drive.label_read_error.{tape}", "error", "tape")
        cluster.kill(server)
    wait_until(lambda: cluster.query_catalog(
        "SELECT 1 FROM tapes WHERE name = %s AND end_position > 0 AND tail_since_s IS NULL", tape), 40, "the erase")


@contextlib.contextmanager
def cut_off(cluster, server, buffer_names):
    with contextlib.ExitStack() as stack:
        for name in buffer_names:
            port = cluster.get_node(name)["url"].rpartition(":")[2]
            stack.enter_context(cluster.arm_fault_point(f"peers.connect_error.{port}", "error", node_names=[server]))
        yield


@pytest.mark.parametrize("work", ["recall", "archive", "archive_with_one_reachable_node"])
def test_server_that_is_cut_off_from_the_buffer_gives_up_its_work(cluster, work):
    cluster.run_fta("drive", "down", "tape-1-drive-0")
    write_evicted_file(cluster, "/old")
    cluster.run_fta("drive", "up", "--all")
    buffer_names = cluster.get_node_names("buffer")
    with contextlib.ExitStack() as stack:
        with cluster.arm_fault_point("mount.after_begin", "pause", "tape") as point:
            if work == "recall":
                cluster.stage(["/old"])
            else:
                cluster.write_file("/new", CONTENT)
            assert point.wait_until_reached() == "tape-0"
            if work == "archive_with_one_reachable_node":
                buffer_names = [name for name, in cluster.query_catalog(
                    "SELECT name FROM replicas JOIN nodes USING (node_id)")]
            stack.enter_context(cut_off(cluster, "tape-0", buffer_names))
        cluster.wait_for_locality(["/old" if work == "recall" else "/new"], ["DISK_AND_TAPE"], 40)
        wait_until(lambda: cluster.list_alarm_sources("cannot reach") == {"tape-0"})
        assert not cluster.list_alarm_sources("repeated errors")
    wait_until(lambda: not cluster.list_alarm_sources("cannot reach"))
    wait_until(lambda: {drive["state"] for drive in cluster.run_fta_json("drive", "ls")} == {"up"})


@pytest.mark.settings(libraries=2, tape_copies=2, tape_servers=2, drives=2)
def test_server_whose_start_hangs_on_its_disk_gets_no_mount(cluster):
    write_evicted_file(cluster, "/file")
    cluster.kill("tape-0")
    wait_until(lambda: cluster.run_fta_json("drive", "ls")[0]["state"] == "offline")
    with cluster.arm_fault_point("disk.read_error", "pause", node_names=["tape-0"]) as pause:
        cluster.start("tape-0")
        pause.wait_until_reached()
        wait_until(lambda: cluster.run_fta_json("drive", "ls")[0]["state"] != "offline")
        assert [drive["state"] for drive in cluster.run_fta_json("drive", "ls")] == ["faulty", "up"]
        assert cluster.recall(["/file"]) == {"/file": CONTENT}
    cluster.wait_until_healthy("tape-0")
    assert [drive["state"] for drive in cluster.run_fta_json("drive", "ls")] == ["up", "up"]
