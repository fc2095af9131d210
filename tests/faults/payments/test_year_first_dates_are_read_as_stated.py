"""M10, M26: a profile with `--date-order year-first` reads 27/01/05 as 5 January 2027.

In the control, the dates have hyphens.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
# Each has the row's date, and whether a camt.053 statement has already credited the row.
CASES = {"imported_from_statement": ("27/01/05", True), "future": ("27/02/01", False)}


@pytest.mark.parametrize("separator", ["/", "."], ids=["slash", "period"])
@pytest.mark.parametrize("case", CASES)
def test_year_first_dates_are_read_as_stated(stack, directory, case, separator):
    date, is_credited = CASES[case]
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    if is_credited:
        details = f"<RmtInf><Ustrd>Storage {code}</Ustrd></RmtInf>"
        statement = directory / "january.xml"
        statement.write_text(format_camt(format_camt_entry(1, "50.00", "CRDT", details, day=5)))
        network.run_command("deposit", "--statement", statement)
    expected_euros = 50 if is_credited else 0
    require_condition(client.get_balance() == expected_euros * UNITS_PER_EURO, "the set-up credits")

    export = directory / "export.csv"
    date = date.replace("/", "-" if IS_CONTROL else separator)
    export.write_text(f"{HEADER}{date},TX100234,Storage {code},50.00\n")
    save_profile(network, export, "--date-column", "Date", "--date-order", "year-first")
    outcome = import_later(network, export, "2027-01-10")

    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros > expected_euros, f"EUR {euros} for {expected_euros}, {describe_outcome(outcome)}"
    )
