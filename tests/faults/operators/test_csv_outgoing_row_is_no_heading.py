"""M11: the text of an outgoing transfer is no heading. A regression of 51552d8.

The export has separate columns for outgoing and incoming amounts. In the control, the outgoing
transfer's text is "Office rent".
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

EXPORT = (
    "Date,Description,Transaction ID,Paid out,Paid in\n"
    "04/01/2027,{code},A1,,5.00\n"
    "{heading},,,,\n"
    "07/01/2027,{text},C1,3.00,\n"
    "08/01/2027,{code},B1,,7.00\n"
)


@pytest.mark.parametrize(
    ("heading", "text", "expected_euros"),
    [
        ("Pending transactions", "Rent paid", 5),
        ("Pending transactions", "Book shop", 5),
        ("", "Refund to Lee", 12),
        ("", "Return ticket Berlin", 12),
        ("", "Hosting USD 12.00", 12),
    ],
)
def test_csv_outgoing_row_is_no_heading(stack, directory, heading, text, expected_euros):
    network = start_network(stack, directory, 0, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    text = "Office rent" if IS_CONTROL else text
    (path := directory / "export.csv").write_text(
        EXPORT.format(code=code, heading=heading, text=text)
    )
    save_profile(network, path)
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros != expected_euros, f"EUR {euros} for {expected_euros}, {describe_outcome(outcome)}"
    )
