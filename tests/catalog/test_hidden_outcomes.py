"""Damage that hides a stored outcome lets no repeat delete, move or replace a newer file (R2, R10)."""

import contextlib

import psycopg2
import pytest

from test_damaged_records import (PAGE_BYTES, TRANSACTIONS_PER_BYTE, clone_catalog, get_data_directory, read_pages,
                                  resolve_disks, restart_server)
from test_name_damage import Pages

DAMAGE_SQLSTATES = {"FTA10", "XX001", "XX002"}
XACT_PAGE_SIZE = PAGE_BYTES * TRANSACTIONS_PER_BYTE
KEY_LIFETIME_S = 86400


@pytest.fixture(autouse=True)
def pages(catalog, socket_directory):
    return Pages(catalog, socket_directory)


def execute_upload(catalog, identity, path):
    request = {"identity": identity, "path": path, "may_replace": True, "size": 0, "adler32": 1, "replicas": [],
               "file_id": catalog.generate_id(), "incarnation": catalog.buffers[0]["incarnation"]}
    return catalog.call("begin_upload", **request) or catalog.call("commit_upload", **request)


# Each request, by the path at which its repeat would find a newer file. The path is also its idempotency key.
REQUESTS = {
    "/deleted": lambda catalog, identity, path: catalog.call(
        "delete_entry", identity=identity, path=path, is_recursive=False),
    "/listed": lambda catalog, identity, path: catalog.call("delete_files", identity=identity, paths=[path]),
    "/moved": lambda catalog, identity, path: catalog.call(
        "move_entry", identity=identity, source=path, destination="/destination", may_replace=True),
    "/uploaded": execute_upload,
}


def execute_request(catalog, path):
    return REQUESTS[path](catalog, {"user": "user", "key": path, "is_client_key": True}, path)


def execute_first_attempts(catalog):
    """Returns the outcomes by path. Only the upload succeeds, so that the others depend on no earlier transaction."""
    return {path: execute_request(catalog, path) for path in REQUESTS}


def put_newer_files(catalog):
    return {path: catalog.put(path) for path in REQUESTS}


def check_repeats(catalog, expected_outcomes, expected_file_ids):
    """Returns the number of repeats that report damage."""
    error_count = 0
    for path in REQUESTS:
        try:
            assert execute_request(catalog, path) == expected_outcomes[path]
        except psycopg2.Error as error:
            assert error.pgcode in DAMAGE_SQLSTATES
            error_count += 1
    assert {path: catalog.look_up(path).get("file_id") for path in REQUESTS} == expected_file_ids
    return error_count


def expire_records(catalog, key_lifetime_s=KEY_LIFETIME_S):
    catalog.require("expire_records", term=catalog.term, limit=100, idempotency_key_lifetime_s=key_lifetime_s,
                    stage_request_lifetime_s=KEY_LIFETIME_S, delete_log_lifetime_s=KEY_LIFETIME_S)


def start_xact_page(catalog):
    """Fills the current page of pg_xact, and returns the number of the next."""
    catalog.query(f"DO $$ BEGIN WHILE txid_current() % {XACT_PAGE_SIZE} > 0 LOOP COMMIT; END LOOP; END $$")
    return catalog.get_value("SELECT txid_current()") // XACT_PAGE_SIZE


def read_xact_page(catalog, page_number):
    catalog.query("CHECKPOINT")
    return (get_data_directory(catalog) / "pg_xact/0000").read_bytes()[page_number * PAGE_BYTES:][:PAGE_BYTES]


def write_xact_page(catalog, page_number, content):
    catalog.query("CHECKPOINT")
    with (get_data_directory(catalog) / "pg_xact/0000").open("r+b") as file:
        file.seek(page_number * PAGE_BYTES)
        file.write(content)
    restart_server(catalog)


@contextlib.contextmanager
def damage_xact_page(catalog, page_number, content=bytes(PAGE_BYTES)):
    intact_content = read_xact_page(catalog, page_number)
    write_xact_page(catalog, page_number, content)
    try:
        with clone_catalog(catalog) as clone:  # Reads leave wrong hint bits.
            yield clone
    finally:
        write_xact_page(catalog, page_number, intact_content)


@pytest.mark.parametrize("damage", ["zeroed", "stale"])
def test_no_damaged_page_of_the_outcomes_lets_a_repeat_execute(catalog, damage):
    catalog.put("/first")
    stale_pages = {page: content for page, content in read_pages(catalog).items() if page[0].startswith("request_")}
    outcomes, file_ids = execute_first_attempts(catalog), put_newer_files(catalog)
    error_count = 0
    for page, content in stale_pages.items():
        with clone_catalog(catalog, page, content if damage == "stale" else bytes(PAGE_BYTES)) as clone:
            error_count += check_repeats(clone, outcomes, file_ids)
    assert error_count > 0 and check_repeats(catalog, outcomes, file_ids) == 0


@pytest.mark.parametrize("damage", ["zeroed", "stale"])
def test_damaged_page_of_pg_xact_lets_no_repeat_execute(catalog, damage):
    page_number = start_xact_page(catalog)
    content = read_xact_page(catalog, page_number) if damage == "stale" else bytes(PAGE_BYTES)
    outcomes = execute_first_attempts(catalog)
    start_xact_page(catalog)
    file_ids = put_newer_files(catalog)
    with damage_xact_page(catalog, page_number, content) as clone:
        assert check_repeats(clone, outcomes, file_ids) == len(REQUESTS)
        clone.query("VACUUM FREEZE request_keys, issued_file_ids")  # Removes the hidden keys.
        expire_records(clone)
        assert check_repeats(clone, outcomes, file_ids) == len(REQUESTS)
        expire_records(clone, key_lifetime_s=0)
        clone.delete("/deleted")


def test_frozen_keys_refuse_only_the_repeats(catalog):
    page_number = start_xact_page(catalog)
    outcomes = execute_first_attempts(catalog)
    start_xact_page(catalog)
    file_ids = put_newer_files(catalog)
    catalog.query("VACUUM FREEZE request_keys, issued_file_ids")
    expire_records(catalog)
    with damage_xact_page(catalog, page_number) as clone:
        assert check_repeats(clone, outcomes, file_ids) == len(REQUESTS)
        clone.delete("/deleted")


def test_index_entry_of_a_lost_outcome_expires_no_newer_outcome(catalog, pages):
    catalog.put("/first")
    pages.write_page("request_outcomes", 0)
    catalog.query("VACUUM (TRUNCATE off) request_outcomes")
    catalog.query("UPDATE scheduler_state SET uptime_s = uptime_s + %s + 1", KEY_LIFETIME_S)
    outcomes, file_ids = execute_first_attempts(catalog), put_newer_files(catalog)
    expire_records(catalog)
    assert check_repeats(catalog, outcomes, file_ids) == 0


def test_expired_key_can_be_used_again(catalog):
    execute_first_attempts(catalog)
    put_newer_files(catalog)
    catalog.query("UPDATE scheduler_state SET uptime_s = uptime_s + %s + 1", KEY_LIFETIME_S)
    expire_records(catalog)
    assert catalog.query("TABLE request_keys") == []
    assert execute_request(catalog, "/deleted") == {}


def test_replica_of_a_hidden_upload_is_kept_without_a_halt(catalog):
    page_number = start_xact_page(catalog)
    upload = catalog.begin_upload("/file")
    catalog.require("commit_upload", **upload)
    start_xact_page(catalog)
    disks = [node | {"replicas": [replica | {"file_id": upload["file_id"]}]}
             for node, replica in zip(catalog.buffers, upload["replicas"])]
    with damage_xact_page(catalog, page_number) as clone:
        assert resolve_disks(clone, disks) == ["unexplained"] * 2
    unissued_replica = {"file_id": catalog.generate_id(), "replica_id": catalog.generate_id()}
    assert resolve_disks(catalog, [catalog.buffers[0] | {"replicas": [unissued_replica]}]) == ["unknown"]


@pytest.mark.parametrize("table", ["request_outcomes", "request_keys"])
def test_cleared_commit_bit_lets_no_repeat_execute(catalog, table):
    page_number = start_xact_page(catalog)
    outcomes = execute_first_attempts(catalog)
    with clone_catalog(catalog) as clone:  # A read sets hint bits.
        transaction_ids = [row[0] for row in clone.query(f"SELECT xmin::text::bigint FROM {table}")]
    file_ids = put_newer_files(catalog)
    assert len(transaction_ids) == len(REQUESTS)
    for transaction_id in transaction_ids:
        content = bytearray(read_xact_page(catalog, page_number))
        offset, slot = divmod(transaction_id % XACT_PAGE_SIZE, TRANSACTIONS_PER_BYTE)
        content[offset] &= ~(1 << 2 * slot)
        with damage_xact_page(catalog, page_number, content) as clone:
            clone.query("VACUUM FREEZE request_outcomes, request_keys")  # Removes the hidden row.
            assert check_repeats(clone, outcomes, file_ids) == (table == "request_outcomes")


def test_batch_records_its_keys_in_one_subtransaction(catalog):
    catalog.call_batch("make_directory", [{"identity": catalog.create_identity(), "path": f"/{index}"}
                                          for index in range(100)])
    assert catalog.query("SELECT count(*), count(DISTINCT xmin::text) FROM request_keys") == [(100, 1)]
