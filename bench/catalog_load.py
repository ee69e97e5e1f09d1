#!/usr/bin/python3
"""Measures the catalog under many HTTP clients, with files of 100 bytes. Prints one NAME VALUE line for each figure.

quiet        PUT and HEAD latency of one client
puts         PUTs a second from --client-count clients, half of them into one directory
overload     the same, and then PUTs that arrive at one, two and one times that rate, whatever their latency
polls        another user's PUT latency beside 200 clients that each poll a stage request of 20,000 files every second
directories  the same beside 200 clients that create, move and delete directories
bulk-delete  the same beside one delete of 100,000 files in distinct directories, and one directory MOVE
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import pathlib
import random
import resource
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence

import psycopg2

from http_session import Session, Target
from local_cluster import BIN_DIRECTORY, Cluster, run_cluster

CONTENT = b"x" * 100
PROCESS_COUNT = 4
HEAVY_CLIENT_COUNT = 200
PROBE_INTERVAL_S = 0.01
POLLED_FILE_COUNT = 20_000
DELETED_FILE_COUNT = 100_000
OVERLOAD_CLIENT_COUNT = 8000


@dataclasses.dataclass
class Client:
    session: Session
    index: int
    client_count: int
    end_s: float
    latencies_s: list[float] = dataclasses.field(default_factory=list)

    async def repeat(self, send: Callable[[], Awaitable[object]], interval_s: float = 0) -> None:
        """Records the operations that end in time. With `interval_s`, a late one does not delay the later ones."""
        first_s = time.monotonic() + interval_s * self.index / self.client_count
        for due_s in itertools.count(first_s, interval_s):
            await asyncio.sleep(min(due_s, self.end_s) - time.monotonic())
            if (start_s := time.monotonic()) >= self.end_s:
                return
            await send()
            if time.monotonic() < self.end_s:
                self.latencies_s.append(time.monotonic() - start_s)


def run_process(target: Target, indexes: range, end_s: float, work: Callable[..., Awaitable[None]],
                *arguments: object) -> list[float]:
    async def run_all() -> None:
        await asyncio.gather(*(work(client, *arguments) for client in clients))
    clients = [Client(Session(target, index), index, indexes.stop, end_s) for index in indexes]
    asyncio.run(run_all())
    return [latency_s for client in clients for latency_s in client.latencies_s]


def start_clients(target: Target, client_count: int, duration_s: float, work: Callable[..., Awaitable[None]],
                  *arguments: object) -> Callable[[], list[float]]:
    """Returns a function that waits for the clients and returns their latencies."""
    executor = concurrent.futures.ProcessPoolExecutor(PROCESS_COUNT)
    tasks = [executor.submit(run_process, target, range(first, client_count, PROCESS_COUNT),
                             time.monotonic() + duration_s, work, *arguments) for first in range(PROCESS_COUNT)]

    def collect_latencies() -> list[float]:
        with executor:
            return [latency_s for task in tasks for latency_s in task.result()]
    return collect_latencies


def print_latencies(name: str, latencies_s: Sequence[float], duration_s: float) -> None:
    print(f"{name}_per_s {len(latencies_s) / duration_s:.1f}")
    for label, fraction in {"p50": 0.5, "p99": 0.99, "max": 1}.items() if latencies_s else []:
        print(f"{name}_{label}_ms {1000 * sorted(latencies_s)[int(fraction * (len(latencies_s) - 1))]:.2f}", flush=True)


async def put_new_files(client: Client, interval_s: float = 0) -> None:
    def choose_path() -> str:
        return f"/puts/{random.choice([0, random.randrange(100)])}/{uuid.uuid4().hex}"
    await client.repeat(lambda: client.session.send("PUT", choose_path(), CONTENT), interval_s)


async def look_up_directory(client: Client) -> None:
    await client.repeat(lambda: client.session.send("HEAD", "/puts/0"))


async def store_files(client: Client, paths: list[str]) -> None:
    """Returns once the client's last file is archived."""
    for path in (own_paths := paths[client.index::client.client_count]):
        await client.session.send("PUT", path, CONTENT)
    while b"TAPE" not in await client.session.post("/api/v1/archiveinfo", {"paths": own_paths[-1:]}):
        await asyncio.sleep(1)


async def poll_request(client: Client, request_id: str) -> None:
    await client.repeat(lambda: client.session.send("GET", f"/api/v1/stage/{request_id}"), 1)


async def change_directory(session: Session) -> None:
    path = f"/directory-{uuid.uuid4().hex}"
    await session.send("MKCOL", path)
    await session.send("MOVE", path, headers={"Destination": f"{path}-moved"})
    await session.send("DELETE", f"{path}-moved")


async def change_directories(client: Client) -> None:
    await client.repeat(lambda: change_directory(client.session))


async def delete_or_move(client: Client, paths: list[str]) -> None:
    await asyncio.sleep(1 + 0.5 * client.index)
    start_s = time.monotonic()
    if client.index == 0:
        assert json.loads(await client.session.post("/api/v1/delete", {"paths": paths}))["deleted_count"] == len(paths)
    else:
        await change_directory(client.session)
    client.latencies_s.append(time.monotonic() - start_s)


async def probe_puts(target: Target, duration_s: float) -> list[float]:
    """Starts a PUT every PROBE_INTERVAL_S, even while earlier ones are stalled."""
    async def time_put(index: int) -> float:
        await asyncio.sleep(index * PROBE_INTERVAL_S)
        session = idle_sessions.pop(0) if idle_sessions else Session(target, index)
        start_s = time.monotonic()
        await session.send("PUT", f"/probe/{uuid.uuid4().hex}", CONTENT)
        idle_sessions.append(session)
        return time.monotonic() - start_s
    idle_sessions: list[Session] = []
    return await asyncio.gather(*map(time_put, range(int(duration_s / PROBE_INTERVAL_S))))


class Measures:
    def __init__(self, cluster: Cluster, client_count: int, duration_s: float) -> None:
        def create_target(user: str) -> Target:
            scopes = [f"--scope=storage.{action}:/" for action in ("read", "modify", "stage")]
            token = cluster.run_fta("token", "create", "--subject", user, *scopes).strip()
            return Target(cluster.read_description()["endpoints"], token)
        self.heavy, self.light = create_target("heavy"), create_target("light")
        self.client_count, self.duration_s = client_count, duration_s
        self.catalog_parameters = cluster.get_catalog_parameters()

    def count_tape_copies(self) -> int:
        with contextlib.closing(psycopg2.connect(**self.catalog_parameters)) as connection:
            (cursor := connection.cursor()).execute("SELECT sum(live_file_count) FROM public.tapes")
            return int(cursor.fetchall()[0][0])

    def measure_rate(self, name: str, client_count: int, work: Callable[..., Awaitable[None]],
                     *arguments: object) -> float:
        first_copy_count, start_s = self.count_tape_copies(), time.monotonic()
        latencies_s = start_clients(self.heavy, client_count, self.duration_s, work, *arguments)()
        print_latencies(name, latencies_s, self.duration_s)
        copy_count = self.count_tape_copies() - first_copy_count
        print(f"{name}_tape_copies_per_s {copy_count / (time.monotonic() - start_s):.1f}")
        return len(latencies_s) / self.duration_s

    def measure_fairness(self, name: str, client_count: int, work: Callable[..., Awaitable[None]],
                         *arguments: object) -> None:
        print_latencies(f"{name}_quiet_put", asyncio.run(probe_puts(self.light, self.duration_s)), self.duration_s)
        collect_latencies = start_clients(self.heavy, client_count, self.duration_s, work, *arguments)
        print_latencies(f"{name}_other_put", asyncio.run(probe_puts(self.light, self.duration_s)), self.duration_s)
        print_latencies(name, collect_latencies(), self.duration_s)

    def measure_quiet(self) -> None:
        self.measure_rate("quiet_put", 1, put_new_files)
        self.measure_rate("quiet_head", 1, look_up_directory)

    def measure_puts(self) -> float:
        return self.measure_rate("puts", self.client_count, put_new_files)

    def measure_overload(self) -> None:
        rate_per_s = self.measure_puts()
        for factor in (1, 2, 1):  # The last shows how much of a change is due to the growing archive queue.
            self.measure_rate(f"offered_{factor}x", OVERLOAD_CLIENT_COUNT, put_new_files,
                              OVERLOAD_CLIENT_COUNT / (factor * rate_per_s))

    def measure_polls(self) -> None:
        paths = [f"/polled/{index}" for index in range(POLLED_FILE_COUNT)]
        start_clients(self.heavy, HEAVY_CLIENT_COUNT, 0, store_files, paths)()
        response = asyncio.run(Session(self.heavy).post("/api/v1/stage", {"files": [{"path": path} for path in paths]}))
        self.measure_fairness("polls", HEAVY_CLIENT_COUNT, poll_request, json.loads(response)["requestId"])

    def measure_directories(self) -> None:
        self.measure_fairness("directories", HEAVY_CLIENT_COUNT, change_directories)

    def measure_bulk_delete(self) -> None:
        paths = [f"/deleted/{index}/file" for index in range(DELETED_FILE_COUNT)]
        start_clients(self.heavy, HEAVY_CLIENT_COUNT, 0, store_files, paths)()
        self.measure_fairness("bulk_delete", 2, delete_or_move, paths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measures", nargs="+",
                        choices=["quiet", "puts", "overload", "polls", "directories", "bulk-delete"])
    parser.add_argument("--bin-directory", type=pathlib.Path, default=BIN_DIRECTORY)
    parser.add_argument("--parent-directory", type=pathlib.Path, help="for the temporary cluster")
    parser.add_argument("--set", action="append", default=[], dest="assignments", metavar="KEY=VALUE")
    parser.add_argument("--client-count", type=int, default=1000)
    parser.add_argument("--duration-s", type=float, default=15)
    arguments = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with run_cluster(arguments.bin_directory, arguments.assignments, arguments.parent_directory) as cluster:
        measures = Measures(cluster, arguments.client_count, arguments.duration_s)
        for name in arguments.measures:
            getattr(measures, "measure_" + name.replace("-", "_"))()


if __name__ == "__main__":
    main()
