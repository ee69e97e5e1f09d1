"""The parsers accept the documented formats, and notice any flipped bit or truncation."""

import struct
import zlib

import pytest

from history import hash_bytes
from storage import compute_crc32c, describe_replica, describe_tape
from tape_truncation import read_tape_state

CONTENT = b"content"


def append_crc32c(data, prefix=b""):
    return data + struct.pack("<I", compute_crc32c(prefix + data))


def encode_record(record_type, body):
    return append_crc32c(record_type + struct.pack("<I", len(body)) + body)


IDENTITY = struct.pack("<qqI", 5, len(CONTENT), zlib.adler32(CONTENT))
LABEL = encode_record(b"L", struct.pack("<8sH32sqq", b"FTA-TAPE", 1, b"0" * 32, 1, 1))
TAPE = LABEL + encode_record(b"H", IDENTITY + b"\x01\x00/a") + encode_record(b"D", CONTENT) + encode_record(
    b"T", IDENTITY)
REPLICA = append_crc32c(CONTENT, struct.pack("<qq", 6, 0)) + append_crc32c(
    struct.pack("<8sI32sqqqI", b"FTAREPL\n", 1, b"0" * 32, 5, 6, len(CONTENT), zlib.adler32(CONTENT)))


def test_crc32c_check_value():
    assert compute_crc32c(b"123456789") == 0xE3069283


@pytest.mark.parametrize("name, data, describe", [("a.tape", TAPE, describe_tape), ("5-6", REPLICA, describe_replica)],
                         ids=["tape", "replica"])
def test_damage_is_noticed(tmp_path, name, data, describe):
    def describe_bytes(candidate):
        (tmp_path / name).write_bytes(candidate)
        return describe(tmp_path / name)

    description = describe_bytes(data)
    assert "error" not in description
    assert description.get("segments", [description])[0]["sha1"] == hash_bytes(CONTENT)
    for index in range(len(data)):
        assert "error" in describe_bytes(data[:index] + bytes([data[index] ^ 1]) + data[index + 1:])
        if describe is describe_replica or index not in (0, len(LABEL)):
            assert "error" in describe_bytes(data[:index])


@pytest.mark.parametrize("memory_generation, expected", [(1, (1, 0, 100)), (3, (1, 2, 100)), (0, None)])
def test_truncations_are_counted_from_the_cartridge_memory(tmp_path, memory_generation, expected):
    label = encode_record(b"L", struct.pack("<8sH32sqq", b"FTA-TAPE", 1, b"0" * 32, 1, memory_generation))
    (tmp_path / "a.memory").write_bytes(encode_record(b"M", struct.pack("<qq", -1, 100) + label))
    (tmp_path / "a.tape").write_bytes(TAPE)
    assert read_tape_state(tmp_path / "a.tape") == expected
