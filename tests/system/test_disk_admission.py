"""Disks that are at their paths, but must not be used."""

import json
import os
import shlex
import shutil
import subprocess

import pytest

import harness
import known_bugs
from inventory_harness import Inventory
from test_disk_identity import get_disk_alarms, replace_disk, unmount, wait_for_disk_alarms
from test_launcher import create_certificate

pytestmark = pytest.mark.settings(catalog_members=1)

# Makes each sync fail below the path in the macro DIRECTORY.
FAILING_SYNC_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strncmp(path, DIRECTORY, strlen(DIRECTORY)) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
"""


# Blocks each access(2) and open(2) below the path in the macro DIRECTORY.
HUNG_DISK_SOURCE = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static long call_with_path(long number, const char* path, int flags, int mode) {
  const int working_directory = -100;
  const size_t length = strlen(DIRECTORY);
  while (strncmp(path, DIRECTORY, length) == 0 && (path[length] == '/' || path[length] == 0)) pause();
  return syscall(number, working_directory, path, flags, mode);
}

int access(const char* path, int mode) { return call_with_path(SYS_faccessat, path, mode, 0); }
int open(const char* path, int flags, int mode) { return call_with_path(SYS_openat, path, flags, mode); }
"""


# Blocks each stat(2) of the path in the macro DIRECTORY.
HUNG_STAT_SOURCE = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int stat(const char* path, void* status) {
  const int working_directory = -100;
  while (strcmp(path, DIRECTORY) == 0 && write(STDERR_FILENO, "stat hangs\n", 11)) pause();
  return syscall(SYS_newfstatat, working_directory, path, status, 0);
}
"""


def compile_disk_fault(source, directory, tmp_path):
    """Returns the environment that preloads `source`."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "fault.so", "-xc", "-", f'-DDIRECTORY="{directory}"'],
                   input=source, text=True, check=True)
    return os.environ | {"LD_PRELOAD": str(tmp_path / "fault.so"),
                         "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


def test_previous_disk_is_refused_while_its_replacement_is_pending(cluster):
    cluster.down()
    with unmount(cluster.directory, "library-0", has_mount_point=True):
        replace_disk(cluster, "library-0")
    assert "`replace-disk` has accepted" in get_disk_alarms(cluster.up()).get("library-0", "")
    replace_disk(cluster, "library-0")
    wait_for_disk_alarms(cluster.up("--wait"))
    assert not list(cluster.directory.glob("*.disk-replacement"))


@pytest.mark.settings(catalog_members=3)
def test_disk_that_fails_only_at_a_sync_keeps_only_its_member_down(cluster, tmp_path):
    name = "catalog-2"
    environment = compile_disk_fault(FAILING_SYNC_SOURCE, f"{cluster.get_data_directory(name)}/", tmp_path)
    cluster.kill(name, "scheduler-1")
    for command in ("up", "status"):
        nodes = cluster.run_fta_json("cluster", command, env=environment)["nodes"]
        assert [(node["name"], "Input/output" in node["detail"]) for node in nodes if not node["pid"]] == [(name, True)]
    cluster.write_file("/file", b"content")
    assert cluster.up().get_node(name, True)["pid"]


@pytest.mark.settings(backup_nodes=2)
def test_damaged_state_file_keeps_only_its_node_down(cluster):
    names = ["backup-1", "buffer-2", "scheduler-1"]
    paths = [cluster.get_data_directory(name) / "node.json" for name in names]
    cluster.down()
    paths[0].write_bytes(bytes(100))
    paths[1].write_text(json.dumps(json.loads(paths[1].read_text()) | {"format_version": 9}))
    paths[2].write_text(json.dumps(json.loads(paths[2].read_text()) | {"position": "text"}))
    cluster.up().write_file("/file", b"content")
    assert {node["name"]: "node.json is unreadable" in node["detail"]
            for node in cluster.get_nodes(is_current=True) if not node["pid"]} == dict.fromkeys(names, True)
    for path in paths:
        path.unlink()
    assert all(node["pid"] for node in cluster.up().get_nodes(is_current=True))


needs_mount_namespace = pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="needs a mount namespace")


def start_in_mount_namespace(cluster, mount_commands):
    commands = [*mount_commands, [harness.BIN_DIRECTORY / "fta", "cluster", "up", "--json", "--dir", cluster.directory]]
    script = " && ".join(shlex.join(map(str, command)) for command in commands)
    return json.loads(subprocess.check_output(["unshare", "--mount", "sh", "-c", script]))["nodes"]


@needs_mount_namespace
@pytest.mark.settings(catalog_members=3)
def test_full_disk_of_a_catalog_member_keeps_only_that_member_down(cluster):
    cluster.kill("catalog-2", "scheduler-1")
    directory = cluster.get_data_directory("catalog-2")
    nodes = start_in_mount_namespace(cluster, [["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory],
                                               ["fallocate", "--length=1M", directory / "filler"]])
    cluster.write_file("/file", b"content")
    assert [(node["name"], "No space" in node["detail"]) for node in nodes if not node["pid"]] == [("catalog-2", True)]
    assert cluster.up().get_node("catalog-2", True)["pid"]


@needs_mount_namespace
def test_read_only_disks_keep_only_their_own_nodes_down(cluster):
    names = ["buffer-2", "scheduler-1", "tape-0"]
    cluster.down()
    commands = [["mount", "--bind", "-o", "ro", *[cluster.get_data_directory(name)] * 2] for name in names]
    nodes = start_in_mount_namespace(cluster, commands)
    cluster.write_file("/file", b"content")
    assert sorted(node["name"] for node in nodes if "read-only" in node["detail"]) == names


@pytest.mark.parametrize("damages", [
    {"buffer-2": ("cluster_id", "cluster_ie"), "scheduler-1": ("position", "positiom"), "tape-0": ("lsn", "lsm")},
    {"buffer-2": ('"cluster_id":"', '"cluster_id":"0'), "scheduler-1": ('"cluster_id":"', '"cluster_id":"0'),
     "tape-0": ("tape-0", "tapd-0")}], ids=["key", "value"])
def test_damaged_key_in_the_state_file_keeps_only_its_node_down(cluster, damages):
    cluster.down()
    for name, (original, replacement) in damages.items():
        path = cluster.get_data_directory(name) / "node.json"
        path.write_text(path.read_text().replace(original, replacement))
    cluster.up().write_file("/file", b"content")
    assert {node["name"]: "node.json is unreadable" in node["detail"]
            for node in cluster.get_nodes(is_current=True) if not node["pid"]} == dict.fromkeys(damages, True)


@pytest.mark.parametrize("damaged_name", ["label", "00"])
def test_unusable_replica_store_keeps_only_its_node_down(cluster, damaged_name):
    cluster.down()
    path = cluster.get_data_directory("buffer-2") / "replicas" / damaged_name
    if path.is_dir():
        path.rmdir()
    path.write_bytes(bytes(40))
    cluster.up().write_file("/file", b"content")
    assert {node["name"]: f"replicas/{damaged_name}" in node["detail"]
            for node in cluster.get_nodes(is_current=True) if not node["pid"]} == {"buffer-2": True}
    path.unlink()
    assert cluster.up("--wait").get_node("buffer-2", True)["pid"]


def test_unusable_lock_file_keeps_only_its_node_down(cluster):
    names = ["buffer-2", "scheduler-1", "tape-0"]
    cluster.down()
    for name in names:
        path = cluster.get_data_directory(name) / "node.lock"
        path.unlink()
        path.mkdir()
    cluster.up().write_file("/file", b"content")
    assert {node["name"]: "node.lock is unusable" in node["detail"]
            for node in cluster.get_nodes(is_current=True) if not node["pid"]} == dict.fromkeys(names, True)


def start_first_host(make_cluster):
    """The other hosts stay down, so the nodes wait for the catalog."""
    inventory = Inventory(make_cluster, 176, backup_nodes=0)
    inventory.write_file()
    inventory.start_host(0)
    return inventory, inventory.hosts[0]


def test_hung_disk_does_not_block_the_start_of_other_nodes(make_cluster, tmp_path):
    inventory, host = start_first_host(make_cluster)
    host.kill("host0-tape", "host0-scheduler")
    environment = compile_disk_fault(HUNG_DISK_SOURCE, host.get_data_directory("host0-tape"), tmp_path)
    inventory.start_host(0, env=environment, timeout_s=60)
    assert host.get_node("host0-scheduler", True)["pid"]


def test_hung_disk_of_a_running_member_does_not_block_up_under_tls(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.up(catalog_members=1, **create_certificate(tmp_path, ["127.0.0.1"]))
    environment = compile_disk_fault(HUNG_DISK_SOURCE, cluster.get_data_directory("catalog-0"), tmp_path)
    result = cluster.run_fta("cluster", "up", env=environment, timeout_s=60, check=False)
    assert "cannot copy the TLS files" in result.stderr
    assert all(node["pid"] for node in cluster.get_nodes(is_current=True))


@known_bugs.expect_failure("X210: up reads the directory of a running backup node without a timeout")
@pytest.mark.settings(catalog_members=1, backup_nodes=1)
def test_hung_disk_of_a_running_backup_node_does_not_block_up(cluster, tmp_path):
    environment = compile_disk_fault(HUNG_STAT_SOURCE, cluster.up("--wait").get_data_directory("backup-0"), tmp_path)
    try:
        cluster.run_fta("cluster", "up", "--wait", env=environment, timeout_s=30)
    except subprocess.TimeoutExpired as error:
        assert b"stat hangs" in error.stderr
        raise known_bugs.KnownBug("up did not return") from error


@needs_mount_namespace
@pytest.mark.parametrize("has_changed_configuration", [False, pytest.param(True, marks=known_bugs.expect_failure(
    "X211: up starts no node if it has no space for a changed configuration"))])
def test_node_restarts_while_the_cluster_directory_is_full(make_cluster, tmp_path, has_changed_configuration):
    inventory = Inventory(make_cluster, 176, backup_nodes=0)
    inventory.entries[3] = 'nodes = [{role = "buffer", data_directory = "../buffer"}]'
    inventory.write_file()
    first_path = shutil.copy2(inventory.path, inventory.directory / "first.toml")
    if has_changed_configuration:
        inventory.settings["scrub_pause_s"] = 123
        inventory.write_file()
    directory, program = inventory.hosts[3].directory, harness.BIN_DIRECTORY / "fta"
    directory.mkdir(exist_ok=True)
    script = """set -e
        mount -t tmpfs -o size=1M tmpfs "$1"
        trap 'rm -f "$1/filler"; "$0" cluster down --dir "$1"' EXIT
        "$0" cluster up --inventory "$4" --host host3
        "$0" cluster kill --dir "$1" host3-buffer
        cat /dev/zero > "$1/filler" 2> /dev/null || echo filled
        "$0" cluster up --inventory "$2" --host host3
        "$0" cluster status --json --dir "$1" > "$3"
        "$0" cluster down --dir "$1"
    """
    result = subprocess.run(["unshare", "--mount", "sh", "-c", script, program, directory, inventory.path,
                             tmp_path / "status.json", first_path], capture_output=True, text=True)
    assert "filled" in result.stdout and (result.returncode == 0 or "No space left" in result.stderr), result
    with known_bugs.check_promise():
        assert result.returncode == 0, result
    assert json.loads((tmp_path / "status.json").read_text())["nodes"][0]["pid"]
