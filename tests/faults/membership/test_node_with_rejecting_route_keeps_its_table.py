"""Regression: a node with a `blackhole` or `prohibit` default route evicted its live peers.

A VPN's kill switch installs such a route while its tunnel is down. In the control, the route is of
type `unreachable`.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_layouts import start_network

OUTAGE_DURATION_S = 25


@pytest.mark.parametrize("route_type", ["blackhole", "prohibit"])
def test_node_with_rejecting_route_keeps_its_table(stack, directory, route_type):
    network = start_network(stack, directory, 8)
    node = network.nodes[-1]
    network.add_fault_rule(f"ip daddr {node.address} drop")
    node.namespace.run_script(
        f"ip route replace {'unreachable' if IS_CONTROL else route_type} default"
    )
    time.sleep(OUTAGE_DURATION_S)
    evictions = [line for line in node.log_path.read_text().splitlines() if "evicting" in line]
    assert_no_bug(
        evictions,
        f"within {OUTAGE_DURATION_S} s of its own outage, the node evicted {len(evictions)} of 7 "
        f"live peers: {evictions[0].partition('reason=')[2] if evictions else ''}",
    )
