"""After a restore without the log, a bank file imported again covers what it had paid for."""

import datetime

from harness.administration import erase_log, restore_in_place
from harness.bank_exports import save_profile
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

DEPOSIT_AMOUNT = 10**10
PROFILE_OPTIONS = ("--amount-column", "Amount", "--reference-column", "Id", "--amounts-in", "units")


def test_repeated_import_spends_no_earnings(stack, directory):
    network = start_earning_network(stack, directory)
    _, volunteer = accrue_earnings(network, 20 * MIB)
    earnings = volunteer.get_balance()
    network.run_command("publish", "--param", f"price_floor={earnings // 8}")
    wait_until(lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "adoption")
    code = volunteer.run_command("wallet", "balance")["payment_code"]
    booking_date = datetime.date.today() - datetime.timedelta(days=2)
    export = directory / "export.csv"
    export.write_text(f"Date,Id,Text,Amount\n{booking_date},TX100200300,{code},{DEPOSIT_AMOUNT}\n")
    save_profile(network, export, *PROFILE_OPTIONS)
    backup = network.create_backup()

    network.run_command("deposit", "--csv", export)
    volunteer.run_command("put", write_random_file(directory / "own"))
    expected_amount = network.run_command("payout", "--dry-run")["total_amount"]

    erase_log(network)
    restore_in_place(network, backup)
    wait_until(lambda: volunteer.try_command("wallet", "balance").exit_status == 0, 120, "the scan")
    if IS_CONTROL:
        network.run_command(
            "deposit", code, DEPOSIT_AMOUNT, "--reference", "TX100200300", "--repeated"
        )
    else:
        outcome = network.try_command("deposit", "--csv", export, "--repeated")
        log_message("the import with --repeated:", outcome.exit_status, outcome.stderr)
        network.run_command("deposit", "--csv", export)
    network.run_command("reconcile", "--no-payouts")
    paid_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    assert_no_bug(
        paid_amount < expected_amount,
        f"{earnings} earned and {expected_amount} payable before the restore; "
        f"{paid_amount} paid out",
    )
