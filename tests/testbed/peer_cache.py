"""Creates a client's peer cache of a large network; see wire::RoutingSnapshot."""

import hashlib
import json
from pathlib import Path

RECORDS_FIELD = 2
CHECKSUM_FIELD = 5
SYNCING_STATE = 2
SALT = bytes(16)


def write_peer_cache(home: Path, record_count: int) -> None:
    """Writes records of relayed, syncing nodes, which the client ranks but never selects."""
    keys = [hashlib.sha256(str(index).encode()).digest() for index in range(record_count)]
    keys.sort(key=lambda key: hashlib.sha256(key + SALT).digest())
    records = [_create_record(key) for key in keys]
    network = json.loads((home / "network.json").read_text())
    checksum = hashlib.sha256(
        bytes.fromhex(network["network_id"] + network["ledger"]["public_key"])
    ).digest()
    for record in records:
        checksum = hashlib.sha256(checksum + record).digest()
    fields = [(RECORDS_FIELD, record) for record in records]
    (home / "peers.cache").write_bytes(_encode_message((1, 2), *fields, (CHECKSUM_FIELD, checksum)))


def _create_record(key: bytes) -> bytes:
    address = bytes(10) + bytes((255, 255, 127, 0, 0, 1))
    signature = (2, bytes(64))
    certificate = _encode_message((1, key), (2, SALT), (3, key), (4, 16))
    relay = (10, _encode_message((1, address), (2, 1), (3, key)))
    body = _encode_message(
        (1, _encode_message((1, certificate), signature)),
        *((2, address), (3, 1), (4, SYNCING_STATE), (6, 0xFFFF), (7, 1), relay),
    )
    return _encode_message((1, body), signature)


def _encode_varint(value: int) -> bytes:
    return (
        bytes((value,)) if value < 128 else bytes((value & 127 | 128,)) + _encode_varint(value >> 7)
    )


def _encode_message(*fields: tuple[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(field << 3) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(field << 3 | 2) + _encode_varint(len(value)) + value
        for field, value in fields
    )
