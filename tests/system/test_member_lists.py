"""Inventories and disks whose member lists differ from the catalog's."""

import json
import os
import re
import shutil
import signal
import time

import pytest

import known_bugs
from catalog_harness import MEMBERS, Catalog, signal_processes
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

    def reset_member_history(self):
        """Makes the secrets a copy from before the first start."""
        (self.directory / "secrets/catalog-members.jsonl").unlink(missing_ok=True)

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
        site.reset_member_history()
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


def get_settled_detail(site, index):
    return wait_until(lambda: re.search("^primary$|have answered", site.get_detail(index)))[0]


def parametrize_secrets(reason):
    return pytest.mark.parametrize("has_old_secrets", [
        pytest.param(False, id="current_secrets"),
        pytest.param(True, id="old_secrets", marks=known_bugs.expect_failure(reason))])


@parametrize_secrets("X11: a machine whose every disk is from before the growth leads alone")
def test_machine_from_before_the_growth_does_not_lead_while_the_others_are_down(make_cluster, has_old_secrets):
    site = Site(make_cluster, 70 + 100 * has_old_secrets, [0])
    first = site.hosts[0]
    first.copy_disk("host0-catalog")
    site.write_inventory([0, 1, 2])
    site.start_member(1)
    site.start_member(2, "--update-members", "--wait")
    site.hosts[2].query_catalog("CREATE TABLE public.probe (id int PRIMARY KEY)")
    site.hosts[2].insert_rows(5)
    for index in (2, 1, 0):
        site.hosts[index].kill(f"host{index}-catalog")
    first.replace_disk("host0-catalog", "old")
    if has_old_secrets:
        site.reset_member_history()
    first.start("host0-catalog")
    detail = get_settled_detail(site, 0)
    with known_bugs.check_promise():
        assert detail != "primary"
    for index in (1, 2):
        site.start_member(index)
    wait_until(lambda: site.get_detail(0) in ("primary", "standby"))
    site.hosts[2].insert_rows(1)
    assert site.hosts[2].acknowledged_ids <= site.hosts[2].read_ids()


def test_disk_from_before_the_growth_does_not_lead_with_the_unused_members_of_an_old_inventory(make_cluster):
    """That inventory has as many members as the catalog."""
    site = Site(make_cluster, 174, [0])
    first = site.hosts[0]
    first.copy_disk("host0-catalog")
    site.write_inventory([0, 3, 4])
    site.start_member(3)
    site.start_member(4, "--update-members", "--wait")
    for index in (4, 3, 0):
        site.hosts[index].kill(f"host{index}-catalog")
    first.replace_disk("host0-catalog", "old")
    site.write_inventory([0, 1, 2])
    for index in (1, 2, 0):
        site.start_member(index)
    wait_until(lambda: "the members are host0-catalog\n" in site.hosts[1].read_log("host1-catalog"),
               description="a message from host0")
    time.sleep(ELECTION_S)
    assert get_settled_detail(site, 0) != "primary"


@parametrize_secrets("X11: with secrets from before the first start, only new members create a second catalog")
def test_inventory_that_names_no_current_member_is_refused_while_every_node_is_stopped(make_cluster, has_old_secrets):
    site = Site(make_cluster, 71 + 100 * has_old_secrets, [0])
    site.hosts[0].down()
    if has_old_secrets:
        site.reset_member_history()
    site.write_inventory([3])
    result = site.start_member(3, "--wait", check=False)
    with known_bugs.check_promise():
        assert result.returncode != 0
    assert "has had a catalog" in result.stderr
    assert not list(site.hosts[3].directory.glob("*/postgresql*"))


def test_secrets_from_a_machine_without_a_member_prevent_a_second_catalog(make_cluster):
    site = Site(make_cluster, 172, [0])
    site.reset_member_history()  # The member keeps its own file open.
    for index in DATA_HOST_INDEXES:
        site.start_host(index, *["--wait"] * (index == DATA_HOST_INDEXES[-1]))
    for index in (*DATA_HOST_INDEXES, 0):
        site.hosts[index].down()
    site.write_inventory([3])
    assert "has had a catalog" in site.start_member(3, "--wait", check=False).stderr


def test_recorded_members_that_are_all_empty_create_a_catalog_only_with_new_secrets(make_cluster):
    site = Site(make_cluster, 173, [0])
    site.hosts[0].down()
    shutil.rmtree(site.hosts[0].directory)
    assert "has had a catalog" in site.start_member(0, "--wait", check=False).stderr
    assert not list(site.hosts[0].directory.glob("*/postgresql*"))

    site.hosts[0].down()
    shutil.rmtree(site.hosts[0].directory)
    shutil.rmtree(site.directory / "secrets")
    run_fta("cluster", "create-secrets", site.directory / "secrets")
    site.start_member(0, "--wait")


def test_first_start_finishes_after_an_interruption(make_cluster):
    site = Site(make_cluster, 175, [])
    site.write_inventory([0, 1, 2])
    for index in (0, 1):
        site.start_member(index)
    wait_until(lambda: "1 have answered" in site.get_detail(0))
    for index in (0, 1):
        site.hosts[index].kill(f"host{index}-catalog")
    for index in (0, 1):
        site.start_member(index)
    site.start_member(2, "--wait")


def test_update_replaces_the_primary(make_cluster):
    site = Site(make_cluster, 64, [0, 1, 2])
    site.hosts[0].run_fta("cluster", "switchover", "host0-catalog")
    site.write_inventory([1, 2, 3])
    site.start_member(3, "--update-members", "--wait")
    site.hosts[0].down()
    site.hosts[3].run_fta("cluster", "switchover", "host3-catalog")


def test_update_times_out_with_the_name_of_a_new_member_that_is_down(make_cluster):
    site = Site(make_cluster, 65, [0])
    site.write_inventory([0, 1, 2], start_timeout_s=3)
    result = site.start_member(2, "--update-members", check=False)
    assert result.returncode != 0 and "host1-catalog does not answer" in result.stderr


@pytest.mark.parametrize("has_old_history", [False, True], ids=["current_history", "old_history"])
def test_update_adds_a_former_member_whose_saved_list_has_no_current_member(make_cluster, has_old_history):
    site = Site(make_cluster, 66 + 100 * has_old_history, [0])
    site.write_inventory([0, 1, 2])
    for index in (1, 2):
        site.start_member(index)
    wait_until(lambda: site.get_detail(2) == "standby")
    site.hosts[2].down()
    state_path = site.hosts[2].get_data_directory("host2-catalog") / "election.json"
    saved = json.loads(state_path.read_text())
    saved["state"]["members"]["names"] = ["host2-catalog", "replaced-1", "replaced-2"]
    state_path.write_text(json.dumps(saved))
    site.hosts[0].kill("host0-catalog")
    site.hosts[0].start("host0-catalog")  # A new term makes its list the newer one.
    wait_until(lambda: site.get_detail(0) == "primary")
    if has_old_history:  # It was last recorded during the replacement of host2, so it is longer than the inventory.
        site.reset_member_history()  # The running members keep their own file open.
        names = [*saved["state"]["members"]["names"], "replaced-3"]
        addresses = dict.fromkeys(names, saved["addresses"]["host2-catalog"])
        (site.directory / "secrets/catalog-members.jsonl").write_text(json.dumps(addresses))
    site.start_member(2, "--update-members", "--wait")


@pytest.mark.parametrize("has_cluster_id", [True, False], ids=["current_release", "earlier_release"])
def test_member_on_the_disk_of_another_cluster_stays_out(catalog, make_cluster, has_cluster_id):
    other_host = Site(make_cluster, 67 + has_cluster_id, [0]).hosts[0]
    other_host.down()
    name = catalog.get_roles()[2]
    catalog.kill(name)
    catalog.replace_disk(name, "empty")
    other_host.get_data_directory("host0-catalog").rename(catalog.get_data_directory(name))
    state_path = catalog.get_data_directory(name) / "election.json"
    saved = json.loads(state_path.read_text())
    saved["state"] = {"term": 100, "members": {"term": 100, "names": [f"host{index}-catalog" for index in range(3)]}}
    if not has_cluster_id:
        saved.pop("cluster_id", None)
    state_path.write_text(json.dumps(saved))
    catalog.start(name)
    wait_until(lambda: "another cluster" in catalog.get_node(name, True)["detail"] or any(
        "host0-catalog" in catalog.read_log(other) for other in MEMBERS if other != name))
    catalog.check_rows()
    assert json.loads(state_path.read_text()) == saved
    assert (state_path.parent / "postgresql/base").exists()


def test_disk_of_another_cluster_that_appears_under_a_running_supervisor_is_kept(catalog, make_cluster):
    other_host = Site(make_cluster, 69, [0]).hosts[0]
    other_host.down()
    name = catalog.get_roles()[2]
    data_directory = catalog.get_data_directory(name) / "postgresql"
    catalog.pause(name)
    for title in ("postgres: ", "postgres -D"):
        signal_processes(catalog, [name], title, signal.SIGKILL)
    data_directory.rename(data_directory.with_name("hidden"))
    (other_host.get_data_directory("host0-catalog") / "postgresql").rename(data_directory)
    catalog.resume(name)

    def is_discarded():
        return "discarding the" in catalog.read_log(name)
    wait_until(lambda: is_discarded() or "system identifier" in catalog.get_node(name, True)["detail"])
    assert not is_discarded()
    catalog.check_rows()
