"""`nodes --absent-for` lists the stopped nodes although no node runs.

In the control, one node keeps running.
"""

import time

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until

NODE_COUNT = 3


def test_nodes_lists_absence_of_all_nodes(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)

    def count_nodes(*filters):
        return len(network.run_command("nodes", *filters)["nodes"])

    wait_until(lambda: count_nodes("--state", "active") == NODE_COUNT, 60, "a census sees all")
    stopped_nodes = network.nodes[1:] if IS_CONTROL else network.nodes
    for node in stopped_nodes:
        node.kill()
    wait_until(
        lambda: count_nodes("--state", "offline") == len(stopped_nodes), 60, "they are offline"
    )
    time.sleep(2)
    assert count_nodes("--absent-for", "1h") == 0
    absent_count = count_nodes("--absent-for", "1s")
    assert_no_bug(absent_count != len(stopped_nodes), f"{absent_count} nodes are listed")
