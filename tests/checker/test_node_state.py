"""A node's own invariant failure is fatal, and amcheck's report of injected damage is not."""

import re

import pytest

from cluster import BIN_DIRECTORY
from node_state import check_verdicts, list_fatal_log_lines

INVARIANT_FAILURE = "invariant violated at ledger.cc:12: size > 0"
AMCHECK_REPORT = 'this copy is damaged: item order invariant violated for index "files_pkey"'


def scan_log(directory, lines):
    (directory / "logs").mkdir(exist_ok=True)
    (directory / "logs/node.log").write_text("\n".join(["started", *lines, ""]))
    return list_fatal_log_lines([directory])


@pytest.mark.parametrize("line", [
    INVARIANT_FAILURE, "invariant violated", "invariant violated for index 3", f"{AMCHECK_REPORT}; {INVARIANT_FAILURE}",
    "==7==ERROR: AddressSanitizer: heap-use-after-free", "WARNING: ThreadSanitizer: data race",
    "ledger.cc:12:3: runtime error: signed integer overflow"])
def test_fatal_line_is_reported_after_amcheck_report(tmp_path, line):
    assert scan_log(tmp_path, [AMCHECK_REPORT, line]) == [f"node.log: {line}"]


@pytest.mark.parametrize("invariant", ["item order", "cross page item order", "high key", "down-link lower bound"])
def test_amcheck_report_is_not_fatal(tmp_path, invariant):
    assert scan_log(tmp_path, [f'ERROR:  {invariant} invariant violated for index "files_pkey"']) == []


@pytest.mark.parametrize("program", ["fta", "ftad"])
def test_invariant_messages_of_program_are_fatal(tmp_path, program):
    """Fails if the program's message changes so that the pattern no longer matches it."""
    messages = re.findall(rb"invariant violated[ -~]*", (BIN_DIRECTORY / program).read_bytes())
    assert messages
    for message in messages:
        assert scan_log(tmp_path, [message.decode()])


@pytest.mark.parametrize("fault, is_false", [
    ({"targets": ["catalog-1"], "earlier_verdict_count": 0}, False), ({"targets": ["catalog-1"]}, True),
    ({"targets": ["catalog-1"], "earlier_verdict_count": 1}, True),
    ({"targets": ["catalog-2"], "earlier_verdict_count": 0}, True)])
def test_verdict_of_damage_needs_earlier_damage_to_that_member(tmp_path, fault, is_false):
    verdict = "its copy of the catalog is damaged: "
    assert verdict.encode() in (BIN_DIRECTORY / "fta").read_bytes()
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/catalog-1.log").write_text(f"[error] {verdict}pg_xact\n")
    violations = check_verdicts([{"event": "fault", **fault}], [tmp_path])
    assert [violation.kind for violation in violations] == ["false_damage_verdict"] * is_false
