"""The checks of the state that final_state.py recorded, and of the tapes and replicas that storage.py found."""

import collections
from typing import Iterator

from history import (TAPE_COPY_COUNT, Record, Violation, generate_content, hash_bytes, select_events,
                     select_operations)
from node_state import check_nodes
from recording_client import has_status
from versions import Versions

# The values of `fta status` that are 0 in an idle cluster, with the violation that another value means.
IDLE_STATUS_VALUES = {
    "queues.archive_jobs": "stuck_job", "queues.recall_jobs": "stuck_job", "buffer.unarchived_files": "stuck_job",
    "reclaim.pending_purges": "stuck_job", "reclaim.repacking_tape_count": "stuck_job",
    "tape.damaged_copy_count": "stuck_job", "buffer.pinned_files": "leaked_pin", "buffer.pinned_bytes": "leaked_pin",
    "tape.dead_bytes": "unreclaimed_space", "reclaim.oldest_delete_age_s": "unreclaimed_space",
}
LABEL_BYTES = 67
HELD_BYTES_METRICS = [f"fta_buffer_node_{name}_bytes" for name in ("ingest", "recall", "repack")]


def list_unsettled_values(observation: Record) -> list[Violation]:
    violations = []
    for name, kind in IDLE_STATUS_VALUES.items():
        section, key = name.split(".")
        if value := observation["status"][section][key]:
            violations.append(Violation(kind, f"{name} is {value}"))
    for endpoint, metrics in observation["metrics"].items():
        violations += [Violation("leaked_reservation", f"{name} of {endpoint} is {metrics.get(name)}")
                       for name in HELD_BYTES_METRICS if metrics.get(name) != 0]
    return violations


def check_storage(files: dict[str, Record], versions: Versions, summaries: list[Record]) -> Iterator[Violation]:
    """Requires that tapes and disks hold exactly what the catalog's `files` list, with the bytes that were uploaded."""
    tapes = [tape for summary in summaries for tape in summary["tapes"]]
    segments = {(tape["name"], segment["position"]): segment for tape in tapes for segment in tape["segments"]}
    replicas = {replica["replica_id"]: replica for summary in summaries for replica in summary["replicas"]}
    for path, entry in files.items():
        # The files of an earlier run have no upload in this history.
        hashes = {hash_bytes(generate_content(put)) for put in versions.list_puts(entry["file_id"])}
        stored = [("copy_not_on_tape", copy, segments.pop((copy["tape"], copy["position"]), {}))
                  for copy in entry["tape_copies"]]
        stored += [("replica_not_on_disk", replica, replicas.pop(replica["replica_id"], {}))
                   for replica in entry["replicas"]]
        for kind, expected, found in stored:
            if found.get("file_id") != entry["file_id"] or "error" in found or (hashes and found["sha1"] not in hashes):
                yield Violation(kind, f"{path} (file {entry['file_id']}): expected {expected}, found {found}")
    orphans_by_tape = collections.defaultdict(list)
    for (name, _), segment in segments.items():
        orphans_by_tape[name].append(segment["file_id"])
    for tape in tapes:
        orphans = orphans_by_tape[tape["name"]]
        # An injected fault can damage the label of a tape that holds nothing else.
        if orphans or ("error" in tape and tape["size"] > LABEL_BYTES):
            yield Violation("orphan_on_tape", f"{tape['name']} has the files {orphans}; {tape.get('error', '')}")
    for replica in replicas.values():
        yield Violation("orphan_on_disk", str(replica))


def check_final_state(history: list[Record], versions: Versions, summaries: list[Record]) -> Iterator[Violation]:
    if summaries:
        yield from check_nodes(summaries)
    if not (states := select_events(history, "final_state")):
        yield Violation("unavailable", "the history has no final state")
        return
    state = states[0]
    yield from dict.fromkeys(violation for observation in [*select_events(history, "settled"), state]
                             for violation in list_unsettled_values(observation))
    if not state["audit"] or state["audit"]["violations"] or not state["audit"]["is_complete"]:
        yield Violation("audit_failed", str(state["audit"]))
    read_paths = {read["path"] for read in select_operations(history, "get")
                  if read.get("is_final") and has_status(read["result"], 200)}
    for path in sorted(select_events(history, "listing")[0]["files"].keys() - (read_paths & state["files"].keys())):
        yield Violation("unreadable_file", f"{path}: {state['files'].get(path)}")
    for path, entry in state["files"].items():
        if entry["size"] and len({copy["library"] for copy in entry["tape_copies"]
                                  if copy["is_healthy"]}) < TAPE_COPY_COUNT:
            yield Violation("not_archived", f"{path}: {entry}")
    if summaries:
        yield from check_storage(state["files"], versions, summaries)
