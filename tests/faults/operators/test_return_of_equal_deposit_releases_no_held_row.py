"""An overlapping export credits no bounce of a refund, although its account has other returns.

The second export starts between a refund and its bounce, which the first import has held back.
In `returned_deposit`, the payer then sends the same amount, which the bank takes back. In
`second_bounce`, the refund is sent again, and bounces again. The control lacks the last row.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Description,Amount"
REFUND_ROW = "2027-01-02,Refund CODE,-50.00"
BOUNCE_ROW = "2027-01-04,Refund CODE,50.00"
LATER_ROWS = {
    "returned_deposit": ["2027-01-06,Storage CODE,50.00", "2027-01-08,Return CODE,-50.00"],
    "second_bounce": ["2027-01-05,Refund CODE,-50.00", "2027-01-08,Refund CODE,50.00"],
}


@pytest.mark.parametrize("case", LATER_ROWS)
def test_return_of_equal_deposit_releases_no_held_row(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    path = directory / "export.csv"

    def write_export(rows):
        path.write_text("\n".join([HEADER, *rows, ""]).replace("CODE", code))

    write_export([REFUND_ROW, BOUNCE_ROW])
    save_profile(network, path)
    first = import_later(network, path)
    require_condition(client.get_balance() == 0, f"the bounce is held back: {first.output}")

    write_export([BOUNCE_ROW, *LATER_ROWS[case][: 1 if IS_CONTROL else 2]])
    rows = import_later(network, path).output["deposits"]
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} for 0: {rows}")
