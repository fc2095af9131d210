"""Regression: nodes that were suspended while their section grew attested as a minority.

5 of 8 nodes are paused while 8 others join. They resume cut off from the other 11. The ledger
reaches all 16. In the control, the 5 nodes are restarted instead of resumed.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.firewalled_cluster import FirewalledCluster, count_misplaced_chunks
from harness.footage import MIB
from harness.programs import wait_until

# Covers the eviction of the other side, and several polls of the ledger.
SETTLING_DURATION_S = 100


def is_attesting(node):
    status = node.get_status()
    return status.get("state") == "active" and not status["state_reason"]


@pytest.mark.slow
def test_resumed_minority_refuses_receipts(directory):
    cluster = FirewalledCluster(directory)
    minority = [cluster.add_node() for _ in range(8)][3:]
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", cluster.create_file(4 * MIB))  # It caches the nodes' addresses.
    time.sleep(40)  # The nodes store their contacts.
    for node in minority:
        node.pause()
    time.sleep(60)  # The other nodes evict them.
    majority = cluster.nodes[:3] + [cluster.add_node() for _ in range(8)]
    wait_until(lambda: all(map(is_attesting, majority)), 500, "the majority attests", 1)
    cluster.upload_file(MIB)
    log_message("the majority has saved a file")
    time.sleep(25)  # The ledger's census finds all nodes.

    minority_ips = [client.ip, *(node.ip for node in minority)]
    cluster.set_partition(minority_ips, [node.ip for node in majority])
    for node in minority:
        if IS_CONTROL:
            node.stop_process()
            node.start_process()
        else:
            node.resume()
    time.sleep(SETTLING_DURATION_S)

    for node in cluster.nodes:
        log_message(node.describe_status())
    minority_count, majority_count = (sum(map(is_attesting, side)) for side in (minority, majority))
    outcome = client.try_command("put", cluster.create_file(8 * MIB), "--retry-for", "20s")
    outside_count, chunk_count = count_misplaced_chunks(cluster, client, outcome)
    assert_no_bug(
        outside_count > 0 or minority_count > 0,
        f"{minority_count} of 5 nodes of the minority and {majority_count} of 11 of the majority "
        f"attest; put in the minority: {describe_outcome(outcome)}; "
        f"{outside_count} of {chunk_count} saved chunks lack 3 receipts of their close group",
    )
