"""Regression: a restarted ledger counts long-dead nodes as live for 5 minutes, so new nodes refuse
to attest.

10 of 15 nodes fail for good, and the survivors attest again. The ledger restarts (the control omits
that), and 9 nodes join.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_restarted_ledger_counts_no_dead_nodes(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(15)]
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    time.sleep(20)  # The ledger's census finds all nodes.
    for node in nodes[5:]:
        node.stop_process()

    def list_reasons():
        return [node.get_status()["state_reason"] for node in nodes[:5]]

    wait_until(lambda: all(list_reasons()), 120, "the survivors are isolated", 1)
    wait_until(lambda: not any(list_reasons()), 480, "the survivors attest again", 1)
    time.sleep(20)
    if not IS_CONTROL:
        cluster.ledger.stop()
        cluster.ledger.start()
    cluster.upload_file(MIB)
    joiners = [cluster.add_node() for _ in range(9)]
    cluster.wait_until_active(joiners)
    outcome = cluster.try_client_command("put", cluster.create_file(16 * MIB), "--retry-for", "30s")
    refusing_count = sum("the ledger has reached" in node.describe_status() for node in joiners)
    assert_no_bug(
        refusing_count > 0,
        f"{refusing_count} of {len(joiners)} joiners refuse to attest; "
        f"put: {describe_outcome(outcome)}; {joiners[0].describe_status()}",
    )
