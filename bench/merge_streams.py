#!/usr/bin/python3
"""Merges the reports of `fta-bench stream` from several machines, and prints JSON. Exit status 1 if one has an error.

Timelines are aligned by start_unix_s, to the nearest second, so the machines' clocks must agree.
"""

import argparse
import collections
import json
import math
import pathlib
import sys
from typing import Any

Report = dict[str, Any]


def compute_percentile(sorted_values: list[float], percent: int) -> float:
    return sorted_values[math.ceil(len(sorted_values) * percent / 100) - 1] if sorted_values else 0


def merge_operation(reports: list[Report], kind: str, window_s: range) -> Report:
    start_unix_s = min(report["start_unix_s"] for report in reports)
    timeline: collections.Counter[int] = collections.Counter()
    latencies_s = []
    byte_count = 0
    for report in reports:
        if operation := report["operations"].get(kind):
            timeline.update(dict(enumerate(operation["bytes_by_second"], round(report["start_unix_s"] - start_unix_s))))
            latencies_s += operation["latencies_s"]
            byte_count += operation["bytes"]
    latencies_s.sort()
    return {"count": len(latencies_s), "bytes": byte_count,
            "window_bytes_per_s": sum(timeline[second] for second in window_s) / len(window_s),
            "latency_p50_s": compute_percentile(latencies_s, 50), "latency_p99_s": compute_percentile(latencies_s, 99),
            "latency_max_s": compute_percentile(latencies_s, 100),
            "bytes_by_second": [timeline[second] for second in range(max(timeline, default=-1) + 1)]}


def merge_reports(reports: list[Report], window_s: range) -> Report:
    kinds = sorted({kind for report in reports for kind in report["operations"]})
    retry_counts: collections.Counter[str] = collections.Counter()
    for report in reports:
        retry_counts.update(report["retry_counts"])
    return {"report_count": len(reports), "elapsed_s": max(report["elapsed_s"] for report in reports),
            "operations": {kind: merge_operation(reports, kind, window_s) for kind in kinds},
            "retry_counts": retry_counts, "error_count": sum(report["error_count"] for report in reports),
            "errors": [error for report in reports for error in report["errors"]][:20]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=pathlib.Path, nargs="+")
    parser.add_argument("--window-s", type=int, nargs=2, required=True, metavar=("START", "END"),
                        help="the interval of window_bytes_per_s, from the earliest start")
    options = parser.parse_args()
    if not (window_s := range(*options.window_s)):
        parser.error("--window-s: END must be greater than START")
    merged = merge_reports([json.loads(path.read_text()) for path in options.reports], window_s)
    print(json.dumps(merged))
    return 1 if merged["error_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
