"""Checks election.pml with spin, exhaustively within bounds, as designed and with each rule removed."""

import pytest

from spin_search import assert_no_violation, assert_violation, get_model_path, list_break_macros

MODEL_PATH = get_model_path("election.pml")

# The model's defaults are three members, one election, one write, and any number of restarts and of old disks in turn.
BOUNDS = {
    "defaults": "",
    "two_members": "MEMBER_COUNT=2 MAX_TERM=3",
    "two_elections": "MAX_TERM=3 MAX_RESTARTS=1 CANDIDATES=6 RESTARTING_MEMBERS=2",
    "five_members": "MEMBER_COUNT=5 MAX_WRITES=0 MAX_RESTARTS=1 CANDIDATES=6 RESTARTING_MEMBERS=8",
    "one_change": "MEMBER_COUNT=4 FIRST_MEMBERS=7 MAX_CHANGES=1 MAX_WRITES=0 MAX_RESTARTS=1 CANDIDATES=6"
                  " RESTARTING_MEMBERS=2",
    "two_changes": "MEMBER_COUNT=4 FIRST_MEMBERS=7 MAX_CHANGES=2 MAX_WRITES=0 MAX_RESTARTS=0",
    "rival_changes": "MEMBER_COUNT=4 MAX_TERM=3 MAX_CHANGES=2 MAX_WRITES=0 MAX_RESTARTS=0 CANDIDATES=3"
                     " CHANGED_MEMBERS=3",
}

# The rules whose removal needs other bounds than the defaults to cause a violation.
BOUNDS_BY_MACRO = {
    "BREAK_TIMELINE_BELOW_TERM": "two_elections",
    "BREAK_REWIND_SOURCE": "two_elections",
    "BREAK_CONFIRM": "five_members",
    "BREAK_THREE_MEMBERS": "one_change",
    "BREAK_SAME_LIST": "two_changes",
    "BREAK_COMMIT_BEFORE_CHANGE": "two_changes",
    "BREAK_SYNC_BEFORE_CHANGE": "two_changes",
    "BREAK_STAMP_LIST": "rival_changes",
}


@pytest.mark.parametrize("bounds", BOUNDS)
def test_election_is_safe(tmp_path, bounds):
    assert_no_violation(MODEL_PATH, tmp_path, BOUNDS[bounds].split())


@pytest.mark.parametrize("macro", list_break_macros(MODEL_PATH))
def test_removed_rule_is_unsafe(tmp_path, macro):
    assert_violation(MODEL_PATH, tmp_path, [macro, *BOUNDS[BOUNDS_BY_MACRO.get(macro, "defaults")].split()])
