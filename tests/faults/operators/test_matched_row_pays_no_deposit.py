"""M14: the replay of a matched row must not get its deposit paid out.

The restored backup was made during an earlier restore, after a manual deposit. In the control, the
deposit's row is not imported.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.bank_exports import save_profile
from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_matched_row_pays_no_deposit(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9, "currency": "EUR"}
    network = start_network(stack, directory, 7, ("--audit-interval", "0.05s"), **parameters)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 10**6, 180, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    backup = network.create_backup()
    network.run_command("transfer", account, payer.get_account(), earnings, "--reference", "t1")
    restore_in_place(network, backup)
    wait_until(lambda: volunteer.get_balance() == 0, 60, "the transfer is replayed")
    network.run_command("deposit", account, "EUR 50", "--reference", "bank-1")
    network.run_command("backup", directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")

    if not IS_CONTROL:
        (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{account},50.00\n")
        save_profile(network, export)
        network.run_command("deposit", "--csv", export)
    restore_in_place(network, directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount > 0, f"{earnings} units earned and spent, {paid_amount} paid out")
