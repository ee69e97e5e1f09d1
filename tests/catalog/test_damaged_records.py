"""R10: one damaged page, or one cleared bit of pg_xact, costs no replica and no data on tape."""

import collections
import contextlib
import copy
import pathlib
import subprocess
import uuid

import psycopg2
import pytest

PAGE_BYTES = 8192
TRANSACTIONS_PER_BYTE = 4


def get_data_directory(catalog):
    return pathlib.Path(catalog.get_value("SHOW data_directory"))


def connect_catalog(catalog, **overrides):
    """Returns a copy of `catalog` with a new connection."""
    other = copy.copy(catalog)
    other.connection = psycopg2.connect(catalog.connection.dsn, **overrides)
    other.connection.autocommit = True
    return other


def read_pages(catalog):
    """Returns the content of each (table, relation, file name, block) of all tables and their indexes."""
    catalog.query("CHECKPOINT")
    pages = {}
    for table, relation, path in catalog.query(
            "SELECT coalesce(indrelid, oid)::regclass::text, relname, pg_relation_filepath(oid) "
            "FROM pg_class LEFT JOIN pg_index ON indexrelid = oid "
            "WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')"):
        content = (get_data_directory(catalog) / path).read_bytes()
        for block in range(len(content) // PAGE_BYTES):
            pages[table, relation, pathlib.Path(path).name, block] = content[block * PAGE_BYTES:][:PAGE_BYTES]
    return pages


@contextlib.contextmanager
def clone_catalog(catalog, page=None, content=bytes(PAGE_BYTES)):
    """Yields a copy of the database in which `page`, a key of read_pages, has `content`."""
    name = "clone_" + uuid.uuid4().hex
    catalog.query(f"CREATE DATABASE {name} TEMPLATE {catalog.connection.info.dbname} STRATEGY file_copy")
    if page:
        oid = catalog.get_value("SELECT oid FROM pg_database WHERE datname = %s", name)
        with (get_data_directory(catalog) / "base" / str(oid) / page[2]).open("r+b") as file:
            file.seek(page[3] * PAGE_BYTES)
            file.write(content)
    clone = connect_catalog(catalog, dbname=name)
    with contextlib.closing(clone.connection):
        yield clone
    catalog.query(f"DROP DATABASE {name} (FORCE)")


def clone_with_zeroed_table(catalog, table):
    return clone_catalog(catalog, next(page for page in read_pages(catalog) if page[1] == table))


def restart_server(catalog, *other_sessions):
    """Drops the server's cached pages without writing them, and reconnects the sessions."""
    directory = get_data_directory(catalog)
    pg_ctl = catalog.get_value("SELECT setting || '/pg_ctl' FROM pg_config WHERE name = 'BINDIR'")
    subprocess.run([pg_ctl, "restart", "-D", directory, "-m", "immediate", "-l", directory.parent / "log"],
                   user=directory.stat().st_uid, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    for session in (catalog, *other_sessions):
        session.connection = connect_catalog(session).connection


@contextlib.contextmanager
def clone_with_hidden_call(catalog, function, request):
    """Yields a copy of the database in which the call has committed, and then lost its bit in pg_xact."""
    with clone_catalog(catalog) as clone:
        clone.query("BEGIN")
        clone.require(function, **request)
        offset, slot = divmod(clone.get_value("SELECT txid_current()"), TRANSACTIONS_PER_BYTE)
        clone.query("COMMIT")
        clone.query("CHECKPOINT")
        directory = get_data_directory(catalog)
        statuses = bytearray((directory / "pg_xact/0000").read_bytes())
        statuses[offset] &= ~(1 << 2 * slot)
        (directory / "pg_xact/0000").write_bytes(statuses)
        restart_server(catalog, clone)
        yield clone


def list_disks(catalog):
    return [catalog.build_eviction(index) for index in range(2)]


def resolve_disks(catalog, disks):
    return [state for disk in disks for state in catalog.require("resolve_replicas", **disk, aborts_uploads=True)]


def build_history(catalog):
    """Leaves only replicas that are needed. Returns every version that each page has had."""
    versions = collections.defaultdict(set)

    def save_pages():
        for page, content in read_pages(catalog).items():
            versions[page].add(content)

    for path in ("/deleted", "/first", "/second"):
        save_pages()
        catalog.put(path)
        catalog.archive()
        catalog.evict_all()
    catalog.delete("/deleted")
    catalog.maintain()
    file_id = catalog.put("/damaged")
    catalog.archive([2, 5])
    upload = catalog.begin_upload("/unarchived")
    save_pages()
    catalog.require("commit_upload", **upload)
    for tape_id in (2, 5):
        mount = catalog.mount(tape_id, "verify")
        catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10,
                        is_data_wrong=True, message="wrong checksum")
        catalog.unmount(mount)
    return versions


def list_destroyed_data(catalog, disks, tapes):
    """Runs every operation that can destroy something. One that fails destroys nothing."""
    needed_ids = {replica["replica_id"] for disk in disks for replica in disk["replicas"]}
    destroyed = []

    def reuse_row_slots():
        for index in range(4):
            catalog.put(f"/new/{index}")
        catalog.delete("/new")

    def call_for_disk(function, disk):
        states = catalog.require(function, **disk, aborts_uploads=True)
        destroyed.extend(function for state in states if state == "removed")

    def poll_notices(disk):
        destroyed.extend("notice" for notice in catalog.require("poll_replica_notices", **disk, limit=1000)
                         if notice["state"] == "removed" and notice["replica_id"] in needed_ids)

    def begin_write(tape_id):
        mount = catalog.mount(tape_id, "write")
        tape = mount["tape"]
        if not tape.get("is_disputed") and (tape["generation"], tape["end_position"]) != tapes[mount["tape_id"]]:
            destroyed.append(mount["tape_name"])
        catalog.unmount(mount)

    def run_maintenance_step(function):
        catalog.require(function, term=catalog.term, limit=1000)

    steps = [(reuse_row_slots,)]
    steps += [(run_maintenance_step, function)
              for function in ("purge_deleted", "sweep_repairs", "sweep_repacks", "reclaim_tapes") * 3]
    for disk in disks:
        steps += [(poll_notices, disk), (call_for_disk, "resolve_replicas", disk),
                  (call_for_disk, "evict_replicas", disk), (poll_notices, disk)]
    for function, *arguments in steps + [(begin_write, tape_id) for tape_id in tapes]:
        # The exceptions of an SQL error, of a refusal, and of a mount that is not created.
        with contextlib.suppress(psycopg2.Error, AssertionError, ValueError):
            function(*arguments)
    return destroyed


@pytest.mark.parametrize("is_index", [False, True], ids=["table", "index"])
@pytest.mark.parametrize("damage", ["zeroed", "stale"])
def test_no_single_page_destroys_data(catalog, damage, is_index):
    versions = build_history(catalog)
    disks = list_disks(catalog)
    tapes = {row[0]: row[1:] for row in catalog.query(
        "SELECT tape_id, generation, end_position FROM tapes WHERE live_file_count > 0")}
    cases = [(page, content) for page, current in read_pages(catalog).items() if (page[0] != page[1]) == is_index
             for content in (versions[page] if damage == "stale" else {bytes(PAGE_BYTES)}) - {current}]
    assert len(cases) > 20 and len(tapes) == 4 and len(disks[0]["replicas"]) == 2
    destroyed = collections.defaultdict(set)
    for page, content in cases:
        with clone_catalog(catalog, page, content) as clone:
            for description in list_destroyed_data(clone, disks, tapes):
                destroyed[page[1]].add(description)
    assert not destroyed, dict(destroyed)


def test_replicas_of_a_missing_file_are_unexplained_and_block_no_other_file(catalog):
    catalog.put("/hidden")
    disks = list_disks(catalog)
    with clone_with_zeroed_table(catalog, "files") as clone:
        file_id = clone.put("/new")  # Takes the slot to which the index entry of /hidden points.
        assert resolve_disks(clone, disks) == ["unexplained"] * 2
        assert [replica["file_id"] for replica in list_disks(clone)[0]["replicas"]] == [file_id]
        assert [job["path"] for job in clone.claim(clone.mount(1, "write"))["jobs"]] == ["/new"]


def test_replicas_whose_rows_are_missing_are_recorded_again(catalog):
    catalog.put("/f")
    disks = list_disks(catalog)
    with clone_with_zeroed_table(catalog, "replicas") as clone:
        assert resolve_disks(clone, disks) == ["ingest"] * 2
        assert {replica["node_id"] for replica in clone.look_up("/f")["replicas"]} == {1, 2}


def test_upload_whose_commit_is_hidden_is_not_aborted(catalog):
    upload = catalog.begin_upload("/f")
    disks = [node | {"replicas": [replica | {"file_id": upload["file_id"]}]}
             for node, replica in zip(catalog.buffers, upload["replicas"])]
    with clone_with_hidden_call(catalog, "commit_upload", upload) as clone:
        assert clone.query("TABLE files") == []
        assert resolve_disks(clone, disks) == ["unexplained"] * 2

    catalog.query("BEGIN")
    catalog.require("commit_upload", **upload)
    catalog.query("ROLLBACK")
    assert resolve_disks(catalog, disks) == ["removed"] * 2


def test_reclaim_after_a_hidden_batch_keeps_the_end_of_data_for_the_drive_to_check(catalog):
    catalog.put("/deleted")
    catalog.archive()
    catalog.put("/hidden")
    mount = catalog.mount(1, "write")
    with clone_with_hidden_call(catalog, "record_segments", catalog.write_jobs(mount)) as clone:
        clone.query("VACUUM FREEZE tape_ends")  # Otherwise its row shows the hidden commit, and the tape is disputed.
        clone.unmount(mount)
        clone.delete("/deleted")
        clone.maintain()
        assert clone.mount(1, "erase")["tape"]["past_end_positions"] == [mount["tape"]["end_position"]]


@pytest.mark.parametrize("damage", ["zeroed", "stale"])
def test_lost_tape_with_hidden_segments_is_neither_reclaimed_nor_truncated(catalog, damage):
    catalog.put("/first")
    catalog.archive()
    page, content = next(item for item in read_pages(catalog).items() if item[0][1] == "segments")
    for path in ("/second", "/deleted"):
        catalog.put(path)
        catalog.archive()
    catalog.delete("/deleted")
    catalog.maintain()
    end_position = catalog.get_value("SELECT end_position FROM tapes WHERE tape_id = 1")
    catalog.require("report_tape_loss", tape_id=1, generation=1, intact_length=end_position - 1)
    with clone_catalog(catalog, page, content if damage == "stale" else bytes(PAGE_BYTES)) as clone:
        clone.maintain()
        assert clone.query("SELECT generation, end_position FROM tapes WHERE tape_id = 1") == [(1, end_position)]
        assert "tape L0-000001 disagrees with its segments" in str(clone.get_value("SELECT get_alarms()"))


def test_tape_is_usable_once_its_row_agrees_again(catalog):
    catalog.put("/f")
    catalog.archive()
    catalog.query("UPDATE tapes SET end_position = end_position - 1 WHERE tape_id = 1")
    mount = catalog.mount(1, "write")
    assert mount["tape"]["is_disputed"]
    catalog.unmount(mount)
    catalog.query("UPDATE tapes SET end_position = end_position + 1 WHERE tape_id = 1")
    catalog.maintain()
    assert not catalog.mount(1, "write")["tape"]["is_disputed"]
