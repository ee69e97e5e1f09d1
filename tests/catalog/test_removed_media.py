"""What the removal of tapes and pools requires, and what it leaves behind."""

import pytest

from catalog_session import SOURCE_DIRECTORY


def add_tape(catalog, library, pool):
    return catalog.require("add_blank_tapes", identity=catalog.create_identity(), library=library, pool=pool,
                           tape_count=1)


def test_removed_tape_has_no_failure_domain(catalog):
    for index, pool in enumerate(("new-a", "new-b")):
        catalog.require("create_pool", name=pool)
        add_tape(catalog, f"L{index}", pool)
    names = add_tape(catalog, "L0", "new-b")
    definition = {"name": "new", "pools": ["new-a", "new-b"]}
    assert "would share the failure domain" in catalog.call("define_storage_class", **definition)["error_message"]
    catalog.require("remove_tapes", names=names)
    catalog.require("define_storage_class", **definition)


def lose_file_of_empty_pool(catalog):
    catalog.require("create_pool", name="extra")
    names = add_tape(catalog, "L0", "extra")
    catalog.require("define_storage_class", name="extra", pools=["extra", "pool-1"])
    catalog.require("set_directory_class", path="/", storage_class="extra")
    catalog.put("/file")
    catalog.query("UPDATE nodes SET is_alive = false WHERE role = 'buffer'")
    catalog.require("remove_nodes", names=["buffer-0", "buffer-1"])
    catalog.require("set_directory_class", path="/", storage_class="default")
    catalog.maintain()
    assert catalog.look_up("/file")["locality"] == "lost"
    catalog.require("remove_tapes", names=names)


def test_pool_of_a_lost_file_is_not_removed(catalog):
    lose_file_of_empty_pool(catalog)
    refusal = catalog.call("remove_pool", name="extra")
    assert refusal.get("error_code") == "precondition_failed" and "/file" in refusal["error_message"]
    catalog.delete("/file")
    catalog.require("remove_pool", name="extra")


@pytest.mark.parametrize("has_returned", [False, True])
def test_upgrade_restores_the_removed_pool_of_a_lost_file(catalog, has_returned):
    def return_replica():
        catalog.buffers[0] = catalog.register("buffer-0", "buffer")
        catalog.require("mark_node_ready", incarnation=catalog.buffers[0]["incarnation"])
        catalog.publish(catalog.look_up("/file")["file_id"])

    lose_file_of_empty_pool(catalog)
    # What remove_pool did before it checked for lost files.
    catalog.query("UPDATE storage_classes SET is_removed = true, name = 'extra (removed)' WHERE name = 'extra';"
                  "DELETE FROM pools WHERE name = 'extra'")
    if has_returned:
        return_replica()
    migration = next(SOURCE_DIRECTORY.glob("migrations/0027_*.sql")).read_text()
    catalog.query(migration[migration.index("-- `pool remove`"):])
    if not has_returned:
        return_replica()
    (pool,) = [pool for pool in catalog.require("list_pools") if pool["name"].startswith("restored-")]
    add_tape(catalog, "L0", pool["name"])
    catalog.servers.append(catalog.servers[0])  # The new tape's id selects a third server.
    catalog.archive([catalog.get_value("SELECT max(tape_id) FROM tapes"), 4])
    assert catalog.look_up("/file")["locality"] == "disk_and_tape"


def register_library(catalog, name, failure_domain, pool):
    return catalog.call("register_drives", **catalog.register(f"server-of-{name}", "tape"), library=name,
                        failure_domain=failure_domain, pool=pool, tape_count=1, tape_capacity_bytes=10**6,
                        drive_names=[f"drive-of-{name}"])


def test_new_library_cannot_put_two_pools_of_a_class_into_one_failure_domain(catalog):
    assert "library_id" in register_library(catalog, "first", "rack", "extra")
    add_tape(catalog, "first", "pool-0")
    refusal = register_library(catalog, "second", "rack", "pool-1")
    assert "would share the failure domain rack" in refusal.get("error_message", "")
    assert catalog.query("SELECT name FROM libraries WHERE name = 'second'") == []
    assert "library_id" in register_library(catalog, "third", "rack", "pool-0")


def test_shared_failure_domain_does_not_prevent_tapes_in_another_one(catalog):
    catalog.query("UPDATE libraries SET failure_domain = 'shared'")
    assert "library_id" in register_library(catalog, "new", "rack", "pool-1")
    add_tape(catalog, "new", "pool-1")
