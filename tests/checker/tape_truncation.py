"""Makes the cluster truncate a lost tape and append to it, and then brings back an earlier copy of that tape.

The old copy has the same label and other files at the same positions, and can exceed the recorded end of data.
"""

import collections
import pathlib
import random
import shutil
import struct
import time
from typing import NamedTuple

from history import Record, select_events, wait_until
from injector import Injector
from simulated_cluster import LIBRARIES
from storage import FormatError, read_record, restore_snapshot, take_snapshot

LABEL = struct.Struct("<8sH32sqq")
MEMORY = struct.Struct("<qq5x8sH32sqq4x")
MIN_TAPE_BYTES = 1_000_000
APPEND_TIMEOUT_S = 20
SAMPLE_INTERVAL_S = 0.1
OLD_COPY_SCOPES = ("library", "tape_file", "tape_file_without_memory")


class TapeState(NamedTuple):
    label_generation: int
    truncation_count: int  # Since the last reclaim.
    confirmed_end: int


def read_tape_state(path: pathlib.Path) -> TapeState | None:
    """Returns None if the label or the cartridge memory is blank or corrupt.

    The memory is read first, so that a concurrent relabel does not look like a truncation.
    """
    try:
        with path.with_suffix(".memory").open("rb") as memory:
            _, confirmed_end, *_, generation = MEMORY.unpack(read_record(memory, b"M"))
        with path.open("rb") as tape:
            label_generation = LABEL.unpack(read_record(tape, b"L"))[-1]
    except (FormatError, FileNotFoundError):
        return None
    if generation < label_generation:
        return None
    return TapeState(label_generation, generation - label_generation, confirmed_end)


def sample_truncations(injector: Injector) -> None:
    """Records each truncation that a cartridge memory shows while the clients run."""
    seen_keys = set()
    while not injector.workload.stop_event.wait(SAMPLE_INTERVAL_S):
        for directory in injector.cluster.get_library_directories().values():
            try:
                paths = list(directory.glob("*.tape"))
            except FileNotFoundError:  # A fault can replace the directory.
                continue
            for path in paths:
                state = read_tape_state(path)
                if state and state.truncation_count and (key := (path, *state[:2])) not in seen_keys:
                    seen_keys.add(key)
                    injector.client.recorder.append("truncation", tape=path.stem, **state._asdict())


def count_truncations(history: list[Record]) -> dict[str, int]:
    counts = collections.Counter("repeated" if record["truncation_count"] > 1 else "first"
                                 for record in select_events(history, "truncation"))
    counts.update(f"old {record['scope']} after an append" for record in select_events(history, "old_copy_restored")
                  if record["is_appended"])
    return counts


def shorten_tape(path: pathlib.Path, fraction: float, label_generation: int) -> bool:
    """Returns whether the cluster has truncated the tape and recorded new data on it within APPEND_TIMEOUT_S."""
    if not (before := read_tape_state(path)) or before.label_generation != label_generation:
        return False
    truncation_count = before.truncation_count
    with path.open("r+b") as tape:
        length = tape.truncate(int(min(tape.seek(0, 2), before.confirmed_end) * fraction))

    def is_appended() -> bool:
        state = read_tape_state(path)
        return bool(state and state.label_generation == label_generation and
                    state.truncation_count > truncation_count and state.confirmed_end > length)

    def is_relabelled() -> bool:
        return bool((state := read_tape_state(path)) and state.label_generation != label_generation)

    wait_until(lambda: is_appended() or is_relabelled(), APPEND_TIMEOUT_S, SAMPLE_INTERVAL_S)
    return is_appended()


def restore_tape_file(path: pathlib.Path, old_path: pathlib.Path, keeps_memory: bool) -> None:
    """Does nothing if the tape has been relabelled, which sample_truncations would count as a truncation."""
    state, old_state = read_tape_state(path), read_tape_state(old_path)
    if state and old_state and state.label_generation == old_state.label_generation:
        old_path.rename(path)
        if not keeps_memory:
            path.with_suffix(".memory").unlink()


def restore_copy_after_truncations(scope: str, injector: Injector, generator: random.Random) -> int | None:
    """Shortens one tape up to three times, and restores `scope`, one of OLD_COPY_SCOPES, from before the first time."""
    cluster, library = injector.cluster, generator.choice(list(LIBRARIES))
    nodes, library_directory = LIBRARIES[library], cluster.get_library_directories()[library]
    directories = [library_directory, *map(cluster.get_data_directory, nodes)]
    with injector.reserve_nodes(nodes), injector.pause_nodes(nodes):
        # The most recently written tape is the furthest from its repack, which would preclude a truncation.
        candidates = [(path.stat().st_mtime, path, state) for path in library_directory.glob("*.tape")
                      if (state := read_tape_state(path)) and state.confirmed_end > MIN_TAPE_BYTES]
        if not candidates:
            return None
        for directory in directories:
            take_snapshot(directory, directory.with_suffix(".old"))
    _, path, old_state = max(candidates)
    fault_id = injector.record_fault(f"truncations_then_old_{scope}", [path.name], library=library)
    append_count = sum(shorten_tape(path, generator.uniform(0.3, 0.95), old_state.label_generation)
                       for _ in range(generator.randint(1, 3)))
    with injector.reserve_nodes(nodes), injector.kill_nodes(nodes):
        state = read_tape_state(path)
        injector.client.recorder.append(
            "old_copy_restored", fault_id=fault_id, scope=scope, old_state=old_state, state=state,
            is_appended=bool(append_count and state and state.label_generation == old_state.label_generation),
            wall_time=time.strftime("%H:%M:%S", time.gmtime()))
        if scope != "library":
            restore_tape_file(path, library_directory.with_suffix(".old") / path.name, scope == "tape_file")
        for directory in directories:
            if scope == "library":
                restore_snapshot(directory, directory.with_suffix(".old"))
            else:
                shutil.rmtree(directory.with_suffix(".old"))
    return fault_id
