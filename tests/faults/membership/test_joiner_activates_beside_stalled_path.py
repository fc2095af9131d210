"""N36: a node is active within 120 s, although its handshakes with one sibling stall.

The path from one sibling to the joiner drops large packets, as an MTU black hole does. All other
paths work, and no node is overloaded. In the control, that path drops all packets.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_layouts import is_attesting, poll_until, start_network

ACTIVATION_TIMEOUT_S = 120


@pytest.mark.slow
def test_joiner_activates_beside_stalled_path(stack, directory):
    network = start_network(stack, directory, 7)
    sibling, joiner = network.nodes[5], network.add_node(starts=False)
    selector = "" if IS_CONTROL else "meta length > 500"
    network.add_fault_rule(f"ip saddr {sibling.address} ip daddr {joiner.address} {selector} drop")

    start_time = time.monotonic()
    joiner.start()
    is_active = poll_until(lambda: is_attesting(joiner), ACTIVATION_TIMEOUT_S + 20)
    assert_no_bug(
        not is_active, f"after {time.monotonic() - start_time:.0f} s: {joiner.describe_status()}"
    )
