"""The migration from schema version 1 fills entry_links and directory_extents."""

import uuid

from catalog_session import SOURCE_DIRECTORY, Session

FILE_ID = 1 << 36


def test_names_and_queued_purges_of_version_1_get_their_records(socket_directory):
    database = "test_" + uuid.uuid4().hex
    Session(socket_directory, "postgres").query(f"CREATE DATABASE {database}")
    session = Session(socket_directory, database)
    first_migration, *later_migrations = sorted(SOURCE_DIRECTORY.glob("migrations/*.sql"))
    session.query(first_migration.read_text())
    # /a/bb/ccc/live, a deleted file, the deleted directory 8, and the partly purged directory 9.
    session.query(f"""
        INSERT INTO entries (entry_id, parent_id, name, is_directory, is_protected, created_at_s)
        SELECT *, column1 < {FILE_ID}, column3 = 'bb', 0
        FROM (VALUES (1, 0, ''), (2, 1, 'a'), (3, 2, 'bb'), (4, 3, 'ccc'), ({FILE_ID}, 4, 'live'),
                     ({FILE_ID + 2}, 8, 'x'), ({FILE_ID + 3}, 9, 'y')) names;
        INSERT INTO files SELECT id, 0, 1, 1, 1, true FROM generate_series({FILE_ID}, {FILE_ID + 3}) id;
        INSERT INTO purge_queue (deleted_at_s, file_ids, directory_id, after_name)
        VALUES (0, ARRAY[{FILE_ID + 1}], NULL, ''), (0, NULL, 8, ''), (0, NULL, 9, 'x')""")
    for path in later_migrations:
        session.query(path.read_text())
    session.query("CREATE SCHEMA fta")
    for path in sorted(SOURCE_DIRECTORY.glob("functions/*.sql")):
        session.query(path.read_text())

    assert session.require("check_invariants")["violations"] is None
    assert session.require("look_up_entry", path="/a/bb/ccc/live")["file_id"] == FILE_ID
    assert sorted(session.query("TABLE directory_extents")) == [(2, 2, len("/bb/ccc")), (3, 1, len("/ccc"))]
    session.require("purge_deleted", term=0, limit=100)
    assert session.query("SELECT file_id FROM files") == [(FILE_ID,)]
    assert session.require("check_invariants")["violations"] is None
