"""A payout needs a majority of the witnesses, so one absent node of five must not block it.

Four nodes run 0.2.0 (in PREVIOUS_BIN), and the upgraded one stops. In the control, another stops.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug


@pytest.mark.slow
@pytest.mark.known_bug
def test_one_upgraded_witness_blocks_payout(stack, directory):
    network = start_network(stack, directory, 0)
    programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network.add_nodes(4)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.add_nodes(1)
    network.wait_for_nodes()
    network.start_ledgers()
    network.run_command("payout", "--reference", "january")
    network.stop_nodes([3 if IS_CONTROL else 4])
    outcome = network.try_command("payout", "--reference", "february")
    assert_no_bug(outcome.exit_status != 0, f"payout: {outcome.output.get('error')}")
