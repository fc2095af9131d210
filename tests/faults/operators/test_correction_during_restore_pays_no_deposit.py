"""M14: a deposit that is entered and corrected before `reconcile` must not be paid out.

The account has spent all its earnings since the backup. The control has no correction.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

DEPOSIT = 10**10


@pytest.mark.slow
def test_correction_during_restore_pays_no_deposit(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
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
