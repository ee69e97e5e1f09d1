"""The end of a run: waits for the cluster to become idle, reads every file back, and records the cluster's state.

All faults must have ended. The checks are in final_checks.py.
"""

import concurrent.futures
import functools
import multiprocessing
import os
import pathlib
import time
from typing import Any, Callable, Iterator, Sequence

from final_checks import list_unsettled_values
from history import Record, Recorder, wait_until
from recording_client import RecordingClient, Request, create_json_request, has_status
from storage import list_replica_paths
from workload import Workload, create_stat_request, evict_files, stat_file

LIST_PAGE_SIZE = 1000
STAT_PROCESS_COUNT = 12
UNLINK_BOUND_S = 10


class Unavailable(Exception):
    pass


def fetch_required_json(client: RecordingClient, request: Request) -> Any:
    for _ in range(5):
        if (body := client.fetch_json(request)) is not None:
            return body
        time.sleep(1)
    raise Unavailable(f"no endpoint answers {request.target} {request.body!r} with 200")


def list_files(client: RecordingClient, directory: str) -> Iterator[tuple[str, Record]]:
    after_name = ""
    while entries := fetch_required_json(client, create_json_request(
            "/api/files/list", {"path": directory or "/", "after_name": after_name, "limit": LIST_PAGE_SIZE})):
        for entry in entries:
            path = f"{directory}/{entry['name']}"
            yield from list_files(client, path) if entry["is_directory"] else [(path, entry)]
        if len(entries) < LIST_PAGE_SIZE:
            return
        after_name = entries[-1]["name"]


def stat_files(endpoints: list[str], token: str, paths: list[str]) -> dict[str, Record]:
    client = RecordingClient(endpoints, token, Recorder(pathlib.Path(os.devnull)))
    return {path: fetch_required_json(client, create_stat_request(path)) for path in paths}


def stat_other_files(client: RecordingClient, paths: list[str]) -> dict[str, Record]:
    """Records nothing. One Python process would need minutes for the 100,000 files of a trace."""
    parts = [paths[index:index + LIST_PAGE_SIZE] for index in range(0, len(paths), LIST_PAGE_SIZE)]
    with concurrent.futures.ProcessPoolExecutor(STAT_PROCESS_COUNT, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(functools.partial(stat_files, client.endpoints, client.token), parts)
        return {path: entry for entries in results for path, entry in entries.items()}


def observe_cluster(client: RecordingClient) -> Record:
    metrics = {}
    for endpoint in client.endpoints:
        lines = client.send(Request("GET", "/metrics", endpoint=endpoint)).get("text", "").splitlines()
        metrics[endpoint] = {line.split()[0]: float(line.split()[1]) for line in lines
                             if line.startswith("fta_buffer_node_")}
    return {"status": fetch_required_json(client, Request("GET", "/api/admin/status")), "metrics": metrics}


def wait_until_settled(client: RecordingClient, timeout_s: float,
                       conditions: Sequence[Callable[[], bool]] = ()) -> None:
    def is_settled() -> bool:
        are_conditions_met = all(condition() for condition in conditions)
        observation = observe_cluster(client)
        client.recorder.append("status", status=observation["status"])
        return are_conditions_met and not list_unsettled_values(observation)
    wait_until(is_settled, timeout_s, 0.5)


def observe_unlinks(client: RecordingClient, directories: list[pathlib.Path], file_ids: set[int]) -> None:
    """Records the replicas of other files than `file_ids` that remain UNLINK_BOUND_S after the last purge."""
    def list_remaining() -> list[int]:
        return [file_id for directory in directories for path in list_replica_paths(directory)
                if (file_id := int(path.name.split("-")[0])) not in file_ids]
    wait_until(lambda: not observe_cluster(client)["status"]["reclaim"]["pending_purges"], 60)
    wait_until(lambda: not list_remaining(), UNLINK_BOUND_S)
    client.recorder.append("remaining_replicas", file_ids=list_remaining())


def read_back(client: RecordingClient, path: str, deadline_s: float) -> None:
    """A GET queues the recall. Its pin is dropped at once, so that the files need not fit in the buffer together."""
    request = Request("GET", path, {"Prefer": "no-redirect"})
    client.run("get", request, deadline_s - time.monotonic(), path=path, range=None, is_final=True)
    client.run("evict", create_json_request("/api/v1/release/none", {"paths": [path]}), 10, path=path)


def record_final_state(workload: Workload, timeout_s: float, local_directories: list[pathlib.Path]) -> None:
    """`timeout_s` limits each wait. `local_directories` contain the buffer nodes that are on this machine."""
    client = workload.client
    if client.abort_event.is_set():
        return
    try:
        client.recorder.append("idle")
        for request_id in workload.repeated_stage_ids:
            client.run("delete_request", Request("DELETE", f"/api/v1/stage/{request_id}"), 30, path=workload.root)
        start_s = time.monotonic()
        entries = dict(list_files(client, ""))
        paths = [path for path in entries if path.startswith(workload.root + "/")]
        client.recorder.append("listing", start_s=start_s, files={path: entries[path]["file_id"] for path in paths})
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            unlinks = pool.submit(observe_unlinks, client, local_directories,
                                  {entry["file_id"] for entry in entries.values()})
            wait_until_settled(client, timeout_s, workload.idle_conditions)
            unlinks.result()
            # Precedes the evictions below, which would hide a leaked pin.
            client.recorder.append("settled", **observe_cluster(client))
            if paths:
                evict_files(client, paths)
            deadline_s = time.monotonic() + timeout_s
            list(pool.map(lambda path: read_back(client, path, deadline_s), paths))
            wait_until_settled(client, timeout_s)
            stats = list(pool.map(lambda path: stat_file(client, path), paths))
            files = {stat["path"]: stat["result"]["json"] for stat in stats if has_status(stat["result"], 200)}
            # The files of another workload are not in the model, but their copies are checked too.
            files |= stat_other_files(client, sorted(entries.keys() - set(paths)))
        client.recorder.append("final_state", **observe_cluster(client), audit=client.fetch_audit(), files=files)
    except Unavailable as error:
        client.recorder.report("unavailable", str(error))
