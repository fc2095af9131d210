"""Regression: nodes whose majority check at the start gets no answer never repeat it, and attest as
a minority.

5 of 8 nodes are off while 8 others join. They return cut off from the other 11, and for 75 s from
the ledger (the control omits that). The ledger then reaches all 16.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster, count_misplaced_chunks
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_unanswered_majority_check_is_repeated(directory):
    cluster = FirewalledCluster(directory)
    nodes = cluster.nodes
    minority = [cluster.add_node() for _ in range(8)][3:]
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", cluster.create_file(4 * MIB))  # It caches the nodes' addresses.
    time.sleep(40)  # The nodes store their contacts.
    for node in minority:
        node.stop()
    majority = nodes[:3] + [cluster.add_node() for _ in range(8)]
    wait_until(
        lambda: all(node.get_status().get("state_reason") == "" for node in majority),
        500,
        "the majority is active",
        1,
    )
    cluster.upload_file(MIB)
    time.sleep(25)  # The ledger's census finds all nodes.
    minority_ips = [client.ip, *(node.ip for node in minority)]
    majority_ips = [node.ip for node in majority]
    cluster.set_partition(minority_ips, majority_ips + ([] if IS_CONTROL else [cluster.ledger_ip]))
    for node in minority:
        node.start()
    time.sleep(75)
    cluster.set_partition(minority_ips, majority_ips)
    time.sleep(45)

    outcome = client.try_command("put", cluster.create_file(8 * MIB), "--retry-for", "10s")
    outside_count, chunk_count = count_misplaced_chunks(cluster, client, outcome)
    assert_no_bug(
        outside_count > 0,
        f"put in the minority: status {outcome.exit_status}; "
        f"{outside_count} of {chunk_count} saved chunks lack 3 receipts of their close group",
    )
