"""Regression: restarted relays answer `busy` for a dead node, which its monitors count as the
node's answer.

A node behind NAT loses power. Its three relays restart 15 s and 40 s later, as for an upgrade and a
change of settings. The control omits the restarts.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_network import RoutedNetwork

RESTART_TIMES_S = (15, 40)
MAX_EVICTION_TIME_S = 60
TIMEOUT_S = 180


@pytest.mark.slow
def test_restarted_relays_keep_no_dead_node(stack, directory):
    network = RoutedNetwork(stack, directory)
    dialable = [network.add_node() for _ in range(8)]
    network.wait_for_convergence()
    relayed = network.add_node(is_behind_nat=True)
    network.wait_for_convergence()
    status = relayed.wait_for_status(lambda status: status["relay_count"] == 3, "3 relays")
    relays = [node for node in dialable if f"{node.address}:7400" in status["relays"]]
    observers = [node for node in dialable if node not in relays]

    def is_listed():
        peer_ids = {peer["node_id"] for node in observers for peer in node.list_peers()}
        return status["node_id"] in peer_ids

    network.add_fault_rule(f"ip saddr {relayed.address} drop")
    relayed.kill()
    start_time = time.monotonic()
    restart_times_s = [] if IS_CONTROL else list(RESTART_TIMES_S)
    while (duration_s := time.monotonic() - start_time) < TIMEOUT_S and is_listed():
        if restart_times_s and duration_s >= restart_times_s[0]:
            restart_times_s.pop(0)
            for node in relays:
                node.stop()
                node.start()
        time.sleep(0.5)
    assert_no_bug(
        duration_s > MAX_EVICTION_TIME_S, f"the dead node stayed in a table for {duration_s:.0f} s"
    )
