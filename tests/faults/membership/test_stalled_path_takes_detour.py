"""A joiner and a sibling list each other, although their handshakes stall in both directions.

The path from the sibling to the joiner drops large packets, as an MTU black hole does. In the
control, that path drops all packets.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_layouts import count_siblings, poll_until, start_network

NODE_COUNT = 7
# The documented bound for a node that needs a detour.
ADMISSION_TIMEOUT_S = 180


@pytest.mark.slow
def test_stalled_path_takes_detour(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    sibling, joiner = network.nodes[5], network.add_node(starts=False)
    selector = "" if IS_CONTROL else "meta length > 500"
    network.add_fault_rule(f"ip saddr {sibling.address} ip daddr {joiner.address} {selector} drop")
    joiner.start()

    def list_sibling_counts() -> list[int]:
        return [count_siblings(node) for node in (sibling, joiner)]

    is_complete = poll_until(lambda: list_sibling_counts() == [NODE_COUNT] * 2, ADMISSION_TIMEOUT_S)
    assert_no_bug(not is_complete, f"the two have {list_sibling_counts()} of {NODE_COUNT} siblings")
