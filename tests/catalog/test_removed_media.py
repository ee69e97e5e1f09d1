"""What the removal of tapes and pools requires, and what it leaves behind."""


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


def test_pool_of_a_lost_file_is_not_removed(catalog):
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
    refusal = catalog.call("remove_pool", name="extra")
    assert refusal.get("error_code") == "precondition_failed" and "/file" in refusal["error_message"]
    catalog.delete("/file")
    catalog.require("remove_pool", name="extra")
