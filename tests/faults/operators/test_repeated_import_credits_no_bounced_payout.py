"""After a restore without the log, repeating an import credits no bounce that it has held back.

The payout follows the backup. The guide repeats the imports in step 3, and `reconcile` records the
payout only in step 4. In the control, the log survives.
"""

import datetime

import pytest

from harness.administration import erase_log, restore_in_place
from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock


@pytest.mark.slow
def test_repeated_import_credits_no_bounced_payout(stack, directory):
    network = start_earning_network(stack, directory, currency="EUR")
    _, volunteer = accrue_earnings(network)
    path = directory / "export.csv"
    backup = network.create_backup()
    amount = network.run_command("payout", "--reference", "january")["total_amount"]
    path.write_text(
        "Date,Transaction ID,Description,Amount\n"
        f"{datetime.date.today()},TX1001,Payout {volunteer.get_account()},"
        f"{amount / UNITS_PER_EURO:.2f}\n"
    )
    save_profile(network, path)
    first = network.try_command("deposit", "--csv", path)
    require_condition("may return payout" in str(first.output), f"it is held back: {first.output}")
    balance = volunteer.get_balance()

    if not IS_CONTROL:
        erase_log(network)
    restore_in_place(network, backup)
    arguments = () if IS_CONTROL else ("--repeated",)
    second = network.try_command("deposit", "--csv", path, *arguments)
    network.run_command("reconcile", "--last-payout", "january")
    network.run_command("check")
    excess = volunteer.get_balance() - balance
    assert_no_bug(
        excess >= amount,
        f"{excess} units more than before the restore, {describe_outcome(second)}: {second.output}",
    )


@pytest.mark.slow
def test_import_after_reconciliation_credits_no_bounced_payout(stack, directory):
    """The payout bounces after 2 days, and is imported after a restore on day 5."""
    network = start_earning_network(stack, directory, currency="EUR")
    _, volunteer = accrue_earnings(network)
    backup = network.create_backup()
    amount = network.run_command("payout", "--reference", "january")["total_amount"]

    if not IS_CONTROL:
        erase_log(network)
    restore_in_place(network, backup)
    start_ledger_with_clock(network)
    set_clock_offset(network, "+5d")
    network.run_command("reconcile", "--last-payout", "january")
    path = directory / "export.csv"
    path.write_text(
        "Date,Transaction ID,Description,Amount\n"
        f"{datetime.date.today() + datetime.timedelta(2)},TX1001,Payout {volunteer.get_account()},"
        f"{amount / UNITS_PER_EURO:.2f}\n"
    )
    save_profile(network, path)
    outcome = import_later(network, path)
    assert_no_bug(outcome.output["new_amount"] > 0, f"the import prints {outcome.output}")
