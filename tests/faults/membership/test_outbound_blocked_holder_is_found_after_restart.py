"""Regression: a node that cannot dial out is dropped from all tables once it restarts.

A firewall rejects the new outbound connections of one of 12 nodes; its port stays open. It then
restarts, which the control omits, and the other holders of one of its chunks die.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

REPAIR_TIMEOUT_S = 605


@pytest.mark.slow
def test_outbound_blocked_holder_is_found_after_restart(stack, directory):
    network = RoutedNetwork(stack, directory, group_size=3, standby_count=0)
    *others, blocked = [network.add_node() for _ in range(12)]
    network.wait_for_convergence()
    for index in range(20):
        network.upload_file(f"clip-{index}", 1000)
    time.sleep(5)
    address = min(set(blocked.list_chunks()) - set(others[0].list_chunks()))
    holders = [node for node in others if address in node.list_chunks()]
    survivors = [node for node in others if node not in holders]
    network.add_fault_rule(f"ip saddr {blocked.address} tcp flags == syn reject")
    wait_until(lambda: blocked.get_status()["peer_count"] == 0, 120, "its table is empty", 1)
    if not IS_CONTROL:
        blocked.stop()
        blocked.start()
    for node in holders:
        node.kill()

    def count_copies():
        return sum(address in node.list_chunks() for node in survivors)

    start_time = time.monotonic()
    while count_copies() == 0 and time.monotonic() - start_time < REPAIR_TIMEOUT_S:
        time.sleep(5)
    assert_no_bug(
        count_copies() == 0,
        f"after {time.monotonic() - start_time:.0f} s, {count_copies()} other nodes have chunk "
        f"{address[:8]}; {blocked.describe_status()}; {survivors[0].describe_status()}",
    )
