"""Buffer nodes and drives keep the data whose records are damaged or disputed (R10)."""

import os
import re

import psycopg2
import pytest

from harness import wait_until
from page_damage import evict_shared_buffers, load_member, write_checkpoint

pytestmark = pytest.mark.settings(catalog_members=1)
KEPT_ALARM = "replicas are kept"


def list_replica_files(cluster):
    return {path for name in cluster.get_node_names("buffer")
            for path in cluster.get_data_directory(name).glob("replicas/*/*-*")}


def list_alarms(cluster):
    return [alarm["message"] for alarm in cluster.run_fta_json("status")["alarms"]]


def count_kept_replicas(cluster):
    return sum(int(message.split()[0]) for message in list_alarms(cluster) if KEPT_ALARM in message)


def check_replicas_are_kept(cluster, replica_files, kept_count):
    wait_until(lambda: count_kept_replicas(cluster) == kept_count or list_replica_files(cluster) != replica_files)
    assert len(replica_files - list_replica_files(cluster)) == 0


def restart_buffer_nodes_on_zeroed_page(cluster, member, page):
    """Returns once each has reconciled its replicas, or the page guard has failed its attempt."""
    def is_unreadable_after_damage():
        """PostgreSQL overwrites the damage if it dirties the page after the checkpoint."""
        try:
            write_checkpoint(member, member)
            page.fill_with_zeros()
            evict_shared_buffers(member, member)
            member.query("SELECT count(size) FROM files")
        except psycopg2.errors.IoError:
            return True
        return False

    def has_tried(name):
        return re.search("replicas is reconciled|Input/output error", cluster.read_log(name)[log_lengths[name]:])

    names = cluster.get_node_names("buffer")
    wait_until(is_unreadable_after_damage)
    cluster.kill(*names)
    log_lengths = {name: len(cluster.read_log(name)) for name in names}
    cluster.start(*names)
    wait_until(lambda: all(map(has_tried, names)), description="the reconciliations")


@pytest.mark.parametrize("is_primary_running", [False, True], ids=["stopped_primary", "running_primary"])
def test_zeroed_page_of_files_unlinks_nothing(cluster, is_primary_running):
    cluster.run_fta("drive", "down", "--all")
    for index in range(300):
        cluster.write_file(f"/waiting/{index}", os.urandom(100))
    replica_files = list_replica_files(cluster)
    member = load_member(cluster.directory, "catalog-0")
    page = member.list_table_pages("files")[0]
    if is_primary_running:
        restart_buffer_nodes_on_zeroed_page(cluster, member, page)
    cluster.down()
    page.fill_with_zeros()
    cluster.up_despite_damage("is damaged")
    (intact_count,), = cluster.query_catalog("SELECT count(size) FROM files")
    assert intact_count < 300
    check_replicas_are_kept(cluster, replica_files, 2 * (300 - intact_count))


def test_cleared_commit_bit_of_an_upload_unlinks_nothing(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.kill(*cluster.get_node_names("scheduler"))
    cluster.write_file("/file", b"content")
    cluster.kill(*cluster.get_node_names("buffer"))
    replica_files = list_replica_files(cluster)
    member = load_member(cluster.directory, "catalog-0")
    # A query of the row would set its hint bit.
    (transaction_id,), = member.query(
        "CREATE SCHEMA IF NOT EXISTS amcheck; CREATE EXTENSION IF NOT EXISTS pageinspect SCHEMA amcheck; "
        "SELECT t_xmin::text::bigint FROM amcheck.heap_page_items(amcheck.get_raw_page('files', 0))")
    write_checkpoint(member, member)
    cluster.down()
    member.locate_commit_bit(transaction_id).clear()
    cluster.up_despite_damage("lacks the commit")
    assert cluster.query_catalog("TABLE files") == []
    check_replicas_are_kept(cluster, replica_files, 2)


def test_disputed_data_is_kept_until_the_dispute_ends(cluster):
    def set_disputes(file_ids):
        cluster.query_catalog("SELECT fta.execute_batch('set_disputes', jsonb_build_array(jsonb_build_object("
                              "'source', 'test', 'file_ids', %s::bigint[])), false)", file_ids)

    cluster.write_file("/file", b"content")
    cluster.wait_until_archived(["/file"])
    replica_files = list_replica_files(cluster)
    with cluster.arm_fault_point("evict.before_commit", "pause", role="buffer") as point:
        cluster.release("none", ["/file"])
        point.wait_until_reached()
        set_disputes([file_id for file_id, in cluster.query_catalog("SELECT file_id FROM files")])
    check_replicas_are_kept(cluster, replica_files, 2)
    assert cluster.read_file("/file") == b"content"
    cluster.write_file("/other", b"content")
    cluster.wait_until_archived(["/other"])
    assert cluster.query_catalog("SELECT count(DISTINCT tape_id) FROM segments") == [(4,)]
    set_disputes([])
    wait_until(lambda: not replica_files & list_replica_files(cluster) and not list_alarms(cluster))


def test_stale_page_of_tapes_overwrites_nothing_even_without_the_cartridge_memory(cluster):
    def archive_file(path):
        cluster.write_file(path, path.encode())
        cluster.evict([path])
        wait_until(lambda: not cluster.query_catalog("TABLE mounts"))
        write_checkpoint(member, member)

    member = load_member(cluster.directory, "catalog-0")
    archive_file("/first")
    page = member.list_table_pages("tapes", "live_file_count > 0")[0]
    stale_content = page.read()
    archive_file("/second")
    cluster.down()
    assert page.read() != stale_content
    page.write(stale_content)
    for directory in cluster.library_directories:
        for path in directory.glob("*.memory"):
            path.unlink()
    cluster.up_despite_damage("is damaged")
    archive_file("/third")
    assert [any(b"/second" in path.read_bytes() for path in directory.glob("*.tape"))
            for directory in cluster.library_directories] == [True, True]
    wait_until(lambda: "restored the stale row of tape" in cluster.read_log("catalog-0"))
    paths = ["/first", "/second", "/third"]
    assert cluster.recall(paths) == {path: path.encode() for path in paths}
    wait_until(lambda: list_alarms(cluster) == [])
    cluster.check_audit()
