#!/usr/bin/python3
"""Print an SVG plot of p99 wait against load, from reports of `fta-bench replay`.

Each argument is SERIES:LOAD:REPORT_FILE. The worst of the reports with one series and load is plotted.
"""

import argparse
import html
import json
import math
from collections import defaultdict
from pathlib import Path

PANELS = (("Archive", "archive_wait_p99_s", 30), ("Interactive", "interactive_wait_p99_s", 45),
          ("Campaign", "campaign_wait_p99_s", 150))
COLORS = ("#0072b2", "#999999", "#e69f00", "#cc79a7", "#009e73")
PANEL_WIDTH, PLOT_WIDTH, PLOT_HEIGHT, LEFT_MARGIN, TOP_MARGIN = 300, 240, 200, 45, 55

Reports = dict[str, dict[float, list[dict[str, float]]]]  # By series and load.


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{html.escape(text)}</text>'


def draw_panel(reports: Reports, title: str, field: str, gate_s: int) -> list[str]:
    series_points = [sorted((load, max(report[field] for report in runs)) for load, runs in series.items())
                     for series in reports.values()]
    loads, waits_s = zip(*(point for points in series_points for point in points))
    min_load, step_s = math.floor(min(loads)), gate_s // 3
    load_range = max(max(loads) - min_load, 1)
    max_wait_s = step_s * (1 + int(max(gate_s, *waits_s) // step_s))

    def get_x(load: float) -> float:
        return round(float(PLOT_WIDTH * (load - min_load) / load_range), 1)

    def get_y(wait_s: float) -> float:
        return round(float(PLOT_HEIGHT * (1 - wait_s / max_wait_s)), 1)

    elements = [format_text(PLOT_WIDTH / 2, -10, f"{title} wait, p99 (s); the gate is dashed"),
                format_text(PLOT_WIDTH / 2, PLOT_HEIGHT + 34, "Load")]
    for wait_s in range(0, max_wait_s + 1, step_s):
        style = 'stroke="black" stroke-dasharray="5"' if wait_s == gate_s else 'stroke="#ddd"'
        elements += [f'<path d="M0 {get_y(wait_s)}h{PLOT_WIDTH}" {style}/>',
                     format_text(-8, get_y(wait_s) + 4, str(wait_s), "end")]
    for index in range(int(2 * load_range) + 1):
        elements.append(format_text(get_x(min_load + index / 2), PLOT_HEIGHT + 16, f"{min_load + index / 2:g}"))
    for points, color in zip(series_points, COLORS):
        coordinates = " ".join(f"{get_x(load)},{get_y(wait_s)}" for load, wait_s in points)
        elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')
        elements += [f'<circle cx="{get_x(load)}" cy="{get_y(wait_s)}" r="3" fill="{color}"/>'
                     for load, wait_s in points]
    return elements


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("points", nargs="+", metavar="SERIES:LOAD:REPORT_FILE")
    reports: Reports = defaultdict(lambda: defaultdict(list))
    for point in parser.parse_args().points:
        try:
            name, load, path = point.split(":", 2)
            reports[name][float(load)].append(json.loads(Path(path).read_text()))
        except (ValueError, OSError) as error:
            parser.error(f"cannot use {point} as SERIES:LOAD:REPORT_FILE: {error}")
    if len(reports) > len(COLORS):
        parser.error(f"at most {len(COLORS)} series can be plotted, not {len(reports)}")
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{len(PANELS) * PANEL_WIDTH}" height="300" '
          'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>')
    for index, (name, color) in enumerate(zip(reports, COLORS)):
        print(format_text(LEFT_MARGIN + 110 * index, 20, f"\N{BLACK CIRCLE} {name}", "start", color))
    for index, panel in enumerate(PANELS):
        print(f'<g transform="translate({LEFT_MARGIN + index * PANEL_WIDTH} {TOP_MARGIN})">',
              *draw_panel(reports, *panel), "</g>", sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
