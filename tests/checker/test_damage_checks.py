"""The allowance for damage under a running primary accepts what it documents, and nothing else."""

import pytest

from damage_checks import check_damage_history
from test_history_checks import (FINAL_RECORDS, MOVE_DIRECTORY, OTHER_PATH, PATH, create_attempt, create_segment, get,
                                 get_content, get_headers, put, replay, respond, sample_status, stat)

EXPOSURE = {"event": "exposure", "start_s": 10, "time_s": 20}
REPORT = {"event": "damage_reported"}
FOREIGN_PATH = "/root/other-group/a/f0"


def scan_storage(tape_count, replica_count, **values):
    return {"event": "kept_files", "file_ids": [1],
            "tapes": [{"name": f"tape-{index}", "segments": [create_segment()]} for index in range(tape_count)],
            "replicas": [{"name": f"/buffer-{index}/replicas/00/1-7", **create_segment(), **values}
                         for index in range(replica_count)]}


def read_repeated_upload(path=PATH, content_seed=2):
    """A repeat stores the upload of file 1 again as file 2, which is then read with the content of seed 2."""
    original = put(0, content_seed)
    original["result"]["headers"]["etag"] = '"1"'
    return [*replay(original, create_attempt(11, 201, get_headers(2))), get(12, 2, path), EXPOSURE]


def read_after_repeated_move(status):
    return [*replay(respond("move", 0, 404, **MOVE_DIRECTORY), create_attempt(11, status)), put(1, 1),
            get(12, 1, OTHER_PATH), EXPOSURE]


HISTORIES = {
    "missing name": ([put(0, 1), respond("get", 11, 404), EXPOSURE], []),
    "missing name without an exposure": ([put(0, 1), respond("get", 11, 404)], ["not_linearizable"]),
    "missing name before the exposure": ([put(0, 1), respond("get", 9, 404), EXPOSURE], ["not_linearizable"]),
    "missing name after the pass": ([put(0, 1), respond("get", 21, 404), EXPOSURE], ["not_linearizable"]),
    "missing name that the audit reports": ([put(0, 1), respond("get", 21, 404), EXPOSURE, REPORT], []),
    "missing name in a group that changed": ([put(11, 1), respond("get", 21, 404), EXPOSURE], []),
    "missing name while another group changed": (
        [put(0, 1), put(11, 2, path=FOREIGN_PATH), respond("get", 21, 404), EXPOSURE], ["not_linearizable"]),
    "stale name": ([put(0, 1), respond("delete", 1, 204), get(11, 1), EXPOSURE], []),
    "stale name after a move": (
        [put(0, 1), respond("move", 1, 201, **MOVE_DIRECTORY), respond("delete", 2, 204, OTHER_PATH),
         get(11, 1, OTHER_PATH), EXPOSURE], []),
    "name that the file gets later": (
        [put(0, 1), get(11, 1, OTHER_PATH), respond("move", 12, 201, **MOVE_DIRECTORY), EXPOSURE], ["wrong_file"]),
    "another file": ([put(0, 1), put(0, 2, path=FOREIGN_PATH), get(11, 2), EXPOSURE, REPORT], ["wrong_file"]),
    "another file's entry": ([put(0, 1), put(0, 2, path=OTHER_PATH), stat(11, 2), EXPOSURE], ["wrong_file"]),
    "other bytes": ([put(0, 1), get(11, 1, body=get_content(2)), EXPOSURE, REPORT], ["wrong_bytes"]),
    "internal error": ([respond("get", 11, 500), EXPOSURE], []),
    "internal error after the pass": ([respond("get", 21, 500), EXPOSURE], ["undocumented_refusal"]),
    "put gets 500": ([put(11, 1, 500), EXPOSURE], ["undocumented_refusal"]),
    "lost outcome": ([*replay(put(0, 1), create_attempt(21, 201, get_headers(2))), EXPOSURE], []),
    "file of a repeat": (read_repeated_upload(), []),
    "file of a repeat under another name": (read_repeated_upload(FOREIGN_PATH), ["wrong_file"]),
    "file of a repeat with other bytes": (read_repeated_upload(content_seed=3), ["wrong_bytes"]),
    "name from a repeated move": (read_after_repeated_move(201), ["repeated_change", "wrong_file"]),
    "repeated delete gets an error": ([*replay(respond("delete", 0, 404), create_attempt(11, 503)), EXPOSURE], []),
    "repeated delete has another outcome": (
        [*replay(respond("delete", 0, 404), create_attempt(11, 204)), EXPOSURE], ["repeated_change"]),
    "repeated delete removes a newer file": (
        [put(0, 1), *replay(respond("delete", 1, 204), create_attempt(11, 204)), put(2, 2), respond("get", 21, 404),
         EXPOSURE], ["not_linearizable"]),
    "name from a repeated move that failed": (read_after_repeated_move(404), ["wrong_file"]),
    "name from a repeated move before the exposure": (
        [put(-1, 2), *replay(respond("move", 0, 201, **MOVE_DIRECTORY), create_attempt(2, 201)), put(1, 1),
         get(12, 1, OTHER_PATH), EXPOSURE], ["wrong_file"]),
    "lost outcome after the pass": (
        [*replay(put(21, 1), create_attempt(22, 201, get_headers(2))), EXPOSURE], ["replay_differs"]),
    "file is shown as lost": ([sample_status(11, lost_file_count=1), EXPOSURE], []),
    "file is shown as lost after the pass": ([sample_status(21, lost_file_count=1), EXPOSURE], ["lost_file"]),
    "two copies": ([put(0, 1), scan_storage(1, 1), EXPOSURE], []),
    "one copy": ([put(0, 1), scan_storage(1, 0), EXPOSURE, REPORT], ["destroyed_copy"]),
    "copies with other bytes": ([put(0, 1), scan_storage(0, 2, sha1=""), EXPOSURE], ["destroyed_copy"]),
}


@pytest.mark.parametrize("name", HISTORIES)
def test_damage_history(name):
    history, expected_kinds = HISTORIES[name]
    kinds = {violation.kind for violation in check_damage_history(history, [FINAL_RECORDS["summary"]])}
    # These histories have no final state, which only a report excuses.
    assert kinds == {*expected_kinds, *["unavailable"] * (REPORT not in history)}
