"""Regression: nodes on IPv6-only hosts confirm each other, become `active` and never receive a
chunk.

Six dual-stack nodes, whose bootstrap names have IPv4 and IPv6 addresses, store files. Then five
nodes on IPv6-only hosts start; in the control their hosts have IPv4 too. The first of those five is
a fourth bootstrap node.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.placement import rank_nodes
from harness.routed_network import RoutedNetwork

OBSERVATION_DURATION_S = 660
HOSTS = "11.0.0.1 ledger.example.test\n2a00::1 ledger.example.test\n" + "".join(
    f"11.{index}.0.2 node{index}.example.test\n2a00:{index}::2 node{index}.example.test\n"
    for index in (1, 2, 3)
)


def add_ipv6_address(network, namespace, index):
    network.internet.run_script(f"ip address add 2a00:{index}::1/64 dev lan11.{index}.0 nodad")
    namespace.run_script(f"""
        ip address add 2a00:{index}::2/64 dev wan nodad
        ip -6 route add default via 2a00:{index}::1""")


def start_node(network, has_ipv4):
    node = network.add_node(starts=False, files={"hosts": HOSTS}, listen="[::]:7400")
    add_ipv6_address(network, node.namespace, node.index)
    if not has_ipv4:
        node.namespace.run_script("ip -4 address flush dev wan")
    time.sleep(2)
    node.start()
    return node


@pytest.mark.slow
def test_ipv6_only_nodes_form_no_separate_network(stack, directory):
    bootstrap = [f"node{index}.example.test:7400" for index in (1, 2, 3)]
    bootstrap.append("[2a00:7::2]:7400")
    network = RoutedNetwork(stack, directory, bootstrap, "ledger.example.test:7000")
    network.internet.run_script(
        "ip address add 2a00::1/128 dev lo; sysctl -qw net.ipv6.conf.all.forwarding=1"
    )
    add_ipv6_address(network, network.client_namespace, 250)
    old_nodes = [start_node(network, True) for _ in range(6)]
    network.wait_for_convergence()
    for index in range(8):
        network.upload_file(f"clip-{index}", 1000)
    addresses = set().union(*(node.list_chunks() for node in old_nodes))
    new_nodes = [start_node(network, IS_CONTROL) for _ in range(5)]
    start_time = time.monotonic()
    while time.monotonic() - start_time < OBSERVATION_DURATION_S:
        time.sleep(30)
        if all(addresses & set(node.list_chunks()) for node in new_nodes):
            log_message("all new nodes have received chunks")
            return
    network.log_statuses()
    empty_nodes = [
        node
        for node in new_nodes
        if node.get_status()["state"] == "active" and not addresses & set(node.list_chunks())
    ]
    healthy_count = sum(node.try_command("doctor").exit_status == 0 for node in new_nodes)
    peer_ids = {peer["node_id"] for peer in old_nodes[0].list_peers()}
    admitted_nodes = [node for node in new_nodes if node.get_status()["node_id"] in peer_ids]
    positions, chunks = {}, {}
    for node in old_nodes + admitted_nodes:
        if texts := node.get_status()["positions"]:
            positions[node.index] = [int(text, 16) for text in texts]
            chunks[node.index] = node.list_chunks()
    incomplete_count = sum(
        any(address not in chunks[index] for index in rank_nodes(positions, address)[:5])
        for address in addresses
    )
    assert_no_bug(
        bool(empty_nodes) or incomplete_count > 0,
        f"{OBSERVATION_DURATION_S} s after their start, {len(empty_nodes)} of 5 new nodes are "
        f"active "
        f"without a chunk, doctor succeeds on {healthy_count}, node 1 has admitted "
        f"{len(admitted_nodes)}, and {incomplete_count} of {len(addresses)} chunks lack a member",
    )
