"""Floods a real node with a second implementation of the wire format in docs/transport.md."""

import json
import os
import resource
import socket
import ssl
import struct
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.devnet import list_stored_addresses, run_devnet

KIB = 1024
MIB = 1024 * KIB
REQUEST, RESPONSE, DATA = 0, 1, 2
FETCH_CHUNK = 20
UNKNOWN_METHOD = 999
CONTROL, CLIENT = 0, 1


def create_tls_context(path):
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=peer"]
    path.write_bytes(subprocess.check_output([*command, "-keyout", "-"], stderr=subprocess.DEVNULL))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(path)
    context.set_alpn_protocols(["larkspur/1"])
    return context


def open_connection(context, network_id, endpoint, source_host):
    host, port = endpoint.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), 60, (source_host, 0))
    return context.wrap_socket(connection, server_hostname=f"{network_id[:32]}.{network_id[32:]}")


def encode_request(stream_id, method, priority, body, missing_size=0):
    size = len(body) + missing_size
    head = struct.pack(">BIHBIII", REQUEST, stream_id, method, priority, size, 0, MIB)
    return head + struct.pack(">BII", DATA, stream_id, len(body)) + body


def occupy_memory(connection, addresses):
    """Leaves behind unread chunks, unfinished bodies and an unfinished TLS record."""
    fetches = [b"\x0a\x20" + bytes.fromhex(address) for address in addresses]
    for index, body in enumerate(fetches):
        connection.sendall(encode_request(index, FETCH_CHUNK, CLIENT, body))
    for index, size in enumerate([2 * KIB, 2 * KIB, 64 * KIB], start=len(fetches)):
        connection.sendall(encode_request(index, FETCH_CHUNK, CONTROL, bytes(size - 1), 1))
    os.write(connection.fileno(), b"\x17\x03\x03\x40\x00" + bytes(16 * KIB - 1))


def read_peak_memory(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * KIB


def test_flooded_node_stays_within_its_memory_and_answers_others(tmp_path):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    contexts = [create_tls_context(tmp_path / f"{index}.pem") for index in range(100)]
    with run_devnet(tmp_path / "devnet", 3) as devnet, ExitStack() as connections:
        devnet.client.run_command("put", "-", stdin=os.urandom(12 * MIB))
        node = devnet.list_nodes()[0]
        addresses = list_stored_addresses(node["status_url"])
        target = (json.loads(devnet.network_file.read_text())["network_id"], node["endpoint"])

        # This exceeds the limit of 512 connections, so the node closes some of them.
        for index in range(620):
            connection = open_connection(contexts[1 + index % 99], *target, "127.0.1.1")
            with suppress(OSError):
                occupy_memory(connections.enter_context(connection), addresses)

        with open_connection(contexts[0], *target, "127.0.2.1") as connection:
            connection.sendall(encode_request(7, UNKNOWN_METHOD, CONTROL, b""))
            assert struct.unpack(">BI", connection.recv(5)) == (RESPONSE, 7)
        assert read_peak_memory(node["pid"]) < 64 * MIB
