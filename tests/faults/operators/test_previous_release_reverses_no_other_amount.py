"""`reverse --amount` must not reverse a deposit of another amount.

The running ledger is of 0.2.0 (in PREVIOUS_BIN). In the control, it is of this release.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.slow
def test_previous_release_reverses_no_other_amount(stack, directory):
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network = start_network(stack, directory, 0)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    client = network.create_client("client")
    network.run_command("deposit", client.get_account(), 500, "--reference", "bank-1")
    outcome = network.try_command("reverse", "--reference", "bank-1", "--amount", 50)
    assert_no_bug(client.get_balance() != 500, f"reverse: {describe_outcome(outcome)}")
    network.run_command("reverse", "--reference", "bank-1")
