"""Checks that the cluster keeps working while one machine is faulty. progress_windows.py records the evidence."""

import collections
import itertools
from typing import Iterator

from history import Record, Violation, select_events, select_operations
from linearizability import MUTATIONS

# The documented delays add up to about 15 s: an election, lease_timeout_s, four times peer_timeout_s, the 4 s for which
# an expired server's cartridges stay unmounted, and one load of a locked cartridge. The rest is for a loaded machine.
MAX_PROGRESS_GAP_S = 35
FAILOVER_S = 20
WINDOW_DURATION_S = 55  # Exceeds FAILOVER_S plus the reclaim deadline of settings.toml.
MAX_UNAVAILABLE_FRACTION = 0.25  # An overloaded machine can expire the lease of a healthy node.


def list_window_events(history: list[Record], window: Record, event: str) -> list[Record]:
    return [record for record in select_events(history, event)
            if window["start_s"] <= record["time_s"] <= window["time_s"]]


def measure_progress_gaps(history: list[Record], window: Record) -> dict[str, float]:
    """Returns the longest time without a completed step, by required activity."""
    steps = list_window_events(history, window, "progress")
    return {activity: max(end_s - start_s for start_s, end_s in itertools.pairwise([
        window["start_s"], *(step["time_s"] for step in steps if step["activity"] == activity), window["time_s"]]))
        for activity in window["activities"]}


def measure_reclaim_waits(history: list[Record], window: Record) -> dict[str, float]:
    """Returns the longest time for which a tape kept the same oldest delete, by tape of a healthy library."""
    first_times_s: dict[tuple[str, float], float] = {}
    waits_s: dict[str, float] = {}
    for sample in list_window_events(history, window, "unreclaimed_tapes"):
        for tape in sample["tapes"]:
            if tape["library"] in window["healthy_libraries"]:
                first_time_s = first_times_s.setdefault((tape["name"], tape["oldest_delete_at_s"]), sample["time_s"])
                waits_s[tape["name"]] = max(waits_s.get(tape["name"], 0), sample["time_s"] - first_time_s)
    return waits_s


def is_unavailable(attempt: Record) -> bool:
    return bool(attempt["status"] >= 500 and not attempt.get("json", {}).get("type", "").endswith("buffer-full"))


def check_window_refusals(history: list[Record], window: Record) -> Iterator[Violation]:
    """Counts the seconds with a refusal and not the refusals, because a slow refusal is outnumbered by fast answers."""
    start_s = window["start_s"] + FAILOVER_S
    refusals = [attempt for operation in select_operations(history, *MUTATIONS) for attempt in operation["attempts"]
                if start_s < attempt["start_s"] and attempt["end_s"] < window["time_s"] and is_unavailable(attempt)]
    second_count = len({second for attempt in refusals
                        for second in range(int(attempt["start_s"]), int(attempt["end_s"]) + 1)})
    if second_count > MAX_UNAVAILABLE_FRACTION * (window["time_s"] - start_s):
        yield Violation("refused_after_failover", f"{len(refusals)} refusals in {second_count} different seconds of "
                        f"{window}, such as {refusals[-1]}")


def check_progress(history: list[Record]) -> Iterator[Violation]:
    for window in select_events(history, "progress_window"):
        context = f"during {window['kind']} of {window['targets']} from time {window['start_s']:.1f}"
        for activity, gap_s in measure_progress_gaps(history, window).items():
            if gap_s > MAX_PROGRESS_GAP_S:
                yield Violation("no_progress", f"no {activity} for {gap_s:.0f} s {context}")
        if not (waits_s := measure_reclaim_waits(history, window)):
            yield Violation("no_progress", f"no delete reached a tape of {window['healthy_libraries']} {context}")
        for tape, wait_s in waits_s.items():
            if wait_s > window["reclaim_deadline_s"] + FAILOVER_S:
                yield Violation("reclaim_late", f"{tape} kept a delete for {wait_s:.0f} s {context}")
        yield from check_window_refusals(history, window)


def count_progress_windows(history: list[Record]) -> dict[str, int]:
    return collections.Counter(window["kind"] for window in select_events(history, "progress_window"))
