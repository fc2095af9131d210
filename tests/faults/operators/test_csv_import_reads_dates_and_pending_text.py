"""The CSV import ignores what a file shows: a date in a reference column, and a pending transfer.

The controls pass `--date-column`, and have only settled rows.
"""

import datetime

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Payer,Text,Amount\n"
PROFILE_OPTIONS = ["--save-profile", "bank", "--amount-column", "Amount", "--all-settled"]


def format_row(day_offset, text, amount):
    date = datetime.date.today() + datetime.timedelta(days=day_offset)
    return f"{date},Example Films,{text},{amount}.00\n"


@pytest.fixture
def ledger(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    return network, client, client.run_command("wallet", "balance")["payment_code"]


@pytest.mark.known_bug
def test_date_is_found_in_reference_column(ledger, directory):
    network, client, code = ledger
    (export := directory / "export.csv").write_text(HEADER + format_row(-5, code, 50))
    options = ["--reference-column", "Date", "Text"]
    options += ["--date-column", "Date"] if IS_CONTROL else []
    saving = network.try_command("deposit", "--csv", export, *PROFILE_OPTIONS, *options)
    outcome = network.try_command("deposit", "--csv", export)
    euros = client.get_balance() / UNITS_PER_EURO
    reasons = [row.get("reason") for row in outcome.output.get("deposits", [])]
    assert_no_bug(
        saving.exit_status == 0 and euros != 50,
        f"the profile is saved with status {saving.exit_status}; EUR {euros} of 50; {reasons}",
    )


@pytest.mark.parametrize(("day_offset", "prefix"), [(-1, "PENDING: "), (9, "")])
@pytest.mark.known_bug
def test_pending_row_is_held_back(ledger, directory, day_offset, prefix):
    network, client, code = ledger
    settled_rows = HEADER + format_row(-20, f"Storage {code}", 50)
    (export := directory / "export.csv").write_text(settled_rows)
    network.try_command("deposit", "--csv", export, *PROFILE_OPTIONS).require_success()
    network.try_command("deposit", "--csv", export)
    require_condition(client.get_balance() == 50 * UNITS_PER_EURO, "the settled row is credited")
    pending_row = "" if IS_CONTROL else format_row(day_offset, f"{prefix}Storage {code}", 70)
    export.write_text(settled_rows + pending_row)
    network.try_command("deposit", "--csv", export)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} is credited, expected 50; row {pending_row!r}")
