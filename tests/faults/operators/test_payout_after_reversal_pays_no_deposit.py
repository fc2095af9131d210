"""`payout` pays no deposit after earnings have covered the reversal of a spent, wrong deposit.

In the control, the wrong deposit is reversed before the account spends.
"""

from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = 10**10


def test_payout_after_reversal_pays_no_deposit(stack, directory):
    network = start_earning_network(stack, directory)
    payer, volunteer = accrue_earnings(network)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    network.run_command("deposit", account, DEPOSIT, "--reference", "wrong-1")
    if IS_CONTROL:
        network.run_command("reverse", "--reference", "wrong-1")
    network.run_command("transfer", account, payer.get_account(), earnings, "--reference", "t1")
    network.run_command("reverse", "--reference", "wrong-1")
    network.run_command("deposit", account, DEPOSIT // 2, "--reference", "bank-1")
    items = network.run_command("payout", "--reference", "january")["items"]
    paid_amount = sum(item["amount"] for item in items)
    assert_no_bug(paid_amount > 0, f"{earnings} units earned and spent, {paid_amount} paid out")
