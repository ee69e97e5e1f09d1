"""Inventories and disks whose member lists differ from the catalog's."""

import os
import shutil
import time

import pytest

from catalog_harness import Catalog
from harness import run_fta, wait_until
from test_member_wal_loss import ELECTION_S

DATA_HOST = ('nodes = [{role = "buffer"}, {role = "scheduler"}, {role = "tape", drives = 2}]\n'
             'libraries = [{tapes = 10}]\n')
DATA_HOST_INDEXES = (8, 9)


class Site:
    """Machines on loopback addresses. Those that are not in DATA_HOST_INDEXES have one catalog member each."""

    def __init__(self, make_cluster, subnet, member_indexes):
        self.directory, self.subnet = make_cluster().directory, subnet
        self.directory.chmod(0o755)
        self.hosts = [Catalog(make_cluster(self.directory / f"host{index}").directory) for index in range(10)]
        run_fta("cluster", "create-secrets", self.directory / "secrets")
        self.write_inventory(member_indexes)
        for index in member_indexes:
            self.start_member(index, *["--wait"] * (index == member_indexes[-1]))

    def write_inventory(self, member_indexes, start_timeout_s=120):
        (self.directory / "inventory.toml").write_text(
            'secrets_directory = "secrets"\n[settings]\nbackup_nodes = 0\ncatalog_shared_buffers_bytes = "64MiB"\n'
            f'start_timeout_s = {start_timeout_s}\n' + "".join(
                f'[[hosts]]\nname = "host{index}"\naddress = "127.{self.subnet}.{os.getpid() % 250}.{index + 1}"\n'
                f'directory = "host{index}"\n'
                + (DATA_HOST if index in DATA_HOST_INDEXES else 'nodes = [{role = "catalog"}]\n')
                for index in [*member_indexes, *DATA_HOST_INDEXES]))

    def start_host(self, index, *arguments, **options):
        return run_fta("cluster", "up", "--inventory", self.directory / "inventory.toml", "--host", f"host{index}",
                       *arguments, timeout_s=90, **options)

    def start_member(self, index, *arguments, **options):
        return self.start_host(index, "--catalog-only", *arguments, **options)

    def get_detail(self, index):
        return self.hosts[index].get_node(f"host{index}-catalog", True)["detail"]


@pytest.mark.parametrize("has_new_inventory, subnet", [(True, 61), (False, 62)], ids=["new_inventory", "old_inventory"])
def test_disk_from_before_the_growth_from_one_member_loses_no_commit(make_cluster, has_new_inventory, subnet):
    site = Site(make_cluster, subnet, [0])
    first, catalog = site.hosts[0], site.hosts[2]
    first.query_catalog("CREATE TABLE public.probe (id int PRIMARY KEY)")
    first.copy_disk("host0-catalog")
    site.write_inventory([0, 1, 2])
    site.start_member(1)
    site.start_member(2, "--update-members", "--wait")
    catalog.insert_rows(5)
    for index in (2, 1, 0):
        site.hosts[index].kill(f"host{index}-catalog")
    first.replace_disk("host0-catalog", "old")
    if has_new_inventory:
        site.start_member(0)
        time.sleep(ELECTION_S)
    else:
        first.start("host0-catalog")  # Nothing on this machine shows that the catalog has grown.
        wait_until(lambda: site.get_detail(0) == "primary")
    for index in (1, 2):
        site.start_member(index)
    if not has_new_inventory:
        wait_until(lambda: "from before the catalog grew" in site.get_detail(0) or site.get_detail(1) == "standby")
        first.down()
        shutil.rmtree(first.get_data_directory("host0-catalog"))
        site.start_member(0)
    catalog.insert_rows(1)
    assert catalog.acknowledged_ids <= catalog.read_ids()


def test_inventory_that_names_no_current_member_is_refused(make_cluster):
    site = Site(make_cluster, 63, [0])
    for index in DATA_HOST_INDEXES:
        site.start_host(index, *["--wait"] * (index == DATA_HOST_INDEXES[-1]))
    site.write_inventory([3, 4, 5])
    result = site.start_member(3, check=False)
    assert result.returncode != 0 and "second catalog" in result.stderr

    for index in (*DATA_HOST_INDEXES, 0):
        site.hosts[index].down()
    result = site.start_member(3, "--update-members", check=False)
    assert result.returncode != 0 and "second catalog" in result.stderr
