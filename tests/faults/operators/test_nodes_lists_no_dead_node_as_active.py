"""Regression: `nodes` lists every node as active, with status 0 and no warning, if no node has
answered since the ledger's start. In the control the ledger keeps running while the nodes are
killed.
"""

import time

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import wait_until

NODE_COUNT = 5


def count_active_nodes(network: LedgerNetwork) -> int:
    outcome = network.try_command("nodes")
    if outcome.exit_status != 0 or outcome.stderr or "census_error" in outcome.output:
        return 0
    return sum(node["state"] == "active" for node in outcome.output["nodes"])


def test_nodes_lists_no_dead_node_as_active(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT)
        wait_until(lambda: count_active_nodes(network) == NODE_COUNT, 60, "a census sees all nodes")
        if not IS_CONTROL:
            network.stop_ledgers()
        for node in network.nodes:
            node.kill()
        if not IS_CONTROL:
            network.start_ledgers()
        time.sleep(25)
        active_count = count_active_nodes(network)
        assert_no_bug(
            active_count > 0, f"{active_count} of {NODE_COUNT} dead nodes are listed as active"
        )
