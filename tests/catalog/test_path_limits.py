"""A directory's move takes no entry beyond 64 components or 4,096 bytes."""

import pytest

LONG_NAME = "/" + "x" * 255


def move_entry(session, catalog, source, destination):
    return session.call("move_entry", identity=catalog.create_identity(), source=source, destination=destination,
                        may_replace=False).get("error_code")


def nest_without_check(catalog, name, path):
    """Moves the top-level directory `name` into `path`, as schema version 1 allowed."""
    catalog.query("SET search_path = fta, public")
    catalog.query("UPDATE entries SET parent_id = %s WHERE parent_id = 1 AND name = %s",
                  catalog.get_value("SELECT create_directories(%s)", path), name)


@pytest.mark.parametrize("suffix, accepted, refused", [
    ("/d" * 60 + "/f", "/b/b/b", "/c/c/c/c"),
    (LONG_NAME * 15 + "/f", "/" + "b" * 253, "/" + "c" * 254),
    (LONG_NAME * 15, "/" + "é" * 127 + "b", "/c/" + "é" * 127)], ids=["depth", "bytes", "long_file_name"])
def test_move_is_accepted_exactly_up_to_the_limit(catalog, suffix, accepted, refused):
    file_id = catalog.put("/a" + suffix)
    assert move_entry(catalog, catalog, "/a", refused) == "invalid_argument"
    assert move_entry(catalog, catalog, "/a", accepted) is None
    assert catalog.look_up(accepted + suffix)["file_id"] == file_id


def test_nested_moves_accumulate(catalog):
    catalog.put("/0/f")
    errors = [move_entry(catalog, catalog, f"/{index}", f"/{index + 1}" + "/d" * 20) for index in range(4)]
    assert errors == [None, None, None, "invalid_argument"]


def test_deleted_subtree_does_not_limit_a_move(catalog):
    catalog.put("/a" + "/d" * 62 + "/f")
    catalog.delete("/a/d/d")
    assert move_entry(catalog, catalog, "/a", "/b" * 63) is None


def test_move_does_not_read_the_files_of_a_directory(catalog):
    for index in range(200):
        catalog.put(f"/a/d/{index}")
    session = catalog.open_session()
    session.query("BEGIN")
    assert move_entry(session, catalog, "/a", "/b/c") is None
    assert session.get_value("SELECT idx_tup_fetch + seq_tup_read FROM pg_stat_xact_user_tables "
                             "WHERE relname = 'entries'") < 50
    session.query("COMMIT")


def test_file_beyond_the_limits_is_archived_and_can_be_moved_back(catalog):
    long_id, deep_id = catalog.put("/long" + LONG_NAME * 15 + "/f"), catalog.put("/deep" + "/d" * 62 + "/f")
    nest_without_check(catalog, "long", ("/" + "y" * 255) * 15)
    nest_without_check(catalog, "deep", "/e")
    claim = catalog.claim(catalog.mount(1, "write"), tape_free_bytes=100 + 2 * 4096)
    assert [job["path"] for job in claim["jobs"]] == [f"/long-paths/{long_id}/f", f"/long-paths/{deep_id}/f"]
    assert move_entry(catalog, catalog, "/e/deep", "/longer-name") is None
    assert catalog.look_up("/longer-name" + "/d" * 62 + "/f")["file_id"] == deep_id
