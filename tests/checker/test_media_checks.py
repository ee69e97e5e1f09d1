"""The checks of migration and retirement accept a right history, and reject one that is wrong in one respect."""

import pytest

from media_checks import check_media
from test_history_checks import inject, stat

LAYOUT = {"event": "media_layout", "tape_pools": {"a1": "a", "b1": "b", "c1": "c"},
          "class_pools": {"old": ["a", "b"], "new": ["c", "b"]}}
MIGRATION = {"event": "migration_started", "migration_id": 1, "storage_class": "new"}
RETIREMENT = {"event": "retirement_started", "tape": "a1", "time_s": 1}
RETIRED = {"event": "tape_retired", "tape": "a1", "library": "library-0", "start_s": 0, "time_s": 5, "file_ids": []}
REMOVED = {"event": "tape_removed", "tape": "a1", "time_s": 8}


def create_entry(storage_class, *tapes):
    return {"storage_class": storage_class, "locality": "tape",
            "tape_copies": [{"tape": tape, "is_healthy": True} for tape in tapes]}


def finish_migration(*entry):
    return {"event": "migration_finished", "storage_class": "new", "entries": [create_entry(*entry)]}


def observe_migration(state):
    return {"event": "migration_state", "migration_id": 1, "state": state}


def create_final_state(*entries):
    return {"event": "final_state", "files": dict(enumerate(entries))}


def list_tapes(time_s, **states):
    return {"event": "tape_states", "start_s": time_s, "time_s": time_s, "states": states}


HISTORIES = {
    "migrating file": ([stat(0, 1, **create_entry("old", "a1", "b1", "c1"))], []),
    "copy dropped early": ([stat(0, 1, **create_entry("old", "b1", "c1"))], ["archived_without_copies"]),
    "class changed early": ([stat(0, 1, **create_entry("new", "a1", "b1"))], ["archived_without_copies"]),
    "migrated file": ([finish_migration("new", "c1", "b1")], []),
    "skipped file": ([finish_migration("old", "a1", "b1")], ["not_migrated"]),
    "old copy remains": ([finish_migration("new", "a1", "b1", "c1")], ["not_migrated"]),
    "last migration finishes": ([MIGRATION, observe_migration("finished"), create_final_state()], []),
    "last migration is stuck": ([MIGRATION, observe_migration("copying"), create_final_state()], ["not_migrated"]),
    "last migration skips a file": (
        [MIGRATION, observe_migration("finished"), create_final_state(create_entry("old"))], ["not_migrated"]),
    "retirement": ([list_tapes(0, a1="full"), RETIREMENT, list_tapes(2, a1="retiring"), RETIRED,
                    list_tapes(6, a1="retired"), REMOVED, list_tapes(9), create_final_state()], []),
    "retirement is lost": ([RETIREMENT, list_tapes(2, a1="full")], ["not_retired"]),
    "retirement is stuck": ([RETIREMENT, list_tapes(2, a1="retiring"), create_final_state()], ["not_retired"]),
    "retired tape becomes scratch": ([RETIREMENT, RETIRED, list_tapes(6, a1="scratch")], ["not_retired"]),
    "removed tape returns": ([RETIREMENT, RETIRED, REMOVED, list_tapes(9, a1="retired")], ["not_retired"]),
    "copy on a retiring tape": ([RETIRED, stat(4, 1, **create_entry("old", "a1", "b1"))], []),
    "copy on a retired tape": ([RETIRED, stat(6, 1, **create_entry("old", "a1", "b1"))], ["copy_on_retired_tape"]),
    "retired tape is not erased": ([{**RETIRED, "file_ids": [1]}, inject(2, "library-1")], ["copy_on_retired_tape"]),
    "old disk restores a retired tape": ([{**RETIRED, "file_ids": [1]}, inject(2, "library-0")], []),
}


@pytest.mark.parametrize("name", HISTORIES)
def test_media_history(name):
    history, expected_kinds = HISTORIES[name]
    assert {violation.kind for violation in check_media([LAYOUT, *history])} == set(expected_kinds)
