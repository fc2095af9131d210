"""Reads a node's segments, as docs/storage.md defines them. It does not use their index."""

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
        magic, checksum, _, proof_size, payload_size, address = HEADER.unpack_from(content, offset)
        payload_offset = offset + HEADER.size + proof_size
        location = segment_id + offset.to_bytes(8, "big")
        digest = hashlib.sha256(location + content[offset + CHECKSUM_END_OFFSET : payload_offset])
        if magic != b"LKCH" or not digest.digest().startswith(checksum):
            offset += BLOCK_SIZE
            continue
        end = payload_offset + payload_size
        if hashlib.sha256(content[payload_offset:end]).digest() == address:
            yield address.hex(), bytes(content[offset + HEADER.size : payload_offset])
        offset = end + -end % BLOCK_SIZE
