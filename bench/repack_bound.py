#!/usr/bin/env python3
"""Prints the dead bytes of a trace, and the fewest bytes that a repack must write to reclaim them.

A write discards all that follows it on the tape, so every surviving file after a deleted one must move. The bound
counts that for the preloaded tapes, once, and assumes that new files are placed so well that none of them moves.
"""

import argparse
import json
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    header, *lines = map(json.loads, parser.parse_args().trace.read_text().splitlines())
    live_sizes: dict[str, int] = {}
    deleted_paths: set[str] = set()
    dead_bytes = 0
    for line in lines:
        if line["op"] in ("preload", "put"):
            live_sizes[line["path"]] = line["size"]
        elif line["op"] in ("delete", "delete_prefix"):
            paths = line["paths"] if "paths" in line else [path for path in live_sizes if path.startswith(line["path"])]
            dead_bytes += sum(live_sizes.pop(path, 0) for path in paths)
            deleted_paths.update(paths)

    dirty_tapes: set[int] = set()
    moved_bytes = 0
    for preload in (line for line in lines if line["op"] == "preload"):
        if preload["path"] in deleted_paths:
            dirty_tapes.add(preload["tape"])
        elif preload["tape"] in dirty_tapes:
            moved_bytes += preload["size"]
    copy_count = header["cluster"].get("tape_copies", 2)
    print(json.dumps({"dead_bytes": copy_count * dead_bytes, "min_repack_written_bytes": copy_count * moved_bytes}))


if __name__ == "__main__":
    main()
