"""One host without a key must not be able to block all new connections to a node.

One address keeps 1,500 TCP connections open to each node, sends nothing on them, and replaces those
that the listener closes. The real client, from another subnet, then runs `get`. The control keeps
100 such connections, under the handshake limit of 128.
"""

import multiprocessing
import os
import resource
import selectors
import socket
import time

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import NODE_PORT, LedgerNetwork

NODE_COUNT = 5
CONNECTION_COUNT = 100 if IS_CONTROL else 1500
SOURCE_ADDRESS = "127.99.0.1"
ADDRESSES = [f"127.10.{index}.1" for index in range(NODE_COUNT + 1)]


def hold_connections(host: str) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    selector = selectors.DefaultSelector()
    while True:
        for _ in range(CONNECTION_COUNT - len(selector.get_map())):
            connection = socket.create_connection((host, NODE_PORT), None, (SOURCE_ADDRESS, 0))
            selector.register(connection, selectors.EVENT_READ)
        time.sleep(0.05)
        for key, _ in selector.select(0):
            selector.unregister(key.fileobj)
            key.fileobj.close()


def test_idle_tcp_connections_block_no_listener(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {}, addresses=ADDRESSES)
    network.start_ledgers()
    network.add_nodes(NODE_COUNT)
    client = network.create_client("client", 10**9)
    (directory / "clip").write_bytes(os.urandom(3 << 20))
    link = client.run_command("put", directory / "clip")["link"]
    holders = [multiprocessing.Process(target=hold_connections, args=(a,)) for a in ADDRESSES[1:]]
    for holder in holders:
        holder.start()
        stack.callback(holder.kill)
    time.sleep(5)
    outcome = client.try_command("get", link, directory / "copy", "--retry-for", "60s")
    if not all(holder.is_alive() for holder in holders):
        raise RuntimeError("a process that holds connections has exited")
    print(outcome.output.get("error", ""))
    for index in range(NODE_COUNT):
        status = network.fetch_node_status(index)
        print(f"node {index}: {status['state']} with {status['peer_count']} peers")
    assert_no_bug(
        outcome.exit_status != 0,
        f"with {CONNECTION_COUNT} idle TCP connections per node from one address, get ends with "
        f"{outcome.get_error_code() or 'success'}",
    )
