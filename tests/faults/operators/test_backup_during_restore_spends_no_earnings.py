"""M14: after a restore, a transfer that a deposit covered must not count as spent earnings.

The restored backup was made during an earlier restore, after a new deposit. In the control, it was
made after the `reconcile` of that restore.
"""

import time

import pytest

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

DEPOSIT = 10**10


@pytest.mark.slow
def test_backup_during_restore_spends_no_earnings(stack, directory, restore_ledger):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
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
