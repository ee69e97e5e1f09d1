"""Each check accepts a right history, and rejects one that is made wrong in one respect."""

import copy
import itertools
import zlib

import pytest

from history import generate_content, hash_bytes
from history_checks import check_history
from storage import compute_crc32c

PATH, OTHER_PATH = "/root/group/a/f0", "/root/group/b/f0"
SIZE = 100
operation_ids = itertools.count(1)


def get_content(file_id):
    return generate_content({"content_seed": file_id, "size": SIZE})


def create_attempt(time_s, status, headers=None, **fields):
    if status >= 400:
        fields.setdefault("json", {"type": "urn:buffer-full", "detail": "cause", "status": status,
                                   "retryable": status >= 500})
    return {"start_s": time_s, "end_s": time_s + 0.5, "status": status,
            "headers": {"retry-after": "1"} if headers is None else headers, **fields}


def create_operation(kind, attempt, path=PATH, **fields):
    is_definite = "error" not in attempt and attempt["status"] < 500
    return {"event": "operation", "kind": kind, "id": next(operation_ids), "path": path, "attempts": [attempt],
            "result": attempt if is_definite else None, "start_s": attempt["start_s"], "end_s": attempt["end_s"],
            "is_exclusive": False, "is_recursive": True, **fields}


def get_headers(file_id):
    return {"etag": f'"{file_id}"', "digest": f"adler32={zlib.adler32(get_content(file_id)):08x}",
            "content-length": str(SIZE)}


def put(time_s, file_id, status=201, error=None, **fields):
    attempt = create_attempt(time_s, status, get_headers(file_id) if status == 201 else None,
                             **({"error": error} if error else {}))
    return create_operation("put", attempt, size=SIZE, content_seed=file_id, **fields)


def get(time_s, file_id, path=PATH, body=None, error=None, **fields):
    body = get_content(file_id) if body is None else body
    return create_operation("get", create_attempt(time_s, 200, get_headers(file_id), received_bytes=len(body),
                                                  sha1=hash_bytes(body), **({"error": error} if error else {})),
                            path, **fields)


def stat(time_s, file_id, **values):
    content = get_content(file_id)
    return create_operation("stat", create_attempt(time_s, 200, json={
        "file_id": file_id, "size": SIZE, "adler32": zlib.adler32(content), "crc32c": compute_crc32c(content),
        **values}))


def respond(kind, time_s, status, path=PATH, **fields):
    return create_operation(kind, create_attempt(time_s, status), path, **fields)


def bulk_delete(time_s, not_found):
    attempt = create_attempt(time_s, 200, json={"deleted_count": 2 - len(not_found), "not_found": not_found})
    return create_operation("bulk_delete", attempt, paths=[PATH, OTHER_PATH])


def create_status(**values):
    status = {"queues": {"archive_jobs": 0, "recall_jobs": 0},
              "buffer": {"unarchived_files": 0, "pinned_files": 0, "pinned_bytes": 0},
              "tape": {"damaged_copy_count": 0, "dead_bytes": 0, "lost_file_count": 0},
              "reclaim": {"pending_purges": 0, "repacking_tape_count": 0, "oldest_delete_age_s": None,
                          "deadline_s": 30}}
    return {name: {key: values.get(key, value) for key, value in section.items()} for name, section in status.items()}


def sample_status(time_s, **values):
    return {"event": "status", "time_s": time_s, "status": create_status(**values)}


def create_entry():
    return {"file_id": 1, "size": SIZE, "locality": "tape", "replicas": [{"replica_id": 7}], "tape_copies": [
        {"library": f"library-{index}", "tape": f"tape-{index}", "position": 67, "is_healthy": True}
        for index in range(2)]}


def create_segment(file_id=1, position=67):
    return {"file_id": file_id, "position": position, "sha1": hash_bytes(get_content(file_id))}


def probe(segment, copy_count=2):
    entry = create_entry()
    del entry["tape_copies"][copy_count:]
    return {"event": "archive_probe", "start_s": 5, "time_s": 6, "entry": entry, "locality": None,
            "parsed_copies": [{**entry["tape_copies"][0], "segment": segment}]}


def inject(time_s, library=None, **fields):
    return {"event": "fault", "time_s": time_s, "fault_id": 1, "library": library, **fields}


def create_window(kind, start_s, end_s):
    return {"event": "window", "kind": kind, "start_s": start_s, "time_s": end_s, "path": PATH, "etag": '"1"'}


def probe_pin(is_on_disk):
    return {"event": "pin_probe", "start_s": 5, "time_s": 6, "is_on_disk": is_on_disk}


def sample_gateways(time_s, refusal_count, available_bytes):
    return [{"event": "gateway_sample", "time_s": time_s, "node": f"buffer-{index}", "refusal_count": refusal_count,
             "available_bytes": node_bytes} for index, node_bytes in enumerate(available_bytes)]


def fill_disk(start_s, end_s):
    return [inject(start_s, kind="disk_full", point="disk.full", targets=["buffer-0"]),
            {"event": "fault_end", "fault_id": 1, "time_s": end_s}]


def sample_disk(payload_bytes):
    return {"event": "disk_usage", "capacity_bytes": 10, "payload_bytes": {"buffer-0": payload_bytes}}


def fill_pool(*messages):
    sample = sample_status(1)
    sample["status"]["tape"]["pools"] = [{"name": "pool-0"}]
    sample["status"]["alarms"] = [{"message": message} for message in messages]
    return [{"event": "pool_filler"}, sample]


def list_violation_kinds(history, summaries=()):
    return {violation.kind for violation in check_history(history, list(summaries))}


def replay(original, attempt):
    return [original, create_operation("replay", attempt, original_id=original["id"])]


MOVE_DIRECTORY = {"path": "/root/group/a", "destination": "/root/group/b"}
UNRESOLVED = "unresolved_operation"
HISTORIES = {
    "read of the latest write": ([put(0, 1), put(1, 2), get(2, 2)], []),
    "read during a replacement": ([put(0, 1), put(1, 2), get(1.1, 1), get(1.2, 2)], []),
    "stale read": ([put(0, 1), put(1, 2), get(2, 1)], ["not_linearizable"]),
    "reads in reverse order": ([put(0, 1), put(1, 2, end_s=9), get(2, 2), get(3, 1)], ["not_linearizable"]),
    "lost write": ([put(0, 1), respond("get", 1, 404)], ["not_linearizable"]),
    "read after a delete": ([put(0, 1), respond("delete", 1, 204), get(2, 1)], ["not_linearizable"]),
    "read after a directory delete": (
        [put(0, 1), respond("delete", 1, 204, "/root/group/a"), get(2, 1)], ["not_linearizable"]),
    "delete of a non-empty directory": (
        [put(0, 1), respond("delete", 1, 204, "/root/group/a", is_recursive=False)], ["not_linearizable"]),
    "directory move": (
        [put(0, 1), respond("move", 1, 201, **MOVE_DIRECTORY), get(2, 1, OTHER_PATH), respond("get", 2, 404)], []),
    "source remains after a move": (
        [put(0, 1), respond("move", 1, 201, **MOVE_DIRECTORY), get(2, 1)], ["not_linearizable"]),
    "move rescues a deleted file": (
        [put(0, 1), respond("delete", 1, 204, "/root/group/a"), respond("move", 1, 201, destination=OTHER_PATH),
         respond("delete", 1, 204)], ["not_linearizable"]),
    "two exclusive puts succeed": (
        [put(0, 1, is_exclusive=True), put(0, 2, is_exclusive=True)], ["not_linearizable"]),
    "bulk delete": ([put(0, 1), bulk_delete(1, [OTHER_PATH])], []),
    "bulk delete misses a file": ([put(0, 1), bulk_delete(1, [PATH, OTHER_PATH])], ["not_linearizable"]),
    "unknown put takes effect late": ([put(0, 1, 0, "timeout"), respond("get", 1, 404), get(2, 1)], [UNRESOLVED]),
    "unknown put takes effect twice": (
        [put(0, 1, 0, "timeout"), get(1, 1), respond("delete", 2, 204), get(3, 1)], [UNRESOLVED, "not_linearizable"]),
    "refused put": ([put(0, 1, 507), respond("get", 1, 404)], []),
    "refused put is stored": ([put(0, 1, 507), get(1, 1)], ["not_linearizable", "wrong_bytes"]),
    "other bytes": ([put(0, 1), get(1, 1, body=get_content(2))], ["wrong_bytes"]),
    "short body reported as complete": ([put(0, 1), get(1, 1, body=get_content(1)[:50])], ["wrong_bytes"]),
    "stat": ([put(0, 1), stat(1, 1)], []),
    "stat has another CRC32C": ([put(0, 1), stat(1, 1, crc32c=0)], ["wrong_bytes"]),
    "range is ignored": ([put(0, 1), get(1, 1, range="bytes=1-5")], ["wrong_bytes"]),
    "read truncated by a fault": ([put(0, 1), inject(1), get(1, 1, body=get_content(1)[:50], error="truncated")], []),
    "wrong bytes before a truncation": (
        [put(0, 1), inject(1), get(1, 1, body=bytes(50), error="truncated")], ["wrong_bytes"]),
    "read truncated without a cause": ([put(0, 1), get(1, 1, body=b"", error="truncated")], ["evicted_in_use"]),
    "staged file is not on disk": ([put(0, 1), respond("get", 2, 503, staged_at_s=1)], ["evicted_in_use"]),
    "pinned file is on disk": ([probe_pin(True)], []),
    "pinned file is evicted": ([inject(1), probe_pin(False)], ["evicted_in_use"]),
    "pinned file is on a replaced disk": ([inject(1, has_replica_damage=True), probe_pin(False)], []),
    "answer without a standby": ([put(0, 1), create_window("no_standby", 1, 3), get(2, 1)], ["unreplicated_answer"]),
    "answer waits for a standby": ([put(0, 1), create_window("no_standby", 1, 2.2), get(2, 1)], []),
    "upload with one disk": ([create_window("one_disk", 1, 3), put(2, 1)], ["acknowledged_without_replicas"]),
    "upload with one disk is refused": ([create_window("one_disk", 1, 3), put(2, 1, 507)], []),
    "held read succeeds": (
        [put(0, 1), inject(1), create_window("held_read", 1, 2.2), get(2, 1)], ["read_after_delete"]),
    "held read fails": (
        [put(0, 1), inject(1), create_window("held_read", 1, 2.2), get(2, 1, body=b"", error="truncated")], []),
    "file id is reused": ([put(0, 1), put(1, 1, path=OTHER_PATH)], ["reused_file_id"]),
    "put gets 503": ([put(0, 1, 503)], ["undocumented_refusal", UNRESOLVED]),
    "507 without Retry-After": ([create_operation("put", create_attempt(0, 507, {}))], ["undocumented_refusal"]),
    "error without a problem object": (
        [create_operation("get", create_attempt(0, 404, json=None))], ["undocumented_refusal"]),
    "stage request is lost": ([respond("poll", 0, 404)], ["undocumented_refusal"]),
    "connection reset without a fault": (
        [create_operation("get", create_attempt(0, 0, error="ConnectionResetError"))], ["silent_refusal"]),
    "replay": (replay(put(0, 1), create_attempt(1, 201, get_headers(1))), []),
    "replay creates a file": (replay(put(0, 1), create_attempt(1, 201, get_headers(2))), ["replay_differs"]),
    "replay is refused": (replay(put(0, 1), create_attempt(1, 507)), ["replay_differs"]),
    "archived": ([put(0, 1), probe(create_segment())], []),
    "archived with one copy": ([put(0, 1), probe(create_segment(), 1)], ["archived_without_copies"]),
    "copy has other bytes": ([put(0, 1), probe({**create_segment(2), "file_id": 1})], ["copy_not_on_tape"]),
    "copy is missing after injected damage": ([put(0, 1), inject(1, "library-0"), probe({"error": "CRC"})], []),
    "copy is missing in the other library": (
        [put(0, 1), inject(1, "library-1"), probe({"error": "CRC"})], ["copy_not_on_tape"]),
    "copy is missing after the repair": (
        [put(0, 1), inject(1, "library-0"), {"event": "repaired", "fault_id": 1, "time_s": 2}, probe({"error": "CRC"})],
        ["copy_not_on_tape"]),
    "lost file": ([sample_status(1, lost_file_count=1)], ["lost_file"]),
    "missed reclaim deadline": ([sample_status(40, oldest_delete_age_s=31)], ["reclaim_late"]),
    "reclaim is delayed by faults": (
        [inject(1), {"event": "idle", "time_s": 50}, sample_status(79, oldest_delete_age_s=70)], []),
    "reclaim is late after the faults": (
        [inject(1), {"event": "idle", "time_s": 50}, sample_status(81, oldest_delete_age_s=70)], ["reclaim_late"]),
    "late unlink": ([put(0, 1), {"event": "remaining_replicas", "file_ids": [1]}], ["unlink_late"]),
    "buffer is at its capacity": ([sample_disk(10)], []),
    "buffer exceeds its capacity": ([sample_disk(11)], ["capacity_exceeded"]),
    "full pool has an alarm": (fill_pool("pool pool-0 has no scratch tape for new files"), []),
    "full pool has no alarm": (fill_pool("the node is down"), ["wrong_alarms"]),
    "refusal with one node that has space": (sample_gateways(9, 1, [0, 0, 1e9]), []),
    "refusal with two nodes that have space": (sample_gateways(9, 1, [0, 1e9, 1e9]), ["needless_refusal"]),
    "client is refused with space": (
        [put(9, 1, 507), *sample_gateways(9, 0, [1e9, 1e9])], ["needless_refusal"]),
    "refusal with a full file system": ([*fill_disk(1, 8), *sample_gateways(9, 1, [1e9, 1e9])], []),
    "refusal long after a full file system": (
        [*fill_disk(1, 2), *sample_gateways(9, 1, [1e9, 1e9])], ["needless_refusal"]),
}


@pytest.mark.parametrize("name", HISTORIES)
def test_history(name):
    history, expected_kinds = HISTORIES[name]
    # These histories have no final state.
    assert list_violation_kinds(history) == {"unavailable", *expected_kinds}


FINAL_RECORDS = {
    "put": put(0, 1),
    "listing": {"event": "listing", "start_s": 1, "time_s": 2, "files": {PATH: 1}},
    "read": get(3, 1, is_final=True),
    "state": {
        "event": "final_state", "status": create_status(), "files": {PATH: create_entry()},
        "audit": {"violations": [], "is_complete": True},
        "metrics": {"node": {f"fta_buffer_node_{name}_bytes": 0 for name in ("ingest", "recall", "repack")}}},
    "summary": {"tapes": [{"name": f"tape-{index}", "size": 68, "segments": [create_segment()]} for index in range(2)],
                "replicas": [{"replica_id": 7, **create_segment()}], "fatal_log_lines": [],
                "nodes": [{"name": f"catalog-{index}", "role": "catalog", "pid": 1, "detail": detail}
                          for index, detail in enumerate(["standby", "primary", "standby"])]},
}


@pytest.mark.parametrize("keys, value, expected_kinds", [
    (["state", "time_s"], 9, []),
    (["listing", "files"], {}, ["not_linearizable"]),
    (["read"], respond("get", 3, 503, is_final=True), ["unreadable_file"]),
    (["state", "status"], create_status(archive_jobs=1), ["stuck_job"]),
    (["state", "status"], create_status(pinned_files=1), ["leaked_pin"]),
    (["state", "status"], create_status(dead_bytes=1), ["unreclaimed_space"]),
    (["state", "metrics", "node", "fta_buffer_node_ingest_bytes"], 1, ["leaked_reservation"]),
    (["state", "audit", "violations"], ["missing_replica"], ["audit_failed"]),
    (["state", "audit", "is_complete"], False, ["audit_failed"]),
    (["state", "files", PATH, "tape_copies", 1, "library"], "library-0", ["not_archived"]),
    (["summary", "tapes", 0, "segments"], [], ["copy_not_on_tape"]),
    (["summary", "tapes", 0, "segments", 0, "sha1"], "", ["copy_not_on_tape"]),
    (["summary", "tapes", 0, "segments"], [create_segment(), create_segment(2, 500)], ["orphan_on_tape"]),
    (["summary", "tapes", 0, "error"], "incomplete record", ["orphan_on_tape"]),
    (["summary", "nodes", 0, "detail"], "standby, catching up", ["member_not_recovered"]),
    (["summary", "nodes", 0, "detail"], "primary", ["member_not_recovered"]),
    (["summary", "nodes"], [], ["member_not_recovered"]),
    (["summary", "nodes", 0, "pid"], 0, ["unexpected_exit"]),
    (["summary", "fatal_log_lines"], ["invariant violated"], ["fatal_log_line"]),
    (["summary", "replicas", 0, "replica_id"], 8, ["replica_not_on_disk", "orphan_on_disk"]),
])
def test_final_state(keys, value, expected_kinds):
    target = records = copy.deepcopy(FINAL_RECORDS)
    for key in keys[:-1]:
        target = target[key]
    target[keys[-1]] = value
    summary = records.pop("summary")
    assert list_violation_kinds(list(records.values()), [summary]) == set(expected_kinds)
