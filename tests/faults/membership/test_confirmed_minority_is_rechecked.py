"""Regression: a confirmed minority goes on attesting after the ledger reaches the majority again.

5 of 14 nodes, a client and the ledger are cut off from the others until the five attest. Then only
the ledger's connectivity returns. In the control, the ledger always reaches both sides.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import FirewalledCluster, count_misplaced_chunks
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_confirmed_minority_is_rechecked(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(14)]
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", cluster.create_file(4 * MIB), "--verify")
    time.sleep(25)  # The ledger's census finds all nodes.
    minority = nodes[:5]
    minority_ips = [client.ip, *(node.ip for node in minority)]
    majority_ips = [node.ip for node in nodes[5:]]
    cluster.set_partition(minority_ips + ([] if IS_CONTROL else [cluster.ledger_ip]), majority_ips)

    def list_reasons():
        return [node.get_status()["state_reason"] for node in minority]

    wait_until(lambda: all(list_reasons()), 120, "the minority is isolated", 1)
    wait_until(
        lambda: all(
            "the ledger has reached" in reason if IS_CONTROL else not reason
            for reason in list_reasons()
        ),
        480,
        "the ledger decides",
        1,
    )
    cluster.set_partition(minority_ips, majority_ips)
    time.sleep(60)  # The ledger caches a probe for 30 s, and a node's check repeats after 20 s.
    log_message(list_reasons())
    outcome = client.try_command("put", cluster.create_file(8 * MIB), "--retry-for", "10s")
    outside_count, chunk_count = count_misplaced_chunks(cluster, client, outcome)
    assert_no_bug(
        outside_count > 0,
        f"put in the minority: status {outcome.exit_status}; "
        f"{outside_count} of {chunk_count} saved chunks lack 3 receipts of their close group",
    )
