"""M14: a reversal that was corrected before the backup must not get a later deposit paid out.

In the control, the new row has another amount than the reversed deposit.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.bank_exports import save_profile
from harness.devnet import Client
from harness.earnings import start_earning_network, stop_epochs
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.slow
def test_old_reversal_pays_no_new_deposit(stack, directory):
    network = start_earning_network(stack, directory, currency="EUR")
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    account, export = volunteer.get_account(), directory / "export.csv"
    network.run_command("deposit", account, "EUR 50", "--reference", "by-phone")
    network.run_command("reverse", "--reference", "by-phone")
    export.write_text(f"id,text,amount\nbank-1,{account},50.00\n")
    save_profile(network, export)
    network.run_command("deposit", "--csv", export)

    balance = volunteer.get_balance()
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > balance + 10**6, 180, "the volunteer has earnings")
    stop_epochs(network)
    backup = network.create_backup()
    amount = volunteer.get_balance()
    network.run_command("transfer", account, payer.get_account(), amount, "--reference", "t1")
    time.sleep(2)
    restore_in_place(network, backup)
    wait_until(lambda: volunteer.get_balance() == 0, 60, "the transfer is replayed")
    export.write_text(f"id,text,amount\nbank-2,{account},{60 if IS_CONTROL else 50}.00\n")
    network.run_command("deposit", "--csv", export)
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "march")["total_amount"]
    assert_no_bug(
        paid_amount > 0, f"{amount - balance} units earned and spent, {paid_amount} paid out"
    )
