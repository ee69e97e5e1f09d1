"""Reads and damages tape files and replicas. The parsers follow docs/tape-format.md and docs/replica-format.md."""

import contextlib
import ctypes
import math
import pathlib
import shutil
import struct
import subprocess
import zlib
from typing import BinaryIO, Iterable

from history import Record, hash_bytes

TAPE_BLOCK_BYTES = 262144
REPLICA_BLOCK_BYTES = 262140
REPLICA_FOOTER = struct.Struct("<8sI32sqqqII")
SEGMENT_HEADER = struct.Struct("<qqIH")

_crc32_iscsi = ctypes.CDLL("libisal.so.2").crc32_iscsi
_crc32_iscsi.argtypes = [ctypes.c_char_p, ctypes.c_int, ctypes.c_uint32]
_crc32_iscsi.restype = ctypes.c_uint32


class FormatError(Exception):
    pass


def compute_crc32c(data: bytes) -> int:
    return int(_crc32_iscsi(data, len(data), 0xFFFFFFFF)) ^ 0xFFFFFFFF


def read_record(tape: BinaryIO, expected_type: bytes) -> bytes:
    position = tape.tell()
    prefix = tape.read(5)
    length = int.from_bytes(prefix[1:], "little")
    if len(prefix) < 5 or prefix[:1] != expected_type or length > TAPE_BLOCK_BYTES:
        raise FormatError(f"expected a record of type {expected_type!r} at position {position}, found {prefix!r}")
    body = tape.read(length)
    if tape.read(4) != struct.pack("<I", compute_crc32c(prefix + body)):
        raise FormatError(f"incomplete record or wrong CRC32C at position {position}")
    return body


def read_segment(tape: BinaryIO) -> Record:
    position = tape.tell()
    file_id, size, adler32, copy_number = SEGMENT_HEADER.unpack_from(read_record(tape, b"H"))
    content = b"".join(read_record(tape, b"D") for _ in range(0, size, TAPE_BLOCK_BYTES))
    if read_record(tape, b"T") != struct.pack("<qqI", file_id, size, adler32):
        raise FormatError(f"the trailer differs from the header at position {position}")
    if (len(content), zlib.adler32(content)) != (size, adler32):
        raise FormatError(f"wrong size or Adler-32 in the segment at position {position}")
    return {"position": position, "file_id": file_id, "copy_number": copy_number, "sha1": hash_bytes(content)}


def describe_tape_copy(library_directory: pathlib.Path, copy: Record) -> Record:
    """Returns the segment at the `tape` and `position` of `copy`, or a record with `error`."""
    try:
        with (library_directory / f"{copy['tape']}.tape").open("rb") as tape:
            tape.seek(copy["position"])
            return read_segment(tape)
    except (FormatError, FileNotFoundError) as error:
        return {"error": str(error)}


def describe_tape(path: pathlib.Path) -> Record:
    description: Record = {"name": path.stem, "size": path.stat().st_size, "segments": []}
    with path.open("rb") as tape:
        try:
            if tape.peek(1) and not read_record(tape, b"L").startswith(b"FTA-TAPE\x01\x00"):
                raise FormatError("the label is not that of format version 1")
            while tape.peek(1):
                description["segments"].append(read_segment(tape))
        except FormatError as error:
            description["error"] = str(error)
    return description


def parse_replica(data: bytes, file_id: int, replica_id: int) -> bytes:
    blocks, footer = data[:-REPLICA_FOOTER.size], data[-REPLICA_FOOTER.size:]
    content = b""
    for index, offset in enumerate(range(0, len(blocks), REPLICA_BLOCK_BYTES + 4)):
        block = blocks[offset:offset + REPLICA_BLOCK_BYTES + 4]
        if block[-4:] != struct.pack("<I", compute_crc32c(struct.pack("<qq", replica_id, index) + block[:-4])):
            raise FormatError(f"wrong CRC32C in block {index}")
        content += block[:-4]
    if footer != REPLICA_FOOTER.pack(b"FTAREPL\n", 1, footer[12:44], file_id, replica_id, len(content),
                                     zlib.adler32(content), compute_crc32c(footer[:-4])):
        raise FormatError("wrong footer")
    return content


def create_replica(data_directory: pathlib.Path, file_id: int, replica_id: int, content: bytes) -> pathlib.Path:
    """Writes a valid replica of at most one block into the store of a stopped buffer node."""
    cluster_id = (data_directory / "replicas/label").read_bytes().split()[-1]
    footer = REPLICA_FOOTER.pack(b"FTAREPL\n", 1, cluster_id, file_id, replica_id, len(content),
                                 zlib.adler32(content), 0)[:-4]
    shard = f"{((replica_id >> 12) + (replica_id >> 36)) % 16:x}{replica_id % 16:x}"
    path = data_directory / "replicas" / shard / f"{file_id}-{replica_id}"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content + struct.pack("<I", compute_crc32c(struct.pack("<qq", replica_id, 0) + content)) +
                     footer + struct.pack("<I", compute_crc32c(footer)))
    return path


def measure_payload_bytes(data_directory: pathlib.Path) -> int:
    """Returns the payload of the complete replicas that two scans both find, and which therefore coexisted."""
    def scan_lengths() -> dict[pathlib.Path, int]:
        lengths = {}
        with contextlib.suppress(FileNotFoundError):  # A fault can replace the directory.
            for path in list(data_directory.glob("replicas/??/*[0-9]")):
                with contextlib.suppress(FileNotFoundError):
                    lengths[path] = max(0, path.stat().st_size - REPLICA_FOOTER.size)
        return lengths

    return sum(length - 4 * math.ceil(length / (REPLICA_BLOCK_BYTES + 4))
               for _, length in scan_lengths().items() & scan_lengths().items())


def describe_replica(path: pathlib.Path) -> Record:
    file_id, replica_id = map(int, path.stem.split("-"))
    description: Record = {"name": str(path), "file_id": file_id, "replica_id": replica_id}
    try:
        description["sha1"] = hash_bytes(parse_replica(path.read_bytes(), file_id, replica_id))
    except (FormatError, FileNotFoundError) as error:
        description["error"] = str(error)
    return description


def list_replica_paths(directory: pathlib.Path) -> list[pathlib.Path]:
    return sorted(directory.glob("**/replicas/??/*"))


def summarize_storage(directories: Iterable[pathlib.Path]) -> Record:
    """Describes every tape and replica at any depth below `directories`."""
    summary: Record = {"tapes": [], "replicas": []}
    for directory in directories:
        summary["tapes"] += map(describe_tape, sorted(directory.glob("**/*.tape")))
        summary["replicas"] += map(describe_replica, list_replica_paths(directory))
    return summary


def flip_bit(path: pathlib.Path, fraction: float, max_bytes: float = math.inf) -> bool:
    """Flips a bit at `fraction` of the first `max_bytes`. Returns False if `path` was removed or emptied meanwhile."""
    try:
        with path.open("r+b", buffering=0) as file:
            offset = file.seek(int(min(file.seek(0, 2), max_bytes) * fraction))
            if byte := file.read(1):
                file.seek(offset)
                file.write(bytes([byte[0] ^ 0x10]))
            return bool(byte)
    except FileNotFoundError:
        return False


def take_snapshot(directory: pathlib.Path, snapshot_path: pathlib.Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", directory, snapshot_path], check=True)


def restore_snapshot(directory: pathlib.Path, snapshot_path: pathlib.Path) -> None:
    shutil.rmtree(directory)
    snapshot_path.rename(directory)
