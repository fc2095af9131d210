"""On 10 January, a standing order of 01/02/2027 (DD/MM/YYYY) is not credited.

In the control, the dates are YYYY-MM-DD.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
JANUARY, FEBRUARY = ("2027-01-01", "2027-02-01") if IS_CONTROL else ("01/01/2027", "01/02/2027")
FUTURE_ROW = f"{FEBRUARY},TX1002,Storage CODE,50.00"
CASES = {
    "monthly": ([f"{JANUARY},TX1001,Storage CODE,50.00", FUTURE_ROW], 50),
    "single_row": ([FUTURE_ROW], 0),
}


@pytest.mark.parametrize("case", CASES)
def test_ambiguous_future_row_is_not_credited(stack, directory, case):
    rows, expected_euros = CASES[case]
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    text = HEADER + "".join(row + "\n" for row in rows)
    path = directory / "export.csv"
    path.write_text(text.replace("CODE", code))
    save_profile(network, path)
    outcome = import_later(network, path, "2027-01-10")

    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros > expected_euros, f"EUR {euros} for {expected_euros}, {describe_outcome(outcome)}"
    )
