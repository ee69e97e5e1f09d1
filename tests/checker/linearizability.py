"""Checks that the operations of each group of paths are linearizable against a model of a directory tree.

The search keeps every (tree, operations applied) pair that explains the history so far, and applies an operation only
when a response forces it. An operation with an unknown outcome can take effect at any time after its start, or never.
"""

import collections
import dataclasses
import functools
import math
from typing import Any, Callable, Iterator

from history import Record, Violation, select_events
from recording_client import has_status
from versions import Versions, get_file_id
from workload import is_refused

DIRECTORY = 0  # In a tree; a file has the id of its put operation.
MAX_CONFIGURATION_COUNT = 500_000
Tree = dict[str, int]
Configuration = tuple[frozenset[tuple[str, int]], frozenset[int]]


@dataclasses.dataclass
class Step:
    operation: Record
    end_s: float
    is_read_only: bool
    apply: Callable[[Tree], bool]  # Changes the tree, and returns whether the observed outcome matches.


def get_group(path: str) -> str:
    return "/".join(path.split("/")[:3])


def create_parents(tree: Tree, path: str) -> None:
    while (path := path.rpartition("/")[0]).count("/") > 2:
        tree[path] = DIRECTORY


def list_subtree(tree: Tree, path: str) -> list[str]:
    return [name for name in tree if name == path or name.startswith(path + "/")]


def apply_put(tree: Tree, operation: Record) -> Any:
    if operation["path"] in tree and operation["is_exclusive"]:
        return 412
    create_parents(tree, operation["path"])
    tree[operation["path"]] = operation["id"]
    return 201


def apply_move(tree: Tree, operation: Record) -> Any:
    source, destination = operation["path"], operation["destination"]
    if source not in tree:
        return 404
    if tree.get(destination) == DIRECTORY:
        return 409
    if destination in tree and operation["is_exclusive"]:
        return 412
    create_parents(tree, destination)
    for name in list_subtree(tree, source):
        tree[destination + name.removeprefix(source)] = tree.pop(name)
    return 201


def apply_delete(tree: Tree, operation: Record) -> Any:
    names = list_subtree(tree, operation["path"])
    if len(names) > 1 and not operation["is_recursive"]:
        return 409
    for name in names:
        del tree[name]
    return 204 if names else 404


def apply_bulk_delete(tree: Tree, operation: Record) -> Any:
    missing_paths = sorted(path for path in operation["paths"] if tree.pop(path, None) is None)
    return len(operation["paths"]) - len(missing_paths), missing_paths


MUTATIONS = {"put": apply_put, "move": apply_move, "delete": apply_delete, "bulk_delete": apply_bulk_delete}


def create_mutation_step(operation: Record) -> Step:
    apply, result = MUTATIONS[operation["kind"]], operation["result"]
    if not result:
        return Step(operation, math.inf, False, lambda tree: bool(apply(tree, operation)))
    outcome = result["status"]
    if outcome == 200:
        outcome = result["json"]["deleted_count"], sorted(result["json"]["not_found"])
    return Step(operation, operation["end_s"], result["status"] >= 400,
                lambda tree: bool(apply(tree, operation) == outcome))


def create_read_step(operation: Record, versions: Versions) -> Step | None:
    """Returns None if `operation` tells nothing about the tree."""
    kind, path, result = operation["kind"], operation["path"], operation["result"]
    if kind == "archiveinfo" and has_status(result, 200):
        is_present = "locality" in result["json"][0]
        return Step(operation, operation["end_s"], True, lambda tree: (path in tree) == is_present)
    if kind not in ("get", "signed_get", "head", "stat") or not has_status(result, 200, 206, 404):
        return None
    if result["status"] == 404:
        return Step(operation, operation["end_s"], True, lambda tree: path not in tree)
    put_ids = {put["id"] for put in versions.list_puts(
        result["json"]["file_id"] if kind == "stat" else get_file_id(result))}
    return Step(operation, operation["end_s"], True, lambda tree: tree.get(path) in put_ids)


def matches_listing(files: dict[str, int], versions: Versions, tree: Tree) -> bool:
    return files.keys() == {path for path in tree if tree[path] != DIRECTORY} and all(
        any(put["id"] == tree[path] for put in versions.list_puts(file_id)) for path, file_id in files.items())


def explore(configurations: set[Configuration], pending: dict[int, Step], target: int) -> set[Configuration]:
    """Returns the configurations, reachable through `pending` steps, in which the step `target` is applied."""
    results: set[Configuration] = set()
    visited: set[Configuration] = set()
    stack = list(configurations)
    while stack:
        state, applied = stack.pop()
        # Applying a matching read at once excludes no later order.
        applied |= {index for index, step in pending.items()
                    if step.is_read_only and index not in applied and step.apply(dict(state))}
        if target in applied:
            results.add((state, applied - {target}))
        elif (state, applied) not in visited:
            visited.add((state, applied))
            if len(visited) > MAX_CONFIGURATION_COUNT:
                raise OverflowError(f"more than {MAX_CONFIGURATION_COUNT} configurations")
            for index, step in pending.items():
                if not step.is_read_only and index not in applied and step.apply(tree := dict(state)):
                    stack.append((frozenset(tree.items()), applied | {index}))
    return results


def check_group(group: str, steps: list[Step]) -> Iterator[Violation]:
    events = sorted([(step.operation["start_s"], False, index) for index, step in enumerate(steps)] +
                    [(step.end_s, True, index) for index, step in enumerate(steps) if step.end_s < math.inf])
    configurations: set[Configuration] = {(frozenset(), frozenset())}
    pending: dict[int, Step] = {}
    for _, is_response, index in events:
        if not is_response:
            pending[index] = steps[index]
            continue
        try:
            successors = explore(configurations, pending, index)
        except OverflowError as error:
            yield Violation("inconclusive", f"{group}: {error} at operation {steps[index].operation['id']}")
            return
        del pending[index]
        if not successors:
            yield Violation("not_linearizable", (
                f"{group}: no order explains {steps[index].operation}; concurrent operations "
                f"{[step.operation['id'] for step in pending.values()]}; a possible tree "
                f"{sorted(next(iter(configurations))[0])}"))
            return
        configurations = successors


def check_linearizability(history: list[Record], versions: Versions) -> Iterator[Violation]:
    groups = collections.defaultdict(list)
    for operation in select_events(history, "operation"):
        if operation["kind"] not in MUTATIONS:
            step = create_read_step(operation, versions)
        else:
            step = None if is_refused(operation) else create_mutation_step(operation)
        if step:
            groups[get_group(operation["path"])].append(step)
    for listing in select_events(history, "listing"):
        for group in {*groups, *map(get_group, listing["files"])}:
            files = {path: file_id for path, file_id in listing["files"].items() if get_group(path) == group}
            groups[group].append(Step({"id": "listing", "start_s": listing["start_s"], "files": files},
                                      listing["time_s"], True, functools.partial(matches_listing, files, versions)))
    for group, steps in sorted(groups.items()):
        yield from check_group(group, steps)
