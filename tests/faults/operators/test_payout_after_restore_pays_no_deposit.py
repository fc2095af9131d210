"""`payout` pays no deposit, also if the earnings were spent between a backup and its restore.

In the control, the accounts are not restored.
"""

from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = 10**10


def test_payout_after_restore_pays_no_deposit(stack, directory, restore_ledger):
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    backup = network.create_backup()

    def enter_transactions():
        network.run_command("transfer", account, payer.get_account(), earnings, "--reference", "t1")
        network.run_command("deposit", account, DEPOSIT, "--reference", "bank-1")

    enter_transactions()
    if not IS_CONTROL:
        restore_ledger(network, backup)
        enter_transactions()
        network.run_command("reconcile", "--no-payouts")
    items = network.run_command("payout", "--reference", "january")["items"]
    paid_amount = sum(item["amount"] for item in items)
    assert_no_bug(
        paid_amount > 0,
        f"{earnings} units earned and spent, {paid_amount} paid out; "
        f"{volunteer.get_balance()} remain of a deposit of {DEPOSIT}",
    )
