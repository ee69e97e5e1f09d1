#!/usr/bin/python3
"""Measure the data path on one machine beside its roofline, XRootD and nginx. See docs/benchmarks.md."""

import argparse
import contextlib
import json
import operator
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from local_cluster import BASE_ASSIGNMENTS, Cluster

GB = 1e9
DRIVE_BYTES_PER_S = 400e6
STREAM_COUNT = 8
REPLICA_COUNT = 2
DISCARD_POLL_INTERVAL_S = 1
MAX_IDLE_DISCARD_BYTES = 16e6  # Per interval. An idle cluster also frees blocks.
HEARTBEAT_WAIT_S = 0.7  # The drives' counters reach the catalog with the heartbeats.


def run_command(*command: object) -> str:
    return subprocess.run([str(part) for part in command], check=True, stdout=subprocess.PIPE, text=True).stdout


def run_fio(directory: Path, *options: str) -> Any:
    """Returns the totals of all jobs."""
    return json.loads(run_command("fio", "--output-format=json", f"--directory={directory}", "--direct=1", "--bs=4M",
                                  "--ioengine=libaio", "--iodepth=2", "--group_reporting", *options))["jobs"][0]


def get_cpu_s(pids: list[int]) -> float:
    """Excludes kernel threads, and so the writeback of a server that does not sync."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def get_device_bytes(path: Path) -> tuple[int, int, int]:
    """Returns the bytes read, written and discarded on the block device of `path`; zeros if it has none."""
    device = path.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    fields = statistics.read_text().split() if statistics.exists() else ["0"] * 14
    return int(fields[2]) * 512, int(fields[6]) * 512, int(fields[13]) * 512


def wait_for_discards(path: Path) -> None:
    """A file system discards the blocks of deleted files in the background, which slows the next measurement."""
    os.sync()
    while True:
        initial_bytes = get_device_bytes(path)[2]
        time.sleep(DISCARD_POLL_INTERVAL_S)
        if get_device_bytes(path)[2] - initial_bytes <= MAX_IDLE_DISCARD_BYTES:
            return


def drop_page_cache(directory: Path) -> None:
    os.sync()
    for path in directory.rglob("*"):
        if path.is_file() and path.stat().st_size > 1 << 20:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextlib.contextmanager
def run_server(command: list[str], **options: Any) -> Iterator[int]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options) as process:
        try:
            time.sleep(0.5)
            yield process.pid
        finally:
            process.terminate()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments, self.directory = arguments, directory
        self.results: dict[str, float] = {}

    def scale(self, byte_count: float) -> int:
        return int(byte_count * self.arguments.scale)

    def record(self, name: str, value: float) -> None:
        self.results[name] = value
        print(f"{name} {value:.3f}".rstrip("0").rstrip("."), flush=True)

    @contextlib.contextmanager
    def make_directory(self, parent: Path | None = None) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="fta-data-path-", dir=parent or self.directory) as name:
            os.chmod(name, 0o755)
            yield Path(name)
        wait_for_discards(parent or self.directory)

    @contextlib.contextmanager
    def start_cluster(self, **settings: object) -> Iterator[Cluster]:
        """The drives are down at first."""
        settings = {"buffer_capacity_bytes": "100GB", "tape_capacity_bytes": "100GB", "scrub_pause_s": 3600, **settings}
        with self.make_directory() as directory:
            cluster = Cluster(self.arguments.bin_directory, directory)
            options = [*BASE_ASSIGNMENTS, *(f"{key}={value}" for key, value in settings.items()), *self.arguments.set]
            cluster.run_fta("cluster", "up", *(f"--set={option}" for option in options))
            try:
                cluster.run_fta("drive", "down", "--all")
                yield cluster
            finally:
                cluster.run_fta("cluster", "down")

    def run_streams(self, target: Cluster | str, **options: object) -> Any:
        """Runs `fta-bench stream`. An option whose value is True is a flag."""
        options = {"duration_s": 600, **options}
        command = [f"--dir={target.directory}"] if isinstance(target, Cluster) else ["--plain", f"--endpoint={target}"]
        for key, value in options.items():
            command.append("--" + key.replace("_", "-") + ("" if value is True else f"={value}"))
        return json.loads(run_command(self.arguments.bin_directory / "fta-bench", "stream", *command))

    def measure_transfer(self, name: str, target: Cluster | str, pids: list[int], **options: object) -> None:
        """CPU time is per GB of each replica."""
        kind = "put" if "put_streams" in options else "get"
        initial_cpu_s = get_cpu_s(pids)
        operation = self.run_streams(target, **options)["operations"][kind]
        replica_count = REPLICA_COUNT if kind == "put" and isinstance(target, Cluster) else 1
        self.record(f"{name}.gb_per_s", operation["bytes_per_s"] / GB)
        self.record(f"{name}.cpu_s_per_gb", (get_cpu_s(pids) - initial_cpu_s) * GB / operation["bytes"] / replica_count)

    def measure_server(self, name: str, target: Cluster | str, pids: list[int], directory: Path, size: int,
                       stream_count: int = STREAM_COUNT, **put_options: object) -> None:
        self.measure_transfer(f"{name}.put", target, pids, file_bytes=size, put_streams=stream_count,
                              put_count=stream_count, **put_options)
        drop_page_cache(directory)
        read_options = {"get_streams": stream_count, "duration_s": 0.1}  # A stream always finishes its file.
        self.measure_transfer(f"{name}.get_disk", target, pids, file_bytes=size, existing_count=stream_count,
                              **read_options)
        hot_file = {"path": "/hot", "file_bytes": "1GB"}
        self.run_streams(target, put_streams=1, put_count=1, **hot_file)
        for _ in range(2):  # Long enough for FTA to finish its additional copy of the file.
            self.run_streams(target, existing_count=1, get_streams=STREAM_COUNT, duration_s=3, **hot_file)
        self.measure_transfer(f"{name}.get_cache", target, pids, existing_count=1, get_streams=stream_count,
                              duration_s=2, **hot_file)

    def measure_roofline(self) -> None:
        """Writes as many new files and bytes as the ingest scenario: a cache below the disk favors a shorter run."""
        with self.make_directory() as directory:
            for mode, runtime_s in (("write", 600), ("read", 3)):
                report = run_fio(directory, "--name=roofline", f"--rw={mode}", f"--size={self.scale(2 * GB)}",
                                 f"--numjobs={REPLICA_COUNT * STREAM_COUNT}", f"--runtime={runtime_s}", "--end_fsync=1")
                self.record(f"fio.{mode}.gb_per_s", report[mode]["bw_bytes"] / GB)
        port = find_free_port()
        with run_server(["iperf3", "--server", "--bind=127.0.0.1", f"--port={port}"]):
            report = json.loads(run_command("iperf3", "--client=127.0.0.1", f"--port={port}", "--time=1", "--json"))
        self.record("iperf3.gb_per_s", report["end"]["sum_received"]["bits_per_second"] / 8 / GB)

    def measure_ingest(self) -> None:
        with self.start_cluster() as cluster:
            self.measure_server("fta", cluster, cluster.list_pids(), cluster.directory, self.scale(2 * GB))

    def measure_large_ingest(self) -> None:
        with self.start_cluster() as cluster:
            self.measure_transfer("fta.put_10gb", cluster, cluster.list_pids(), file_bytes=self.scale(10 * GB),
                                  put_streams=2, put_count=2)

    def measure_xrootd(self) -> None:
        user = "xrootd" if os.getuid() == 0 else None
        with self.make_directory() as directory, socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
            shutil.chown(directory, user or os.getuid())
            (directory / "xrootd.cfg").write_text(
                f"all.export /\noss.localroot {directory}\nall.adminpath {directory}\nall.pidpath {directory}\n"
                f"xrd.protocol http:{port} libXrdHttp.so\nxrootd.chksum max {STREAM_COUNT} adler32\n")
            # XRootD cannot bind one address, but it accepts a listening socket as systemd passes it.
            script = f"LISTEN_PID=$$ LISTEN_FDS=1 exec xrootd -I v4 -p {port} -c xrootd.cfg 3<&0 </dev/null"
            with run_server(["sh", "-c", script], stdin=listener, cwd=directory, user=user) as pid:
                self.measure_server("xrootd", f"http://127.0.0.1:{port}", [pid], directory, self.scale(GB),
                                    request_digest=True)

    def measure_nginx(self) -> None:
        with self.make_directory() as directory:
            port = find_free_port()
            paths = "".join(f"{kind}_temp_path {kind};"
                            for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
            (directory / "nginx.conf").write_text(
                f"daemon off; {'user root;' if os.getuid() == 0 else ''} worker_processes 32; pid nginx.pid;"
                "events {}"
                f"http {{ access_log off; sendfile on; client_max_body_size 0; client_body_buffer_size 1m; {paths}"
                f"server {{ listen 127.0.0.1:{port} reuseport; root .; dav_methods PUT; create_full_put_path on; }} }}")
            with run_server(["/usr/sbin/nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "error.log"]) as pid:
                workers = [int(child) for child in run_command("pgrep", "-P", pid).split()]
                self.measure_server("nginx", f"http://127.0.0.1:{port}", workers, directory, self.scale(GB))

    def measure_tls(self) -> None:
        with self.make_directory() as directory:
            certificate, key = directory / "certificate.pem", directory / "key.pem"
            subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
                            "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                           check=True, capture_output=True)
            with self.start_cluster(tls_certificate_file=certificate, tls_key_file=key,
                                    tls_ca_file=certificate) as cluster:
                self.measure_server("tls_1_stream", cluster, cluster.list_pids(), cluster.directory,
                                    self.scale(2 * GB), stream_count=1)

    def measure_mixed(self) -> None:
        """Offers more than the disk can do, and counts the bytes in a window that leaves out the start and the end."""
        with self.start_cluster(drives=12, mount_s=0.2, unmount_s=0.2, full_locate_s=0.2, buffer_capacity_bytes="4GB",
                                recall_floor_fraction=0.35) as cluster, ThreadPoolExecutor() as executor:
            cluster.run_fta("drive", "up", "--all")
            unloaded_bytes = get_device_bytes(self.directory)[1]
            options = {"file_bytes": "250MB", "put_streams": 2}
            self.run_streams(cluster, put_count=12, wait_for_archive=True, **options)
            drop_page_cache(cluster.directory)
            load = executor.submit(self.run_streams, cluster, existing_count=12, duration_s=9, get_streams=4,
                                   put_bytes_per_s="500MB/s", recall_bytes_per_s="400MB/s", keep_bytes="3GB",
                                   max_recall_bytes="2GB", **options)
            time.sleep(2)
            initial_counters = read_counters(cluster)
            start_s, initial_bytes = time.monotonic(), get_device_bytes(self.directory)
            time.sleep(5)
            counters = read_counters(cluster, initial_counters)
            window_s = time.monotonic() - start_s
            read_bytes, written_bytes, _ = map(operator.sub, get_device_bytes(self.directory), initial_bytes)
            load.result()
            moved_bytes = sum(counters[f"{medium}_{verb}_bytes"] for medium in ("buffer", "tape")
                              for verb in ("read", "written"))
            self.record("mixed.moved.gb_per_s", moved_bytes / window_s / GB)
            self.record("mixed.device.gb_per_s", (read_bytes + written_bytes) / window_s / GB)
            cluster.run_fta("audit")
        if written_bytes > 0:
            self.measure_mixed_roofline(initial_bytes[1] - unloaded_bytes, read_bytes, written_bytes)

    def measure_mixed_roofline(self, preload_bytes: int, read_bytes: int, written_bytes: int) -> None:
        """Repeats the device's work with fio: `preload_bytes` of writes, then the reads and writes of the window."""
        with self.make_directory() as directory:
            old_files = ["--name=old", f"--size={preload_bytes // STREAM_COUNT}"]
            run_fio(directory, f"--numjobs={STREAM_COUNT}", *old_files, "--rw=write", "--end_fsync=1")
            report = run_fio(directory, f"--numjobs={STREAM_COUNT}", *old_files, "--rw=read",
                             f"--io_size={read_bytes // STREAM_COUNT}", "--name=new", "--rw=write",
                             f"--size={written_bytes // STREAM_COUNT}")
            runtime_s = max(report[mode]["runtime"] for mode in ("read", "write")) / 1000
            moved_bytes = sum(report[mode]["io_bytes"] for mode in ("read", "write"))
            self.record("mixed.fio.gb_per_s", moved_bytes / runtime_s / GB)

    def measure_drives(self) -> None:
        """Divides by the time spent on transfers and on waits for data or the catalog."""
        for label, size in (("1gb", self.scale(GB)), ("10mb", 10_000_000)):
            with self.start_cluster(drives=2, tape_servers=2, mount_s=0.1, unmount_s=0.1, full_locate_s=0.1) as cluster:
                file_count = self.scale(2 * GB) // size
                self.run_streams(cluster, file_bytes=size, put_streams=4, put_count=file_count)
                drop_page_cache(cluster.directory)
                cluster.run_fta("drive", "up", "--all")
                self.record_drive_efficiency(cluster, f"drive.write_{label}", "write", "tape_written_bytes", {})
                cluster.run_fta("release", "-r", "/stream")
                while json.loads(cluster.run_fta("status", "--json"))["buffer"]["used_bytes"] > 0:
                    time.sleep(0.1)
                drop_page_cache(cluster.directory)
                initial_counters = read_counters(cluster)
                cluster.run_fta("stage", "-r", "/stream")
                self.record_drive_efficiency(cluster, f"drive.read_{label}", "read", "tape_read_bytes",
                                             initial_counters)

    def record_drive_efficiency(self, cluster: Cluster, name: str, activity: str, byte_counter: str,
                                initial_counters: dict[str, float]) -> None:
        while any(json.loads(cluster.run_fta("status", "--json"))["queues"][f"{queue}_jobs"] > 0
                  for queue in ("archive", "recall")):
            time.sleep(0.2)
        counters = read_counters(cluster, initial_counters)
        waiting_s = sum(counters.get(f"drive_s.wait_for_{cause}", 0) for cause in ("data", "catalog"))
        busy_s = counters[f"drive_s.{activity}"] + waiting_s
        self.record(f"{name}.percent", 100 * counters[byte_counter] / busy_s / DRIVE_BYTES_PER_S)
        self.record(f"{name}.waiting_percent", 100 * waiting_s / busy_s)

    def measure_clients(self) -> None:
        """Of 1,000 clients, 450 write, 450 read and 100 stall in the middle of a transfer."""
        with self.start_cluster() as cluster:
            size = self.scale(20e6)
            self.run_streams(cluster, file_bytes=size, put_streams=STREAM_COUNT, put_count=50)
            rates: dict[int, list[float]] = {0: [], 100: []}
            retry_count = 0
            for stalled_count in (0, 0, 100, 100, 0, 0, 100):  # A warm-up, then an order that offsets a drift.
                with contextlib.ExitStack() as stack:
                    for index in range(stalled_count):
                        stack.enter_context(open_stalled_transfer(cluster, index, size))
                    report = self.run_streams(cluster, file_bytes=size, existing_count=50, duration_s=2,
                                              put_streams=450, put_count=450, get_streams=450)
                moved_bytes = sum(operation["bytes"] for operation in report["operations"].values())
                rates[stalled_count].append(moved_bytes / report["elapsed_s"] / GB)
                retry_count += sum(report["retry_counts"].values())
                put_count = report["operations"]["put"]["count"]
                cluster.run_fta("rm", *(f"/stream/{50 + index}" for index in range(put_count)))
                # The files that are read can be cached on all three nodes.
                while json.loads(cluster.run_fta("status", "--json"))["buffer"]["used_bytes"] > 3 * 50 * size:
                    time.sleep(0.1)
                wait_for_discards(self.directory)
            for stalled_count, values in rates.items():
                self.record(f"clients.stalled_{stalled_count}.gb_per_s", sum(values[-3:]) / 3)
            self.record("clients.retry_count", retry_count)
            self.record("clients.peak_resident_mib", max(cluster.get_peak_resident_bytes().values()) / 2**20)

    def measure_cli(self) -> None:
        """The local file is in memory, so that the disk serves only the cluster."""
        with self.start_cluster() as cluster, self.make_directory(Path("/dev/shm")) as local:
            block, block_count = os.urandom(16 << 20), self.scale(3 * GB) >> 24
            with (local / "source").open("wb") as file:
                elapsed_s = time_call(lambda: file.writelines([block] * block_count))
            self.record("cli.local_write.gb_per_s", len(block) * block_count / elapsed_s / GB)
            for name, arguments in (("put", ["put", f"{local}/source", "/file"]),
                                    ("get", ["get", "/file", f"{local}/copy"])):
                elapsed_s = time_call(lambda: cluster.run_fta(*arguments))
                self.record(f"cli.{name}.gb_per_s", len(block) * block_count / elapsed_s / GB)
                (local / ("source" if name == "put" else "copy")).unlink()

    def measure_commands(self) -> None:
        start_s = time.monotonic()
        with self.start_cluster() as cluster, self.make_directory(Path("/dev/shm")) as local:
            self.record("command.cluster_up.s", time.monotonic() - start_s)
            cluster.run_fta("drive", "up", "--all")
            (local / "source").mkdir()
            for index in range(self.arguments.small_file_count):
                (local / "source" / str(index)).write_bytes(os.urandom(4096))
            for name, arguments in (("put_r", ["put", "-r", f"{local}/source", "/small"]),
                                    ("get_r", ["get", "-r", "/small", f"{local}/copy"]), ("ls", ["ls", "/small"]),
                                    ("ls_l", ["ls", "-l", "/small"]), ("du", ["du", "/small"]),
                                    ("audit", ["audit"]), ("audit_deep", ["audit", "--deep"]),
                                    ("rm_r", ["rm", "-r", "--yes", "/small"])):
                self.record(f"command.{name}.s", time_call(lambda: cluster.run_fta(*arguments)))

    def measure_listing(self) -> None:
        """Replaying a trace that only preloads files leaves a stopped cluster with one large directory."""
        with self.make_directory() as directory:
            trace = directory / "trace.jsonl"
            lines = [{"op": "preload", "path": f"/large/f{index:07}.root", "size": 1, "tape": index // 100_000}
                     for index in range(self.scale(1e6))]
            header = {"version": 1, "cluster": {"tapes": 100, "scrub_pause_s": 3600}}
            trace.write_text("".join(json.dumps(line) + "\n" for line in [header, *lines]))
            cluster = Cluster(self.arguments.bin_directory, directory / "cluster")
            run_command(self.arguments.bin_directory / "fta-bench", "replay", trace, "--dir", cluster.directory,
                        "--report", directory / "report.json")
            cluster.run_fta("cluster", "up")
            try:
                for name, arguments in (("ls", ["ls"]), ("ls_l", ["ls", "-l"]), ("du", ["du"]),
                                        ("rm_r", ["rm", "-r", "--yes"])):
                    self.record(f"listing.{name}.s", time_call(lambda: cluster.run_fta(*arguments, "/large")))
            finally:
                cluster.run_fta("cluster", "down")


def time_call(function: Callable[[], object]) -> float:
    start_s = time.monotonic()
    function()
    return time.monotonic() - start_s


def read_counters(cluster: Cluster, initial_counters: dict[str, float] | None = None) -> dict[str, float]:
    time.sleep(HEARTBEAT_WAIT_S)
    counters = json.loads(cluster.run_fta("status", "--json"))["counters"]
    return {name: value - (initial_counters or {}).get(name, 0) for name, value in counters.items()}


def open_stalled_transfer(cluster: Cluster, index: int, size: int) -> socket.socket:
    """Sends half of an upload, or requests a download and reads nothing."""
    description = cluster.read_description()
    endpoint = urlsplit(description["endpoints"][index % len(description["endpoints"])])
    connection = socket.create_connection((endpoint.hostname, endpoint.port or 0))
    fields = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {description['admin_token']}\r\n"
    if index % 2 == 0:
        connection.sendall(f"PUT /stalled/{index} {fields}Content-Length: {size}\r\n\r\n".encode() + bytes(size // 2))
    else:
        connection.sendall(f"GET /stream/{index // 2} {fields}\r\n".encode())
    return connection


SCENARIOS = ["roofline", "ingest", "large_ingest", "mixed", "xrootd", "nginx", "cli", "drives", "clients", "tls",
             "commands", "listing"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", default=",".join(SCENARIOS), help="default: %(default)s")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the sizes; 1 needs 42 GB of disk")
    parser.add_argument("--small-file-count", type=int, default=10_000)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of every cluster")
    parser.add_argument("--report", type=Path, help="also write the results there as JSON")
    parser.add_argument("--bin-directory", type=Path, default=Path(__file__).resolve().parents[1] / "build/release/bin")
    parser.add_argument("--temporary-directory", type=Path, default=Path(tempfile.gettempdir()))
    arguments = parser.parse_args()
    scenarios = arguments.scenarios.split(",")
    if unknown := set(scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown))}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("interrupted"))
    benchmark = Benchmark(arguments, arguments.temporary_directory)
    for scenario in scenarios:
        getattr(benchmark, f"measure_{scenario}")()
    if arguments.report:
        arguments.report.write_text(json.dumps(benchmark.results, indent=1) + "\n")


if __name__ == "__main__":
    main()
