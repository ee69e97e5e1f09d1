"""A catalog member moves to another machine while the catalog runs."""

import os
import threading

import pytest

from catalog_harness import Catalog
from harness import run_fta, wait_until
from test_launcher import INVENTORY_HOST


def write_inventory(directory, addresses):
    """`addresses` maps the index in each host's name to its address."""
    (directory / "inventory.toml").write_text(
        'secrets_directory = "secrets"\n[settings]\nbackup_nodes = 0\ncatalog_shared_buffers_bytes = "64MiB"\n'
        + "".join(INVENTORY_HOST.format(index=index, address=addresses[index], port=7400) for index in (0, 1))
        + "".join(f'[[hosts]]\nname = "host{index}"\naddress = "{address}"\ndirectory = "host{index}-{address}"\n'
                  'nodes = [{role = "catalog"}]\n' for index, address in addresses.items() if index > 1))


def start_host(directory, index, *arguments):
    run_fta("cluster", "up", "--inventory", directory / "inventory.toml", "--host", f"host{index}", *arguments)


@pytest.mark.parametrize("new_index, subnet", [(2, 71), (3, 72)], ids=["same_name", "new_name"])
def test_member_is_replaced_at_a_new_address_without_a_failed_request(make_cluster, new_index, subnet):
    directory = make_cluster().directory
    directory.chmod(0o755)
    addresses = [f"127.{subnet}.{os.getpid() % 250}.{index + 1}" for index in range(4)]
    write_inventory(directory, dict(enumerate(addresses[:3])))
    run_fta("cluster", "create-secrets", directory / "secrets")
    first, second, old, new = (make_cluster(directory / name) for name in (
        "host0", "host1", f"host2-{addresses[2]}", f"host{new_index}-{addresses[3]}"))
    for index in range(3):
        start_host(directory, index, *["--wait"] * (index == 2))
    inventory = (directory / "inventory.toml").read_text()
    (directory / "minority.toml").write_text(inventory.replace("host1", "host4").replace("host2", "host5"))
    refusal = run_fta("cluster", "up", "--inventory", directory / "minority.toml", "--host", "host5", check=False)
    assert "must keep a majority" in refusal.stderr
    timeline = Catalog(first.directory).get_timeline()
    statuses, is_done = [], threading.Event()

    def write_files():
        while not is_done.wait(0.05):
            statuses.append(first.put(f"/{len(statuses)}", b"content").status_code)
    writer = threading.Thread(target=write_files)
    writer.start()
    try:
        old.down()
        write_inventory(directory, {0: addresses[0], 1: addresses[1], new_index: addresses[3]})
        start_host(directory, new_index, "--update-members", "--wait")
        assert Catalog(first.directory).get_timeline() == timeline
        # The other machines still have the previous inventory, and must learn of the new member from the old ones.
        name = f"host{new_index}-catalog"
        new.run_fta("cluster", "switchover", name)
        wait_until(lambda: second.get_node("host1-catalog", True)["detail"] == "standby")
        first.kill("host0-catalog")
        first.write_file("/after", b"content")
    finally:
        is_done.set()
        writer.join()
    assert set(statuses) == {201}
    assert all(first.read_file(f"/{index}") == b"content" for index in range(len(statuses)))
