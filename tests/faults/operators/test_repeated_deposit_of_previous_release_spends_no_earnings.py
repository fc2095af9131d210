"""M14: a repeated deposit that no witness has logged must cover the upload that it paid for.

The ledger of 0.2.0 (in PREVIOUS_BIN) loses its disk, and the checkout's ledger restores its backup.
In the control, the checkout's ledger has recorded the deposit.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, restore_in_place
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_repeated_deposit_of_previous_release_spends_no_earnings(stack, directory):
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["PREVIOUS_BIN"])
    network = start_earning_network(stack, directory, 0)
    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    network.add_nodes(5)
    _, volunteer = accrue_earnings(network, 20 * MIB, timeout_s=60)
    earnings = volunteer.get_balance()
    network.run_command("publish", "--param", f"price_floor={earnings // 8}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "adoption")
    backup = network.create_backup()
    deposit = ("deposit", volunteer.get_account(), 10**10, "--reference", "bank-1")
    network.run_command(*deposit)
    volunteer.run_command("put", write_random_file(directory / "own"))

    restore_in_place(network, backup)
    network.run_command(*deposit, "--repeated")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount < earnings, f"{earnings} earned, none spent, {paid_amount} paid out")
