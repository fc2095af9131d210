"""`reconcile` tolerates the other CSV files in payouts/, as `payout` does.

The treasurer keeps the bank's confirmation there. In the control there is none.
"""

from harness.administration import erase_log, restore_in_place
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_reconcile_ignores_other_csv_files(stack, directory):
    network = start_earning_network(stack, directory, 5)
    accrue_earnings(network)
    backup = network.create_backup()
    export_directory = network.ledger_directory / "payouts"
    export_directory.mkdir(exist_ok=True)
    if not IS_CONTROL:
        (export_directory / "bank-confirmation.csv").write_text("iban,status\nDE02,sent\n")
    network.run_command("payout", "--reference", "january")

    erase_log(network)
    restore_in_place(network, backup)
    outcome = network.try_command("reconcile", "--last-payout", "january")
    assert_no_bug(
        outcome.exit_status != 0, f"reconcile: {describe_outcome(outcome)}: {outcome.stderr}"
    )
