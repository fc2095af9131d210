"""Nodes that finished `leave` after the backup must not keep a restored ledger from serving.

In the control, no node leaves.
"""

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import run_program


@pytest.mark.slow
def test_departed_nodes_block_no_restore(stack, directory, restore_ledger, request):
    network = start_network(stack, directory, 8)
    client = network.create_client("client", BALANCE)
    backup = network.create_backup()
    for node in [] if IS_CONTROL else network.nodes[5:]:
        data_directory = node.command[node.command.index("--data-dir") + 1]
        run_program("larkspur-node", "leave", "--data-dir", data_directory)
        node.stop()
    client.run_command("put", write_random_file(directory / "first"))

    restore_ledger(network, backup)
    if request.node.callspec.params["restore_ledger"] == "lost_log":
        # Only the log knew of the departures.
        network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    outcome = client.try_command("put", write_random_file(directory / "next"), "--retry-for", "30s")
    assert_no_bug(outcome.exit_status != 0, f"put: {outcome.output.get('error')}")
