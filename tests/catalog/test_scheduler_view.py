"""The leader's views, merged, equal a snapshot."""


def test_view_has_exactly_the_drives_that_changed(catalog):
    def get_view(last_tick):
        return catalog.require("get_scheduler_view", term=catalog.term, last_tick=last_tick)

    def check_change(change, expected_ids):
        before = get_view(0)
        result = change()
        delta = get_view(before["tick"])
        assert sorted(drive["drive_id"] for drive in delta["drives"]) == expected_ids
        drives = (before["drives"] if delta["omits_unchanged_drives"] else []) + delta["drives"]
        assert list({drive["drive_id"]: drive for drive in drives}.values()) == get_view(0)["drives"]
        return result

    check_change(lambda: catalog.put("/file"), [])
    mount = check_change(lambda: catalog.mount(4, "write"), [2])
    check_change(lambda: catalog.unmount(mount), [2])
    check_change(lambda: catalog.require("set_drives_up", names=["drive-0"], selects_all=False, is_up=False), [1])
    check_change(lambda: catalog.require("expire_node", **catalog.servers[1]), [1, 2])
    check_change(lambda: catalog.require("register_drives", **catalog.servers[0], library="L0", failure_domain="L0",
                                         drive_names=[]), [2])
