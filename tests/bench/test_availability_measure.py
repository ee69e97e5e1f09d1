"""The seconds in which bench/availability.py expects an answer."""

import importlib
import pathlib

import pytest


@pytest.fixture
def availability(monkeypatch):
    monkeypatch.syspath_prepend(pathlib.Path(__file__).resolve().parents[2] / "bench")
    return importlib.import_module("availability")


def make_records(*seconds):
    """Each argument lists the members that run in one second. An upper-case name has restarted."""
    records = [{"time_s": second, "probed_second": second} for second in range(len(seconds))]
    for second, names in enumerate([seconds[0], *seconds], start=-1):
        records += [{"time_s": second + tenth / 10, "sender": sender.lower(), "recipient": recipient.lower(),
                     "incarnation": sender, "state": "usable"}
                    for sender in names for recipient in names for tenth in range(1, 10)]
    return records


@pytest.mark.parametrize("seconds, majority_seconds, quorum_seconds", [
    (["abc", "ab", "a", "ac"], {0, 1, 3}, {0, 1, 3}),
    (["abc", "aB", "aBc", "aB"], {0, 1, 2, 3}, {0, 2, 3}),
    (["abc", "aB", "Bc", "aB"], {0, 1, 2, 3}, {0, 2, 3}),
    (["abcde", "abcD", "abD"], {0, 1, 2}, {0, 1, 2}),
    (["abcde", "ABC", "ABCD", "ABC"], {0, 1, 2, 3}, {0, 2, 3})])
def test_restarted_member_counts_toward_a_quorum_once_it_has_heard_enough_others(
        availability, seconds, majority_seconds, quorum_seconds):
    assert availability.list_majority_seconds(make_records(*seconds)) == majority_seconds
    assert availability.list_quorum_seconds(make_records(*seconds)) == quorum_seconds
