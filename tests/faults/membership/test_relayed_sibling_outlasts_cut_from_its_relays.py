"""Nodes that cannot dial the relays of a sibling evict it until the fault ends, and stay active.

A routing fault separates 3 of 20 nodes from the 4 that relay for 4 nodes behind NAT. The other
nodes and the ledger reach all. The relays stay in the tables by a detour, but a relayed node gets
none. In the control, the fault separates the 3 from 4 nodes that are no relays.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.firewalled_cluster import FirewalledCluster
from harness.programs import wait_until

# The detection takes up to 60 s, and the documented bound for a detour is 3 minutes.
SETTLING_DURATION_S = 270


def list_peer_ids(node):
    return {peer["node_id"] for peer in node.fetch_page("/peers")["peers"]}


def list_relay_ips(nodes):
    return {relay.partition(":")[0] for node in nodes for relay in node.get_status()["relays"]}


@pytest.mark.slow
@pytest.mark.known_bug
def test_relayed_sibling_outlasts_cut_from_its_relays(directory):
    cluster = FirewalledCluster(directory)
    relays = [cluster.add_node() for _ in range(4)]
    cluster.wait_until_active()
    for index in range(4, 8):
        cluster.block_inbound_dials(index)
    relayed = [cluster.add_node() for _ in range(4)]
    cluster.wait_until_active()
    relay_ips = {node.ip for node in relays}
    wait_until(
        lambda: all(len(node.get_status()["relays"]) == 3 for node in relayed),
        120,
        "each relayed node has 3 relays",
    )
    others = [cluster.add_node() for _ in range(9)]
    observers = [cluster.add_node() for _ in range(3)]
    cluster.wait_until_active()
    relayed_ids = {node.get_status()["node_id"] for node in relayed}
    require_condition(list_relay_ips(relayed) <= relay_ips, "the first 4 nodes are the only relays")

    separated = others[:4] if IS_CONTROL else relays
    cluster.set_partition([node.ip for node in observers], [node.ip for node in separated])
    time.sleep(SETTLING_DURATION_S)
    log_message("the relays are", sorted(list_relay_ips(relayed)))
    require_condition(
        all(relayed_ids <= list_peer_ids(node) for node in relays + others),
        "all other nodes list the relayed nodes",
    )
    missing_counts = [
        len(relayed_ids - list_peer_ids(node))
        for node in observers
        if node.get_status()["state"] == "active"
    ]
    assert_no_bug(
        any(missing_counts),
        f"after {SETTLING_DURATION_S} s the active ones of the 3 nodes lack {missing_counts} of 4 "
        "relayed siblings",
    )
