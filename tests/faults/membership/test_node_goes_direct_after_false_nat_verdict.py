"""A node with an open port takes a one-way cut for a stateful NAT, and stays relayed after it.

A node with a public address joins while only the three bootstrap nodes can dial it. The cut then
ends. In the control, no node can dial it during the cut.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.routed_layouts import poll_until, start_network

# The documented bound is 120 s.
DETECTION_TIMEOUT_S = 150


@pytest.mark.slow
def test_node_goes_direct_after_false_nat_verdict(stack, directory):
    network = start_network(stack, directory, 12)
    node = network.add_node(starts=False)
    sources = ", ".join(other.address for other in network.nodes[0 if IS_CONTROL else 3 : 12])
    network.add_fault_rule(
        f"ip saddr {{ {sources} }} ip daddr {node.address} tcp flags == syn drop"
    )
    node.start()
    network.wait_for_convergence()
    require_condition(node.get_status()["reachability"] == "relayed", "the node is relayed")

    network.clear_fault_rules()
    is_direct = poll_until(
        lambda: node.get_status()["reachability"] == "direct", DETECTION_TIMEOUT_S
    )
    assert_no_bug(
        not is_direct,
        f"with its port open to all (timeout {DETECTION_TIMEOUT_S} s): {node.describe_status()}"
        f"{node.get_status().get('undialable_reason')}",
    )
