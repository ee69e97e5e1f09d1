"""Lists each refused upload of a run under load with the faults at its time, and checks that it had a documented cause.

The checker's clients record their own refusals. Neither the replayer nor a node's log lists the replayer's, so each
gateway's counter of `buffer-full` answers is sampled too. It counts the refusals of both workloads.
"""

import collections
import concurrent.futures
import contextlib
import math
import operator
import re
import threading
from typing import Iterator

from cluster import Cluster
from history import Record, Violation, select_events, select_operations
from recording_client import RecordingClient, Request

SAMPLE_INTERVAL_S = 0.25
REFUSAL_COUNTER = "fta_gateway_refused_uploads_total"
AVAILABLE_GAUGE = "fta_buffer_node_ingest_available_bytes"
# A node refuses replicas until its next test write succeeds, so a fault stays listed for this long after its end.
FAULT_EFFECT_S = 3
# A node with this much space has not run out between two samples. The lab's day at load 5.25 writes 0.5 MB/s.
AMPLE_SPACE_BYTES = 2_000_000
SPACE_SAMPLE_MARGIN_S = 1


@contextlib.contextmanager
def watch_refusals(cluster: Cluster, client: RecordingClient) -> Iterator[None]:
    stop_event = threading.Event()

    def sample_node(node: str) -> None:
        request = Request("GET", "/metrics", timeout_s=2, endpoint=cluster.get_url(node))
        while not stop_event.wait(SAMPLE_INTERVAL_S):
            metrics = dict(re.findall(r"^(\w+) (\S+)$", client.send(request).get("text", ""), re.MULTILINE))
            if REFUSAL_COUNTER in metrics and AVAILABLE_GAUGE in metrics:
                client.recorder.append("gateway_sample", node=node, refusal_count=int(float(metrics[REFUSAL_COUNTER])),
                                       available_bytes=float(metrics[AVAILABLE_GAUGE]))

    with concurrent.futures.ThreadPoolExecutor(len(nodes := cluster.list_nodes("buffer"))) as pool:
        futures = [pool.submit(sample_node, node) for node in nodes]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def list_client_refusals(history: list[Record]) -> Iterator[Record]:
    for put in select_operations(history, "put", "invalid_put", "replay"):
        for attempt in put["attempts"]:
            if attempt["status"] in (504, 507) and isinstance(problem := attempt.get("json"), dict):
                yield {"source": "client", "count": 1, "start_s": attempt["start_s"], "end_s": attempt["end_s"],
                       "status": attempt["status"], "type": problem["type"].rpartition(":")[2],
                       "detail": problem["detail"]}


def list_gateway_refusals(samples: list[Record]) -> Iterator[Record]:
    previous_samples: dict[str, Record] = {}
    for sample in samples:
        previous = previous_samples.get(sample["node"], {"refusal_count": 0, "time_s": sample["time_s"]})
        previous_samples[sample["node"]] = sample
        has_restarted = sample["refusal_count"] < previous["refusal_count"]
        if count := sample["refusal_count"] - (0 if has_restarted else previous["refusal_count"]):
            yield {"source": "gateway", "count": count, "start_s": previous["time_s"], "end_s": sample["time_s"],
                   "status": 507, "type": "buffer-full", "detail": f"counted by {sample['node']}"}


def find_buffer_full_cause(refusal: Record, faults: list[Record], samples: list[Record]) -> str | None:
    """docs/buffer.md allows two causes: a file system is full, or too few nodes have space."""
    if any(fault.get("point") == "disk.full" and fault["targets"][0].startswith("buffer") for fault in faults):
        return "a file system is full"
    nearby = [sample for sample in samples if refusal["start_s"] - SPACE_SAMPLE_MARGIN_S < sample["time_s"] <
              refusal["end_s"] + SPACE_SAMPLE_MARGIN_S]
    full_nodes = {sample["node"] for sample in nearby if sample["available_bytes"] < AMPLE_SPACE_BYTES}
    working_nodes = {sample["node"] for sample in nearby} - {node for fault in faults for node in fault["targets"]}
    return "too few nodes have space" if full_nodes and len(working_nodes - full_nodes) < 2 else None


def list_refusals(history: list[Record]) -> list[Record]:
    """Each has the `faults` at its time. Its `cause` is None if it is a `buffer-full` without a documented one."""
    samples = select_events(history, "gateway_sample")
    end_times_s = {end["fault_id"]: end["time_s"] + FAULT_EFFECT_S for end in select_events(history, "fault_end")}
    all_faults = select_events(history, "fault")
    refusals = sorted([*list_client_refusals(history), *list_gateway_refusals(samples)],
                      key=operator.itemgetter("end_s"))
    for refusal in refusals:
        faults = [fault for fault in all_faults if fault["time_s"] < refusal["end_s"] and
                  end_times_s.get(fault["fault_id"], math.inf) > refusal["start_s"]]
        refusal["faults"] = [" ".join([fault["kind"], fault.get("point", ""), *fault["targets"]]) for fault in faults]
        refusal["cause"] = find_buffer_full_cause(refusal, faults, samples) if refusal["type"] == "buffer-full" else (
            "during a fault" if faults else "without a fault")
    return refusals


def summarize_refusals(refusals: list[Record]) -> str:
    counts = collections.Counter[str]()
    for refusal in refusals:
        counts[f"{refusal['source']} {refusal['status']} {refusal['type']}, {refusal['cause']}"] += refusal["count"]
    return "\n".join(f"  {count} x {description}" for description, count in sorted(counts.items()))


def check_buffer_full_refusals(history: list[Record]) -> Iterator[Violation]:
    """Needs the samples of watch_refusals. The other refusals are allowed for any node that is slow to answer."""
    if select_events(history, "gateway_sample"):
        yield from (Violation("needless_refusal", str(refusal)) for refusal in list_refusals(history)
                    if not refusal["cause"])
