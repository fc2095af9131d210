"""A direct node never admits a relayed sibling that cannot dial it.

Two nodes share a NAT router without hairpin NAT, which forwards port 7400 to one of them. The other
is relayed. In the control, it is behind a router of its own.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.routed_layouts import add_node_behind_router, find_peer, poll_until, start_network

# The documented bound is 180 s.
ADMISSION_TIMEOUT_S = 240


@pytest.mark.slow
def test_direct_node_admits_relayed_node_behind_its_router(stack, directory):
    network = start_network(stack, directory, 7)
    direct = network.add_node(is_behind_nat=True, starts=False)
    direct.router.forward_node_port()
    direct.start()
    network.wait_for_convergence()
    if IS_CONTROL:
        relayed = network.add_node(is_behind_nat=True, starts=False)
    else:
        relayed = add_node_behind_router(network, direct)
    relayed.start()
    relayed_id = relayed.wait_for_state("active")["node_id"]
    require_condition(direct.get_status()["reachability"] == "direct", "the first node is direct")
    require_condition(
        poll_until(lambda: all(find_peer(node, relayed_id) for node in network.nodes[:7]), 60),
        "the other nodes have admitted the relayed node",
    )

    is_admitted = poll_until(lambda: find_peer(direct, relayed_id), ADMISSION_TIMEOUT_S)
    network.log_statuses([direct, relayed])
    assert_no_bug(
        not is_admitted and direct.get_status()["state"] == "active",
        f"the active direct node has {direct.get_status()['peer_count']} of 8 peers, and "
        f"{'lists' if is_admitted else 'lacks'} the relayed node (timeout {ADMISSION_TIMEOUT_S} s)",
    )
