"""R10: a file whose ancestor's row in `entries` is lost, but whose links are intact, is not treated as deleted."""

import contextlib


@contextlib.contextmanager
def hide_entry(catalog, name):
    without_triggers = "SET LOCAL session_replication_role = replica; "
    catalog.query(without_triggers + "CREATE TEMPORARY TABLE hidden AS SELECT * FROM entries WHERE name = %s; "
                  "DELETE FROM entries WHERE name = %s", name, name)
    yield
    catalog.query(without_triggers + "INSERT INTO entries TABLE hidden")


def test_file_with_a_lost_name_is_archived(catalog):
    file_id = catalog.put("/a/f")
    with hide_entry(catalog, "a"):
        assert [job["path"] for job in catalog.claim(catalog.mount(1, "write"))["jobs"]] == [f"/lost+found/{file_id}"]


def test_file_with_a_lost_name_keeps_its_recalled_replica(catalog):
    file_id = catalog.put("/a/f")
    catalog.archive()
    catalog.evict_all()
    with hide_entry(catalog, "a"):
        catalog.publish(file_id)
        assert catalog.get_value("SELECT count(*) FROM replicas WHERE file_id = %s", file_id) == 1
