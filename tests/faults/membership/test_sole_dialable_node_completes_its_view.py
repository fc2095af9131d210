"""The only dialable node never completes its view again, so it repairs and signs nothing.

Of ten dialable nodes, nine shut down; five nodes behind NAT remain. The last dialable node's wall
clock then steps by a minute, which it takes for a suspension. A pause or a restart has the same
effect in about half of the runs. In the control, a second dialable node remains.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_layouts import build_clock_environment, poll_until
from harness.routed_network import RoutedNetwork

# The documented bound is 120 s.
CATCH_UP_TIMEOUT_S = 150


def has_caught_up(node):
    status = node.get_status()
    return status["state"] == "active" and not status["state_reason"]


@pytest.mark.slow
def test_sole_dialable_node_completes_its_view(stack, directory):
    network = RoutedNetwork(stack, directory)
    offset_path = directory / "clock-offset"
    offset_path.write_text("+0\n")
    node = network.add_node(environment=build_clock_environment(offset_path))
    for _ in range(9):
        network.add_node()
    network.wait_for_convergence()
    for _ in range(5):
        network.add_node(is_behind_nat=True)
    network.wait_for_convergence()
    network.upload_file("clip", 8 << 20)
    for stopped_node in network.nodes[2 if IS_CONTROL else 1 : 10]:
        stopped_node.stop()
    time.sleep(30)  # The relayed nodes renew their routes.
    network.wait_for_convergence([other for other in network.nodes if other.is_running()], 420)

    offset_path.write_text("+1m\n")
    time.sleep(10)
    is_ready = poll_until(lambda: has_caught_up(node), CATCH_UP_TIMEOUT_S)
    network.log_statuses()
    assert_no_bug(not is_ready, f"{node.describe_status()} (timeout {CATCH_UP_TIMEOUT_S} s)")
