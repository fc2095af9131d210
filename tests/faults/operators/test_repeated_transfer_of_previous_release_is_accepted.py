"""O3: step 3 of "Restore" can repeat a transfer that no witness has logged.

The ledger of 0.2.0 (in PREVIOUS_BIN) loses its disk, and the checkout's ledger restores its backup.
In the control, the checkout's ledger has recorded the transfer.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


@pytest.mark.slow
def test_repeated_transfer_of_previous_release_is_accepted(stack, directory):
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network = start_network(stack, directory, 0)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.add_nodes(5)
    network.wait_for_nodes()
    source, destination = network.create_client("source", 1000), network.create_client("other")
    account, backup = source.get_account(), network.create_backup()
    transfer = ("transfer", account, destination.get_account(), 1000, "--reference", "gift")
    network.run_command(*transfer)
    network.run_command("deposit", account, 1000, "--reference", "bank-1")
    source.run_command("put", write_random_file(directory / "clip"))

    restore_in_place(network, backup)
    outcome = network.try_command(*transfer, "--repeated")
    assert_no_bug(outcome.exit_status != 0, f"repeated transfer: {describe_outcome(outcome)}")
