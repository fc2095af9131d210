"""A payout needs a majority of the log replicas, and no other node.

Four nodes run 0.2.0 (in PREVIOUS_BIN), and the three replicas run the checkout.
"""

import os
import shutil
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, EARLIER_RANKING
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug


def start_mixed_network(stack, directory):
    network = start_network(stack, directory, 3, replica_node_count=3, **EARLIER_RANKING)
    programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network.add_nodes(4)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.wait_for_nodes()
    network.start_ledgers()
    network.run_command("payout", "--reference", "january")
    return network


@pytest.mark.slow
def test_previous_release_nodes_confirm_no_rolled_back_payout(stack, directory):
    """The database is rolled back, and only the nodes of 0.2.0 run."""
    network = start_mixed_network(stack, directory)
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    network.run_command("payout", "--reference", "february")
    network.stop_ledgers()
    network.stop_nodes(range(3))
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    network.ledgers[0].start()
    outcome = network.try_command("payout", "--reference", "march")
    assert_no_bug(outcome.exit_status != 75, f"payout on a rolled-back database: {outcome.output}")


@pytest.mark.slow
def test_one_absent_upgraded_node_blocks_no_payout(stack, directory):
    network = start_mixed_network(stack, directory)
    network.stop_nodes([3 if IS_CONTROL else 2])
    outcome = network.try_command("payout", "--reference", "february")
    assert_no_bug(outcome.exit_status != 0, f"payout: {outcome.output.get('error')}")
