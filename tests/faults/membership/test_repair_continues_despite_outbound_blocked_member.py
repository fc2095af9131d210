"""Regression: a node that cannot dial out keeps its rank in all tables, but neither fetches nor
serves repair.

A firewall drops the new outbound connections of one of 16 nodes; the control omits that. Its port
stays open. Then the six other holders of one of its chunks die.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.placement import rank_nodes
from harness.routed_network import RoutedNetwork

REPAIR_TIMEOUT_S = 660


@pytest.mark.slow
def test_repair_continues_despite_outbound_blocked_member(stack, directory):
    network = RoutedNetwork(stack, directory)
    for _ in range(16):
        network.add_node()
    network.wait_for_convergence()
    for index in range(20):
        network.upload_file(f"clip-{index}", 1000)
    time.sleep(10)
    blocked = network.nodes[-1]
    address = min(set(blocked.list_chunks()) - set(network.nodes[0].list_chunks()))
    if not IS_CONTROL:
        network.add_fault_rule(f"ip saddr {blocked.address} tcp flags == syn drop")
    time.sleep(120)
    for node in network.nodes[:-1]:
        if address in node.list_chunks():
            node.kill()
    nodes = [node for node in network.nodes if node.is_running()]
    start_time = time.monotonic()
    while True:
        time.sleep(30)
        chunks = {node.get_status()["node_id"]: set(node.list_chunks()) for node in nodes}
        statuses = [node.get_status() for node in nodes]
        ranked_ids = {statuses[0]["node_id"], *(peer["node_id"] for peer in nodes[0].list_peers())}
        positions = {
            status["node_id"]: [int(text, 16) for text in status["positions"]]
            for status in statuses
            if status["positions"] and status["node_id"] in ranked_ids
        }
        addresses = set().union(*chunks.values())
        incomplete_count = sum(
            any(other not in chunks[node_id] for node_id in rank_nodes(positions, other)[:5])
            for other in addresses
        )
        duration_s = time.monotonic() - start_time
        description = (
            f"{duration_s:.0f} s after the last failure, {incomplete_count} of {len(addresses)} "
            f"chunks lack a member, and chunk {address[:8]} has "
            f"{sum(address in stored for stored in chunks.values())} copies; node 1 ranks node 16: "
            f"{statuses[-1]['node_id'] in positions}; {blocked.describe_status()}"
        )
        if incomplete_count == 0 or duration_s > REPAIR_TIMEOUT_S:
            assert_no_bug(incomplete_count > 0, description)
            return
        log_message(description)
