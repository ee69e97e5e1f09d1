"""PostgreSQL's own handling of pg_xact and pg_commit_ts causes no verdict of damage."""

import contextlib
import os
import pathlib
import signal
import subprocess
import sys

from catalog_harness import MEMBERS, signal_processes, start_catalog
from harness import wait_until
from page_damage import PAGE_BYTES
from test_damage_verdicts import list_damaged_members, wait_for_new_passes

COMMIT_TS_PAGE_TRANSACTION_COUNT = 819
COMMIT_TS_BUFFER_COUNT = 32  # With the tests' catalog_shared_buffers_bytes.
XACT_FILE_BYTES = 32 * PAGE_BYTES
WRAPAROUND_ID = 1 << 32

ABORTS_SQL = "DO $$ BEGIN FOR step IN 1..%s LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$"
# Every second subtransaction aborts.
SUBTRANSACTIONS_SQL = """
    DO $$ BEGIN FOR step IN 1..%s LOOP
      BEGIN PERFORM pg_logical_emit_message(true, '', ''); PERFORM 1 / mod(step, 2);
      EXCEPTION WHEN division_by_zero THEN END;
    END LOOP; END $$"""

# The system calls of a backend that reads a page of pg_commit_ts while a vacuum removes its file, and of the next one.
UNLINKED_READ_SCRIPT = """
import ctypes, sys
ctypes.CDLL("./server.so", ctypes.RTLD_GLOBAL)
guard = ctypes.CDLL(sys.argv[1])
guard.opendir.restype = ctypes.c_void_p
descriptor = guard.open(b"pg_commit_ts/FFFF", 0)
assert guard.unlink(b"pg_commit_ts/FFFF") == 0
assert guard.pread(descriptor, ctypes.create_string_buffer(8192), ctypes.c_long(8192), ctypes.c_long(0)) == 8192
assert guard.opendir(b"pg_commit_ts")
assert not guard.opendir(b"pg_xact")  # Its files are missing here, so the guard is active.
"""


def test_crash_after_an_eviction_of_the_timestamp_of_an_unflushed_commit_is_no_damage(make_cluster):
    """An asynchronous commit stays in the state that any commit has before its flush."""
    catalog = start_catalog(make_cluster().directory, catalog_members=1, catalog_parameters="autovacuum=off")
    name, member = MEMBERS[0], catalog.get_member()
    (first_id,), = member.query("SELECT txid_current()")
    id_count = 2 * COMMIT_TS_BUFFER_COUNT * COMMIT_TS_PAGE_TRANSACTION_COUNT
    member.query(ABORTS_SQL, id_count + COMMIT_TS_PAGE_TRANSACTION_COUNT)
    with contextlib.closing(catalog.connect_to_catalog()) as connection:
        cursor = connection.cursor()
        for title in ("run-catalog-member", "walwriter"):
            signal_processes(catalog, [name], title, signal.SIGSTOP)
        cursor.execute("SET synchronous_commit = off; BEGIN; INSERT INTO public.probe VALUES (-1)")
        member.query("CHECKPOINT")  # Otherwise replay would zero the page of the timestamp again.
        cursor.execute("COMMIT")
        cursor.execute(ABORTS_SQL, [COMMIT_TS_PAGE_TRANSACTION_COUNT])  # The newest page is never evicted.
        cursor.execute("SELECT count(pg_xact_commit_timestamp(id::text::xid)) FROM generate_series(%s, %s) id",
                       [first_id, first_id + id_count])
        catalog.kill_all()
    catalog.start(name)
    catalog.check_rows()
    member.query("CHECKPOINT")
    catalog.kill(name)  # Until the promotion, the transaction counted as running.
    catalog.start(name)
    wait_until(lambda: catalog.get_node(name, True)["is_leader"] or list_damaged_members(catalog))
    assert list_damaged_members(catalog) == []
    catalog.check_rows()


def test_read_of_a_status_file_that_the_server_has_unlinked_is_no_damage(make_cluster, tmp_path):
    catalog = start_catalog(make_cluster().directory, catalog_members=1)
    member = catalog.get_member()
    descriptors = pathlib.Path(f"/proc/{catalog.get_node(MEMBERS[0])['pid']}/fd")
    catalog.pause(MEMBERS[0])
    *_, library_path, table_path = sorted((path for path in descriptors.iterdir() if "memfd" in os.readlink(path)),
                                          key=os.path.getsize)
    subprocess.run(["cp", "-r", member.postgresql_directory / "pg_commit_ts", tmp_path], check=True)
    (tmp_path / "pg_commit_ts/FFFF").write_bytes(b"x" * PAGE_BYTES)
    (tmp_path / "pg_xact").mkdir()
    subprocess.run(["cc", "-shared", "-o", tmp_path / "server.so", "-xc", "-"], input=b"int PostmasterMain;",
                   check=True)
    subprocess.run([sys.executable, "-c", UNLINKED_READ_SCRIPT, library_path], cwd=tmp_path, check=True,
                   env={"FTA_PAGE_TABLE": table_path})


def set_next_transaction_id(catalog, name, transaction_id):
    """Precondition: the member is down, and was the primary."""
    data_directory = catalog.get_member(name).postgresql_directory

    def run_program(program, *arguments, sql=""):
        subprocess.run([f"{catalog.config['settings']['postgresql_bin_directory']}/{program}", *arguments],
                       input=sql, text=True, check=True, user=data_directory.owner(), cwd=data_directory)

    catalog.directory.chmod(0o755)
    # The killed postmaster's pid exists until init reaps it, and PostgreSQL would take it for a running server.
    for file_name in ("postmaster.pid", "standby.signal"):
        (data_directory / file_name).unlink(missing_ok=True)
    for next_id in (0, transaction_id // 3, transaction_id // 3 * 2, transaction_id):
        if next_id:
            xact_path = data_directory / f"pg_xact/{next_id // (4 * XACT_FILE_BYTES):04X}"
            xact_path.write_bytes(bytes(XACT_FILE_BYTES))
            xact_path.chmod(0o666)
            run_program("pg_resetwal", "-x", str(next_id), data_directory)
        for database in ("template0", "template1", "postgres", "fta"):
            run_program("postgres", "--single", "-F", "-D", data_directory, "-c", "track_commit_timestamp=off",
                        "-c", "exit_on_error=on", database, sql="VACUUM FREEZE\n")


def test_members_are_verified_under_subtransactions_across_the_wraparound_of_transaction_ids(make_cluster):
    # The WAL of this test would otherwise start a checkpoint near its last transaction. PostgreSQL does not open from a
    # checkpoint during a transaction of over 64 subtransactions, so the killed member would be cloned, not verified.
    catalog = start_catalog(make_cluster().directory, catalog_verify_interval_s=1,
                            catalog_parameters="max_wal_size=1GB")
    primary, *standbys = catalog.get_roles()
    catalog.kill_all()
    set_next_transaction_id(catalog, primary, WRAPAROUND_ID - 100_000)
    for name in standbys:
        catalog.replace_disk(name, "empty")
    catalog.start(*MEMBERS)
    catalog.wait_until_redundant()
    while catalog.query_catalog("SELECT txid_current()")[0][0] < WRAPAROUND_ID + 50_000:
        catalog.query_catalog(SUBTRANSACTIONS_SQL, 40_000)
    primary = catalog.wait_for_leader("catalog")
    with contextlib.closing(catalog.connect_to_catalog()) as connection:
        connection.cursor().execute("BEGIN;" + SUBTRANSACTIONS_SQL, [40_000])
        catalog.insert_rows(1)
        catalog.kill(primary)
    catalog.start(primary)

    def list_failures():
        return list_damaged_members(catalog) + [name for name in MEMBERS if "cannot retrieve" in catalog.read_log(name)]
    wait_for_new_passes(catalog, list_failures)
    catalog.check_recovery()
