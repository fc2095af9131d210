"""Regression: with the bootstrap nodes dead, a partition never heals if all nodes restarted during
it.

Eight nodes remain after the bootstrap nodes die. A partition splits them into two groups of four,
each node restarts in turn (the control omits that), and the partition ends.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

HEALING_TIMEOUT_S = 360


@pytest.mark.slow
def test_partition_heals_after_restarts(stack, directory):
    network = RoutedNetwork(stack, directory)
    for _ in range(11):
        network.add_node()
    network.wait_for_convergence()
    time.sleep(40)  # The nodes store their contacts.
    for node in network.nodes[:3]:
        node.kill()
    nodes = network.nodes[3:]
    network.wait_for_convergence(nodes)
    first, second = (", ".join(node.address for node in group) for group in (nodes[:4], nodes[4:]))
    network.add_fault_rule(f"ip saddr {{ {first} }} ip daddr {{ {second} }} drop")
    network.add_fault_rule(f"ip saddr {{ {second} }} ip daddr {{ {first} }} drop")

    def list_peer_counts():
        time.sleep(1)
        return [node.get_status().get("peer_count") for node in nodes]

    wait_until(lambda: list_peer_counts() == [3] * 8, 180, "the evictions")
    for pair in [] if IS_CONTROL else zip(nodes[:4], nodes[4:], strict=False):
        for node in pair:
            node.stop()
            node.start()
        wait_until(lambda: list_peer_counts() == [3] * 8, 300, "the nodes rejoin their groups")
    time.sleep(120)
    network.clear_fault_rules()
    start_time = time.monotonic()
    try:
        wait_until(lambda: list_peer_counts() == [7] * 8, HEALING_TIMEOUT_S, "the merge")
    except TimeoutError:
        network.log_statuses()
        raise BrokenPromiseError(
            f"{HEALING_TIMEOUT_S} s after the partition ended, the peer counts are "
            f"{list_peer_counts()}, expected 7"
        ) from None
    log_message(f"the partition healed after {time.monotonic() - start_time:.0f} s")
