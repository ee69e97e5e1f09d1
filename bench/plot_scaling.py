#!/usr/bin/python3
"""Plots rates per machine against the number of machines. Needs python3-matplotlib.

The first column of the CSV file is the number of machines, and each other column is a rate in MB/s. A row is one run.
"""

import argparse
import csv
import pathlib

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", type=pathlib.Path)
    parser.add_argument("image", type=pathlib.Path)
    options = parser.parse_args()
    header, *rows = csv.reader(options.measurements.read_text().splitlines())
    machine_counts = [int(row[0]) for row in rows]
    figure, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for index, label in enumerate(header[1:], 1):
        axes.plot(machine_counts, [float(row[index]) for row in rows], "o", label=label)
    axes.set(xscale="log", xlabel="Machines (one point per run)", ylabel="MB/s per machine", ylim=(0, None))
    axes.set_xticks(sorted(set(machine_counts)), sorted(set(machine_counts)))
    axes.minorticks_off()
    axes.grid(axis="y", alpha=0.3)
    axes.legend(loc="center", bbox_to_anchor=(0.5, 0.38))
    figure.savefig(options.image, dpi=100)


if __name__ == "__main__":
    main()
