"""The checks of the class migrations and tape retirements that media_operator.py has recorded."""

import math
from typing import Iterator

from history import (ARCHIVED_LOCALITIES, Record, Violation, list_unrepaired_faults, select_events,
                     select_operations)
from recording_client import has_status

MEDIA_EVENTS = ("migration_started", "migration_finished", "retirement_started", "tape_retired", "tape_removed")


def count_media_events(history: list[Record]) -> dict[str, int]:
    return {event: len(select_events(history, event)) for event in MEDIA_EVENTS}


def list_successful_stats(history: list[Record]) -> list[Record]:
    return [stat["result"] for stat in select_operations(history, "stat") if has_status(stat["result"], 200)]


def check_migrations(history: list[Record], layout: Record) -> Iterator[Violation]:
    tape_pools, class_pools = layout["tape_pools"], layout["class_pools"]
    for stat in list_successful_stats(history):
        entry = stat["json"]
        pools = {tape_pools[copy["tape"]] for copy in entry["tape_copies"] if copy["is_healthy"]}
        if entry["locality"].upper() in ARCHIVED_LOCALITIES and set(class_pools[entry["storage_class"]]) - pools:
            yield Violation("archived_without_copies", f"healthy copies only in {sorted(pools)}: {stat}")
    results = [(record["storage_class"], record["entries"]) for record in select_events(history, "migration_finished")]
    for last in select_events(history, "migration_started")[-1:]:
        for final_state in select_events(history, "final_state"):
            results.append((last["storage_class"], final_state["files"].values()))
            states = select_events(history, "migration_state")[-1:]
            if [(state["migration_id"], state["state"]) for state in states] != [(last["migration_id"], "finished")]:
                yield Violation("not_migrated", f"{last} ends as {states}")
    for storage_class, entries in results:
        for entry in entries:
            pools = {tape_pools[copy["tape"]] for copy in entry["tape_copies"]}
            if entry["storage_class"] != storage_class or pools - set(class_pools[storage_class]):
                yield Violation("not_migrated", f"after the migration to {storage_class}, in {sorted(pools)}: {entry}")


def check_retirements(history: list[Record]) -> Iterator[Violation]:
    start_times_s, retired_times_s, removal_times_s = (
        {record["tape"]: record["time_s"] for record in select_events(history, event)}
        for event in ("retirement_started", "tape_retired", "tape_removed"))
    listings, has_final_state = select_events(history, "tape_states"), bool(select_events(history, "final_state"))
    for tape, start_s in start_times_s.items():
        for listing in listings:
            expected_states = ["retiring", "retired"]
            if listing["start_s"] > removal_times_s.get(tape, math.inf):
                expected_states = ["absent"]
            elif listing["start_s"] > retired_times_s.get(tape, math.inf) or (
                    has_final_state and listing is listings[-1]):
                expected_states = ["retired"]
            if listing["start_s"] > start_s and (state := listing["states"].get(tape, "absent")) not in expected_states:
                yield Violation("not_retired", f"{tape} is {state} at time {listing['time_s']}, not {expected_states}")
                break
    for stat in list_successful_stats(history):
        if any(stat["start_s"] > retired_times_s.get(copy["tape"], math.inf) for copy in stat["json"]["tape_copies"]):
            yield Violation("copy_on_retired_tape", str(stat))
    for record in select_events(history, "tape_retired"):
        # An old library disk restores erased segments. They are an orphan_on_tape if they remain.
        if record["file_ids"] and not any(fault.get("library") == record["library"] for fault in
                                          list_unrepaired_faults(history, record["start_s"], record["time_s"])):
            yield Violation("copy_on_retired_tape", f"the tape is not erased: {record}")


def check_media(history: list[Record]) -> Iterator[Violation]:
    for layout in select_events(history, "media_layout"):
        yield from check_migrations(history, layout)
        yield from check_retirements(history)
