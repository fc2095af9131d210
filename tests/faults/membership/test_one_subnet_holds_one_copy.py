"""No two copies of a chunk share an IPv4 /24.

A dialable node is in the /24 that a relayed one announces. The relayed node's NAT has a pool: it
uses 11.5.1.2 for one of its three relays, and otherwise 11.5.0.2. In the control, it has no pool.
"""

import json
import time

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.namespaces import PublicNetwork


def list_chunks(namespace, node):
    page = namespace.run_script(f"curl -sS --noproxy '*' {node.status_url}/chunks")
    return set(json.loads(page)["addresses"])


def test_one_subnet_holds_one_copy(stack, directory):
    network = PublicNetwork(stack, directory, {"positions": 16, "status_listen": "127.0.0.1:0"})
    router = network.internet.add_child("11.5.0")
    router.run_script("ip address add 11.5.1.2/32 dev wan")
    network.internet.run_script("ip route add 11.5.1.2 via 11.5.0.2")
    translation = (
        "snat ip to ip daddr map "
        "{ 11.0.1.1 : 11.5.1.2, 11.0.0.1 : 11.5.0.2, 11.0.2.0-11.9.0.0 : 11.5.0.2 }"
    )
    home = router.add_home("masquerade" if IS_CONTROL else translation)
    settings = {"positions": 16, "port_mapping": "off", "status_listen": "127.0.0.1:0"}
    # The three remaining nodes become the relays, so two of those see 11.5.0.2.
    for node in network.nodes[3:]:
        node.stop()
    relayed = network.start_node(home, "relayed", **settings)
    # Which address of the pool the relayed node announces depends on the order of its relays.
    subnet = relayed.wait_for_state("active")["endpoint"].rpartition(".")[0]
    assert subnet in ("11.5.0", "11.5.1")
    for node in network.nodes[3:]:
        node.start()
    network.internet.run_script(f"ip address add {subnet}.9/32 dev lo")
    dialable = network.start_node(
        network.internet, "dialable", listen=f"{subnet}.9:7400", **settings
    )
    for node in (*network.nodes, dialable, relayed):
        node.wait_for_status(
            lambda status: (status["state"], status["peer_count"]) == ("active", 6),
            "a complete table",
        )
    time.sleep(10)
    output = network.run_client_command(
        network.internet, "put", write_random_file(directory / "clip", 10 * MIB)
    )
    time.sleep(10)
    statuses = [node.try_command("status").output for node in (dialable, relayed)]
    node_ids = {status["node_id"] for status in statuses}
    chunks = network.run_client_command(network.internet, "receipts", output["link"])["chunks"]
    signed_count = sum(
        all(node_id in json.dumps(chunk) for node_id in node_ids) for chunk in chunks
    )
    shared = list_chunks(network.internet, dialable) & list_chunks(home, relayed)
    shared &= {chunk["address"] for chunk in chunks}
    assert_no_bug(
        shared,
        f"the nodes at {[status['endpoint'] for status in statuses]} both hold {len(shared)} of "
        f"{len(chunks)} chunks, and both signed receipts for {signed_count}",
    )
