"""Damage to the primary's WAL does not replace the backup nodes' intact copy."""

import pytest

from backup_harness import destroy_catalog, restore_catalog
from catalog_harness import Catalog
from harness import wait_until
from test_member_wal_loss import PAGE_BYTES, commit_on_new_page, zero_wal


@pytest.mark.settings(backup_nodes=1)
def test_restore_has_every_file_after_a_damaged_wal_page_was_streamed_again(cluster):
    backup_directory = cluster.get_data_directory("backup-0")
    wait_until(lambda: list(backup_directory.glob("chain-*/base-*")), description="the base backup")
    catalog = Catalog(cluster.directory)
    catalog.query_catalog("CREATE TABLE public.probe (id int PRIMARY KEY)")

    def write_file_on_new_stream(path):
        cluster.kill("backup-0")
        cluster.start("backup-0")
        cluster.write_file(path, path.encode())
    primary = catalog.wait_for_leader("catalog")
    page = commit_on_new_page(catalog, primary)
    commit_on_new_page(catalog, primary)
    write_file_on_new_stream("/before")
    assert list(backup_directory.glob("chain-*/copy-*")) == []
    zero_wal(catalog, primary, *page, PAGE_BYTES)
    write_file_on_new_stream("/after")
    cluster.kill("backup-0")
    destroy_catalog(cluster)
    restore_catalog(cluster, backup_directory)
    cluster.up()
    assert [cluster.read_file("/before"), cluster.read_file("/after")] == [b"/before", b"/after"]
