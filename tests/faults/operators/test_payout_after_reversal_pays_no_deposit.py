"""`payout` pays no deposit after earnings have covered the reversal of a spent, wrong deposit.

In the control, the wrong deposit is reversed before the account spends.
"""

import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

DEPOSIT = 10**10


def test_payout_after_reversal_pays_no_deposit(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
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
