"""One zeroed or stale page of the names serves no other file, and destroys none (R10)."""

import contextlib
import json
import os
import pathlib

import psycopg2
import pytest

from catalog_session import Session

PAGE_BYTES = 8192
NAME_INDEX = "entries_parent_id_name_key"
NAME_RELATIONS = ["entries", "entries_pkey", NAME_INDEX, "entry_links", "entry_links_pkey", "purge_queue"]
NAME_DAMAGE_SQLSTATE = "FTA10"


class Pages:
    """Reads and overwrites pages under the running server."""

    def __init__(self, catalog, socket_directory):
        self.catalog, self.socket_directory = catalog, socket_directory
        for table, in catalog.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
            catalog.query(f"ALTER TABLE {table} SET (autovacuum_enabled = off)")

    def flush_relation(self, relation):
        """Returns the path of its file."""
        self.catalog.query("CHECKPOINT")
        return pathlib.Path(self.socket_directory, "data",
                            self.catalog.get_value("SELECT pg_relation_filepath(%s)", relation))

    def read_pages(self, relation):
        content = self.flush_relation(relation).read_bytes()
        return [content[offset:offset + PAGE_BYTES] for offset in range(0, len(content), PAGE_BYTES)]

    def write_page(self, relation, block, content=bytes(PAGE_BYTES)):
        """Continues on a copy of the database's files, none of whose pages is in the shared buffers."""
        with self.flush_relation(relation).open("r+b") as file:
            os.pwrite(file.fileno(), content, block * PAGE_BYTES)
        database = self.catalog.connection.info.dbname
        self.catalog.connection.close()
        Session(self.socket_directory, "postgres").query(
            f"CREATE DATABASE {database}_copy TEMPLATE {database} STRATEGY file_copy")
        self.catalog.connection = Session(self.socket_directory, database + "_copy").connection
        self.catalog.query("SET statement_timeout = '30s'")
        Session(self.socket_directory, "postgres").query(f"DROP DATABASE {database}")

    @contextlib.contextmanager
    def lose_writes(self, relation, block):
        content = self.read_pages(relation)[block]
        yield
        self.write_page(relation, block, content)


@pytest.fixture
def pages(catalog, socket_directory):
    return Pages(catalog, socket_directory)


def put_files(catalog, directory, file_count):
    """Returns the file ids by path."""
    requests = [catalog.begin_upload(f"{directory}/{index:03}") for index in range(file_count)]
    return {request["path"]: outcome["file_id"]
            for request, outcome in zip(requests, catalog.call_batch("commit_upload", requests))}


def call_or_get_damage(catalog, function, **request):
    try:
        return catalog.call(function, identity=catalog.create_identity(), **request)
    except psycopg2.Error as error:
        assert error.pgcode == NAME_DAMAGE_SQLSTATE
        return {"error_code": "damage"}


def find_file_ids(catalog, paths):
    """Omits the paths whose lookup fails."""
    entries = {path: call_or_get_damage(catalog, "look_up_entry", path=path) for path in paths}
    return {path: entry["file_id"] for path, entry in entries.items() if "error_code" not in entry}


def move_entry(catalog, source, destination):
    catalog.require("move_entry", identity=catalog.create_identity(), source=source, destination=destination,
                    may_replace=True)


def list_stored_ids(catalog):
    return {file_id for file_id, in catalog.query("SELECT file_id FROM files JOIN replicas USING (file_id)")}


def has_name_alarm(catalog):
    return "fta repair-names" in json.dumps(catalog.require("get_status", catalog_member_names=[])["alarms"])


def list_disputed_ids(catalog):
    return {int(violation["subject"]) for violation in catalog.require("check_invariants")["violations"] or []
            if violation["kind"] == "disputed_name"}


def repair_names(catalog):
    paths = {row["entry_id"]: row["path"] for row in catalog.require("repair_names")}
    assert not has_name_alarm(catalog)
    return paths


def reuse_zeroed_page(catalog, pages):
    """Returns the ids by path of the files before and after the damage. Index entries of old ones lead to new ones."""
    old_files = put_files(catalog, "/old", 300)
    pages.write_page("entries", 1)
    catalog.query("VACUUM entries")
    return old_files, put_files(catalog, "/new", 300)


def test_reused_slots_of_a_zeroed_page_serve_no_other_file(catalog, pages):
    old_files, new_files = reuse_zeroed_page(catalog, pages)
    found = find_file_ids(catalog, old_files)
    assert found.items() < old_files.items()
    listing = catalog.require("list_directory", path="/old", after_name="", limit=1000)
    assert [entry["file_id"] for entry in listing] == list(found.values())
    assert list_disputed_ids(catalog) == set(old_files.values()) - set(found.values())
    assert has_name_alarm(catalog)
    repair_names(catalog)
    assert find_file_ids(catalog, old_files | new_files) == old_files | new_files


@pytest.mark.parametrize("function, arguments", [
    ("delete_entry", {"path": "/old/150", "is_recursive": False}),
    ("delete_entry", {"path": "/old", "is_recursive": True}),
    ("delete_files", {"paths": ["/old/000", "/old/150"]}),
    ("move_entry", {"source": "/old/150", "destination": "/moved", "may_replace": False}),
    ("move_entry", {"source": "/old/000", "destination": "/old/150", "may_replace": True}),
    ("commit_upload", {"path": "/old/150", "may_replace": True, "size": 0, "adler32": 1})])
def test_change_of_a_lost_name_leaves_the_file_in_its_slot(catalog, pages, function, arguments):
    _, new_files = reuse_zeroed_page(catalog, pages)
    call_or_get_damage(catalog, function, file_id=catalog.generate_id(), **arguments)
    catalog.maintain()
    assert find_file_ids(catalog, new_files) == new_files
    repair_names(catalog)


def test_delete_of_a_directory_keeps_the_files_that_a_stale_page_lists_in_it(catalog, pages):
    file_ids = put_files(catalog, "/incoming", 300)
    moved = {f"/kept/{index}": file_ids[f"/incoming/{index}"] for index in range(150, 160)}
    with pages.lose_writes("entries", 1):
        for path in moved:
            move_entry(catalog, path.replace("kept", "incoming"), path)
    catalog.delete("/incoming")
    catalog.maintain()
    assert list_stored_ids(catalog) == set(moved.values())
    assert catalog.get_value("SELECT count(*) FROM purge_queue") == 0
    assert find_file_ids(catalog, moved) == moved
    assert has_name_alarm(catalog)
    assert list_disputed_ids(catalog) == set(moved.values())
    assert repair_names(catalog) == {file_id: path for path, file_id in moved.items()}


def test_purge_does_not_descend_into_a_directory_that_was_moved_out(catalog, pages):
    file_ids = put_files(catalog, "/incoming/run", 300)
    with pages.lose_writes("entries", 0):
        move_entry(catalog, "/incoming/run", "/run")
    catalog.delete("/incoming")
    catalog.maintain()
    assert list_stored_ids(catalog) == set(file_ids.values())
    assert list(repair_names(catalog).values()) == ["/run"]


def test_stale_name_of_a_renamed_file_neither_serves_nor_deletes_it(catalog, pages):
    file_id = put_files(catalog, "/a", 300)["/a/150"]
    with pages.lose_writes("entries", 1):
        move_entry(catalog, "/a/150", "/a/final")
    assert find_file_ids(catalog, ["/a/150"]) == {}
    call_or_get_damage(catalog, "delete_entry", path="/a/150", is_recursive=False)
    call_or_get_damage(catalog, "delete_files", paths=["/a/000", "/a/150"])
    catalog.maintain()
    assert catalog.look_up("/a/final")["file_id"] == file_id
    assert repair_names(catalog) == {file_id: "/a/final"}


def test_stale_page_does_not_lift_a_protection(catalog, pages):
    file_id = catalog.put("/a/raw/file")
    with pages.lose_writes("entries", 0):
        catalog.require("set_directory_protected", path="/a/raw", is_protected=True)
    catalog.delete("/a")
    catalog.maintain()
    assert list_stored_ids(catalog) == {file_id}
    (path,) = repair_names(catalog).values()
    assert catalog.look_up(path)["is_protected"]
    assert catalog.call("check_delete", path="/lost+found").get("error_code") == "protected_directory"
    assert catalog.look_up(path + "/file")["file_id"] == file_id


def test_directory_that_a_stale_index_shows_as_empty_keeps_its_file(catalog, pages):
    catalog.require("make_directory", identity=catalog.create_identity(), path="/a")
    with pages.lose_writes(NAME_INDEX, 1):
        file_id = catalog.put("/a/file")
    catalog.require("delete_entry", identity=catalog.create_identity(), path="/a", is_recursive=False)
    catalog.query("REINDEX TABLE entries")
    catalog.maintain()
    assert list_stored_ids(catalog) == {file_id}
    (path,) = repair_names(catalog).values()
    assert catalog.look_up(path + "/file")["file_id"] == file_id


def test_unconfirmed_delete_is_completed_from_lost_and_found(catalog, pages):
    file_id = catalog.put("/file")
    with pages.lose_writes("entry_links", 0):
        catalog.delete("/file")
    catalog.maintain()
    assert has_name_alarm(catalog)
    assert repair_names(catalog) == {file_id: f"/lost+found/{file_id}-file"}
    assert find_file_ids(catalog, ["/file"]) == {}
    catalog.delete("/lost+found")
    catalog.maintain()
    assert list_stored_ids(catalog) == set()


def test_link_of_a_move_is_written_by_a_second_transaction(catalog):
    file_id = catalog.put("/incoming/file")
    move_entry(catalog, "/incoming/file", "/file")
    steps = [catalog.require("rewrite_moved_links", term=catalog.term, limit=9)["item_count"] for _ in range(2)]
    assert steps == [1, 0]
    assert catalog.get_value("SELECT age(link.xmin) < age(entries.xmin) FROM entries JOIN entry_links link "
                             "USING (entry_id) WHERE entry_id = %s", file_id)


@pytest.mark.parametrize("is_stale", [False, True], ids=["zeroed", "stale"])
@pytest.mark.parametrize("relation, block", [(relation, block) for relation in NAME_RELATIONS
                                             for block in ([0] if relation == "purge_queue" else [0, 1, 2])])
def test_any_page_loses_no_file(catalog, pages, relation, block, is_stale):
    expected = put_files(catalog, "/incoming", 420)
    catalog.delete("/incoming/001")
    content = pages.read_pages(relation)[block] if is_stale else bytes(PAGE_BYTES)
    catalog.maintain()
    for path in list(expected)[::10]:
        expected[path.replace("incoming", "kept")] = expected[path]
        move_entry(catalog, path, path.replace("incoming", "kept"))
        expected[path] = catalog.put(path)
    catalog.query("VACUUM (INDEX_CLEANUP on)")
    expected |= put_files(catalog, "/new", 50)
    pages.write_page(relation, block, content)
    # PostgreSQL itself detects a zeroed index page.
    for path, file_id in expected.items():
        with contextlib.suppress(psycopg2.InternalError):
            assert catalog.look_up(path).get("file_id", file_id) == file_id
    with contextlib.suppress(psycopg2.InternalError):
        catalog.call("delete_entry", identity=catalog.create_identity(), path="/incoming", is_recursive=True)
        catalog.maintain()
    repaired_paths = repair_names(catalog)
    catalog.maintain()
    kept = {repaired_paths.get(file_id, path): file_id for path, file_id in expected.items() if "incoming" not in path}
    assert find_file_ids(catalog, kept) == kept


def test_file_that_members_dispute_delays_no_other_purge(catalog):
    disputed_id, _ = catalog.put("/a/disputed"), catalog.put("/a/other")
    catalog.require("set_disputes", source="member", file_ids=[disputed_id], tape_ids=[])
    catalog.delete("/a")
    catalog.maintain()
    assert list_stored_ids(catalog) == {disputed_id}
    assert catalog.get_value("SELECT get_purge_lag()") == 0
    catalog.require("set_disputes", source="member", file_ids=[], tape_ids=[])
    catalog.maintain()
    assert list_stored_ids(catalog) == set()
