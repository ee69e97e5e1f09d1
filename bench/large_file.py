#!/usr/bin/python3
"""Check that memory does not depend on file size.

Uploads one file with curl to a new default cluster, waits for both tape copies, evicts it, recalls it, compares it,
and checks the peak resident size of every ftad process. Needs four times the file size of free disk space.
"""

import argparse
import hashlib
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import BIN_DIRECTORY, Cluster, run_cluster, wait_until

ARCHIVE_PATH = "/bench/large-file"
BLOCK_BYTES = 8 << 20
MAX_RESIDENT_BYTES = 512 << 20
STEP_TIMEOUT_S = 1800
DISK_COPY_COUNT = 4  # Two replicas and two tape copies. The source is deleted after the upload.
CLUSTER_DISK_BYTES = 2_000_000_000


def make_curl_command(cluster: Cluster, path: str, *arguments: str) -> list[str]:
    description = cluster.read_description()
    return ["curl", "--silent", "--show-error", "--fail", "--location", "--noproxy", "*", *arguments,
            "--header", f"Authorization: Bearer {description['admin_token']}", description["endpoints"][0] + path]


def post_json(cluster: Cluster, path: str, body: object) -> Any:
    command = make_curl_command(cluster, path, "--json", json.dumps(body))
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout or "null")


def wait_for_locality(cluster: Cluster, locality: str, description: str) -> None:
    start_s = time.monotonic()
    wait_until(lambda: post_json(cluster, "/api/v1/archiveinfo", {"paths": [ARCHIVE_PATH]})[0]["locality"] == locality,
               f"the file is {description}", STEP_TIMEOUT_S, interval_s=0.2)
    print(f"{description} in {time.monotonic() - start_s:.1f} s", flush=True)


def write_random_file(path: Path, size: int) -> str:
    """Returns the SHA-256 of the content."""
    digest = hashlib.sha256()
    with open("/dev/urandom", "rb") as source, path.open("wb") as output:
        for offset in range(0, size, BLOCK_BYTES):
            block = source.read(min(BLOCK_BYTES, size - offset))
            digest.update(block)
            output.write(block)
    return digest.hexdigest()


def download_file(cluster: Cluster) -> str:
    """Returns the SHA-256 of the content."""
    digest = hashlib.sha256()
    with subprocess.Popen(make_curl_command(cluster, ARCHIVE_PATH), stdout=subprocess.PIPE) as curl:
        while curl.stdout and (block := curl.stdout.read(BLOCK_BYTES)):
            digest.update(block)
    if curl.returncode != 0:
        sys.exit(f"the download failed: curl exited with status {curl.returncode}")
    return digest.hexdigest()


def check_round_trip(cluster: Cluster, source_path: Path, size: int) -> None:
    expected_digest = write_random_file(source_path, size)
    start_s = time.monotonic()
    subprocess.run(make_curl_command(cluster, ARCHIVE_PATH, "--upload-file", str(source_path)), check=True)
    print(f"uploaded {size / 1e9:g} GB in {time.monotonic() - start_s:.1f} s", flush=True)
    source_path.unlink()

    wait_for_locality(cluster, "DISK_AND_TAPE", "archived")
    for directory in cluster.read_description()["library_directories"]:
        if not any(path.stat().st_size > size for path in Path(directory).glob("*.tape")):
            sys.exit(f"no tape in {directory} holds {size} bytes")
    post_json(cluster, "/api/v1/release/none", {"paths": [ARCHIVE_PATH]})
    wait_for_locality(cluster, "TAPE", "evicted")
    post_json(cluster, "/api/v1/stage", {"files": [{"path": ARCHIVE_PATH}]})
    wait_for_locality(cluster, "DISK_AND_TAPE", "recalled")

    start_s = time.monotonic()
    digest = download_file(cluster)
    if digest != expected_digest:
        sys.exit(f"downloaded SHA-256 {digest}, expected {expected_digest}")
    print(f"downloaded identical content in {time.monotonic() - start_s:.1f} s")

    peaks = cluster.get_peak_resident_bytes()
    print("peak resident MiB:", ", ".join(f"{name} {peak / 2**20:.0f}" for name, peak in peaks.items()))
    if max(peaks.values()) > MAX_RESIDENT_BYTES:
        sys.exit(f"an ftad process exceeded {MAX_RESIDENT_BYTES >> 20} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-bytes", type=int, default=10_000_000_000)
    parser.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY)
    parser.add_argument("--temporary-directory", type=Path, default=Path(tempfile.gettempdir()))
    arguments = parser.parse_args()
    size = arguments.size_bytes
    max_size = (shutil.disk_usage(arguments.temporary_directory).free - CLUSTER_DISK_BYTES) // DISK_COPY_COUNT
    if not 0 < size <= max_size:
        parser.error(f"--size-bytes must be from 1 to {max_size}, given the free disk space")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("interrupted"))
    capacity = max(2 * size, 10**9)
    with run_cluster(arguments.bin_directory, [f"buffer_capacity_bytes={capacity}", f"tape_capacity_bytes={capacity}"],
                     arguments.temporary_directory) as cluster:
        check_round_trip(cluster, cluster.directory / "source", size)


if __name__ == "__main__":
    main()
