"""Checks life_cycle.pml exhaustively with spin, as designed and with each rule removed."""

import pytest

from spin_search import assert_no_violation, assert_violation, get_model_path, list_break_macros

MODEL_PATH = get_model_path("life_cycle.pml")


def test_design_keeps_the_promises(tmp_path):
    assert_no_violation(MODEL_PATH, tmp_path)


@pytest.mark.parametrize("macro", list_break_macros(MODEL_PATH))
def test_removed_rule_breaks_a_promise(tmp_path, macro):
    assert_violation(MODEL_PATH, tmp_path, [macro])
