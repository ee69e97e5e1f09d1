"""The checks of a recorded history. docs/promise-checks.md maps them to the promises."""

import math
import re
import zlib
from typing import Iterator

from final_checks import check_final_state
from history import (ARCHIVED_LOCALITIES, TAPE_COPY_COUNT, Record, Violation, generate_content, hash_bytes,
                     list_unrepaired_faults, select_events, select_operations)
from linearizability import MUTATIONS, check_linearizability, get_group
from media_checks import check_media
from progress_checks import check_progress
from recording_client import has_status
from refusals import check_buffer_full_refusals
from storage import compute_crc32c
from versions import Versions, get_file_id
from workload import is_refused

DOCUMENTED_STATUSES = {
    "put": {201, 412, 504, 507}, "invalid_put": {400, 504, 507}, "move": {201, 404, 409, 412, 503},
    "delete": {204, 404, 409, 503}, "bulk_delete": {200, 503}, "get": {200, 206, 307, 404, 416, 503},
    # A signature expires, sooner after a clock jump.
    "signed_get": {200, 206, 307, 401, 403, 404, 416, 503},
    "head": {200, 404, 503}, "stat": {200, 404, 503}, "archiveinfo": {200, 503}, "stage": {201, 503},
    "poll": {200, 503}, "cancel": {200, 503}, "release": {200, 503}, "evict": {200, 503},
    "delete_request": {200, 404, 503},
}
CATALOG_DEPENDENT_STATUSES = (200, 201, 204, 206, 307, 404, 409, 412, 416)


def get_first_fault_time_s(history: list[Record]) -> float:
    return float(min((fault["time_s"] for fault in select_events(history, "fault")), default=math.inf))


def find_refusal_defect(kind: str, attempt: Record) -> str | None:
    status, problem = attempt["status"], attempt.get("json")
    if status not in DOCUMENTED_STATUSES[kind]:
        return "undocumented status"
    if status < 400 or kind == "head" or "error" in attempt:
        return None
    if not isinstance(problem, dict) or problem.get("status") != status or not (
            problem.get("type") and problem.get("detail")):
        return "not an RFC 7807 object with status, type and detail"
    if problem.get("retryable") is not (status >= 500):
        return "wrong value of retryable"
    is_buffer_full = problem["type"].endswith("buffer-full")
    if status == 507 and not is_buffer_full and not problem["type"].endswith("too-few-nodes"):
        return "undocumented type"
    if (is_buffer_full or (kind, status) == ("get", 503)) and "retry-after" not in attempt["headers"]:
        return "no Retry-After"
    return None


def check_refusals(history: list[Record]) -> Iterator[Violation]:
    operations = {operation["id"]: operation for operation in select_events(history, "operation")}
    first_fault_s = get_first_fault_time_s(history)
    for operation in operations.values():
        kind = operations[operation.get("original_id", operation["id"])]["kind"]
        for attempt in operation["attempts"]:
            if attempt["status"] and (defect := find_refusal_defect(kind, attempt)):
                yield Violation("undocumented_refusal", f"{defect}: {kind} {operation['id']}: {attempt}")
            if not attempt["status"] and attempt["end_s"] < first_fault_s and attempt["error"] not in (
                    "timeout", "abandoned"):
                yield Violation("silent_refusal", f"no response before any fault: {kind} {operation['id']}: {attempt}")


def get_outcome(attempt: Record) -> object:
    return attempt["status"], attempt["headers"].get("etag"), attempt.get("json") if attempt["status"] < 400 else None


def check_idempotency(history: list[Record]) -> Iterator[Violation]:
    """Replays are not in the model, so the linearizability check finds one that changes something."""
    mutations = {operation["id"]: operation for operation in select_operations(history, *MUTATIONS)}
    for replay in select_operations(history, "replay"):
        original, attempt = mutations[replay["original_id"]], replay["attempts"][-1]
        if (replay["result"] or has_status(attempt, 507)) and get_outcome(attempt) != get_outcome(original["result"]):
            yield Violation("replay_differs", f"the repeat of {original} got {attempt}")
    for operation in mutations.values():
        if not operation["result"] and not is_refused(operation):
            yield Violation("unresolved_operation", f"{operation['kind']} {operation['id']} ended after "
                            f"{len(operation['attempts'])} attempts with {operation['attempts'][-1]}")


def matches_content(operation: Record, attempt: Record, content: bytes) -> bool:
    """Also the part of a body that precedes a closed connection must be right."""
    headers, expected = attempt["headers"], content
    if match := re.fullmatch(r"bytes=(\d+)-(\d+)", operation.get("range") or ""):
        first, last = int(match[1]), min(int(match[2]), len(content) - 1)
        expected = content[first:last + 1]
        if attempt["status"] != 206 or headers.get("content-range") != f"bytes {first}-{last}/{len(content)}":
            return False
    if (headers.get("digest"), headers.get("content-length")) != (
            f"adler32={zlib.adler32(content):08x}", str(len(expected))):
        return False
    return operation["kind"] == "head" or bool(
        attempt["sha1"] == hash_bytes(expected[:attempt["received_bytes"]] if "error" in attempt else expected))


def check_bytes(history: list[Record], versions: Versions) -> Iterator[Violation]:
    for put in select_operations(history, "put"):
        if has_status(result := put["result"], 201):
            if versions.acknowledged[get_file_id(result)] is not put:
                yield Violation("reused_file_id", f"put {put['id']} shares the file id {get_file_id(result)}")
            if result["headers"].get("digest") != f"adler32={zlib.adler32(generate_content(put)):08x}":
                yield Violation("wrong_bytes", f"wrong Digest in {put}")
    for stat in select_operations(history, "stat"):
        if has_status(stat["result"], 200) and (entry := stat["result"]["json"])["size"] and not any(
                (entry["size"], entry["adler32"], entry["crc32c"]) == (
                    len(content), zlib.adler32(content), compute_crc32c(content))
                for content in map(generate_content, versions.list_puts(entry["file_id"]))):
            yield Violation("wrong_bytes", f"no upload has the size and checksums of {stat}")
    for operation in select_operations(history, "get", "signed_get", "head"):
        for attempt in operation["attempts"]:
            if attempt["status"] in (200, 206) and not any(
                    matches_content(operation, attempt, generate_content(put))
                    for put in versions.list_puts(get_file_id(attempt))):
                yield Violation("wrong_bytes", f"no upload has the bytes of {operation}")


def check_evictions(history: list[Record]) -> Iterator[Violation]:
    """Before the first fault, only a concurrent change can truncate a read or take a staged file off the disk."""
    first_fault_s = get_first_fault_time_s(history)
    changes = select_operations(history, *MUTATIONS, "evict")
    for read in select_operations(history, "get", "signed_get"):
        attempt = read["attempts"][-1]
        is_truncated = attempt["status"] in (200, 206) and attempt.get("error", "timeout") != "timeout"
        is_unpinned = "staged_at_s" in read and attempt["status"] == 503
        if read["end_s"] > first_fault_s or not (is_truncated or is_unpinned):
            continue
        start_s = read["start_s"] if is_truncated else read["staged_at_s"]
        if not any(get_group(change["path"]) == get_group(read["path"]) and change["start_s"] < read["end_s"] and
                   change["end_s"] > start_s and (is_unpinned or change["kind"] != "evict") for change in changes):
            yield Violation("evicted_in_use", f"no concurrent change explains {read}")


def check_pins(history: list[Record]) -> Iterator[Violation]:
    for probe in select_events(history, "pin_probe"):
        if not probe["is_on_disk"] and not any(fault.get("has_replica_damage") for fault in list_unrepaired_faults(
                history, probe["start_s"], probe["time_s"])):
            yield Violation("evicted_in_use", f"no disk holds the pinned file: {probe}")


def find_window_violation(window: Record, operation: Record, attempt: Record) -> str | None:
    """`attempt` has started within `window`. rule_probes.py creates the windows."""
    has_ended = attempt["end_s"] < window["time_s"]
    if window["kind"] == "no_standby" and has_ended and attempt["status"] in CATALOG_DEPENDENT_STATUSES:
        return "unreplicated_answer"
    # A later attempt can return the outcome of an earlier one.
    if (window["kind"] == "one_disk" and has_ended and operation["kind"] == "put" and operation["size"] and
            attempt is operation["attempts"][0] and has_status(attempt, 201)):
        return "acknowledged_without_replicas"
    if (window["kind"] == "held_read" and not has_ended and operation["kind"] == "get" and
            operation["path"] == window["path"] and has_status(attempt, 200) and
            attempt["headers"]["etag"] == window["etag"]):
        return "read_after_delete"
    return None


def check_windows(history: list[Record]) -> Iterator[Violation]:
    operations = select_events(history, "operation")
    for window in select_events(history, "window"):
        for operation in operations:
            for attempt in operation["attempts"]:
                if window["start_s"] < attempt["start_s"] < window["time_s"] and (
                        kind := find_window_violation(window, operation, attempt)):
                    yield Violation(kind, f"during {window}: {operation}")


def check_archived_claims(history: list[Record], versions: Versions) -> Iterator[Violation]:
    faults = select_events(history, "fault") + select_events(history, "repaired")
    for probe in select_events(history, "archive_probe"):
        entry = probe["entry"]
        unrepaired_faults = list_unrepaired_faults(faults, probe["start_s"], probe["time_s"])
        damaged = {fault["library"] for fault in unrepaired_faults if fault.get("library")}  # "*" is any library.
        unreadable = damaged.union(*(fault.get("unmounted_libraries", []) for fault in unrepaired_faults))
        is_archived = entry["locality"].upper() in ARCHIVED_LOCALITIES or (
            probe["locality"] in ARCHIVED_LOCALITIES and not damaged)
        libraries = {copy["library"] for copy in entry["tape_copies"] if copy["is_healthy"]}
        if is_archived and len(libraries) < TAPE_COPY_COUNT:
            yield Violation("archived_without_copies", str(probe))
        hashes = {hash_bytes(generate_content(put)) for put in versions.list_puts(entry["file_id"])}
        for copy in probe["parsed_copies"]:
            if copy["is_healthy"] and copy["library"] not in unreadable and (
                    copy["segment"].get("file_id") != entry["file_id"] or copy["segment"]["sha1"] not in hashes):
                yield Violation("copy_not_on_tape", f"file {entry['file_id']} at time {probe['time_s']}: {copy}")


def check_losses(history: list[Record]) -> Iterator[Violation]:
    for operation in select_operations(history, "archiveinfo"):
        if has_status(operation["result"], 200) and operation["result"]["json"][0].get("locality") == "LOST":
            yield Violation("lost_file", str(operation))
    for sample in select_events(history, "status"):
        if count := sample["status"]["tape"]["lost_file_count"]:
            yield Violation("lost_file", f"lost_file_count is {count} at time {sample['time_s']}")
            return


def check_reclaim_deadline(history: list[Record], versions: Versions) -> Iterator[Violation]:
    """The deadline needs working drives, so after a fault it counts from the time at which the run became idle."""
    first_fault_s = get_first_fault_time_s(history)
    idle_s = min((record["time_s"] for record in select_events(history, "idle")), default=math.inf)
    for sample in select_events(history, "status"):
        reclaim = sample["status"]["reclaim"]
        age_s = reclaim["oldest_delete_age_s"] or 0
        if sample["time_s"] > first_fault_s:
            age_s = min(age_s, sample["time_s"] - idle_s)
        if age_s > reclaim["deadline_s"]:
            yield Violation("reclaim_late", f"at time {sample['time_s']}, idle since {idle_s}: {reclaim}")
            break
    for record in select_events(history, "remaining_replicas"):
        if file_ids := versions.acknowledged.keys() & record["file_ids"]:
            yield Violation("unlink_late", f"replicas of the deleted files {sorted(file_ids)} remain after the purge")


def check_disk_usage(history: list[Record]) -> Iterator[Violation]:
    for sample in select_events(history, "disk_usage"):
        if max(sample["payload_bytes"].values()) > sample["capacity_bytes"]:
            yield Violation("capacity_exceeded", str(sample))


def check_full_pool_alarms(history: list[Record]) -> Iterator[Violation]:
    """Also fails if the filler has not filled a pool, in which case the run has not tested the reserve for repack."""
    statuses = [sample["status"] for sample in select_events(history, "status")]
    if select_events(history, "pool_filler") and statuses:
        messages = {alarm["message"] for status in statuses for alarm in status["alarms"]}
        for pool in statuses[0]["tape"]["pools"]:
            if not any(message.startswith(f"pool {pool['name']} has no scratch tape") for message in messages):
                yield Violation("wrong_alarms", f"no status says that {pool['name']} has no scratch tape")


def check_history(history: list[Record], summaries: list[Record]) -> list[Violation]:
    """`summaries` describe storage and nodes, and must cover every machine; none skips those checks."""
    versions = Versions(history)
    return [*(Violation(record["kind"], record["detail"]) for record in select_events(history, "violation")),
            *check_bytes(history, versions), *check_evictions(history), *check_windows(history),
            *check_disk_usage(history), *check_linearizability(history, versions), *check_refusals(history),
            *check_idempotency(history), *check_archived_claims(history, versions), *check_pins(history),
            *check_losses(history), *check_full_pool_alarms(history), *check_buffer_full_refusals(history),
            *check_reclaim_deadline(history, versions), *check_media(history), *check_progress(history),
            *check_final_state(history, versions, summaries)]
