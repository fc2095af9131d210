"""A CSV export whose days are all at most 12 has the checks for changed ids and future rows.

The dates are DD/MM/YYYY. In the control, they are YYYY-MM-DD.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
DATE_FORMAT = "2027-{month:02}-{day:02}" if IS_CONTROL else "{day:02}/{month:02}/2027"
# Each export is a list of (day, month, id). Only the transfer of 4 January has arrived.
EXPORTS = {
    "changed_id": [[(4, 1, "TX1001")], [(4, 1, "UX2001")]],
    "future_row": [[(4, 1, "TX1001"), (1, 2, "TX1002")]],
}


@pytest.mark.parametrize("case", EXPORTS)
def test_ambiguous_dates_keep_import_checks(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    path = directory / "export.csv"
    for index, rows in enumerate(EXPORTS[case]):
        lines = [
            f"{DATE_FORMAT.format(day=day, month=month)},{identifier},Storage {code},50.00\n"
            for day, month, identifier in rows
        ]
        path.write_text(HEADER + "".join(lines))
        if index == 0:
            save_profile(network, path)
        outcome = import_later(network, path, "2027-01-10")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} for 50, {describe_outcome(outcome)}")
