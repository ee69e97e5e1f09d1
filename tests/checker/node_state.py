"""The state of the processes at the end of a run. `fta status` omits the catalog members, and two of them suffice to
serve, so a member that never rejoins is visible only on its own machine."""

import json
import pathlib
import re
import time
from typing import Iterable, Iterator

from cluster import BIN_DIRECTORY, has_member_verification, run_command
from history import Record, Violation, select_events

MIN_MEMBER_COUNT = 3
# `invariant violated for index "NAME"` is amcheck's report of a damaged index, which a member logs and repairs.
FATAL_LOG_LINE = re.compile(
    r'^.*((ERROR|WARNING): \w+Sanitizer|: runtime error: |invariant violated(?! for index ")).*', re.MULTILINE)
DAMAGE_VERDICT = re.compile(r"^.*its copy of the catalog is damaged: .*", re.MULTILINE)


def describe_nodes(launcher_directories: Iterable[pathlib.Path]) -> list[Record]:
    return [node for directory in launcher_directories for node in json.loads(
        run_command(BIN_DIRECTORY / "fta", "cluster", "status", "--json", "--dir", directory))["nodes"]]


def is_recovered(node: Record) -> bool:
    return bool(node["pid"]) and not node["is_paused"] and (
        node["role"] != "catalog" or node["detail"] in ("primary", "standby"))


def is_catalog_redundant(details: list[str]) -> bool:
    """Returns whether the members' `details` show one primary, and otherwise only standbys that have caught up."""
    return len(details) >= MIN_MEMBER_COUNT and sorted(details) == ["primary"] + ["standby"] * (len(details) - 1)


def is_verified_since(member: Record, start_s: float) -> bool:
    """Returns whether `member`, as just described, has caught up and had a clean pass that began after `start_s`."""
    return is_recovered(member) and (not has_member_verification() or (
        member["verified_age_s"] is not None and member["verified_age_s"] < time.monotonic() - start_s))


def list_fatal_log_lines(launcher_directories: Iterable[pathlib.Path]) -> list[str]:
    return [f"{path.name}: {match[0]}" for directory in launcher_directories for path in directory.glob("logs/*.log")
            if (match := FATAL_LOG_LINE.search(path.read_text(errors="replace")))]


def list_damage_verdicts(log_path: pathlib.Path) -> list[str]:
    return DAMAGE_VERDICT.findall(log_path.read_text(errors="replace"))


def check_verdicts(history: list[Record], launcher_directories: Iterable[pathlib.Path]) -> Iterator[Violation]:
    """Requires that no member is judged damaged before a fault damages it. That fault has `earlier_verdict_count`."""
    for path in (path for directory in launcher_directories for path in directory.glob("logs/catalog-*.log")):
        counts = [fault["earlier_verdict_count"] for fault in select_events(history, "fault")
                  if "earlier_verdict_count" in fault and path.stem in fault["targets"]]
        for line in list_damage_verdicts(path)[:min(counts, default=None)]:
            yield Violation("false_damage_verdict", f"{path.stem}: {line}")


def check_nodes(summaries: list[Record]) -> Iterator[Violation]:
    """Requires that every node runs, and that the catalog is redundant."""
    nodes = [node for summary in summaries for node in summary["nodes"]]
    members = {node["name"]: node["detail"] for node in nodes if node["role"] == "catalog"}
    if not is_catalog_redundant(list(members.values())):
        yield Violation("member_not_recovered", f"expected one primary and its standbys, found {members}")
    for node in nodes:
        if not node["pid"]:
            yield Violation("unexpected_exit", f"{node['name']} is not running at the end")
    for summary in summaries:
        yield from (Violation("fatal_log_line", line) for line in summary["fatal_log_lines"])
