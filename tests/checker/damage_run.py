"""A run whose only fault is damage under one running catalog member, with the requests that best expose it."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import pathlib
import random
import time
from typing import Callable

import psycopg2

from damage_checks import check_damage_history
from fault_schedule import CLIENT_COUNT
from final_state import record_final_state
from history import Record, Recorder, load_history, select_operations
from injector import Injector
from member_damage import DAMAGE_KINDS, ELECTION_TIMEOUT_S, STRUCTURES, MemberDamage, open_member, wait_for_primary
from node_state import check_verdicts
from recording_client import RecordingClient, Request, has_status
from seeded_run import (RECLAIM_DEADLINE_S, RECOVERY_TIMEOUT_S, TAPES_PER_LIBRARY, count_events, describe_members,
                        summarize_cluster, wait_until_recovered)
from simulated_cluster import SimulatedCluster
from storage import summarize_storage
from versions import get_file_id
from watchdog import watch_status
from workload import SimulatedUser, Workload, create_mutation_request, is_refused

VERIFY_INTERVAL_S = 40  # Leaves a damaged primary the time to unlink, purge and reclaim.
WARM_UP_S = 3
ARCHIVE_DELAY_S = 5
OLD_GROUPS, RECENT_GROUPS, NEW_GROUPS = range(80), range(80, 100), range(100, 250)
REPEAT_GROUPS = range(250, 266)
FILE_NAMES = ["f0", "f1", "f2", "deleted"]
FILE_BYTES = 2000
# The kind, structure and table of consecutive seeds. Those with a table get the conditions that expose it best.
VARIANTS: list[tuple[str, str, str | None]] = [
    *itertools.product(DAMAGE_KINDS, STRUCTURES, [None]),
    *itertools.product(["zeroed_page", "stale_page"], ["table"], ["entries", "files", "segments", "tapes"])]


class KeptFiles:
    """Groups of small files with one client each, so that the requests alone say which files must survive."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._superseded_operations: dict[str, list[Record]] = {}  # By group.

    def store_files(self, groups: range) -> None:
        def store_group(user: SimulatedUser, group: str) -> None:
            for name in FILE_NAMES:
                put = user.mutate("put", path=f"{group}/a/{name}", is_exclusive=True, size=FILE_BYTES,
                                  content_seed=group + name)
                if not put["result"] and not is_refused(put):  # Each further one would take its whole timeout too.
                    return
        self._run_in_groups(groups, store_group)

    def change_rows(self) -> None:
        """Empties the old directories, stores more files, and leaves the time to archive them."""
        def empty_directory(user: SimulatedUser, group: str) -> None:
            for name in FILE_NAMES[:-1]:
                user.mutate("move", path=f"{group}/a/{name}", destination=f"{group}/b/{name}", is_exclusive=True)
            user.mutate("delete", path=f"{group}/a/deleted", is_recursive=False)
        self._run_in_groups(OLD_GROUPS, empty_directory)
        self.store_files(RECENT_GROUPS)
        self._run_in_groups(REPEAT_GROUPS, self._reuse_names)
        time.sleep(ARCHIVE_DELAY_S)

    def repeat_requests(self) -> None:
        """If executed again, each would delete, move or replace a newer file: a destroyed_copy or a wrong_file."""
        def repeat_in_group(_: SimulatedUser, group: str) -> None:
            client, path = self._workload.client, f"{group}/b/move"
            for original in self._superseded_operations.get(group, []):
                client.run("replay", dataclasses.replace(create_mutation_request(original), timeout_s=2),
                           path=original["path"], original_id=original["id"])
            client.run("head", Request("HEAD", path, timeout_s=2), path=path)
        self._run_in_groups(REPEAT_GROUPS, repeat_in_group)

    def delete_old_directories(self) -> None:
        self._run_in_groups(OLD_GROUPS[::2],
                            lambda user, group: user.mutate("delete", path=f"{group}/a", is_recursive=True))

    def read_files(self) -> None:
        def read_group(_: SimulatedUser, group: str) -> None:
            for path in (f"{group}/{directory}/{name}" for directory in "ab" for name in FILE_NAMES):
                self._workload.client.run("get", Request("GET", path, {"Prefer": "no-redirect"}, timeout_s=2),
                                          path=path, range=None)
        self._run_in_groups(OLD_GROUPS, read_group)

    def _reuse_names(self, user: SimulatedUser, group: str) -> None:
        """Stores a newer file at the path of a PUT, of a DELETE and of a MOVE."""
        for kind in ("put", "delete", "move"):
            path = f"{group}/a/{kind}"
            operation = user.mutate("put", path=path, is_exclusive=False, size=FILE_BYTES, content_seed=path,
                                    is_superseded=True)
            if operation["result"] and kind != "put":
                operation = user.mutate(kind, path=path, destination=f"{group}/b/{kind}", is_exclusive=False,
                                        is_recursive=False)
            if not operation["result"]:
                return
            user.mutate("put", path=path, is_exclusive=False, size=FILE_BYTES, content_seed=f"newer {path}")
            self._superseded_operations.setdefault(group, []).append(operation)

    def _run_in_groups(self, groups: range, action: Callable[[SimulatedUser, str], object]) -> None:
        """Skips the remaining groups after RECOVERY_TIMEOUT_S."""
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda index: time.monotonic() > deadline_s or action(
                SimulatedUser(self._workload, f"kept {index}"), f"{self._workload.root}/kept-{index}"), groups))


def list_kept_file_ids(history: list[Record]) -> list[int]:
    return [get_file_id(put["result"]) for put in select_operations(history, "put")
            if has_status(put["result"], 201) and put["path"].split("/")[2].startswith(("kept-", "once-")) and
            not put["path"].endswith("/deleted") and not put.get("is_superseded")]


def vacuum_catalog(injector: Injector) -> None:
    """Does at once what autovacuum would do later: offers a zeroed page to new rows."""
    if primary := wait_for_primary(injector.cluster, ELECTION_TIMEOUT_S):
        with contextlib.suppress(psycopg2.Error):
            open_member(injector.cluster, primary).query("VACUUM")


def inject_damage(injector: Injector, generator: random.Random, kind: str, structure: str, table: str | None) -> None:
    cluster, workload, files = injector.cluster, injector.workload, KeptFiles(injector.workload)
    is_idle, are_drives_down = generator.choice([(False, False), (True, False), (True, False), (True, True)])
    is_steered, is_vacuumed = generator.random() < 0.8, generator.random() < 0.5
    if table:
        is_idle, are_drives_down, is_steered, is_vacuumed = True, table == "files", True, kind == "zeroed_page"
    damage = MemberDamage(injector, generator, injector.choose_node(generator, "catalog", 0.5), structure, kind,
                          is_running=True, table=table)
    time.sleep(WARM_UP_S)
    with contextlib.ExitStack() as suspension, concurrent.futures.ThreadPoolExecutor(1) as pool:
        if is_idle:
            suspension.enter_context(workload.suspend_users())
        if are_drives_down:
            injector.record_fault("drives_down", [])
            cluster.run_client("drive", "down", "--all")
        files.store_files(OLD_GROUPS)
        if not damage.plan(files.change_rows):
            raise RuntimeError(f"found no page for {kind} of {structure} on {damage.name}")
        damage.apply_while_running()
        has_led = damage.was_primary() or is_steered and damage.steer_leadership()
        injector.client.recorder.append("member_damage", outcome="running, " + ("led" if has_led else "did not lead"))
        recovery = pool.submit(damage.wait_until_verified)
        if is_vacuumed:  # First, because a read marks the index entries of missing rows as dead.
            vacuum_catalog(injector)
        else:
            files.read_files()
        files.repeat_requests()
        files.store_files(NEW_GROUPS)
        files.read_files()
        files.delete_old_directories()
        if not are_drives_down:  # Otherwise the users would fill the buffer.
            suspension.close()
        recovery.result()
        files.repeat_requests()
        files.read_files()
        if are_drives_down:
            with contextlib.suppress(RuntimeError):  # The checks report a cluster that is down.
                cluster.run_client("drive", "up", "--all")


def record_run(injector: Injector, index: int) -> None:
    client, cluster = injector.client, injector.cluster

    def supervise() -> None:
        inject_damage(injector, random.Random(f"damage {index}"), *VARIANTS[index % len(VARIANTS)])
        client.abort_event.wait(RECLAIM_DEADLINE_S + 5)

    with watch_status(client, lambda: describe_members(cluster)):
        injector.workload.run(CLIENT_COUNT, supervise)
    wait_until_recovered(injector)
    record_final_state(injector.workload, RECOVERY_TIMEOUT_S, cluster.list_buffer_directories())


def run_damage(index: int, directory: pathlib.Path, is_isolated: bool) -> Record:
    """`index` is the seed. Leaves history.jsonl and the stopped cluster in `directory`."""
    cluster = SimulatedCluster(directory, is_isolated, has_fake_clocks=False, tape_count=TAPES_PER_LIBRARY,
                               verify_interval_s=VERIFY_INTERVAL_S)
    recorder = Recorder(directory / "history.jsonl")
    try:
        cluster.start()
        client = RecordingClient(cluster.list_endpoints(), cluster.read_token(), recorder)
        record_run(Injector(cluster, Workload(client, index, cluster.get_library_directories())), index)
        summary = summarize_cluster(cluster, load_history(recorder.path), RECLAIM_DEADLINE_S)
    finally:
        cluster.stop()
    # Only a stopped cluster is sure to move no copy during the scan.
    recorder.append("kept_files", file_ids=list_kept_file_ids(load_history(recorder.path)),
                    **summarize_storage(cluster.list_storage_directories()))
    history = load_history(recorder.path)
    return {**count_events(history), "violations": [
        *check_damage_history(history, [summary]), *check_verdicts(history, cluster.list_launcher_directories())]}
