"""The checks of damage_run.py; see docs/promise-checks.md."""

import collections
import pathlib
from typing import Iterator

from history import Record, Violation, generate_content, hash_bytes, select_events
from history_checks import check_history
from versions import Versions

MIN_COPY_COUNT = 2


def check_kept_files(history: list[Record], versions: Versions) -> Iterator[Violation]:
    """Every file that no client has deleted or replaced still has two copies, whatever the catalog says."""
    for record in select_events(history, "kept_files"):
        locations = collections.defaultdict(set)
        for tape in record["tapes"]:
            for segment in tape["segments"]:
                locations[segment["file_id"], segment["sha1"]].add(tape["name"])
        for replica in record["replicas"]:
            locations[replica["file_id"], replica.get("sha1")].add(pathlib.Path(replica["name"]).parents[2].name)
        for file_id in record["file_ids"]:
            put = versions.acknowledged[file_id]
            found = locations[file_id, hash_bytes(generate_content(put))]
            if put["size"] and len(found) < MIN_COPY_COUNT:
                yield Violation("destroyed_copy", f"{put['path']} (file {file_id}) is left on {sorted(found)}")


def check_damage_history(history: list[Record], summaries: list[Record]) -> list[Violation]:
    return [*check_kept_files(history, Versions(history)), *check_history(history, summaries)]
