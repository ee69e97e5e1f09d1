"""One machine at a time serves a library, a buffer node or a backup node, and a superseded directory stays unused."""

import shutil

import pytest

import known_bugs
import test_revocation_timing
from harness import wait_until
from inventory_harness import FULL_HOST, Inventory
from test_disk_identity import get_disk_alarms, replace_disk

ENTRIES = {
    "library": 'nodes = [{role = "tape", drives = 1}]\nlibraries = [{name = "moved", pool = "pool-1", tapes = 10}]',
    "buffer": 'nodes = [{role = "buffer", name = "moved"}]',
    "backup": 'nodes = [{role = "backup", name = "moved"}]'}
FORMER, CURRENT = 2, 3
REPEAT_NOTICE = "repeat this command"
make_clock_environment = test_revocation_timing.make_clock_environment


def start_inventory(make_cluster, kind):
    """The disk named `moved` is on the host FORMER. former.toml keeps that inventory."""
    inventory = Inventory(make_cluster, 131, backup_nodes=int(kind == "backup"), backup_is_synchronous="false",
                          tape_copies=1 + (kind == "library"))
    inventory.entries = {0: FULL_HOST, 1: 'nodes = [{role = "buffer"}]', FORMER: ENTRIES[kind]}
    inventory.start_hosts()
    shutil.copy2(inventory.path, inventory.directory / "former.toml")
    return inventory


def assign_disk(inventory, source_index, target_index):
    inventory.entries[target_index] = inventory.entries.pop(source_index)
    inventory.write_file()


def move_disk(inventory, source_index, target_index, arguments=("--wait",)):
    source, target = inventory.hosts[source_index], inventory.hosts[target_index]
    source.down()
    shutil.copytree(source.directory / "moved", target.directory / "moved", dirs_exist_ok=True)
    assign_disk(inventory, source_index, target_index)
    inventory.start_host(target_index, *arguments)


def replace_disk_with_catalog(host):
    wait_until(lambda: REPEAT_NOTICE not in replace_disk(host, "moved").stdout)


def list_serving_hosts(inventory):
    """Returns the indexes of those of FORMER and CURRENT that have a live node in the catalog."""
    urls = [url for (url,) in inventory.hosts[0].query_catalog("SELECT url FROM nodes WHERE is_alive")]
    return [index for index in (FORMER, CURRENT) if any(f"//{inventory.addresses[index]}:" in url for url in urls)]


def check_former_host_is_refused(inventory):
    inventory.start_host(FORMER, path=inventory.directory / "former.toml")
    former = inventory.hosts[FORMER]
    wait_until(lambda: FORMER in list_serving_hosts(inventory) or "moved" in get_disk_alarms(inventory.hosts[0]))
    assert FORMER not in list_serving_hosts(inventory)
    wait_until(lambda: "is superseded by" in former.get_nodes(is_current=True)[0]["detail"])


@pytest.mark.parametrize("kind", ENTRIES)
def test_former_machine_is_refused_until_the_directory_moves_back(make_cluster, kind):
    inventory = start_inventory(make_cluster, kind)
    move_disk(inventory, FORMER, CURRENT)
    check_former_host_is_refused(inventory)
    assert list_serving_hosts(inventory) == [CURRENT]
    inventory.hosts[FORMER].down()
    move_disk(inventory, CURRENT, FORMER)
    wait_until(lambda: list_serving_hosts(inventory) == [FORMER])


@pytest.mark.parametrize("has_generation_record", [True, False])
def test_former_machine_needs_replace_disk_even_while_the_current_one_is_down(make_cluster, has_generation_record):
    inventory = start_inventory(make_cluster, "library")
    if not has_generation_record:  # As an earlier version leaves the catalog and the directory.
        inventory.hosts[0].query_catalog("UPDATE disks SET machine = NULL, generation = 0")
        (inventory.hosts[FORMER].directory / "moved/library-generation.json").unlink()
    move_disk(inventory, FORMER, CURRENT)
    inventory.hosts[CURRENT].down()
    wait_until(lambda: not list_serving_hosts(inventory))
    check_former_host_is_refused(inventory)
    replace_disk_with_catalog(inventory.hosts[FORMER])
    wait_until(lambda: list_serving_hosts(inventory) == [FORMER])


def test_change_of_address_admits_only_the_current_directory(make_cluster):
    inventory = start_inventory(make_cluster, "library")
    move_disk(inventory, FORMER, CURRENT)
    inventory.hosts[CURRENT].down()
    (inventory.hosts[CURRENT].directory / "moved/library-generation.json").unlink(missing_ok=True)
    inventory.start_host(CURRENT, "--wait")  # As after an interrupted first start.
    inventory.hosts[CURRENT].down()
    for index in (FORMER, CURRENT):
        inventory.addresses[index] += "0"
    assign_disk(inventory, CURRENT, FORMER)
    shutil.copy2(inventory.path, inventory.directory / "former.toml")
    check_former_host_is_refused(inventory)
    inventory.hosts[FORMER].down()
    assign_disk(inventory, FORMER, CURRENT)
    inventory.start_host(CURRENT, "--wait")
    assert list_serving_hosts(inventory) == [CURRENT]


def test_paused_tape_server_does_not_resume_on_a_replaced_disk(make_cluster):
    inventory = start_inventory(make_cluster, "library")
    host, former = inventory.hosts[0], inventory.hosts[FORMER]
    former.run_fta("cluster", "pause", "host2-tape")
    wait_until(lambda: not list_serving_hosts(inventory))
    assign_disk(inventory, FORMER, CURRENT)
    inventory.start_host(CURRENT)
    replace_disk_with_catalog(inventory.hosts[CURRENT])
    inventory.start_host(CURRENT, "--wait")
    former.run_fta("cluster", "resume", "host2-tape")
    wait_until(lambda: FORMER in list_serving_hosts(inventory) or not former.get_node("host2-tape", True)["pid"])
    assert list_serving_hosts(inventory) == [CURRENT]
    content = b"content of the new file"
    host.write_file("/file", content)
    host.wait_until_archived(["/file"])
    assert any(content in path.read_bytes() for path in inventory.hosts[CURRENT].directory.glob("moved/*.tape"))


def test_acceptance_of_an_older_catalog_refuses_a_superseded_directory(make_cluster):
    inventory = start_inventory(make_cluster, "library")
    move_disk(inventory, FORMER, CURRENT)
    host, former, current = (inventory.hosts[index] for index in (0, FORMER, CURRENT))
    host.write_file("/file", b"content")
    host.wait_until_archived(["/file"])
    current.down()
    result = former.run_fta("cluster", "clear-halt", "--accept-older-catalog", check=False)
    assert host.query_catalog("SELECT name FROM tapes WHERE intact_length IS NOT NULL") == []
    assert result.returncode != 0 and "is superseded by" in result.stderr
    current.run_fta("cluster", "clear-halt", "--accept-older-catalog", "--dry-run")


def test_replace_disk_from_before_a_move_does_not_admit_the_former_machine(make_cluster):
    inventory = start_inventory(make_cluster, "library")
    replace_disk_with_catalog(inventory.hosts[FORMER])
    move_disk(inventory, FORMER, CURRENT)
    check_former_host_is_refused(inventory)
    inventory.hosts[FORMER].down()
    result = inventory.hosts[FORMER].run_fta("cluster", "clear-halt", "--accept-older-catalog", "--dry-run",
                                             check=False)
    assert result.returncode != 0 and "is superseded by" in result.stderr


def replace_disk_without_catalog(inventory, index, **options):
    inventory.hosts[0].down()
    replace_disk(inventory.hosts[index], "moved", **options)
    inventory.start_host(0)


def supersede_unused_replacement(make_cluster, is_catalog_down, **options):
    """Returns the inventory. `options` apply to a `replace-disk` without the catalog."""
    inventory = start_inventory(make_cluster, "library")
    former = inventory.hosts[FORMER]
    former.down()
    shutil.rmtree(former.directory / "moved")
    if is_catalog_down:
        replace_disk_without_catalog(inventory, FORMER, **options)
    else:
        replace_disk_with_catalog(former)
    assign_disk(inventory, FORMER, CURRENT)
    inventory.start_host(CURRENT)
    replace_disk_with_catalog(inventory.hosts[CURRENT])
    inventory.start_host(CURRENT, "--wait")
    return inventory


@pytest.mark.parametrize("is_catalog_down", [False, True])
def test_unused_replacement_is_superseded_by_a_later_one(make_cluster, make_clock_environment, is_catalog_down):
    inventory = supersede_unused_replacement(make_cluster, is_catalog_down, env=make_clock_environment("+1d"))
    check_former_host_is_refused(inventory)
    if not is_catalog_down:
        inventory.hosts[FORMER].down()
        move_disk(inventory, CURRENT, FORMER)


@known_bugs.expect_failure("X181: an unused replace-disk without the catalog refuses the directory that is moved back")
def test_directory_moves_back_after_an_unused_replacement_without_the_catalog(make_cluster):
    inventory = supersede_unused_replacement(make_cluster, is_catalog_down=True)
    wait_until(lambda: list_serving_hosts(inventory) == [CURRENT])
    move_disk(inventory, CURRENT, FORMER, arguments=())

    def is_refused():
        return "`replace-disk` has accepted" in inventory.hosts[FORMER].get_nodes(is_current=True)[0]["detail"]

    wait_until(lambda: is_refused() or FORMER in list_serving_hosts(inventory))
    serving_hosts = list_serving_hosts(inventory)
    with known_bugs.check_promise():
        assert FORMER in serving_hosts


def test_replace_disk_without_the_catalog_does_not_admit_a_superseded_directory(make_cluster):
    """Without clocks, its machine and the catalog cannot tell this order from a `replace-disk` before the move."""
    inventory = start_inventory(make_cluster, "library")
    move_disk(inventory, FORMER, CURRENT)
    inventory.hosts[CURRENT].down()
    wait_until(lambda: not list_serving_hosts(inventory))
    replace_disk_without_catalog(inventory, FORMER)
    check_former_host_is_refused(inventory)
    replace_disk_with_catalog(inventory.hosts[FORMER])
    wait_until(lambda: list_serving_hosts(inventory) == [FORMER])


def test_replace_disk_accepts_a_superseded_directory_during_a_halt(make_cluster):
    inventory = start_inventory(make_cluster, "library")
    move_disk(inventory, FORMER, CURRENT)
    inventory.hosts[CURRENT].down()
    inventory.hosts[0].query_catalog("UPDATE cluster SET halt_reason = 'the catalog is older than a tape'")
    replace_disk_with_catalog(inventory.hosts[FORMER])
    inventory.hosts[FORMER].run_fta("cluster", "clear-halt", "--accept-older-catalog", "--dry-run")
