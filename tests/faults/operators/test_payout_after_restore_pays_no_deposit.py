"""`payout` pays no deposit, also if the earnings were spent between a backup and its restore.

In the control, the accounts are not restored.
"""

import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

DEPOSIT = 10**10


def test_payout_after_restore_pays_no_deposit(stack, directory, restore_ledger):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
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
