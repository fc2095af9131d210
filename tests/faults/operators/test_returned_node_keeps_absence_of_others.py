"""`nodes --absent-for` keeps listing the stopped nodes when the first of all nodes returns.

In the control, that node is never stopped.
"""

import time

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until

NODE_COUNT = 4


def test_returned_node_keeps_absence_of_others(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)

    def count_nodes(*filters):
        return len(network.run_command("nodes", *filters)["nodes"])

    wait_until(lambda: count_nodes("--state", "active") == NODE_COUNT, 60, "a census sees all")
    stopped_nodes = network.nodes[1:] if IS_CONTROL else network.nodes
    for node in stopped_nodes:
        node.kill()
    time.sleep(20)
    wait_until(
        lambda: count_nodes("--absent-for", "20s") == len(stopped_nodes), 60, "they are listed"
    )

    if not IS_CONTROL:
        network.nodes[0].start()
    wait_until(lambda: count_nodes("--state", "offline") < NODE_COUNT, 60, "a census sees one")
    require_condition(count_nodes("--state", "offline") == NODE_COUNT - 1, "the others are offline")
    absent_count = count_nodes("--absent-for", "20s")
    assert_no_bug(
        absent_count != NODE_COUNT - 1,
        f"{absent_count} of {NODE_COUNT - 1} nodes that stopped over 20 s ago are listed",
    )
