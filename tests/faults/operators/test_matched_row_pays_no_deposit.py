"""M14: the replay of a matched row must not get its deposit paid out.

The restored backup was made during an earlier restore, after a manual deposit. In the control, the
deposit's row is not imported.
"""

import datetime

import pytest

from harness.administration import restore_in_place
from harness.bank_exports import save_profile
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until


@pytest.mark.slow
def test_matched_row_pays_no_deposit(stack, directory):
    network = start_earning_network(stack, directory, currency="EUR")
    payer, volunteer = accrue_earnings(network, threshold=10**6, timeout_s=180)
    account, earnings = volunteer.get_account(), volunteer.get_balance()
    backup = network.create_backup()
    network.run_command("transfer", account, payer.get_account(), earnings, "--reference", "t1")
    restore_in_place(network, backup)
    wait_until(lambda: volunteer.get_balance() == 0, 60, "the transfer is replayed")
    network.run_command("deposit", account, "EUR 50", "--reference", "bank-1")
    network.run_command("backup", directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")

    if not IS_CONTROL:
        export = directory / "export.csv"
        export.write_text(f"date,id,text,amount\n{datetime.date.today()},bank-1,{account},50.00\n")
        save_profile(network, export)
        network.run_command("deposit", "--csv", export)
    restore_in_place(network, directory / "second-backup")
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(paid_amount > 0, f"{earnings} units earned and spent, {paid_amount} paid out")
