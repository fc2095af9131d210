"""M15: an `unfreeze` from an abandoned upgrade must not end a later freeze at the next upgrade.

The ledger goes back to 0.2.0 (in PREVIOUS_BIN) with the backup of step 1 of the upgrade. In the
control, the account is neither frozen nor unfrozen during the first upgrade.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


@pytest.mark.slow
def test_second_upgrade_keeps_freeze(stack, directory):
    programs.PROGRAM_DIRECTORY = previous_directory = Path(os.environ["PREVIOUS_BIN"])
    network = start_network(stack, directory, 0)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.add_nodes(5)
    client = network.create_client("client", BALANCE)
    account, backup = client.get_account(), network.create_backup()
    network.start_ledgers()
    if not IS_CONTROL:
        network.run_command("freeze", account)
        network.run_command("unfreeze", account)

    programs.PROGRAM_DIRECTORY = previous_directory
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    network.run_command("freeze", account)

    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.start_ledgers()
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    spent_amount = BALANCE - client.get_balance()
    assert_no_bug(
        spent_amount > 0,
        f"the frozen account's put: {describe_outcome(outcome)}; it spent {spent_amount} units",
    )
