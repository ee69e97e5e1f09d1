"""Damages pages in the PostgreSQL directory of one catalog member. Used by system tests and by the history checker.

PostgreSQL undoes or hides damage in three ways:

- Crash recovery restores each page that changed since the last checkpoint. Call write_checkpoint before the kill.
- A running server reads from its shared buffers, and writes dirty ones back. Call write_checkpoint before the damage,
  and evict_shared_buffers after it.
- A row that has been read since its commit has a hint bit, and no longer depends on pg_xact.
"""

import contextlib
import dataclasses
import json
import os
import pathlib
import struct
import time
from typing import Any, NamedTuple

import psycopg2

PAGE_BYTES = 8192
PAGE_HEADER = struct.Struct("<12xHHH6x")  # pd_lower, pd_upper, pd_special
LINE_POINTER_BYTES = 4
BTREE_TRAILER = struct.Struct("<4xI4xH2x")  # btpo_next, btpo_flags
BTREE_LEAF_FLAG, BTREE_DELETED_FLAG = 1, 4
TRANSACTIONS_PER_BYTE = 4
XACT_SEGMENT_BYTES = 32 * PAGE_BYTES
EVICTION_SWEEP_COUNT = 8  # A buffer's usage count is at most 5.
REPLAY_TIMEOUT_S = 60


class Page(NamedTuple):
    path: pathlib.Path
    block: int

    def read(self) -> bytes:
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), PAGE_BYTES, self.block * PAGE_BYTES)

    def write(self, content: bytes, offset: int = 0) -> None:
        """With the result of an earlier read, this makes a stale page, whose checksum is valid."""
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), content, self.block * PAGE_BYTES + offset)

    def fill_with_zeros(self) -> None:
        self.write(bytes(PAGE_BYTES))

    def change_byte(self, offset: int = PAGE_BYTES - 24, mask: int = 0x10) -> None:
        """The default `offset` is within the last row or index entry of the page."""
        self.write(bytes([self.read()[offset] ^ mask]), offset)

    def truncate_file(self) -> None:
        """Removes this page and all later ones."""
        os.truncate(self.path, self.block * PAGE_BYTES)


class CommitBit(NamedTuple):
    """The bit in pg_xact that marks one transaction as committed."""

    page: Page
    offset: int
    mask: int

    def clear(self) -> None:
        self.page.write(bytes([self.page.read()[self.offset] & ~self.mask]), self.offset)


def has_index_entries(content: bytes) -> bool:
    """Returns whether `content` is a B-tree leaf with more than its high key."""
    lower, _, _ = PAGE_HEADER.unpack_from(content)
    next_block, flags = BTREE_TRAILER.unpack_from(content, PAGE_BYTES - BTREE_TRAILER.size)
    item_count = (lower - PAGE_HEADER.size) // LINE_POINTER_BYTES
    return bool(flags & (BTREE_LEAF_FLAG | BTREE_DELETED_FLAG) == BTREE_LEAF_FLAG and item_count > bool(next_block))


@dataclasses.dataclass(frozen=True)
class Member:
    """The methods need its PostgreSQL to run. `table` and `condition` are SQL, and relations are below 1 GiB."""

    host: str
    port: int
    password: str = dataclasses.field(repr=False)
    postgresql_directory: pathlib.Path

    def query(self, sql: str, *parameters: object, database: str = "fta") -> list[Any]:
        """Runs `sql` as the superuser. Its commit does not wait for a standby."""
        with contextlib.closing(psycopg2.connect(
                host=self.host, port=self.port, user="postgres", password=self.password, dbname=database,
                connect_timeout=5, options="-c synchronous_commit=local")) as connection:
            connection.autocommit = True
            cursor = connection.cursor()
            cursor.execute(sql, parameters or None)
            return list(cursor.fetchall()) if cursor.description else []

    def get_wal_position(self) -> int:
        """Returns the end of the WAL that the member has applied."""
        return int(self.query("SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() "
                              "ELSE pg_current_wal_flush_lsn() END - '0/0'")[0][0])

    def get_redo_position(self) -> int:
        """Returns the WAL position before which every change is in the member's files."""
        return int(self.query("SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()")[0][0])

    def find_relation_path(self, relation: str) -> pathlib.Path:
        return self.postgresql_directory / str(self.query("SELECT pg_relation_filepath(%s)", relation)[0][0])

    def list_indexes(self, table: str) -> list[str]:
        return [name for name, in self.query(
            "SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = %s::regclass ORDER BY 1", table)]

    def list_table_pages(self, table: str, condition: str = "true") -> list[Page]:
        """Returns the pages with live rows that satisfy `condition`, those with the most such rows first."""
        path = self.find_relation_path(table)
        return [Page(path, block) for block, in self.query(
            f"SELECT (ctid::text::point)[0]::int FROM {table} WHERE {condition} GROUP BY 1 ORDER BY count(*) DESC, 1")]

    def list_index_pages(self, index: str) -> list[Page]:
        """Returns the leaves that have entries on disk."""
        path = self.find_relation_path(index)
        pages = (Page(path, block) for block in range(path.stat().st_size // PAGE_BYTES))
        return [page for page in pages if has_index_entries(page.read())]

    def list_transaction_ids(self, table: str, condition: str = "true") -> list[int]:
        """Returns the transactions that wrote the live rows. This sets hint bits, so ask an intact standby."""
        return [row[0] for row in self.query(
            f"SELECT DISTINCT xmin::text::bigint FROM {table} WHERE {condition} ORDER BY 1")]

    def locate_commit_bit(self, transaction_id: int) -> CommitBit:
        segment, offset = divmod(transaction_id // TRANSACTIONS_PER_BYTE, XACT_SEGMENT_BYTES)
        page = Page(self.postgresql_directory / "pg_xact" / f"{segment:04X}", offset // PAGE_BYTES)
        return CommitBit(page, offset % PAGE_BYTES, 1 << 2 * (transaction_id % TRANSACTIONS_PER_BYTE))


def load_member(cluster_directory: pathlib.Path, name: str, secrets_directory: pathlib.Path | None = None) -> Member:
    """`cluster_directory` is the `--dir` of the member `name`."""
    node, = (node for node in json.loads((cluster_directory / "ftad.json").read_text())["cluster"]["nodes"]
             if node["name"] == name)
    secrets = json.loads(((secrets_directory or cluster_directory / "secrets") / "secrets.json").read_text())
    return Member(node["host"], node["port"], secrets["superuser_password"], cluster_directory / name / "postgresql")


def wait_for_replay(primary: Member, member: Member) -> None:
    if member == primary:
        return
    (lsn,), = primary.query("SELECT pg_current_wal_flush_lsn()")
    deadline_s = time.monotonic() + REPLAY_TIMEOUT_S
    while not member.query("SELECT pg_last_wal_replay_lsn() >= %s OR NOT pg_is_in_recovery()", lsn)[0][0]:
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{member} has not replayed {lsn} after {REPLAY_TIMEOUT_S} s")
        time.sleep(0.05)


def write_checkpoint(primary: Member, member: Member) -> None:
    """Writes all earlier commits to the files of `member`, which can be `primary`."""
    primary.query("CHECKPOINT")
    if member != primary:
        wait_for_replay(primary, member)
        member.query("CHECKPOINT")


def create_eviction_table(primary: Member, member: Member) -> int:
    """Creates, once and in another database, a table that exceeds the shared buffers. Returns its page count."""
    (page_count,), = member.query("SELECT setting::int * 9 / 8 FROM pg_settings WHERE name = 'shared_buffers'")
    # Each row takes a page of its own, which keeps the WAL small.
    primary.query("CREATE TABLE IF NOT EXISTS public.eviction_pages WITH (fillfactor = 10, autovacuum_enabled = off) "
                  "AS SELECT repeat('x', 420) FROM generate_series(1, %s)", page_count, database="postgres")
    wait_for_replay(primary, member)
    return int(page_count)


def evict_shared_buffers(primary: Member, member: Member) -> None:
    """Makes `member` read tables and indexes from their files again, except for pages that are in constant use."""
    # Unlike a sequential scan, a scan by ctid is not confined to a ring of buffers.
    sweep = ("SELECT count(*) FROM public.eviction_pages WHERE ctid = ANY (ARRAY(SELECT format('(%s,1)', block)::tid "
             f"FROM generate_series(0, {create_eviction_table(primary, member) - 1}) block));")
    member.query("SET enable_seqscan = off;" + sweep * EVICTION_SWEEP_COUNT, database="postgres")


def advance_xact_pages(primary: Member, member: Member, page_count: int) -> None:
    """Fills `page_count` pages of pg_xact. A server caches one such page for each 4 MiB of shared buffers."""
    primary.query("DO $$ BEGIN FOR i IN 1..%s LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$",
                  page_count * PAGE_BYTES * TRANSACTIONS_PER_BYTE, database="postgres")
    primary.query("SELECT pg_logical_emit_message(true, 'flush', '')", database="postgres")
    wait_for_replay(primary, member)
