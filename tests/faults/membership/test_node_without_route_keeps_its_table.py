"""A node whose own link is down evicts and reports its live peers within seconds.

One of twelve nodes is offline for 25 s: its interface loses its default route, or its router
answers with ICMP "network unreachable". In the control, its packets are dropped instead.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.routed_layouts import start_network

OUTAGE_DURATION_S = 25


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["no_route", "icmp"])
def test_node_without_route_keeps_its_table(stack, directory, fault):
    network = start_network(stack, directory, 12)
    node = network.nodes[-1]
    network.add_fault_rule(f"ip daddr {node.address} drop")
    if IS_CONTROL:
        network.add_fault_rule(f"ip saddr {node.address} drop")
    elif fault == "no_route":
        node.namespace.run_script("ip route delete default")
    else:
        network.add_fault_rule(f"ip saddr {node.address} reject with icmp net-unreachable")
    start_time = time.monotonic()
    peer_count = 11
    while time.monotonic() - start_time < OUTAGE_DURATION_S:
        time.sleep(0.5)
        if (current_count := node.get_status()["peer_count"]) != peer_count:
            peer_count = current_count
            log_message(f"{peer_count} peers after {time.monotonic() - start_time:.0f} s")
    evictions = [line for line in node.log_path.read_text().splitlines() if "evicting" in line]
    assert_no_bug(
        evictions,
        f"within {OUTAGE_DURATION_S} s of its own outage, the node evicted {len(evictions)} of 11 "
        f"live peers: {evictions[0].partition('reason=')[2] if evictions else ''}",
    )
