"""Regression: syncing joiners count toward a minority's majority check, so both sides of a
partition attest.

3 of 8 nodes are cut off from the other 5, and the ledger reaches both sides. Then 5 new nodes join
the minority (1 in the control).
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster, count_misplaced_chunks
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_syncing_joiners_confirm_no_minority(directory):
    cluster = FirewalledCluster(directory)
    majority = [cluster.add_node() for _ in range(8)][3:]
    cluster.wait_until_active()
    clients = [cluster.create_client(name) for name in ("minority", "majority")]
    for client in clients:
        client.run_command("put", cluster.create_file(4 * MIB), "--verify")
    time.sleep(20)  # The ledger's census finds all nodes.
    cluster.set_partition(
        [clients[0].ip, *map(cluster.get_node_ip, (0, 1, 2, *range(8, 13)))],
        [clients[1].ip, *(node.ip for node in majority)],
    )

    def count_isolated_nodes():
        return sum("isolated: many nodes" in node.describe_status() for node in cluster.nodes)

    wait_until(lambda: count_isolated_nodes() == 3, 120, "the minority is isolated", 1)
    for _ in range(1 if IS_CONTROL else 5):
        cluster.add_node()
    wait_until(lambda: count_isolated_nodes() == 0, 480, "the isolation timeout ends", 1)
    outcomes = [
        client.try_command("put", cluster.create_file(8 * MIB), "--retry-for", "30s")
        for client in clients
    ]
    outside_count, chunk_count = count_misplaced_chunks(cluster, clients[0], outcomes[0])
    assert_no_bug(
        all(outcome.exit_status == 0 for outcome in outcomes),
        f"put in the minority and in the majority: {list(map(describe_outcome, outcomes))}; "
        f"{outside_count} of the minority's {chunk_count} chunks lack 3 receipts of their group",
    )
