"""The versions of the node list, and the wake-ups that changes cause."""


def get_topics(catalog, change):
    catalog.query("BEGIN")
    change()
    topics = catalog.get_value("SELECT current_setting('fta.topics', true)")
    catalog.query("COMMIT")
    return set((topics or "").split(",")) - {""}


def load_changes(catalog, after_version):
    changes = catalog.require("load_membership", after_version=after_version)
    return changes["list_version"], [row["node"]["name"] for row in changes["rows"]]


def test_change_that_commits_late_gets_a_later_version(catalog):
    version, names = load_changes(catalog, 0)
    assert len(names) == 5 and load_changes(catalog, version) == (version, [])
    slow_session = catalog.open_session()
    slow_session.query("BEGIN")
    slow_session.require("set_nodes_draining", names=["buffer-0"], is_draining=True)
    catalog.require("expire_node", **catalog.buffers[1])
    version, names = load_changes(catalog, version)
    assert names == ["buffer-1"]
    slow_session.query("COMMIT")
    for _ in range(2):  # The first answer can be lost.
        assert load_changes(catalog, version) == (version + 1, ["buffer-0"])


def test_expiry_of_an_ended_incarnation_changes_nothing(catalog):
    catalog.register("tape-0", "tape")
    catalog.require("expire_node", incarnation=catalog.servers[0]["incarnation"])
    assert catalog.query("SELECT name FROM nodes WHERE NOT is_alive") == []


def test_orders_wake_their_nodes_and_stay_listed_until_they_are_taken(catalog):
    def list_nodes_with_orders():
        return catalog.require("load_membership", after_version=0)["node_ids_with_orders"]

    buffer_ids = [node["node_id"] for node in catalog.buffers]
    server_topic = f"mounts/{catalog.servers[0]['node_id']}"
    assert "tick" in get_topics(catalog, lambda: catalog.put("/a"))
    assert server_topic in get_topics(catalog, lambda: catalog.mount(1, "write"))
    assert server_topic in get_topics(
        catalog, lambda: catalog.require("set_tapes_disabled", names=["L0-000001"], is_disabled=True))
    assert list_nodes_with_orders() == []
    assert "purge" in get_topics(catalog, lambda: catalog.delete("/a"))
    assert {f"notices/{node_id}" for node_id in buffer_ids} <= get_topics(catalog, catalog.maintain)
    assert list_nodes_with_orders() == buffer_ids


def test_idle_polls_wake_nobody(catalog):
    def poll():
        catalog.maintain()
        catalog.require("get_scheduler_view", term=catalog.term, last_tick=0)
        catalog.require("sync_drives", incarnation=catalog.servers[0]["incarnation"], statuses=[])
        load_changes(catalog, 0)

    catalog.put("/a")
    catalog.archive()
    poll()
    assert get_topics(catalog, poll) == set()


def test_replicas_of_a_buffer_node_do_not_count_while_its_name_has_another_role(catalog):
    def count_available_replicas():
        return catalog.get_value("SELECT count(*) FROM located_replicas WHERE is_available")

    catalog.put("/file")
    for _ in range(2):
        catalog.query("DELETE FROM repair_cursors")
        node = catalog.register("buffer-1", "scheduler")
        assert count_available_replicas() == 1
        assert catalog.query("SELECT node_id FROM repair_cursors") == [(node["node_id"],)]
    catalog.require("mark_node_ready", incarnation=catalog.register("buffer-1", "buffer")["incarnation"])
    assert count_available_replicas() == 2


def test_drives_of_a_tape_server_are_removed_when_its_name_gets_another_role(catalog):
    def list_drive_nodes():
        return [name for name, in catalog.query("SELECT DISTINCT node_name FROM drive_states ORDER BY 1")]

    catalog.register("tape-0", "tape")
    assert list_drive_nodes() == ["tape-0", "tape-1"]
    catalog.register("tape-0", "scheduler")
    assert list_drive_nodes() == ["tape-1"]
