"""M14: after a restore, a transfer that a deposit covered must not count as spent earnings.

The restored backup was made during an earlier restore, after a new deposit. In the control, it was
made after the `reconcile` of that restore.
"""

import pytest

from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = 10**10


@pytest.mark.slow
def test_backup_during_restore_spends_no_earnings(stack, directory, restore_ledger):
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    restore_ledger(network, network.create_backup())
    network.run_command("deposit", account, DEPOSIT, "--reference", "bank-1")
    if IS_CONTROL:
        network.run_command("reconcile", "--no-payouts")
    network.run_command("backup", directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")

    network.run_command("transfer", account, payer.get_account(), DEPOSIT // 2, "--reference", "t1")
    restore_ledger(network, directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount != earnings, f"{earnings} units are unspent, {paid_amount} paid out")
