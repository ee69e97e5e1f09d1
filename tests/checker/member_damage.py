"""Damages a table, an index or pg_xact of one catalog member, and steers the leadership toward that member."""

import contextlib
import dataclasses
import pathlib
import random
import time
from typing import Callable, NamedTuple

import psycopg2.errors

from cluster import Cluster
from history import Record, wait_until
from injector import Injector
from node_state import is_recovered, is_verified_since, list_damage_verdicts
from page_damage import (PAGE_BYTES, CommitBit, Member, Page, advance_xact_pages, create_eviction_table,
                         evict_shared_buffers, load_member, write_checkpoint)

STRUCTURES = ("table", "index", "pg_xact")
DAMAGE_KINDS = ("zeroed_page", "stale_page", "changed_byte", "truncated_file")
# These record names and copies, and together get most of the damage. Every other table has the weight 1.
TABLE_WEIGHTS = {"entries": 30, "entry_links": 15, "files": 30, "replicas": 15, "segments": 20, "tapes": 10}
PLAN_TIMEOUT_S = 30
ELECTION_TIMEOUT_S = 30
FAILOVER_TIMEOUT_S = 10
MAX_FAILOVER_COUNT = 3
VERIFICATION_TIMEOUT_S = 150
XACT_BUFFER_COUNT = 8  # With the shared buffers of settings.toml.


class Target(NamedTuple):
    relation: str
    page: Page
    commit_bit: CommitBit | None = None


def open_member(cluster: Cluster, name: str) -> Member:
    return load_member(cluster.get_launcher_directory(name), name, cluster.directory / "secrets")


def wait_for_primary(cluster: Cluster, timeout_s: float) -> str | None:
    primaries: list[str] = []

    def has_primary() -> bool:
        primaries[:] = [name for name in cluster.list_nodes("catalog") if cluster.describe_node(name)["is_leader"]]
        return len(primaries) == 1

    return primaries[0] if wait_until(has_primary, timeout_s) else None


@dataclasses.dataclass
class MemberDamage:
    """One fault. Call `plan`, one of the `apply_` methods and `steer_leadership` while all members are reserved."""

    injector: Injector
    generator: random.Random
    name: str
    structure: str
    kind: str
    is_running: bool
    table: str | None = None  # Selects its middle page. By default, table and page are random.
    start_s: float = dataclasses.field(init=False)
    _primary: Member = dataclasses.field(init=False)
    _target: Target = dataclasses.field(init=False)
    _damaged_content: bytes = dataclasses.field(init=False)
    _old_files: dict[pathlib.Path, bytes] = dataclasses.field(default_factory=dict)

    def __post_init__(self) -> None:
        self._member = open_member(self.injector.cluster, self.name)

    def is_caught_by_checksum(self) -> bool:
        return self.kind == "changed_byte" and self.structure != "pg_xact"

    def was_primary(self) -> bool:
        return self._member == self._primary

    def plan(self, change_rows: Callable[[], object]) -> bool:
        """Copies the files, calls `change_rows`, and chooses a page. Returns False if other faults prevent that."""
        if not self._retry_step(self._copy_files):
            return False
        change_rows()
        return self._retry_step(self._choose_target)

    def wait_for_changes(self, suspension: contextlib.ExitStack | None) -> None:
        """Lets the users change the rows that a stale page will lack. Then suspends them until `suspension` ends."""
        time.sleep(self.generator.uniform(2, 5) if self.kind == "stale_page" else 0)
        if suspension is not None:
            suspension.enter_context(self.injector.workload.suspend_users())

    def apply_while_stopped(self, stopped_members: list[str]) -> int:
        fault_id = self._record_fault(stopped_members=stopped_members)
        with self.injector.kill_nodes(stopped_members):
            self._write_damage()
        return fault_id

    def apply_while_running(self) -> int:
        """The fault is not counted if the server has overwritten the damage from its buffers."""
        fault_id = self._record_fault()
        self._write_damage()
        with contextlib.suppress(psycopg2.Error, OSError):  # The member may stop as soon as it reads the page.
            if self.structure == "pg_xact":
                advance_xact_pages(self._primary, self._member, XACT_BUFFER_COUNT + 1)
            evict_shared_buffers(self._primary, self._member)
            if not self.is_on_disk():
                self.injector.client.recorder.append("not_reached", fault_id=fault_id)
        return fault_id

    def steer_leadership(self) -> bool:
        """Kills the primary, and its successors while the damage remains. Returns whether the member leads."""
        cluster = self.injector.cluster
        for index in range(MAX_FAILOVER_COUNT):
            primary = wait_for_primary(cluster, ELECTION_TIMEOUT_S)
            if primary is None or primary == self.name or index and not self.is_on_disk():
                break
            self.injector.record_fault("failover_toward_damage", [primary])
            with self.injector.kill_nodes([primary]):
                wait_for_primary(cluster, FAILOVER_TIMEOUT_S)
            wait_until(lambda: cluster.describe_node(self.name)["is_leader"] or is_recovered(
                cluster.describe_node(str(primary))), FAILOVER_TIMEOUT_S)
        return wait_for_primary(cluster, ELECTION_TIMEOUT_S) == self.name

    def is_on_disk(self) -> bool:
        """A truncated file that has grown again has zeros in place of the page."""
        try:
            return self._target.page.read().ljust(PAGE_BYTES, b"\0") == self._damaged_content.ljust(PAGE_BYTES, b"\0")
        except FileNotFoundError:
            return False

    def survives_checkpoint(self) -> bool:
        """Until a checkpoint, a page that the replay has replaced is intact only in the shared buffers."""
        def write_buffers() -> bool:
            start_position = self._member.get_wal_position()
            write_checkpoint(self._primary, self._member)
            return self._member.get_redo_position() >= start_position  # During a failover, CHECKPOINT can do nothing.
        with self.injector.reserve_nodes(self.injector.cluster.list_nodes("catalog")):
            return self._retry_step(write_buffers) and self.is_on_disk()

    def wait_until_verified(self) -> bool:
        """Returns whether the member has had a clean pass that began after the damage, or else reports it."""
        client, node = self.injector.client, Record()

        def is_verified() -> bool:
            node.update(self.injector.cluster.describe_node(self.name))
            return is_verified_since(node, self.start_s)

        if not wait_until(lambda: client.abort_event.is_set() or is_verified(), VERIFICATION_TIMEOUT_S):
            client.recorder.report("not_repaired", f"no clean pass after {self.kind} of {self._target}: {node}")
            return False
        return not client.abort_event.is_set()

    def _retry_step(self, step: Callable[[], bool]) -> bool:
        def try_step() -> bool:
            if not (primary := wait_for_primary(self.injector.cluster, 0)):
                return False
            self._primary = open_member(self.injector.cluster, primary)
            try:
                return step()
            except (psycopg2.OperationalError, psycopg2.errors.ReadOnlySqlTransaction, psycopg2.errors.UndefinedTable,
                    OSError) as error:  # A partition, a failover or an index rebuild.
                self.injector.client.recorder.append("damage_postponed", reason=str(error))
                return False
        return wait_until(try_step, PLAN_TIMEOUT_S, 1)

    def _copy_files(self) -> bool:
        if self.is_running:
            create_eviction_table(self._primary, self._member)
        write_checkpoint(self._primary, self._member)
        directory = (self._member.postgresql_directory / "pg_xact" if self.structure == "pg_xact" else
                     self._member.find_relation_path("entries").parent)
        if self.kind == "stale_page":
            self._old_files = {path: path.read_bytes() for path in directory.iterdir()}
        return True

    def _get_old_content(self, page: Page) -> bytes:
        return self._old_files.get(page.path, b"")[page.block * PAGE_BYTES:(page.block + 1) * PAGE_BYTES]

    def _list_targets(self, table: str) -> list[Target]:
        """Returns the pages on which live rows of `table` depend."""
        cluster, member = self.injector.cluster, self._member
        if self.structure == "pg_xact":
            others = [open_member(cluster, name) for name in cluster.list_nodes("catalog")]
            standby = next(other for other in others if other not in (member, self._primary))
            return [Target(table, bit.page, bit)
                    for bit in map(member.locate_commit_bit, standby.list_transaction_ids(table))]
        if not (pages := member.list_table_pages(table)) or self.structure == "table":
            return [Target(table, page) for page in pages]
        return [Target(index, page) for index in member.list_indexes(table) for page in member.list_index_pages(index)]

    def _choose_target(self) -> bool:
        if self.is_running and self.structure == "pg_xact":  # The current page is always cached.
            advance_xact_pages(self._primary, self._member, 1)
        write_checkpoint(self._primary, self._member)
        tables = [self.table] if self.table else [name for name, in self._member.query(
            "SELECT relname FROM pg_stat_user_tables WHERE schemaname = 'public' ORDER BY 1")]
        for table in sorted(tables, key=lambda name: self.generator.expovariate(TABLE_WEIGHTS.get(name, 1))):
            targets = [target for target in self._list_targets(table) if any(content := target.page.read()) and (
                self.kind != "stale_page" or self._get_old_content(target.page) not in (b"", content))]
            if targets:
                self._target = sorted(targets)[len(targets) // 2] if self.table else self.generator.choice(targets)
                write_checkpoint(self._primary, self._member)  # The listing has set hint bits.
                return True
        return False

    def _record_fault(self, **details: object) -> int:
        self.start_s = time.monotonic()
        log_path = self.injector.cluster.get_launcher_directory(self.name) / "logs" / f"{self.name}.log"
        return self.injector.record_fault(
            f"{self.kind}_{self.structure}_{'running' if self.is_running else 'stopped'}", [self.name],
            relation=self._target.relation, path=str(self._target.page.path), block=self._target.page.block,
            is_primary=self.was_primary(), earlier_verdict_count=len(list_damage_verdicts(log_path)), **details)

    def _write_damage(self) -> None:
        _, page, commit_bit = self._target
        if self.kind == "zeroed_page":
            page.fill_with_zeros()
        elif self.kind == "stale_page":
            page.write(self._get_old_content(page))
        elif self.kind == "truncated_file":
            page.truncate_file()
        elif commit_bit:
            commit_bit.clear()
        else:
            page.change_byte(self.generator.randrange(PAGE_BYTES))
        self._damaged_content = page.read()


def damage_stopped_member(structure: str, injector: Injector, generator: random.Random) -> int | None:
    """The clients are mostly suspended until the member could lead, since a write to the page would repair it."""
    members = injector.cluster.list_nodes("catalog")
    kind, restarts_all, is_idle = generator.choice(DAMAGE_KINDS), generator.random() < 0.4, generator.random() < 0.7
    with injector.reserve_nodes(members), contextlib.ExitStack() as stack:
        name = injector.choose_node(generator, "catalog", 0.3)
        damage = MemberDamage(injector, generator, name, structure, kind, is_running=False)
        if not damage.plan(lambda: damage.wait_for_changes(stack if is_idle else None)):
            return None
        fault_id = damage.apply_while_stopped(members if restarts_all else [name])
        outcome = "led with the page" if damage.steer_leadership() and damage.is_on_disk() else "did not lead with it"
    injector.client.recorder.append("member_damage", outcome=f"stopped, {outcome}")
    # A stale page can have the same visible rows, or the same commits.
    if damage.wait_until_verified() and kind != "stale_page" and damage.is_on_disk() and damage.survives_checkpoint():
        injector.client.recorder.report("undetected_damage", f"{name} is verified with the damage of fault {fault_id}")
    return fault_id


def damage_running_member(injector: Injector, generator: random.Random) -> int | None:
    with injector.reserve_nodes(injector.cluster.list_nodes("catalog")):
        damage = MemberDamage(injector, generator, injector.choose_node(generator, "catalog", 0.5),
                              generator.choice(STRUCTURES), generator.choice(DAMAGE_KINDS), is_running=True)
        with contextlib.ExitStack() as stack:
            if not damage.plan(lambda: damage.wait_for_changes(stack)):
                return None
            fault_id = damage.apply_while_running()
        if not damage.was_primary():
            damage.steer_leadership()
    # A page that has stayed in the shared buffers hides the damage until a restart, which must precede the next fault.
    if damage.wait_until_verified() and damage.is_on_disk():
        with injector.reserve_nodes([damage.name]), injector.kill_nodes([damage.name]):
            injector.record_fault("kill_catalog", [damage.name])
    return fault_id
