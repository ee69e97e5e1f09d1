"""A change of a disk or of its machine fences the processes that were admitted before it."""

import uuid

import pytest

LIBRARY = {"kind": "library", "name": "L0"}
CHANGES = [{"disk_id": "new"}, {"machine": "new"}]


def register_disk(catalog, owner, **fields):
    record = catalog.require("look_up_disk", owner=owner)
    return catalog.call("register_disk", **{
        "owner": owner, "disk_id": "first", "machine": "first", "previous_disk_id": record.get("disk_id"),
        "previous_generation": record.get("generation", 0), "directory_generation": 0, **fields})


def register_node(catalog, name, role, disk_generation):
    return catalog.call("register_node", name=name, role=role, url="", failure_domain=name, library="L0",
                        process_token=uuid.uuid4().hex, disk_generation=disk_generation)


def list_live_nodes(catalog):
    return {name for (name,) in catalog.query("SELECT name FROM nodes WHERE is_alive")}


@pytest.mark.parametrize("change", CHANGES, ids=str)
@pytest.mark.parametrize("role, owner", [
    ("tape", LIBRARY), ("buffer", {"kind": "buffer", "name": "node"}), ("backup", {"kind": "backup", "name": "node"})])
def test_superseded_process_is_neither_revived_nor_registered(catalog, role, owner, change):
    generation = register_disk(catalog, owner)["generation"]
    other_names = list_live_nodes(catalog)
    node = register_node(catalog, "node", role, generation)
    assert register_disk(catalog, owner) == {"generation": generation}
    assert list_live_nodes(catalog) == other_names | {"node"}
    new_generation = register_disk(catalog, owner, **change)["generation"]
    catalog.require("revive_node", **node)
    assert register_node(catalog, "node", role, generation)["error_code"] == "fenced"
    assert list_live_nodes(catalog) == other_names
    assert "node_id" in register_node(catalog, "node", role, new_generation)


def test_superseded_tape_server_records_nothing(catalog):
    catalog.put("/first")
    catalog.archive()
    catalog.put("/second")
    mount = catalog.mount(1, "write")
    batch = catalog.write_jobs(mount)
    register_disk(catalog, LIBRARY)
    tapes = catalog.query("SELECT * FROM tapes ORDER BY tape_id")
    assert catalog.call("record_segments", **batch)["error_code"] == "fenced"
    report = {"incarnation": catalog.servers[0]["incarnation"], "tape_id": 1, "generation": batch["generation"],
              "intact_length": 0, "is_foreign": True, "end_of_data": 10**5, "error": "unreadable"}
    for function in ("report_tape_loss", "report_foreign_cartridge", "report_tape_tail", "report_scan_error"):
        assert catalog.call(function, **report).get("error_code") == "fenced"
    assert catalog.query("SELECT * FROM tapes ORDER BY tape_id") == tapes


@pytest.mark.parametrize("request_fields", [{"previous_generation": 0}, {"machine": None, "previous_generation": None}],
                         ids=["late attempt", "earlier version"])
def test_former_machine_does_not_take_the_disk_back(catalog, request_fields):
    register_disk(catalog, LIBRARY)
    register_disk(catalog, LIBRARY, machine="new")
    assert register_disk(catalog, LIBRARY, **request_fields)["error_code"] == "precondition_failed"
    assert catalog.require("look_up_disk", owner=LIBRARY)["machine"] == "new"


def test_generation_continues_from_a_directory_that_is_ahead_of_the_catalog(catalog):
    future = 2 * register_disk(catalog, LIBRARY)["generation"]
    assert register_disk(catalog, LIBRARY, directory_generation=future + 3) == {"generation": future + 3}
    assert register_disk(catalog, LIBRARY, machine="new", directory_generation=future + 5) == {"generation": future + 6}
