"""Requests within all documented limits must not take a node beyond `ulimit -v` of 512 MiB.

An unregistered key sends 1,200 StoreChunk requests, one at a time, for a small chunk that is
already paid. Each body has an unknown protobuf field of 500 KiB. The control omits that field.
"""

import os
import resource
import time

import psutil

from harness import wire
from harness.devnet import list_stored_addresses
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.programs import wait_until
from harness.rpc import RpcConnection, decode_fields, encode_field

STORE_CHUNK, GET_BEACON = 24, 60
NODE_COUNT = 9
REQUEST_COUNT = 1200
PADDING_SIZE = 500 << 10
ADDRESS_SPACE_LIMIT = 512 << 20
ADDRESSES = [f"127.10.{index}.1" for index in range(NODE_COUNT + 1)]


def is_running(process: psutil.Process) -> bool:
    return process.status() != psutil.STATUS_ZOMBIE


def test_unknown_fields_stay_within_node_memory(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    client = network.create_client("client", 10**9)
    # The nodes inherit the limit.
    original_limits = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_LIMIT, original_limits[1]))
    network.add_nodes(NODE_COUNT)
    resource.setrlimit(resource.RLIMIT_AS, original_limits)
    wait_until(
        lambda: all(
            network.fetch_node_status(index)["peer_count"] == NODE_COUNT - 1
            for index in range(NODE_COUNT)
        ),
        60,
        "all tables are complete",
    )
    (directory / "clip").write_bytes(os.urandom(1000))
    client.run_command("put", directory / "clip")
    time.sleep(2)

    holdings = [set(list_stored_addresses(network.get_status_url(i))) for i in range(NODE_COUNT)]
    address = min(set.union(*holdings))
    holder_index = next(i for i in range(NODE_COUNT) if address in holdings[i])
    context = wire.create_tls_context(directory / "unregistered.pem")

    def connect_to_node(index: int) -> RpcConnection:
        return RpcConnection(context, network.network_file, f"{ADDRESSES[index + 1]}:{NODE_PORT}")

    ledger = RpcConnection(context, network.network_file, network.endpoints[0])
    beacon = decode_fields(ledger.call_method(GET_BEACON)[1])[1][0]
    address_field = encode_field(1, bytes.fromhex(address))
    _, body, chunk = connect_to_node(holder_index).call_method(wire.FETCH_CHUNK, address_field)
    proof = decode_fields(body)[1][0]
    padding = b"" if IS_CONTROL else encode_field(15, bytes(PADDING_SIZE))

    def send_request(connection: RpcConnection, extra_fields: bytes) -> tuple[int, bytes, bytes]:
        request = address_field + encode_field(2, beacon) + encode_field(3, proof)
        request += encode_field(4, 1) + encode_field(6, 1) + encode_field(7, os.urandom(16))
        return connection.call_method(STORE_CHUNK, request + extra_fields, chunk, wire.CLIENT)

    # A node that is no holder only forwards the chunk, and answers with is_complete and its credit.
    def is_outsider(index: int) -> bool:
        status, response, _ = send_request(connect_to_node(index), b"")
        if status != 0 or address in holdings[index]:
            return False
        return {key: value for key, value in decode_fields(response).items() if key < 5} == {2: [1]}

    coordinator_index = next(filter(is_outsider, range(NODE_COUNT)))
    processes = [psutil.Process(node.pid) for node in network.nodes]
    coordinator = connect_to_node(coordinator_index)
    sent_count = peak_resident_size = 0
    start_time = time.monotonic()
    try:
        while sent_count < REQUEST_COUNT:
            sent_count += 1
            send_request(coordinator, padding)
            resident_size = processes[coordinator_index].memory_info().rss
            peak_resident_size = max(peak_resident_size, resident_size)
    except OSError as error:
        print(f"request {sent_count}: {error!r}")
    print(f"sent {sent_count} requests in {time.monotonic() - start_time:.1f} s")
    time.sleep(3)
    exited_indexes = [index for index in range(NODE_COUNT) if not is_running(processes[index])]
    for index in exited_indexes:
        print((directory / f"node{index}.log").read_text().splitlines()[-1])
    assert_no_bug(
        exited_indexes,
        f"{len(exited_indexes)} nodes exited after {sent_count} sequential requests; the "
        f"coordinator's resident size reached {peak_resident_size >> 20} MiB",
    )
