"""All payloads that a node receives must share its pool.

Three unregistered keys send 500 concurrent StoreChunk requests each, all for the same 64 KiB block
of one paid chunk, and omit the last byte of each block. The control sends no block bytes.
"""

import os
import struct
import time

import psutil

from harness import wire
from harness.devnet import list_stored_addresses
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.rpc import RpcConnection, decode_fields, encode_field

STORE_CHUNK, GET_BEACON, CREDIT_FRAME = 24, 60, 3
NODE_COUNT, KEY_COUNT, REQUEST_COUNT = 9, 3, 500
BLOCK_SIZE, CHUNK_SIZE = 64 << 10, 1 << 20
MAX_GROWTH_MIB = 25 + 8 + 15
ADDRESSES = [f"127.10.{index}.1" for index in range(NODE_COUNT + 1)]


def send_incomplete_blocks(connection: RpcConnection, body: bytes) -> None:
    for stream_id in range(1, REQUEST_COUNT + 1):
        fields = (STORE_CHUNK, wire.CLIENT, len(body), BLOCK_SIZE, 0)
        head = struct.pack(">BIHBIII", wire.REQUEST, stream_id, *fields)
        connection.socket.sendall(
            head + struct.pack(">BII", wire.DATA, stream_id, len(body)) + body
        )
    connection.socket.settimeout(1)
    try:
        while True:
            frame_type, stream_id = struct.unpack(">BI", connection.read_bytes(5))
            fields = connection.read_bytes((15, 14, 4, 4, 1, 0)[frame_type])
            if frame_type == wire.DATA:
                connection.read_bytes(int.from_bytes(fields))
            if frame_type == CREDIT_FRAME and not IS_CONTROL:
                head = struct.pack(">BII", wire.DATA, stream_id, BLOCK_SIZE - 1)
                connection.socket.sendall(head + bytes(BLOCK_SIZE - 1))
    except OSError:
        return


def test_duplicate_blocks_share_payload_pool(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    (directory / "clip").write_bytes(os.urandom(4 << 20))
    network.create_client("client", 10**9).run_command("put", directory / "clip")
    time.sleep(2)
    contexts = [wire.create_tls_context(directory / f"{index}.pem") for index in range(KEY_COUNT)]

    def connect_to_node(node_index: int, key_index: int = 0) -> RpcConnection:
        endpoint = f"{ADDRESSES[node_index + 1]}:{NODE_PORT}"
        return RpcConnection(contexts[key_index], network.network_file, endpoint)

    for address in list_stored_addresses(network.get_status_url(0)):
        address_field = encode_field(1, bytes.fromhex(address))
        _, response, chunk = connect_to_node(0).call_method(wire.FETCH_CHUNK, address_field)
        if len(chunk) == CHUNK_SIZE:
            break
    node_index = next(
        index
        for index in range(NODE_COUNT)
        if address not in list_stored_addresses(network.get_status_url(index))
    )
    ledger = RpcConnection(contexts[0], network.network_file, network.endpoints[0])
    body = address_field + encode_field(2, decode_fields(ledger.call_method(GET_BEACON)[1])[1][0])
    body += encode_field(3, decode_fields(response)[1][0])
    body += encode_field(4, 1) + encode_field(6, 1) + encode_field(8, CHUNK_SIZE)

    process = psutil.Process(network.nodes[node_index].pid)
    initial_size = process.memory_info().rss
    connections = [connect_to_node(node_index, key_index) for key_index in range(KEY_COUNT)]
    for connection in connections:
        send_incomplete_blocks(connection, body)
    growth_mib = (process.memory_info().rss - initial_size) >> 20
    pool_mib = network.fetch_node_status(node_index)["pool_used_bytes"] >> 20
    assert_no_bug(
        growth_mib > MAX_GROWTH_MIB,
        f"the node's resident size grew by {growth_mib} MiB, and its pool counts {pool_mib} MiB",
    )
