"""An operator who migrates the workload's files between classes and retires tapes; see docs/media.md.

media_checks.py checks what it records.
"""

import contextlib
import json
import pathlib
import random
import time
from typing import Any, Callable

from cluster import Cluster
from history import Record
from recording_client import Request, has_status
from storage import describe_tape
from workload import Workload, stat_file

NEW_POOLS = {"library-0": "new-0", "library-1": "new-1"}
# Each class has a copy in each library. "mixed" shares a pool with each other class, under another copy number.
NEW_CLASSES = {"new": ["new-0", "new-1"], "mixed": ["new-1", "pool-0"]}
TAPES_PER_NEW_POOL = 30
MAX_RETIREMENT_COUNT = 12  # Leaves each pool enough tapes, so that no retirement may be refused.
COMMAND_TIMEOUT_S = 150  # Exceeds the longest outage that a run tolerates.
COMMAND_GAP_S = (1, 10)
POLL_INTERVAL_S = 0.5
CANCEL_PROBABILITY = 0.3


class MediaOperator:
    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self._cluster = cluster
        self._workload = workload
        self._recorder = workload.client.recorder
        self._migration_id = 0
        self._removed_tape_paths: list[pathlib.Path] = []

    def join_workload(self) -> None:
        """Creates the pools and classes. Must precede the faults."""
        for library, pool in NEW_POOLS.items():
            self._run_command("pool", "create", pool)
            self._run_command("tape", "add", "--library", library, "--pool", pool, "--count", TAPES_PER_NEW_POOL)
        for name, pools in NEW_CLASSES.items():
            self._run_command("class", "define", name, *pools)
        if not has_status(attempt := self._workload.client.send(Request("MKCOL", self._workload.root)), 201):
            raise RuntimeError(f"MKCOL {self._workload.root} failed: {attempt}")
        self._recorder.append(
            "media_layout", tape_pools={tape["name"]: tape["pool"] for tape in self._run_command("tape", "ls")},
            class_pools={entry["name"]: entry["pools"] for entry in self._run_command("class", "ls")})
        self._workload.other_clients += [lambda: self._report_failure(self._migrate_files),
                                         lambda: self._report_failure(self._retire_tapes)]
        self._workload.idle_conditions.append(lambda: bool(self._report_failure(self._try_to_finish)))

    def _run_command(self, *arguments: object) -> Any:
        return json.loads(self._cluster.run_client(*arguments, "--json", "--timeout", f"{COMMAND_TIMEOUT_S}s"))

    def _report_failure(self, action: Callable[[], object]) -> object:
        """Returns the result of `action`, or None if one of its commands failed."""
        try:
            return action()
        except RuntimeError as error:
            self._recorder.report("command_failed", str(error))
            return None

    def _observe_migration(self) -> Record:
        migration: Record = next((migration for migration in self._run_command("class", "migrations")
                                  if migration["migration_id"] == self._migration_id),
                                 {"migration_id": self._migration_id, "state": "missing"})
        self._recorder.append("migration_state", **migration)
        return migration

    def _observe_tapes(self) -> dict[str, Record]:
        start_s = time.monotonic()
        tapes = {tape["name"]: tape for tape in self._run_command("tape", "ls")}
        self._recorder.append("tape_states", start_s=start_s,
                              states={name: tape["state"] for name, tape in tapes.items()})
        return tapes

    def _wait_while_running(self, predicate: Callable[[], object]) -> bool:
        """Returns False if the workload stops before `predicate` holds."""
        while not self._workload.stop_event.wait(POLL_INTERVAL_S):
            if predicate():
                return True
        return False

    def _migrate_files(self) -> None:
        workload, generator, storage_class = self._workload, random.Random(f"migrate {self._workload.seed}"), "default"
        while not workload.stop_event.wait(generator.uniform(0, POLL_INTERVAL_S)):
            storage_class = generator.choice([name for name in ("default", *NEW_CLASSES) if name != storage_class])
            paths = list(workload.write_once_paths)
            migration = self._run_command("class", "migrate", workload.root, storage_class, "--no-wait")
            self._migration_id = migration["migration_id"]
            self._recorder.append("migration_started", migration_id=self._migration_id, storage_class=storage_class)
            if generator.random() < CANCEL_PROBABILITY:
                continue  # The next migration cancels this one.
            if self._wait_while_running(lambda: self._observe_migration()["state"] == "finished"):
                results = [stat_file(workload.client, path)["result"] for path in paths
                           if not workload.stop_event.is_set()]
                self._recorder.append("migration_finished", storage_class=storage_class,
                                      entries=[result["json"] for result in results if has_status(result, 200)])
                workload.stop_event.wait(generator.uniform(*COMMAND_GAP_S))

    def _retire_tapes(self) -> None:
        generator = random.Random(f"retire {self._workload.seed}")
        for _ in range(MAX_RETIREMENT_COUNT):
            if self._workload.stop_event.wait(generator.uniform(*COMMAND_GAP_S)):
                return
            if tapes := [tape for tape in self._observe_tapes().values() if tape["live_file_count"]]:
                self._retire_tape(generator.choice(tapes), is_removed=generator.random() < 0.5)

    def _retire_tape(self, tape: Record, is_removed: bool) -> None:
        name = tape["name"]
        path = self._cluster.get_library_directories()[tape["library"]] / f"{name}.tape"
        start_s = time.monotonic()
        self._run_command("tape", "retire", name)
        self._recorder.append("retirement_started", tape=name)
        if not self._wait_while_running(lambda: self._observe_tapes().get(name, {}).get("state") == "retired"):
            return
        segments = []
        with contextlib.suppress(FileNotFoundError):  # A fault can remove the file.
            segments = describe_tape(path)["segments"]
        self._recorder.append("tape_retired", tape=name, library=tape["library"], start_s=start_s,
                              file_ids=[segment["file_id"] for segment in segments])
        if is_removed:
            self._run_command("tape", "remove", name)
            self._recorder.append("tape_removed", tape=name)
            self._removed_tape_paths.append(path)

    def _try_to_finish(self) -> bool:
        """Returns whether the last migration and retirement have ended. All faults must have ended.

        The files of removed tapes are deleted only now, because an old library disk would restore them.
        """
        for path in self._removed_tape_paths:
            path.unlink(missing_ok=True)
            path.with_suffix(".memory").unlink(missing_ok=True)
        is_migrated = self._observe_migration()["state"] == "finished"
        return all(tape["state"] != "retiring" for tape in self._observe_tapes().values()) and is_migrated
