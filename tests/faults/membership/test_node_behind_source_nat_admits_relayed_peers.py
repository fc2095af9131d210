"""A container's published port can replace the address of each caller, and so of each dial-back.

The node must still admit the relayed members. In the control, the port forward keeps the address.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_network import RoutedNetwork

TIMEOUT_S = 120


@pytest.mark.slow
def test_node_behind_source_nat_admits_relayed_peers(stack, directory):
    network = RoutedNetwork(stack, directory)
    for _ in range(6):
        network.add_node()
    network.wait_for_convergence()
    relayed_nodes = [network.add_node(is_behind_nat=True) for _ in range(3)]
    network.wait_for_convergence()
    missing_ids = {node.get_status()["node_id"] for node in relayed_nodes}

    node = network.add_node(is_behind_nat=True, starts=False)
    node.router.forward_node_port()
    if not IS_CONTROL:
        node.router.run_script("nft add rule inet filter postrouting iifname wan masquerade")
    node.start()
    deadline = time.monotonic() + TIMEOUT_S
    while missing_ids and time.monotonic() < deadline:
        time.sleep(1)
        missing_ids -= {peer["node_id"] for peer in node.list_peers()}
    assert_no_bug(missing_ids, f"the node lacks {len(missing_ids)} of 3 relayed members")
