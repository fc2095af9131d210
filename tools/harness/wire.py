"""A second implementation of docs/reference/transport.md, for requests to one node."""

import json
import socket
import ssl
import struct
import subprocess
from pathlib import Path

from harness.footage import MIB

REQUEST, RESPONSE, DATA = 0, 1, 2
CONTROL, CLIENT = 0, 1
FETCH_CHUNK = 20


def create_tls_context(path: Path) -> ssl.SSLContext:
    """Writes a new key and certificate to `path`."""
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=peer"]
    path.write_bytes(subprocess.check_output([*command, "-keyout", "-"], stderr=subprocess.DEVNULL))
    return load_tls_context(path)


def load_tls_context(path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(path)
    context.set_alpn_protocols(["larkspur/3", "larkspur/2"])
    return context


def get_server_name(network_file: Path) -> str:
    network_id = json.loads(network_file.read_text())["network_id"]
    return f"{network_id[:32]}.{network_id[32:]}"


def open_connection(
    context: ssl.SSLContext, network_file: Path, endpoint: str, source_host: str = "127.0.0.1"
) -> ssl.SSLSocket:
    host, port = endpoint.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), 60, (source_host, 0))
    return context.wrap_socket(connection, server_hostname=get_server_name(network_file))


def encode_request(
    stream_id: int, method: int, priority: int, body: bytes, missing_size: int = 0
) -> bytes:
    """The request announces `missing_size` more bytes than `body` has."""
    size = len(body) + missing_size
    head = struct.pack(">BIHBIII", REQUEST, stream_id, method, priority, size, 0, MIB)
    return head + struct.pack(">BII", DATA, stream_id, len(body)) + body


def encode_fetch_request(stream_id: int, address: str) -> bytes:
    return encode_request(stream_id, FETCH_CHUNK, CLIENT, b"\x0a\x20" + bytes.fromhex(address))


def fetch_chunk(connection: ssl.SSLSocket, stream_id: int, address: str) -> bytes:
    """Returns the stored bytes. `connection` must have no other open stream."""
    connection.sendall(encode_fetch_request(stream_id, address))
    with connection.makefile("rb") as reader:
        _, _, status, _, body_size, payload_size = struct.unpack(">BIHIII", reader.read(19))
        content = b""
        while len(content) < body_size + payload_size:
            _, _, size = struct.unpack(">BII", reader.read(9))
            content += reader.read(size)
    if status != 0:
        raise RuntimeError(f"fetch of {address} failed with status {status}: {content!r}")
    return content[body_size:]


def encode_address(host: str) -> bytes:
    """Returns the IPv4-mapped IPv6 address, as node records have it."""
    return bytes(10) + b"\xff\xff" + socket.inet_aton(host)
