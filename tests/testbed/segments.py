"""Reads a node's segments without their index, as docs/reference/storage.md defines them."""

import hashlib
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from testbed.product import SEGMENT_FILE_PATTERN

BLOCK_SIZE = 4096
MAGIC = b"LKCH"
HEADER = struct.Struct(">4s16sHHI32s")
CHECKSUM_END_OFFSET = 20


class SegmentRecord(NamedTuple):
    address: str
    proof: bytes
    payload: memoryview


def list_intact_records(data_directory: Path) -> Iterator[SegmentRecord]:
    """Yields each record with a right checksum and payload."""
    for path in data_directory.glob(SEGMENT_FILE_PATTERN):
        yield from _scan_segment(path)


def find_record_address(segment: bytes, offset: int) -> str | None:
    """Returns the address of the last record that begins at or before `offset`."""
    for begin in range(offset - offset % BLOCK_SIZE, -1, -BLOCK_SIZE):
        if segment.startswith(MAGIC, begin) and begin + HEADER.size <= len(segment):
            return bytes(HEADER.unpack_from(segment, begin)[-1]).hex()
    return None


def _scan_segment(path: Path) -> Iterator[SegmentRecord]:
    content = memoryview(path.read_bytes())
    segment_id = int(path.stem, 16).to_bytes(8, "big")
    offset = 0
    while offset + HEADER.size <= len(content):
        magic, checksum, version, proof_size, size, address = HEADER.unpack_from(content, offset)
        proof_end = offset + HEADER.size + proof_size
        location = segment_id + offset.to_bytes(8, "big")
        digest = hashlib.sha256(location + content[offset + CHECKSUM_END_OFFSET : proof_end])
        if magic != MAGIC or not digest.digest().startswith(checksum):
            offset += BLOCK_SIZE
            continue
        padding_size = -(proof_end + size) % BLOCK_SIZE
        payload_offset = proof_end + (padding_size if version == 2 else 0)
        payload = content[payload_offset : payload_offset + size]
        if hashlib.sha256(payload).digest() == address:
            proof = bytes(content[offset + HEADER.size : proof_end])
            yield SegmentRecord(address.hex(), proof, payload)
        offset = proof_end + size + padding_size
