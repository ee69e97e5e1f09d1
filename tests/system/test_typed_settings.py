"""Settings and inventories as people type and edit them."""

import os

from client_load import run_client_load
from harness import DEFAULT_SETTINGS, run_fta
from test_inventory_changes import start_host
from test_launcher import INVENTORY_HOST


def test_deleting_a_line_undoes_it(make_cluster, tmp_path):
    cluster, path = make_cluster(), tmp_path / "settings.toml"
    text = 'catalog_members = 1\nlog_level = "INFO"\nscheduling_policy = "Adaptive"\npin_lifetime_s = "2 Days"\n'
    for line, message in [('log_level = "loud"', "log_level"), ("ingest_floor_fraction = 1", "sum to at most 1"),
                          ('third_party_copy_hosts = "10.0.0.*"', "first label"),
                          (f'third_party_copy_ca_file = "{tmp_path}"', "no readable PEM file"),
                          ('catalog_parameters = ["no_such_parameter=1"]', "no_such_parameter")]:
        path.write_text(f"catalog_members = 1\n{line}\n")
        assert message in cluster.run_fta("cluster", "up", "--config", path, check=False).stderr
    path.write_text(text + 'site_name = "first"\n')
    settings = cluster.up("--config", path, retry_after_s=7).config["settings"]
    assert (settings["log_level"], settings["pin_lifetime_s"], settings["site_name"]) == ("info", 172_800, "first")

    path.write_text(text)
    with run_client_load(cluster):
        result = cluster.run_fta("cluster", "up", "--config", path, check=False)
    assert result.returncode == 1 and 'site_name: "first" -> "fta"' in result.stderr
    cluster.down()
    settings = cluster.up("--config", path).config["settings"]
    assert (settings["site_name"], settings["retry_after_s"]) == ("fta", 7)


def test_inventory_accepts_any_case_and_up_reports_an_edit_until_the_restart(make_cluster, tmp_path):
    inventory = tmp_path / "inventory.toml"
    settings = DEFAULT_SETTINGS | {"tape_capacity_bytes": "18tb", "site_name": "first", "backup_nodes": 0}
    text = 'secrets_directory = "secrets"\n[settings]\n'
    text += "".join(f'{key} = "{value}"\n' for key, value in settings.items())
    template = INVENTORY_HOST.replace('"buffer"', '"Buffer"').replace('name = "host', 'name = "HOST')
    for index, name in enumerate(["TS4500", "SL8500_East", "ts4500"]):
        entry = template.format(index=index, address=f"127.91.{os.getpid() % 250}.{index + 1}", port=7400)
        text += entry.replace("{tapes", f'{{name = "{name}", tapes')
    inventory.write_text(text.replace('"HOST1"', '"host0"'))
    assert "differ only in case" in start_host(tmp_path, 0, check=False).stderr
    inventory.write_text(text)
    run_fta("cluster", "create-secrets", tmp_path / "secrets")
    hosts = [make_cluster(tmp_path / f"host{index}") for index in range(3)]
    for index in range(3):
        start_host(tmp_path, index, *["--wait"] * (index == 2))
    host = hosts[0]
    with run_client_load(host):
        host.write_file("/file", b"content")
        host.evict(["/file"])
        assert host.recall(["/file"]) == {"/file": b"content"}
    assert {tape["library"] for tape in host.run_fta_json("tape", "ls")} == {"TS4500", "SL8500_East", "ts4500"}

    def get_site_name():
        host.wait_until_healthy("host0-buffer")
        return host.get("/.well-known/wlcg-tape-rest-api").json()["sitename"]

    inventory.write_text(text.replace('"first"', '"second"').replace("drives = 2", "drives = 3"))
    host.kill("host0-buffer")
    for _ in range(2):
        result = start_host(tmp_path, 0, check=False)
        assert result.returncode == 1 and get_site_name() == "first"
        assert 'site_name: "first" -> "second"' in result.stderr and "of host0-tape: 2 -> 3" in result.stderr
    host.down()
    start_host(tmp_path, 0, "--wait")
    assert get_site_name() == "second"
