"""Damage under a running primary excuses no wrong answer and no destroyed copy."""

import pytest

from damage_checks import check_damage_history
from test_history_checks import FINAL_RECORDS, create_attempt, create_segment, get, get_headers, put, replay, respond


def scan_storage(tape_count, replica_count, **values):
    return {"event": "kept_files", "file_ids": [1],
            "tapes": [{"name": f"tape-{index}", "segments": [create_segment()]} for index in range(tape_count)],
            "replicas": [{"name": f"/buffer-{index}/replicas/00/1-7", **create_segment(), **values}
                         for index in range(replica_count)]}


HISTORIES = {
    "missing name": ([put(0, 1), respond("get", 11, 404)], ["not_linearizable"]),
    "stale name": ([put(0, 1), respond("delete", 1, 204), get(11, 1)], ["not_linearizable"]),
    "another file": ([put(0, 1), put(0, 2, path="/root/other-group/a/f0"), get(11, 2)], ["not_linearizable"]),
    "retryable error": ([put(0, 1), respond("get", 11, 503)], []),
    "internal error": ([respond("get", 11, 500)], ["undocumented_refusal"]),
    "lost outcome of a put": (replay(put(0, 1), create_attempt(21, 201, get_headers(2))), ["replay_differs"]),
    "lost outcome of a delete": (replay(respond("delete", 0, 404), create_attempt(11, 204)), ["replay_differs"]),
    "two copies": ([put(0, 1), scan_storage(1, 1)], []),
    "one copy": ([put(0, 1), scan_storage(1, 0)], ["destroyed_copy"]),
    "copies with other bytes": ([put(0, 1), scan_storage(0, 2, sha1="")], ["destroyed_copy"]),
}


@pytest.mark.parametrize("name", HISTORIES)
def test_damage_history(name):
    history, expected_kinds = HISTORIES[name]
    kinds = {violation.kind for violation in check_damage_history(history, [FINAL_RECORDS["summary"]])}
    assert kinds == {*expected_kinds, "unavailable"}  # These histories have no final state.
