"""O17: nodes that left under 0.1.0 must not block a payout.

The four newest of 14 nodes leave before the upgrade. In the control, four older ones do.
"""

import pytest

from harness.administration import select_released_programs, stop_for_upgrade
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_departed_nodes_block_no_payout_after_upgrade(stack, directory):
    select_released_programs()
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), epoch_s=1)
    network.add_nodes(3)
    network.add_nodes(4)
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "clip", 20 * MIB))
    wait_until(
        lambda: all(row["passed_audit_count"] for row in network.run_command("nodes")["nodes"]),
        120,
        "each node has passed an audit",
    )
    stop_for_upgrade(network)
    departed_indexes = range(3, 7) if IS_CONTROL else range(10, 14)
    network.start_ledgers()
    for index, node in enumerate(network.nodes):
        if index not in departed_indexes:
            node.start()
    wait_until(
        lambda: (
            [row["state"] for row in network.run_command("nodes")["nodes"]].count("active") == 10
        ),
        180,
        "the remaining nodes are active",
    )
    outcome = network.try_command("payout", "--reference", "january")
    assert_no_bug(outcome.exit_status != 0, f"payout: {outcome.output.get('error')}")
