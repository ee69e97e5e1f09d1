#!/usr/bin/python3
"""Measure `fta put` and `fta get` of one large file, and the servers' CPU time for GETs, with everything in memory.

Prints the median of each figure, and then its samples. It takes about a minute, and 12 GB of /dev/shm.
"""

import argparse
import collections
import filecmp
import json
import mmap
import os
import statistics
import tempfile
from pathlib import Path

from data_path import GB, STREAM_COUNT, get_cpu_s, run_command, time_call
from local_cluster import BIN_DIRECTORY, Cluster, run_cluster, wait_until

MEMORY_DIRECTORY = Path("/dev/shm")
FILE_BYTES = 2_000_000_000
RESIDENT_BYTES = 10 << 30
FRAGMENT_BYTES = 1 << 20

Samples = dict[str, list[float]]


def keep_memory_resident() -> mmap.mmap:
    """A VM can return large free blocks to its host, whose page faults then limit a write to tmpfs to 0.3 GB/s.

    Touches RESIDENT_BYTES and frees all but one page of each MiB, which leaves no large block while the result exists.
    """
    memory = mmap.mmap(-1, RESIDENT_BYTES, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory[::mmap.PAGESIZE] = b"x" * (RESIDENT_BYTES // mmap.PAGESIZE)
    memory.madvise(mmap.MADV_NOHUGEPAGE)
    for offset in range(mmap.PAGESIZE, RESIDENT_BYTES, FRAGMENT_BYTES):
        for advice in (mmap.MADV_FREE, mmap.MADV_DONTNEED):  # The first one splits the huge page.
            memory.madvise(advice, offset, FRAGMENT_BYTES - mmap.PAGESIZE)
    return memory


def measure_commands(cluster: Cluster, source: Path, samples: Samples) -> None:
    copy = source.with_name("copy")
    samples["put_gb_per_s"].append(FILE_BYTES / GB / time_call(lambda: cluster.run_fta("put", str(source), "/file")))
    samples["get_gb_per_s"].append(FILE_BYTES / GB / time_call(lambda: cluster.run_fta("get", "/file", str(copy))))
    if not filecmp.cmp(source, copy, shallow=False):
        raise RuntimeError("the downloaded file differs from the uploaded one")
    copy.unlink()
    cluster.run_fta("rm", "/file")
    wait_until(lambda: json.loads(cluster.run_fta("status", "--json"))["buffer"]["used_bytes"] == 0)


def run_streams(cluster: Cluster, *options: str) -> int:
    """Runs `fta-bench stream` on files of 1 GB, and returns the bytes that it moved."""
    report = json.loads(run_command(cluster.bin_directory / "fta-bench", "stream", f"--dir={cluster.directory}",
                                    "--file-bytes=1GB", *options))
    return sum(operation["bytes"] for operation in report["operations"].values())


def measure_get_cpu_s_per_gb(cluster: Cluster, duration_s: float) -> float:
    initial_cpu_s = get_cpu_s(cluster.list_pids())
    byte_count = run_streams(cluster, "--existing-count=1", f"--get-streams={STREAM_COUNT}",
                             f"--duration-s={duration_s}")
    return (get_cpu_s(cluster.list_pids()) - initial_cpu_s) * GB / byte_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--temporary-directory", type=Path, default=MEMORY_DIRECTORY, help="for the cluster")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    settings = ["buffer_capacity_bytes=100GB", "tape_capacity_bytes=100GB", "scrub_pause_s=3600"]
    samples: Samples = collections.defaultdict(list)
    with (run_cluster(arguments.bin_directory.resolve(), settings, arguments.temporary_directory) as cluster,
          tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as local_directory, keep_memory_resident()):
        cluster.run_fta("drive", "down", "--all")
        source = Path(local_directory, "source")
        with source.open("wb") as file:
            file.writelines([os.urandom(FILE_BYTES // 100)] * 100)
        for _ in range(arguments.repeat_count):
            measure_commands(cluster, source, samples)
        run_streams(cluster, "--put-streams=1", "--put-count=1")
        measure_get_cpu_s_per_gb(cluster, 4)  # Long enough for the additional replica of a file in high demand.
        samples["get_cpu_s_per_gb"] = [measure_get_cpu_s_per_gb(cluster, 1) for _ in range(arguments.repeat_count)]
    for name, values in samples.items():
        print(f"{name} {statistics.median(values):.3f} ({', '.join(f'{value:.2f}' for value in values)})")


if __name__ == "__main__":
    main()
