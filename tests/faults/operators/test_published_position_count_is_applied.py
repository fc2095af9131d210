"""Regression: running nodes do not apply a published position_count, although `outdated_node_count`
is 0. A node that restarts does, and then has four times the weight of its peers.

In the control all nodes restart.
"""

import time

from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.ledger import create_ledger_network

NODE_COUNT = 5
ADOPTION_TIMEOUT_S = 620


def test_published_position_count_is_applied(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT)
        if network.try_command("publish", "--param", "position_count=64").exit_status != 0:
            log_message("publish refuses position_count")
            return
        network.run_command("status")
        time.sleep(5)
        for node in network.nodes if IS_CONTROL else network.nodes[:1]:
            node.stop()
            node.start()
        wait_for_active_nodes(network)
        deadline = time.monotonic() + ADOPTION_TIMEOUT_S
        while True:
            time.sleep(5)
            statuses = map(network.fetch_node_status, range(NODE_COUNT))
            counts = [status["position_count"] for status in statuses]
            if len(set(counts)) == 1 or time.monotonic() > deadline:
                break
        outdated_count = network.run_command("status")["outdated_node_count"]
        assert_no_bug(
            len(set(counts)) > 1, f"positions {counts}; outdated_node_count {outdated_count}"
        )
