"""Each progress check accepts a window in which the cluster works, and rejects one with a single stall."""

import pytest

from history_checks import check_history
from progress_checks import (FAILOVER_S, MAX_PROGRESS_GAP_S, WINDOW_DURATION_S, check_progress,
                             count_progress_windows)
from seeded_run import RECLAIM_DEADLINE_S
from test_history_checks import put

ACTIVITIES = ["upload through buffer-1", "archival in library-1", "recall", "unlink", "tape listing"]
SECONDS = range(1, WINDOW_DURATION_S)


def create_history(reclaim_interval_s=RECLAIM_DEADLINE_S):
    """library-0 is faulty, and never reclaims its tape."""
    return [{"event": "progress_window", "kind": "long_kill_machine", "targets": ["buffer-0", "tape-0", "tape-1"],
             "start_s": 0, "time_s": WINDOW_DURATION_S, "activities": ACTIVITIES, "healthy_libraries": ["library-1"],
             "reclaim_deadline_s": RECLAIM_DEADLINE_S},
            *({"event": "progress", "activity": activity, "time_s": time_s}
              for activity in ACTIVITIES for time_s in SECONDS),
            *({"event": "unreclaimed_tapes", "time_s": time_s, "tapes": [
                {"name": "faulty", "library": "library-0", "oldest_delete_at_s": 0},
                {"name": "healthy", "library": "library-1", "oldest_delete_at_s": time_s // reclaim_interval_s}]}
              for time_s in SECONDS)]


def list_kinds(history):
    return [violation.kind for violation in check_progress(history)]


def test_working_cluster_passes():
    assert list_kinds(create_history()) == []
    assert count_progress_windows(create_history()) == {"long_kill_machine": 1}


@pytest.mark.parametrize("activity", ACTIVITIES)
@pytest.mark.parametrize("start_s", [0, 10, WINDOW_DURATION_S - MAX_PROGRESS_GAP_S - 1])
@pytest.mark.parametrize("gap_s, expected_kinds", [(MAX_PROGRESS_GAP_S, []), (MAX_PROGRESS_GAP_S + 1, ["no_progress"])])
def test_gap_in_one_activity(activity, start_s, gap_s, expected_kinds):
    assert list_kinds([record for record in create_history() if record.get("activity") != activity or
                       not start_s < record["time_s"] < start_s + gap_s]) == expected_kinds


def test_progress_after_the_window_does_not_count():
    history = [{**record, "time_s": record["time_s"] + WINDOW_DURATION_S * (record.get("activity") == "recall")}
               for record in create_history()]
    assert "no_progress" in {violation.kind for violation in check_history(history, [])}


def test_healthy_library_must_reclaim():
    assert list_kinds(create_history(reclaim_interval_s=WINDOW_DURATION_S)) == ["reclaim_late"]


def test_deletes_must_reach_a_healthy_library():
    assert list_kinds([{**record, "tapes": record.get("tapes", [])[:1]} for record in create_history()]) == [
        "no_progress"]


@pytest.mark.parametrize("times_s, status, problem_type, expected_kinds", [
    (range(FAILOVER_S), 504, "timeout", []), ([30, 31], 504, "timeout", []), (SECONDS, 507, "buffer-full", []),
    (SECONDS[::3], 504, "timeout", ["refused_after_failover"]),
    (SECONDS[::3], 507, "too-few-nodes", ["refused_after_failover"])])
def test_refusals(times_s, status, problem_type, expected_kinds):
    puts = [put(time_s, time_s, status) for time_s in times_s]
    for operation in puts:
        operation["attempts"][0]["json"]["type"] = f"urn:{problem_type}"
    assert list_kinds(create_history() + puts) == expected_kinds
