"""Runs the workload while threads draw faults from seeded sequences."""

import concurrent.futures
import dataclasses
import math
import random
import re
import time
from typing import Callable

from destructive_faults import list_destructive_faults, wait_until_repaired
from history import wait_until
from injector import Injector, draw_from_shuffled
from rule_probes import evict_pinned_file, list_transient_probes, read_corrupt_replica
from transient_faults import list_transient_faults

CLIENT_COUNT = 10
FAULT_FREE_START_S = 6
FAULT_TIME_PER_WINDOW_S = 60


@dataclasses.dataclass
class FaultSchedule:
    duration_s: float
    fault_pattern: str = ""  # A regular expression that selects faults by name.
    transient_thread_count: int = 3  # The last one uses only fault points, which rarely stop the whole cluster.
    max_gap_s: float = 2  # Between two transient faults of a thread.
    destructive_fraction: float = 1  # Of `duration_s`, in which a destructive fault can start.

    def select_faults(self, names: list[str]) -> list[str]:
        return [name for name in names if re.search(self.fault_pattern, name)]

    def count_progress_windows(self) -> int:
        return math.ceil(self.duration_s / FAULT_TIME_PER_WINDOW_S)


def inject_transient_faults(injector: Injector, schedule: FaultSchedule, thread_index: int) -> None:
    seed = f"transient {injector.workload.seed} {thread_index}"
    faults = list_transient_faults(injector.cluster) | list_transient_probes()
    names = [name for name in schedule.select_faults(list(faults))
             if "_at_point" in name or thread_index < schedule.transient_thread_count - 1]
    for index, name in enumerate(draw_from_shuffled(random.Random(seed), names)):
        generator = random.Random(f"{seed} {index}")
        time.sleep(generator.uniform(0, schedule.max_gap_s))
        # A fault in a cluster that does no work tests little, but some must hit a recovery.
        if generator.random() < 0.8:
            wait_until(injector.client.fetch_status, 20)
        if not injector.wait_until_fault_allowed():
            return
        faults[name](injector, generator)
        injector.record_fault_ends()


def inject_destructive_faults(injector: Injector, schedule: FaultSchedule) -> None:
    seed, faults = f"destructive {injector.workload.seed}", list_destructive_faults(injector.cluster)
    deadline_s = time.monotonic() + schedule.destructive_fraction * schedule.duration_s
    names = schedule.select_faults(list(faults))
    # Each of these names stands for many variants.
    names += [name for name in names if name.startswith(("damaged_catalog", "unmounted"))]
    for index, name in enumerate(draw_from_shuffled(random.Random(seed), names)):
        time.sleep(1)
        if not injector.wait_until_fault_allowed() or time.monotonic() > deadline_s + injector.drained_s:
            return
        if fault_id := faults[name](injector, random.Random(f"{seed} {index}")):
            injector.record_fault_ends()
            if evidence := wait_until_repaired(injector):
                injector.client.recorder.report("not_repaired", f"fault {fault_id} ({name}): {evidence}")
                return
            injector.client.recorder.append("repaired", fault_id=fault_id)


def probe_pins(injector: Injector) -> None:
    generator = random.Random(f"pins {injector.workload.seed}")
    token = injector.cluster.create_token("pin-owner", "storage.stage:/")
    while not injector.stop_event.wait(1):
        evict_pinned_file(injector, generator, token)


def probe_rules(injector: Injector) -> None:
    """Runs each probe once with no other fault, which could make its requests fail for another reason."""
    generator = random.Random(f"probes {injector.workload.seed}")
    for probe in [read_corrupt_replica, *list_transient_probes().values()]:
        if injector.wait_until_fault_allowed():
            probe(injector, generator)
            injector.record_fault_ends()


def run_workload(injector: Injector, schedule: FaultSchedule, has_faults: bool,
                 before_faults: Callable[[], None] = lambda: None,
                 run_window: Callable[[Injector, int], None] | None = None) -> None:
    """Returns when the clients have stopped, every fault has ended and its damage is repaired.

    `run_window` interrupts the faults at equal intervals. Its time does not count toward `schedule.duration_s`.
    """
    window_count = schedule.count_progress_windows() if has_faults and run_window else 0
    with concurrent.futures.ThreadPoolExecutor(schedule.transient_thread_count + 2) as pool:
        futures = [pool.submit(probe_pins, injector)]
        destructive_futures: list[concurrent.futures.Future[None]] = []

        def has_run_ended() -> bool:
            return injector.stop_event.is_set() or injector.client.abort_event.is_set() or any(
                future.done() and future.exception() for future in futures + destructive_futures)

        def count_fault_threads() -> int:
            return sum(not future.done() for future in futures[1:] + destructive_futures)

        def supervise() -> None:
            try:
                time.sleep(FAULT_FREE_START_S)
                if has_faults:
                    probe_rules(injector)
                    before_faults()
                    injector.record_fault_ends()
                    destructive_futures.append(pool.submit(inject_destructive_faults, injector, schedule))
                    futures.extend(pool.submit(inject_transient_faults, injector, schedule, index)
                                   for index in range(schedule.transient_thread_count))
                for index in range(window_count + 1):
                    wait_until(has_run_ended, schedule.duration_s / (window_count + 1))
                    if run_window and index < window_count:
                        with injector.drain_faults(count_fault_threads):
                            if not has_run_ended():
                                run_window(injector, index)
            finally:
                injector.stop_event.set()
            concurrent.futures.wait(futures)

        injector.workload.run(CLIENT_COUNT, supervise)
        for future in futures + destructive_futures:
            future.result()
