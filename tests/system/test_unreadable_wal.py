"""A primary that commits, but cannot read back the WAL that a backup node needs."""

import subprocess

import known_bugs
from backup_harness import wait_for_all_backups
from catalog_harness import Catalog
from harness import DEFAULT_SETTINGS, wait_until
from test_page_guard import install_wrapper

# Fails each pread(2) of the first sector of the file that has the hard link in the macro LINK_PATH.
UNREADABLE_SECTOR_SOURCE = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  struct stat file, link;
  if (offset < 512 && stat(LINK_PATH, &link) == 0 && fstat(descriptor, &file) == 0 && file.st_dev == link.st_dev &&
      file.st_ino == link.st_ino) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread(descriptor, buffer, size, offset);
}
"""


def start_with_unreadable_segment(make_cluster, member_count):
    """Returns the cluster once its backup node has failed to stream, and the link whose removal ends the fault."""
    cluster = Catalog(make_cluster().directory)
    bin_directory = make_cluster().directory
    library_path, link_path = bin_directory / "fault.so", bin_directory / "unreadable-segment"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-", f'-DLINK_PATH="{link_path}"'],
                   input=UNREADABLE_SECTOR_SOURCE, text=True, check=True)
    install_wrapper(bin_directory, f'LD_PRELOAD={library_path} exec "$server" "$@"')
    cluster.up("--wait", **DEFAULT_SETTINGS | {"backup_nodes": 1, "catalog_wait_s": 5, "catalog_members": member_count},
               postgresql_bin_directory=bin_directory)
    wait_for_all_backups(cluster)
    cluster.write_file("/file", b"content")
    primary, *standbys = cluster.get_roles()
    cluster.kill("backup-0")
    for standby in standbys:
        cluster.wait_for_replay(standby)
    [[segment]] = cluster.query_catalog("SELECT pg_walfile_name(pg_current_wal_lsn())")
    link_path.hardlink_to(cluster.get_data_directory(primary) / "postgresql/pg_wal" / segment)
    cluster.start("backup-0")
    wait_until(lambda: "could not read from log segment" in cluster.read_log(primary))
    return cluster, link_path


def wait_for_acknowledged_write(cluster, timeout_s):
    wait_until(lambda: cluster.request("MKCOL", "/directory").status_code in (201, 405), timeout_s,
               "an acknowledged write")


def test_primary_resigns_if_it_cannot_read_the_segment_that_a_backup_node_streams(make_cluster):
    cluster, link_path = start_with_unreadable_segment(make_cluster, 3)
    wait_for_acknowledged_write(cluster, 60)
    assert cluster.read_file("/file") == b"content"
    link_path.unlink()
    cluster.wait_until_redundant()


@known_bugs.expect_failure("X216: commits stop while a sole member cannot read the WAL that its backup node requests")
def test_sole_member_commits_although_a_sector_that_its_backup_node_already_has_is_unreadable(make_cluster):
    cluster, link_path = start_with_unreadable_segment(make_cluster, 1)
    try:
        with known_bugs.check_promise():
            wait_for_acknowledged_write(cluster, 15)
    finally:
        link_path.unlink()
        wait_for_acknowledged_write(cluster, 60)
