"""M14: a deposit that is entered and corrected before `reconcile` must not be paid out.

The account has spent all its earnings since the backup. The control has no correction.
"""

import pytest

from harness.administration import restore_in_place
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until

DEPOSIT = 10**10


@pytest.mark.slow
def test_correction_during_restore_pays_no_deposit(stack, directory):
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    backup = network.create_backup()
    network.run_command("transfer", account, payer.get_account(), earnings, "--reference", "t1")
    restore_in_place(network, backup)
    wait_until(lambda: volunteer.get_balance() == 0, 60, "the transfer is replayed")
    if not IS_CONTROL:
        network.run_command("deposit", account, DEPOSIT // 10, "--reference", "bank-1")
        wrong_deposit = ("--account", account, "--amount", DEPOSIT // 10)
        network.run_command("reverse", "--reference", "bank-1", *wrong_deposit)
    network.run_command("deposit", account, DEPOSIT, "--reference", "bank-1")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount > 0, f"{earnings} units earned and spent, {paid_amount} paid out")
