"""No peer may make a node dial a revoked node.

Node 5 is revoked and stopped, and a plain listener on its endpoint counts connections from node 0.
With node 4's key, the test names node 5's record in DialNode and in CheckReachability. The
control names it in Relay and ConfirmSubnet, which check for a revocation.
"""

import json
import socket
import threading
import time

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.programs import wait_until
from harness.rpc import RpcConnection, create_context_from_seed, decode_fields, encode_field
from harness.wire import encode_address

CHECK_REACHABILITY, DIAL_NODE, LIST_SECTION, CONFIRM_SUBNET, RELAY = 4, 5, 7, 14, 26
LIST_REVOCATIONS = 63
ADDRESSES = [f"127.10.{index}.1" for index in range(7)]
TESTED_HOST, CALLER_HOST, REVOKED_HOST = ADDRESSES[1], ADDRESSES[5], ADDRESSES[6]
REPEAT_COUNT = 10


def test_peer_cannot_make_node_dial_revoked_node(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(6)
    identity = json.loads((network.get_data_directory(4) / "identity.json").read_text())
    context = create_context_from_seed(directory / "key.pem", bytes.fromhex(identity["secret_key"]))
    node = RpcConnection(context, network.network_file, f"{TESTED_HOST}:{NODE_PORT}", CALLER_HOST)
    wait_until(lambda: network.fetch_node_status(0)["peer_count"] == 5, 60, "node 0 has 5 peers")
    records = decode_fields(node.call_method(LIST_SECTION)[1])[2]
    caller_record, revoked_record = (
        next(record for record in records if encode_address(host) in record)
        for host in (CALLER_HOST, REVOKED_HOST)
    )
    network.run_command("revoke-node", network.node_ids[5])
    wait_until(lambda: node.call_method(LIST_REVOCATIONS)[1], 180, "node 0 has the revocation")
    network.nodes[5].stop()

    source_hosts: list[str] = []
    listener = socket.create_server((REVOKED_HOST, NODE_PORT))

    def accept_connections() -> None:
        while True:
            connection, (host, _) = listener.accept()
            source_hosts.append(host)
            connection.close()

    threading.Thread(target=accept_connections, daemon=True).start()
    sender = encode_field(1, caller_record)
    requests = {
        DIAL_NODE: sender
        + encode_field(2, revoked_record)
        + encode_field(3, encode_address(REVOKED_HOST))
        + encode_field(4, NODE_PORT),
        CHECK_REACHABILITY: sender + encode_field(3, NODE_PORT) + encode_field(5, revoked_record),
    }
    if IS_CONTROL:
        requests = {
            RELAY: encode_field(1, revoked_record) + encode_field(3, 1000),
            CONFIRM_SUBNET: encode_field(1, revoked_record),
        }
    dial_counts = {}
    for method, body in requests.items():
        source_hosts.clear()
        for _ in range(REPEAT_COUNT):
            node.call_method(method, body)
        time.sleep(0.2)
        dial_counts[method] = source_hosts.count(TESTED_HOST)
    assert_no_bug(
        max(dial_counts.values()) >= REPEAT_COUNT // 2,
        f"dials to the revoked node for {REPEAT_COUNT} requests, by method: {dial_counts}",
    )
