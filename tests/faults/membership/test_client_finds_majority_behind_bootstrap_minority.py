"""A new client that reaches both sides of a partition uses the majority.

The 3 bootstrap nodes are cut off from the other 5 (not in the control).
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_client_finds_majority_behind_bootstrap_minority(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(8)]
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    time.sleep(20)  # The ledger's census finds all nodes.

    def is_minority_isolated():
        return all("isolated" in node.describe_status() for node in nodes[:3])

    def run_new_client(command, *arguments):
        client = cluster.create_client(command)
        outcome = client.try_command(command, *arguments, "--retry-for", "40s")
        assert_no_bug(outcome.exit_status != 0, f"{command}: {describe_outcome(outcome)}")
        return outcome.output

    if not IS_CONTROL:
        cluster.set_partition([node.ip for node in nodes[:3]], [node.ip for node in nodes[3:]])
        wait_until(is_minority_isolated, 120, "the minority is isolated", 1)
        time.sleep(30)  # The minority evicts the remaining nodes.
    link = run_new_client("put", cluster.create_file(8 * MIB), "--verify")["link"]
    run_new_client("verify", link)
    run_new_client("get", link, directory / "output")
