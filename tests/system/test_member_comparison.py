"""compare_members and check_member_structure find each kind of damage, and report none on intact members."""

import concurrent.futures
import contextlib
import json
import os
import signal
import subprocess
import threading
import time

import psycopg2
import pytest

from bare_servers import (PAGE_BYTES, build_schema_replacement, call_function, copy_data, create_servers,
                          initialize_primary, insert_files, read_sql)
from harness import BIN_DIRECTORY, wait_until

INSERT_TOASTED_ROW = """INSERT INTO delete_log (deleted_at_s, user_name, operation, paths)
                        SELECT 0, 'user', 'delete', array_agg(md5(random()::text)) FROM generate_series(1, 300)"""


@pytest.fixture(scope="module")
def template():
    with create_servers(1) as (server,):
        initialize_primary(server)
        server.query(read_sql("migrations") + build_schema_replacement())
        insert_files(server, 1000, 3999)
        server.query(INSERT_TOASTED_ROW)
        assert call_function("install_extensions", server) == {}
        server.query("VACUUM ANALYZE")
        server.stop()
        yield server


@contextlib.contextmanager
def start_members(template, count):
    with create_servers(count) as servers:
        for server in servers:
            copy_data(template, server)
            server.start(upstream=None if server is servers[0] else servers[0])
        yield servers


@pytest.fixture
def members(template):
    with start_members(template, 2) as servers:
        yield servers


def assert_equal_members(first, second, **options):
    result = call_function("compare_members", first, second, **options)
    assert result.pop("row_count", 0) > 10_000 and not any(result.values()), result


def find_damage(server, **options):
    result = call_function("check_member_structure", server, **options)
    assert "damage" in result, result
    return result["damage"]


@contextlib.contextmanager
def stop_standby(primary, standby):
    """Stops it after a restartpoint, so that replay does not repair what the caller changes."""
    assert_equal_members(primary, standby)  # Also sets the hint bits, whose page images would repair the damage.
    primary.query("CHECKPOINT")
    standby.wait_for_replay(primary)
    standby.stop()
    yield
    standby.start(upstream=primary)


def write_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def damage_file(path, kind, block, old_content=b""):
    offset = block * PAGE_BYTES
    if kind == "zeroed":
        write_bytes(path, offset, bytes(PAGE_BYTES))
    elif kind == "stale":
        write_bytes(path, offset, old_content[offset:offset + PAGE_BYTES])
    elif kind == "flipped":
        write_bytes(path, offset + 8100, bytes([path.read_bytes()[offset + 8100] ^ 1]))
    elif kind == "truncated":
        os.truncate(path, offset)
    else:
        path.unlink()


# The relation, one of its blocks, and statements that change that block.
TARGETS = {
    "table": ("'files'", 0, ["DELETE FROM files WHERE file_id < 1010"]),
    "toast": ("(SELECT reltoastrelid FROM pg_class WHERE relname = 'delete_log')", 1, [INSERT_TOASTED_ROW]),
    "sequence": ("'directory_ids'", 0, ["SELECT nextval('directory_ids')"]),
    "system_catalog": ("'pg_description'", 0, ["DELETE FROM pg_description WHERE ctid = '(0,1)'"]),
    "index": ("'files_pkey'", 1, ["DELETE FROM files WHERE file_id < 1010", "VACUUM (INDEX_CLEANUP ON) files"]),
}


@pytest.mark.parametrize("kind", ["zeroed", "stale", "flipped", "truncated", "missing"])
@pytest.mark.parametrize("target", TARGETS)
def test_damaged_relation_is_found(members, target, kind):
    primary, standby = members
    expression, block, statements = TARGETS[target]
    (relation,) = primary.query(f"SELECT {expression}::regclass::text")
    path = standby.get_path(relation)
    old_content = path.read_bytes()
    for statement in statements:
        primary.query(statement)
    with stop_standby(primary, standby):
        damage_file(path, kind, block, old_content)
    for pair, intact, damaged in (members, "first", "second"), (members[::-1], "second", "first"):
        result = call_function("compare_members", *pair)
        if kind in ("flipped", "missing"):
            assert f"/{path.name}" in result[f"{damaged}_damage"], result
        else:
            assert relation in result["difference"], result
        assert result[f"{intact}_damage"] is None
    if kind != "stale" or target in ("toast", "index"):  # Other stale pages are consistent with the rest of the member.
        assert find_damage(standby)
    assert find_damage(primary) is None


def test_differing_rows_name_their_files_and_tapes(members):
    primary, standby = members
    paths = [standby.get_path(table) for table in ("segments", "entries")]
    with stop_standby(primary, standby):
        damage_file(paths[0], "zeroed", 2)
        damage_file(paths[1], "zeroed", 20)
    segments = "FROM segments WHERE ctid > '(2,0)' AND ctid < '(3,0)'"
    result = call_function("compare_members", standby, primary, thread_count=3)
    assert result["tape_ids"] == primary.query(f"SELECT DISTINCT tape_id {segments} ORDER BY 1")
    assert result["file_ids"] == primary.query(
        f"SELECT file_id {segments} UNION SELECT entry_id FROM entries WHERE ctid > '(20,0)' AND ctid < '(21,0)' "
        "ORDER BY 1")


@pytest.mark.parametrize("relation", ["pg_class", "pg_attribute", "pg_proc", "pg_type", "pg_index", "pg_namespace",
                                      "pg_operator", "pg_class_oid_index", "pg_extension"])
def test_zeroed_page_of_an_essential_system_catalog_is_found(members, relation):
    primary, standby = members
    path = standby.get_path(relation)
    with stop_standby(primary, standby):
        damage_file(path, "zeroed", 0)
    result = call_function("compare_members", primary, standby)
    assert (result.get("second_damage") or result.get("difference")) and not result["first_damage"], result


@pytest.mark.parametrize("has_row", [True, False])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_changed_transaction_status_is_found(members, ending, has_row):
    primary, standby = members
    with primary.open_cursor() as cursor:
        cursor.execute(f"BEGIN; DELETE FROM files WHERE file_id = 1000 AND {has_row}; SELECT txid_current()")
        (transaction_id,) = cursor.fetchone()
        cursor.execute(ending)
    primary.query("CHECKPOINT")
    standby.wait_for_replay(primary)
    standby.stop()
    path = standby.data_directory / "pg_xact" / "0000"
    offset, index = divmod(transaction_id, 4)
    write_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 3 << 2 * index]))
    standby.start(upstream=primary)
    result = call_function("compare_members", standby, primary)
    assert f"pg_xact: status of transaction {transaction_id}" in result["difference"]


def test_zeroed_first_page_of_pg_xact_is_judged_by_a_transaction_with_a_commit_timestamp(members):
    primary, standby = members
    for server in members:
        server.stop()
        with (server.data_directory / "postgresql.conf").open("a") as file:
            file.write("track_commit_timestamp = on\n")
        server.start(upstream=None if server is primary else primary)
    primary.query("VACUUM FREEZE")
    for sql in ("SELECT txid_current()", "CHECKPOINT"):
        primary.query(sql)
    standby.wait_for_replay(primary)
    standby.stop()
    write_bytes(standby.data_directory / "pg_xact" / "0000", 0, bytes(PAGE_BYTES))
    standby.start(upstream=primary)
    assert "contradicts its commit timestamp" in call_function("compare_members", standby, primary)["first_damage"]


def test_stale_visibility_map_is_found(members):
    primary, standby = members
    path = standby.get_path("files")
    path = path.with_name(path.name + "_vm")
    old_content = path.read_bytes()
    primary.query("DELETE FROM files WHERE file_id = 1000")
    with stop_standby(primary, standby):
        damage_file(path, "stale", 0, old_content)
    assert "block 0 is all-visible only in the visibility map" in find_damage(standby)


@pytest.mark.parametrize("has_extensions", [True, False])
@pytest.mark.parametrize("entry", ["missing", "dangling"])
def test_stale_index_page_is_found_without_a_second_member(members, entry, has_extensions):
    primary, standby = members
    if not has_extensions:
        primary.query("DROP SCHEMA amcheck CASCADE")
    path = standby.get_path("files_pkey")
    old_content = path.read_bytes()
    if entry == "missing":
        insert_files(primary, 999, 999)
    else:
        primary.query("DELETE FROM files WHERE file_id < 1050")
        primary.query("VACUUM (INDEX_CLEANUP ON) files")
        insert_files(primary, 5000, 5200)  # Reuses the slots.
    assert find_damage(standby) is None
    with stop_standby(primary, standby):
        damage_file(path, "stale", 1, old_content)
    assert "files_pkey" in find_damage(standby)


def test_idle_standbys_without_schema_extensions_or_primary():
    with create_servers(2) as (first, second):
        initialize_primary(first)
        first.stop()
        copy_data(first, second)
        first.start(is_standby=True)
        second.start(upstream=first)
        assert_equal_members(first, second)
        assert find_damage(second) is None


def test_standbys_are_verified_after_the_primary_crashed_in_a_migration(template):
    with start_members(template, 3) as (primary, *standbys), primary.open_cursor() as cursor:
        cursor.execute("BEGIN; ALTER TABLE files ADD extra int; DROP INDEX changed_tapes_tape_id_idx;"
                       + build_schema_replacement())
        for standby in standbys:
            standby.wait_for_replay(primary)
        primary.stop("immediate")
        assert_equal_members(*standbys)
        assert find_damage(standbys[0]) is None


def test_fork_during_a_pass_is_no_difference(template):
    with start_members(template, 3) as (old_primary, new_primary, standby):
        request = {"function": "compare_members", "members": [old_primary.parameters, standby.parameters],
                   "duty_cycle": 0.1}
        with subprocess.Popen([BIN_DIRECTORY / "verify-members", json.dumps(request)], stdout=subprocess.PIPE) as child:
            wait_until(lambda: standby.query("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT concat(count%'"))
            child.send_signal(signal.SIGSTOP)
            try:
                standby.configure(primary_conninfo=psycopg2.extensions.make_dsn(**new_primary.parameters))
                new_primary.wait_for_replay(old_primary)
                new_primary.query("SELECT pg_promote()")
                insert_files(new_primary, 5000, 25000)
                for _ in range(10):  # Both histories use the same transaction ids.
                    old_primary.query("SELECT txid_current()")
                standby.wait_for_replay(new_primary)
            finally:
                child.send_signal(signal.SIGCONT)
            assert "a new timeline" in json.load(child.stdout).get("message", "")


def test_lagging_or_stopped_member_is_unavailable(members):
    primary, standby = members
    standby.query("SELECT pg_wal_replay_pause()")
    primary.query("DELETE FROM files")
    assert call_function("compare_members", primary, standby).get("error") == "unavailable"
    standby.stop()
    assert call_function("compare_members", primary, standby).get("error") == "unavailable"
    assert call_function("check_member_structure", standby).get("error") == "unavailable"


def test_commit_that_only_the_standby_shows_is_no_difference(members):
    primary, standby = members
    primary.configure(synchronous_standby_names="absent")
    primary.query("CHECKPOINT")  # The checkpointer publishes the setting.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(primary.query, "DELETE FROM files WHERE file_id = 1000")
        try:
            wait_until(lambda: standby.query("SELECT min(file_id) FROM files") == [1001])
            assert primary.query("SELECT min(file_id) FROM files") == [1000]
            assert "a commit has not been confirmed" in call_function("compare_members", primary, standby)["message"]
        finally:
            primary.configure(synchronous_standby_names="")
    assert_equal_members(primary, standby)


def test_no_false_alarm_under_writes(template):
    # Each writer has a pause in seconds, and statements that it repeats.
    writers = [
        (0.002, ["SET synchronous_commit = off", "UPDATE scheduler_state SET tick = 1 - tick"]),
        (0.002, ["UPDATE files SET size = size + 1 WHERE file_id = (SELECT 1000 + (random() * 3000)::int)"]),
        (0.002, ["INSERT INTO changed_tapes SELECT nextval('directory_ids') % 5 FROM generate_series(1, 50)",
                 "DELETE FROM changed_tapes"]),
        (0.01, ["BEGIN", "SAVEPOINT nested", "DELETE FROM segments WHERE file_id < 1100", "ROLLBACK"]),
        (0.01, [INSERT_TOASTED_ROW, "DELETE FROM delete_log"]),
        (0.1, ["REINDEX TABLE CONCURRENTLY changed_tapes", "REINDEX INDEX CONCURRENTLY files_pkey",
               "VACUUM (FREEZE, ANALYZE) changed_tapes, files, delete_log, pg_proc"]),
        (0.5, [build_schema_replacement(), "CREATE TABLE public.extra AS SELECT '1'::json AS first, 2 AS second",
               "ALTER TABLE extra DROP second", "DROP TABLE extra"]),
    ]
    stop_event = threading.Event()
    cycle_counts = [0] * len(writers)

    def run_writer(index):
        pause_s, statements = writers[index]
        with primary.open_cursor() as cursor:
            while not stop_event.is_set():
                for statement in statements:
                    with contextlib.suppress(psycopg2.errors.DeadlockDetected):
                        cursor.execute(statement)
                    time.sleep(pause_s)
                cycle_counts[index] += 1

    with start_members(template, 3) as servers, concurrent.futures.ThreadPoolExecutor(len(writers)) as executor:
        primary = servers[0]
        primary.configure(autovacuum="on", autovacuum_naptime="1s", synchronous_standby_names="ANY 2 (*)")
        servers[2].configure(max_standby_streaming_delay="100ms")  # Causes recovery conflicts.
        futures = [executor.submit(run_writer, index) for index in range(len(writers))]
        try:
            while min(cycle_counts) < 8 and not any(future.done() for future in futures):
                for index, server in enumerate(servers):
                    assert_equal_members(server, servers[index - 1], thread_count=2)
                    assert find_damage(server, thread_count=2) is None
        finally:
            stop_event.set()
        for future in futures:
            future.result()
