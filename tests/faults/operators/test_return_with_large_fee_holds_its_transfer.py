"""A debit that returns a small deposit with a fee above its amount holds that deposit back.

In the control, the fee is EUR 2.50 instead of 7.50.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
RETURN_ROW = "2027-01-04,TX1002,Return CODE," + ("-7.50" if IS_CONTROL else "-12.50")
CASES = {"fee_above_amount": (["2027-01-02,TX1001,Storage CODE,5.00", RETURN_ROW], 0)}


@pytest.mark.parametrize("case", CASES)
def test_return_with_large_fee_holds_its_transfer(stack, directory, case):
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
