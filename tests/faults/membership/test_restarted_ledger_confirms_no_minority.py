"""Regression: a restarted ledger forgets the majority of a partition, and lets the minority attest.

5 of 14 nodes and a client are cut off from the others, and the ledger always reaches both sides.
Its first census may find either side, so it restarts up to 6 times (the control omits that).
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import FirewalledCluster, count_misplaced_chunks
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_restarted_ledger_confirms_no_minority(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(14)]
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", cluster.create_file(4 * MIB), "--verify")
    time.sleep(25)  # The ledger's census finds all nodes.
    minority = nodes[:5]
    minority_ips = [client.ip, *(node.ip for node in minority)]
    majority_ips = [node.ip for node in nodes[5:]]
    cluster.set_partition(minority_ips, majority_ips)

    def count_refusing_nodes():
        return sum("the ledger has reached" in node.describe_status() for node in minority)

    wait_until(lambda: count_refusing_nodes() == 5, 480, "the isolation timeout ends", 1)
    for attempt in range(0 if IS_CONTROL else 6):
        cluster.ledger.stop()
        cluster.ledger.start()
        time.sleep(25)  # The nodes repeat their checks every 20 s.
        log_message(f"restart {attempt + 1}: {minority[0].describe_status()}")
        if sum(node.get_status()["state_reason"] == "" for node in minority) >= 3:
            break
    time.sleep(10)
    log_message(f"{count_refusing_nodes()} of 5 nodes of the minority refuse to attest")
    outcome = client.try_command("put", cluster.create_file(8 * MIB), "--retry-for", "10s")
    outside_count, chunk_count = count_misplaced_chunks(cluster, client, outcome)
    assert_no_bug(
        outside_count > 0,
        f"put in the minority: status {outcome.exit_status}; "
        f"{outside_count} of {chunk_count} saved chunks lack 3 receipts of their close group",
    )
