"""Floods a real node with connections and unfinished requests."""

import os
import resource
import struct
from contextlib import ExitStack, suppress

from harness.devnet import list_stored_addresses, run_devnet
from harness.footage import MIB
from harness.measurement import get_memory_mib
from harness.wire import (
    CONTROL,
    FETCH_CHUNK,
    RESPONSE,
    create_tls_context,
    encode_fetch_request,
    encode_request,
    open_connection,
)

KIB = 1024
UNKNOWN_METHOD = 999


def occupy_memory(connection, addresses):
    """Leaves behind unread chunks, unfinished bodies and an unfinished TLS record."""
    for index, address in enumerate(addresses):
        connection.sendall(encode_fetch_request(index, address))
    for index, size in enumerate([2 * KIB, 2 * KIB, 64 * KIB], start=len(addresses)):
        connection.sendall(encode_request(index, FETCH_CHUNK, CONTROL, bytes(size - 1), 1))
    os.write(connection.fileno(), b"\x17\x03\x03\x40\x00" + bytes(16 * KIB - 1))


def test_flooded_node_stays_within_its_memory_and_answers_others(tmp_path):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    contexts = [create_tls_context(tmp_path / f"{index}.pem") for index in range(100)]
    with run_devnet(tmp_path / "devnet", 3) as devnet, ExitStack() as connections:
        devnet.client.run_command("put", "-", stdin=os.urandom(12 * MIB))
        node = devnet.list_nodes()[0]
        addresses = list_stored_addresses(node["status_url"])
        target = (devnet.network_file, node["endpoint"])

        # This exceeds the limit of 512 connections, so the node closes some of them.
        for index in range(620):
            connection = open_connection(contexts[1 + index % 99], *target, "127.0.1.1")
            with suppress(OSError):
                occupy_memory(connections.enter_context(connection), addresses)

        with open_connection(contexts[0], *target, "127.0.2.1") as connection:
            connection.sendall(encode_request(7, UNKNOWN_METHOD, CONTROL, b""))
            assert struct.unpack(">BI", connection.recv(5)) == (RESPONSE, 7)
        assert get_memory_mib(node["pid"], "VmHWM") < 64
