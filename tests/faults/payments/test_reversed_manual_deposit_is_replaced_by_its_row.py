"""M26: following the message for a row with a manual deposit's id loses no money.

The row is booked three days after the entry, or has a day-first date up to the 12th. In the
control, the manual deposit has another reference.
"""

import datetime

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

REFERENCE = "cash-1" if IS_CONTROL else "TX100234"


@pytest.mark.parametrize("case", ["booked_later", "day_first"])
def test_reversed_manual_deposit_is_replaced_by_its_row(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    network.run_command("deposit", code, "EUR 50", "--reference", REFERENCE)
    today = datetime.date.today()
    date = today + datetime.timedelta(days=3) if case == "booked_later" else f"12/01/{today.year}"
    export = directory / "export.csv"
    export.write_text(f"Date,Reference,Description,Amount\n{date},TX100234,Storage {code},50.00\n")
    save_profile(network, export, "--date-order", "day-first")

    outcome = import_later(network, export)
    if "reverse that deposit and import again" in str(outcome.output):
        network.run_command("reverse", "--reference", REFERENCE)
        outcome = import_later(network, export)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50, {describe_outcome(outcome)}, {outcome.output}")
