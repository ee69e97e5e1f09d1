"""The machines, load and faults of large_run.py. A plan file is a JSON object with the fields of Plan."""

import collections
import dataclasses
import json
from pathlib import Path

from inventory import FIRST_PORT, PORTS_PER_HOST, format_suffix


@dataclasses.dataclass(frozen=True)
class Worker:
    index: int
    host: str
    suffix: str
    url: str


@dataclasses.dataclass(frozen=True)
class Plan:
    catalog_hosts: list[str]
    worker_hosts: list[str]  # To run several workers on one machine, repeat its name.
    observer_host: str  # Samples the status, and runs the delete campaign and the audit.
    directory: str = "/var/lib/fta"
    secrets_directory: str = "/etc/fta/secrets"
    settings: list[str] = dataclasses.field(default_factory=list)  # Lines of TOML.
    drives_per_worker: int = 2
    tapes_per_worker: int = 7

    file_bytes: int = 500_000_000
    max_file_bytes: int = 0  # If above file_bytes, sizes are uniform between the two.
    # The targets. The generators offer `load_factor` times as much, because those of destroyed workers do not count.
    archive_bytes_per_s: float = 12.5e9
    recall_bytes_per_s: float = 5.25e9
    min_ingest_bytes_per_s: float = 10e9
    load_factor: float = 1.06
    campaign_file_count: int = 5000

    # The window starts after warm_up_s. The times below it count from the start of the window.
    warm_up_s: int = 70
    window_s: int = 180
    drain_timeout_s: int = 60
    campaign_at_s: int = 100
    cut_off_at_s: int | None = 45  # Of the catalog primary's machine.
    cut_off_duration_s: int = 60
    slow_at_s: int = 30  # From then to the end of the window, the nodes of slow_hosts run for a tenth of each second.
    slow_hosts: list[str] = dataclasses.field(default_factory=list)
    destroyed_hosts: list[str] = dataclasses.field(default_factory=list)  # The operator powers these off.

    def list_workers(self) -> list[Worker]:
        counts: collections.Counter[str] = collections.Counter()
        workers = []
        for index, host in enumerate(self.worker_hosts):
            port = FIRST_PORT + PORTS_PER_HOST * counts[host]
            workers.append(Worker(index, host, format_suffix(counts[host]), f"http://{host}:{port}"))
            counts[host] += 1
        return workers


def read_plan(path: str) -> Plan:
    return Plan(**json.loads(Path(path).read_text()))
