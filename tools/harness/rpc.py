"""Calls any method of a node or ledger, with hand-encoded messages."""

import hashlib
import socket
import ssl
import struct
import subprocess
from pathlib import Path
from typing import Any

from harness import wire

ED25519_PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: int | bytes) -> bytes:
    """Encodes one protobuf field of type varint or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def decode_fields(message: bytes) -> dict[int, list[Any]]:
    """Returns the values of a protobuf message by field number."""
    fields: dict[int, list[Any]] = {}
    offset = 0

    def read_varint() -> int:
        nonlocal offset
        value = shift = 0
        while True:
            byte = message[offset]
            offset, value, shift = offset + 1, value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    value: int | bytes
    while offset < len(message):
        tag = read_varint()
        if tag & 7 == 0:
            value = read_varint()
        else:
            size = read_varint() if tag & 7 == 2 else {1: 8, 5: 4}[tag & 7]
            value, offset = message[offset : offset + size], offset + size
        fields.setdefault(tag >> 3, []).append(value)
    return fields


def create_context_from_seed(path: Path, seed: bytes) -> ssl.SSLContext:
    """Returns a TLS client context for the Ed25519 key with `seed`, and writes it to `path`."""
    key = subprocess.check_output(
        ["openssl", "pkey", "-inform", "DER"], input=ED25519_PKCS8_PREFIX + seed
    )
    path.write_bytes(key)
    command = ["openssl", "req", "-x509", "-key", str(path), "-subj", "/CN=peer"]
    path.write_bytes(key + subprocess.check_output(command))
    return wire.load_tls_context(path)


def format_account(public_key: bytes) -> str:
    return public_key.hex() + hashlib.sha256(public_key).hexdigest()[:8]


class RpcConnection:
    """Sends one request at a time."""

    def __init__(
        self,
        context: ssl.SSLContext,
        network_file: Path,
        endpoint: str,
        source_host: str = "127.0.0.1",
    ) -> None:
        self.socket = wire.open_connection(context, network_file, endpoint, source_host)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream_id = 0

    def read_bytes(self, size: int) -> bytes:
        content = b""
        while len(content) < size:
            if not (part := self.socket.recv(size - len(content))):
                raise ConnectionError("the peer closed the connection")
            content += part
        return content

    def call_method(
        self, method: int, body: bytes = b"", payload: bytes = b"", priority: int = wire.CONTROL
    ) -> tuple[int, bytes, bytes]:
        """Returns (status, body, payload). The status is 0, ErrorCode + 1, or -1 for a reset."""
        self.stream_id += 1
        sizes = (len(body), len(payload), 1 << 20)
        head = struct.pack(">BIHBIII", wire.REQUEST, self.stream_id, method, priority, *sizes)
        if len(payload) <= 16384:
            body, payload = body + payload, b""
        self.socket.sendall(head + struct.pack(">BII", wire.DATA, self.stream_id, len(body)) + body)
        status, body_size, total_size, content = None, 0, 0, b""
        while status is None or len(content) < total_size:
            frame_type, stream_id = struct.unpack(">BI", self.read_bytes(5))
            fields = self.read_bytes((15, 14, 4, 4, 1, 0)[frame_type])
            data = self.read_bytes(int.from_bytes(fields)) if frame_type == wire.DATA else b""
            if stream_id != self.stream_id:
                continue
            content += data
            if frame_type == wire.RESPONSE:
                status, _, body_size, payload_size = struct.unpack(">HIII", fields)
                total_size = body_size + payload_size
            elif frame_type == 3:
                credit = int.from_bytes(fields)
                part, payload = payload[:credit], payload[credit:]
                self.socket.sendall(struct.pack(">BII", wire.DATA, stream_id, len(part)) + part)
            elif frame_type == 4:
                return -1, fields, b""
        return status, content[:body_size], content[body_size:]

    def close(self) -> None:
        self.socket.close()
