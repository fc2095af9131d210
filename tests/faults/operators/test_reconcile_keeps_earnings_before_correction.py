"""M14: earnings survive a reversal if the corrected deposit comes next, also across a restore.

In the control, no restore occurs between the reversal and the corrected deposit.
"""

import time

from harness.administration import restore_in_place
from harness.devnet import Client
from harness.earnings import start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


def test_reconcile_keeps_earnings_before_correction(stack, directory):
    network = start_earning_network(stack, directory)
    volunteer = Client(directory / "operator0")
    account = volunteer.get_account()
    network.run_command("deposit", account, 10**10, "--reference", "bank-1")
    volunteer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: network.run_command("payout", "--dry-run")["items"], 120, "earnings exist")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(4)
    expected_amount = network.run_command("payout", "--dry-run")["total_amount"]
    backup = network.create_backup()

    network.run_command("reverse", "--reference", "bank-1")
    if not IS_CONTROL:
        restore_in_place(network, backup)
        volunteer.get_balance()  # Waits until the accounts have caught up.
        network.run_command("reconcile", "--no-payouts")
    network.run_command("deposit", account, 2 * 10**10, "--reference", "bank-1")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(
        paid_amount != expected_amount, f"{expected_amount} units earned, {paid_amount} paid out"
    )
