"""`leave` must end with an error if no five other nodes have room for the chunks.

Four other nodes have room, and two are full. In the control, all have room.
"""

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import MIB


@pytest.mark.slow
def test_leave_ends_when_receivers_are_full(directory):
    cluster = Cluster(directory)
    for capacity in ["2G"] * 5 + ["2G" if IS_CONTROL else "20M"] * 2:
        cluster.add_node(capacity=capacity)
    cluster.wait_until_active()
    cluster.upload_file(60 * MIB)
    outcome = cluster.nodes[0].try_command("leave", "--timeout", "540s")
    for node in cluster.nodes:
        log_message(node.describe_status())
    assert_no_bug(outcome.get_error_code() == "timeout", f"leave: {describe_outcome(outcome)}")
