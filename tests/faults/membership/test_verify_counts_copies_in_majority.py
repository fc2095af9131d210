"""C16: `verify --source` counts the copies on both sides of a partition that the client reaches.

The bootstrap nodes are cut off from the five others; in the control, three other nodes are.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB


@pytest.mark.slow
def test_verify_counts_copies_in_majority(directory):
    cluster = FirewalledCluster(directory)
    addresses = [cluster.add_node().ip for _ in range(8)]
    cluster.wait_until_active()
    client = cluster.create_client("client")
    source = cluster.create_file(8 * MIB)
    link = client.run_command("put", source, "--verify")["link"]
    time.sleep(20)
    boundary = 5 if IS_CONTROL else 3
    cluster.set_partition(addresses[:boundary], addresses[boundary:])
    time.sleep(70)
    require_condition(min(map(len, cluster.map_holders().values())) >= 5, "each chunk has 5 copies")
    outcome = client.try_command("verify", link, "--source", source, "--retry-for", "30s")
    assert_no_bug(outcome.exit_status, describe_outcome(outcome))
