"""The checks of damage_run.py, and the allowance for damage under a running primary; see docs/promise-checks.md."""

import collections
import math
import pathlib
from typing import Iterator

from final_checks import check_final_state
from history import Record, Violation, generate_content, hash_bytes, select_events, select_operations
from history_checks import DOCUMENTED_STATUSES, check_history, check_records, check_safety, get_outcome
from linearizability import MUTATIONS, check_linearizability, get_group
from node_state import check_nodes
from recording_client import has_status
from versions import Versions, get_file_id

MIN_COPY_COUNT = 2


def list_possible_paths(put: Record, moves: list[Record]) -> set[str]:
    """Returns the names that `moves`, in any order and with any outcome, can give to the file of `put`."""
    renames = {(move["path"], move["destination"]) for move in moves if move["end_s"] > put["start_s"]}
    paths, unvisited = set(), [put["path"]]
    while unvisited:
        # A repeated move of a directory into another could nest without end.
        if (path := unvisited.pop()) not in paths and path.count("/") <= put["path"].count("/") + len(renames):
            paths.add(path)
            unvisited += [destination + path.removeprefix(source) for source, destination in renames
                          if (path + "/").startswith(source + "/")]
    return paths


def check_file_identities(history: list[Record], versions: Versions) -> Iterator[Violation]:
    """A stale name gives a file that once had that name. Any other file is another file's bytes."""
    moves = collections.defaultdict(list)
    for move in select_operations(history, "move"):
        moves[get_group(move["path"])].append(move)
    for read in select_operations(history, "get", "signed_get", "head", "stat"):
        for attempt in read["attempts"]:
            if attempt["status"] not in (200, 206) or read["kind"] == "stat" and "json" not in attempt:
                continue
            puts = versions.list_puts(attempt["json"]["file_id"] if read["kind"] == "stat" else get_file_id(attempt))
            if not any(put["path"] == read["path"] or read["path"] in list_possible_paths(put, [
                    move for move in moves[get_group(put["path"])] if move["start_s"] < attempt["end_s"]])
                    for put in puts):
                yield Violation("wrong_file", f"the file of {[put['path'] for put in puts]} answers {read}")


def check_kept_files(history: list[Record], versions: Versions) -> Iterator[Violation]:
    """Every file that no client has deleted or replaced still has two copies, whatever the catalog says."""
    for record in select_events(history, "kept_files"):
        locations = collections.defaultdict(set)
        for tape in record["tapes"]:
            for segment in tape["segments"]:
                locations[segment["file_id"], segment["sha1"]].add(tape["name"])
        for replica in record["replicas"]:
            locations[replica["file_id"], replica.get("sha1")].add(pathlib.Path(replica["name"]).parents[2].name)
        for file_id in record["file_ids"]:
            put = versions.acknowledged[file_id]
            found = locations[file_id, hash_bytes(generate_content(put))]
            if put["size"] and len(found) < MIN_COPY_COUNT:
                yield Violation("destroyed_copy", f"{put['path']} (file {file_id}) is left on {sorted(found)}")


def check_put_statuses(history: list[Record]) -> Iterator[Violation]:
    """`gfal-copy` takes some other statuses for a success."""
    for put in select_operations(history, "put"):
        if {attempt["status"] for attempt in put["attempts"]} - {0, *DOCUMENTED_STATUSES["put"]}:
            yield Violation("undocumented_refusal", str(put))


def list_executed_repeats(history: list[Record], covered: list[Record], *kinds: str) -> list[Record]:
    """Returns the repeats in `covered`, of operations of `kinds`, whose answers show a further change."""
    originals = {operation["id"]: operation for operation in select_operations(history, *kinds)}
    return [repeat for repeat in select_operations(covered, "replay")
            if repeat["original_id"] in originals and has_status(result := repeat["result"], 200, 201, 204) and
            get_outcome(result) != get_outcome(originals[repeat["original_id"]]["result"]) and
            (result["status"] != 200 or result["json"]["deleted_count"])]


def split_history(history: list[Record], start_s: float, end_s: float) -> tuple[list[Record], list[Record]]:
    """Returns the records that the allowance covers, and the others.

    It covers what overlaps the interval, and any later repeat of an operation whose outcome it can have lost.
    """
    start_times_s = {operation["id"]: operation["start_s"] for operation in select_events(history, "operation")}

    def is_covered(record: Record) -> bool:
        if record["event"] not in ("operation", "status", "archive_probe", "pin_probe"):
            return False
        last_s = record["end_s" if "end_s" in record else "time_s"]
        first_s = start_times_s[record["original_id"]] if "original_id" in record else record.get("start_s", last_s)
        return bool(first_s < end_s and last_s > start_s)

    return list(filter(is_covered, history)), [record for record in history if not is_covered(record)]


def remove_groups(history: list[Record], groups: set[str]) -> list[Record]:
    listings = [{**listing, "files": {path: file_id for path, file_id in listing["files"].items()
                                      if get_group(path) not in groups}}
                for listing in select_events(history, "listing")]
    return [operation for operation in select_events(history, "operation")
            if get_group(operation["path"]) not in groups] + listings


def check_damage_history(history: list[Record], summaries: list[Record]) -> list[Violation]:
    versions = Versions(history)
    violations = [*check_kept_files(history, versions), *check_file_identities(history, versions)]
    if not (exposures := select_events(history, "exposure")):
        return [*violations, *check_history(history, summaries)]
    has_spread = bool(select_events(history, "damage_reported"))
    covered, others = split_history(history, exposures[0]["start_s"],
                                    math.inf if has_spread else exposures[0]["time_s"])
    allowed_repeats = list_executed_repeats(history, covered, "put")
    violations += [Violation("repeated_change", str(repeat))
                   for repeat in list_executed_repeats(history, covered, "move", "delete", "bulk_delete")]
    changed_groups = {get_group(change["path"]) for change in select_operations(covered, *MUTATIONS) + allowed_repeats}
    return [*violations, *check_safety(history, versions), *check_records(others, versions),
            *check_put_statuses(covered), *check_linearizability(remove_groups(others, changed_groups), versions),
            *(check_nodes(summaries) if has_spread else check_final_state(history, versions, summaries))]
