"""A tape copy counts only while its cartridge is in the library and holds it."""

import shutil

import pytest

from harness import wait_until
from test_tape_recovery import (count_tapes_containing, flip_bit, get_copies, get_server_names, get_tape_path,
                                replace_first_library, write_evicted_files, write_files)


def wait_for_two_copies(cluster, contents):
    wait_until(lambda: all(count_tapes_containing(cluster, content) >= 2 for content in contents.values()),
               description="two copies of each file in the libraries")


def make_memory_unreadable(cluster, tape):
    memory_path = get_tape_path(cluster, tape).with_suffix(".memory")
    memory_path.unlink()
    memory_path.mkdir()  # It can be opened, and every read fails.


def test_no_file_is_archived_to_a_loaded_cartridge_that_left_the_library(cluster):
    write_evicted_files(cluster, "/old", file_count=1)
    get_tape_path(cluster, get_copies(cluster, "/old/0")[0].tape).rename(cluster.directory / "moved")
    (content,) = write_evicted_files(cluster, "/new", file_count=1).values()
    assert count_tapes_containing(cluster, content) >= 2


@pytest.mark.settings(tapes=2, delete_grace_fraction=0)
@pytest.mark.parametrize("old_data", ["deleted", "unrecorded"])
def test_scan_finds_an_old_disk_with_other_data_of_the_recorded_length(cluster, tmp_path, old_data):
    servers = get_server_names(cluster, 0)
    write_evicted_files(cluster, "/one", file_count=1)
    fault_point = "relabel.before_erase" if old_data == "deleted" else "archive.before_record"
    with cluster.arm_fault_point(fault_point, "pause", node_names=servers) as pause:
        if old_data == "deleted":
            cluster.run_fta("rm", "/one/0")
        else:
            write_files(cluster, "/two", file_count=1)
        pause.wait_until_reached()
        shutil.copytree(cluster.library_directories[0], tmp_path / "old")
        if old_data == "unrecorded":
            cluster.kill(*servers)
            cluster.run_fta("rm", "/two/0")
    cluster.up()
    contents = write_evicted_files(cluster, "/new", file_count=1)
    replace_first_library(cluster, tmp_path / "old")
    wait_for_two_copies(cluster, contents)


@pytest.mark.settings(tape_capacity_bytes="500kB")
def test_unreadable_cartridge_memory_hides_no_other_tape(cluster):
    contents = write_evicted_files(cluster, file_count=2)
    first_tape, second_tape = sorted(get_copies(cluster, path)[0].tape for path in contents)
    servers = get_server_names(cluster, 0)
    cluster.kill(*servers)
    make_memory_unreadable(cluster, first_tape)
    get_tape_path(cluster, second_tape).unlink()
    cluster.start(*servers)
    cluster.wait_until_healthy(*servers)
    wait_for_two_copies(cluster, contents)
    violations = cluster.run_fta_json("audit", check=False)["violations"]
    assert [(violation["kind"], violation["subject"]) for violation in violations] == [("unreadable_tape", first_tape)]


@pytest.mark.settings(catalog_members=1, library_scan_interval_s=2)
def test_unreadable_cartridge_memory_raises_an_alarm(cluster):
    write_evicted_files(cluster, file_count=1)
    tape = get_copies(cluster, "/data/0")[0].tape
    servers = get_server_names(cluster, 0)
    cluster.kill(*servers)
    make_memory_unreadable(cluster, tape)
    cluster.start(*servers)
    wait_until(lambda: any(f"cannot scan tape {tape}" in cluster.read_log(name) for name in servers))
    assert cluster.list_alarm_sources(f"could not read tape {tape}")
    get_tape_path(cluster, tape).with_suffix(".memory").rmdir()
    wait_until(lambda: not cluster.list_alarm_sources(tape), description="the end of the alarm")


def test_migration_to_fewer_copies_repairs_a_corrupt_remaining_copy(cluster):
    contents = write_evicted_files(cluster)
    copy = get_copies(cluster, "/data/1")[0]
    flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
    cluster.run_fta("class", "define", "single", "pool-0")
    cluster.run_fta("class", "migrate", "/data", "single")
    assert [len(get_copies(cluster, path)) for path in contents] == [1, 1, 1]
    cluster.evict(list(contents))
    assert cluster.recall(list(contents)) == contents


@pytest.mark.settings(catalog_members=1, tape_copies=1)
@pytest.mark.parametrize("repair", ["recall", "put"])
def test_file_with_only_read_errors_is_listed_but_not_lost(cluster, tmp_path, repair):
    contents = write_evicted_files(cluster, file_count=1)
    tape = get_copies(cluster, "/data/0")[0].tape
    with cluster.arm_fault_point(f"drive.file_read_error.{tape}", "error", "tape"):
        cluster.stage(list(contents))
        (file,) = wait_until(lambda: cluster.run_fta_json("lost"))
        assert (file["locality"], cluster.get_locality("/data/0")) == ("unavailable", "UNAVAILABLE")
        assert cluster.list_alarm_sources("see `fta lost`")
        if repair == "put":
            (tmp_path / "source").mkdir()
            (tmp_path / "source/0").write_bytes(contents["/data/0"])
            cluster.run_fta("put", "--force", "-r", tmp_path / "source", "/data")
            assert cluster.read_file("/data/0") == contents["/data/0"]
    assert cluster.recall(list(contents)) == contents
    wait_until(lambda: not cluster.run_fta_json("lost"))
