"""Reads a node's segments without their index, as docs/reference/storage.md defines them."""

import hashlib
import struct
from collections.abc import Iterator
from pathlib import Path

from testbed.product import SEGMENT_FILE_PATTERN

BLOCK_SIZE = 4096
HEADER = struct.Struct(">4s16sHHI32s")
CHECKSUM_END_OFFSET = 20


def list_intact_records(data_directory: Path) -> Iterator[tuple[str, bytes]]:
    """Yields the address and the proof of each record with a right checksum and payload."""
    for path in data_directory.glob(SEGMENT_FILE_PATTERN):
        yield from _scan_segment(path)


def _scan_segment(path: Path) -> Iterator[tuple[str, bytes]]:
    content = memoryview(path.read_bytes())
    segment_id = int(path.stem, 16).to_bytes(8, "big")
    offset = 0
    while offset + HEADER.size <= len(content):
        magic, checksum, version, proof_size, size, address = HEADER.unpack_from(content, offset)
        proof_end = offset + HEADER.size + proof_size
        location = segment_id + offset.to_bytes(8, "big")
        digest = hashlib.sha256(location + content[offset + CHECKSUM_END_OFFSET : proof_end])
        if magic != b"LKCH" or not digest.digest().startswith(checksum):
            offset += BLOCK_SIZE
            continue
        padding_size = -(proof_end + size) % BLOCK_SIZE
        payload_offset = proof_end + (padding_size if version == 2 else 0)
        if hashlib.sha256(content[payload_offset : payload_offset + size]).digest() == address:
            yield address.hex(), bytes(content[offset + HEADER.size : proof_end])
        offset = proof_end + size + padding_size
