"""N11: a node with an open port goes direct after a filter, which it must not take for a NAT.

In `one_witness`, a single node cannot dial the joiner. In `short_filter`, only the bootstrap nodes
can, and the filter ends during the joiner's second round. In the control, no node can dial the
joiner during the same time.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_layouts import is_attesting, poll_until, start_network

# The documented bound is 120 s.
DETECTION_TIMEOUT_S = 150
NODE_COUNT = 7
# The order of a joiner's witnesses depends on its id.
JOINER_COUNT = 12
SHORT_FILTER_DURATION_S = 13


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["one_witness", "short_filter"])
def test_filter_leaves_no_nat_verdict(stack, directory, kind):
    network = start_network(stack, directory, NODE_COUNT)
    filtered_count = NODE_COUNT if IS_CONTROL else {"one_witness": 1, "short_filter": 4}[kind]
    sources = ", ".join(node.address for node in network.nodes[-filtered_count:])
    for _ in range(JOINER_COUNT):
        node = network.add_node(starts=False)
        network.add_fault_rule(
            f"ip saddr {{ {sources} }} ip daddr {node.address} tcp flags == syn drop"
        )
        node.start()
        if kind == "short_filter":
            time.sleep(SHORT_FILTER_DURATION_S)
        else:
            poll_until(lambda node=node: is_attesting(node), 60, 1)
        network.clear_fault_rules()
        is_direct = poll_until(
            lambda node=node: node.get_status()["reachability"] == "direct", DETECTION_TIMEOUT_S
        )
        assert_no_bug(
            not is_direct,
            f"with its port open to all (timeout {DETECTION_TIMEOUT_S} s): {node.describe_status()}"
            f"{node.get_status().get('undialable_reason')}",
        )
        node.stop()
