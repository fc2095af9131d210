"""O3: an upload between steps 2 and 3 of "Restore" spends the deposit, not the earnings.

In the control, the deposit is repeated before the upload.
"""

import time

from harness.administration import restore_in_place
from harness.earnings import accrue_earnings
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

CENT = 10**4
PRICE = 10**8
DEPOSIT = 10**10


def test_upload_during_restore_spends_deposit(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": PRICE, "price_ceiling": 10 * PRICE}
    network = start_network(stack, directory, 5, ("--audit-interval", "0.05s"), **parameters)
    _, volunteer = accrue_earnings(network, 20 * MIB, timeout_s=60)
    earnings = volunteer.get_balance()
    prices = f"price_floor={earnings // 20}", f"price_ceiling={earnings // 10}"
    network.run_command("publish", "--param", *prices)
    time.sleep(5)
    deposit = ("deposit", volunteer.get_account(), DEPOSIT, "--reference", "bank-1")
    backup = network.create_backup()
    network.run_command(*deposit)
    restore_in_place(network, backup)
    if IS_CONTROL:
        network.run_command(*deposit)
    volunteer.run_command("put", write_random_file(directory / "own-clip", 1000))
    network.run_command(*deposit)
    network.run_command("reconcile", "--no-payouts")
    items = network.run_command("payout", "--reference", "january")["items"]
    paid_amount = sum(item["amount"] for item in items)
    assert_no_bug(
        earnings - paid_amount >= CENT, f"{earnings} units earned, {paid_amount} paid out"
    )
