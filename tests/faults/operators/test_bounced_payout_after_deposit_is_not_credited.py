"""A payout that bounces is no deposit, also if the same file has a deposit of that account.

In the control, the deposit is less than half of the payout.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
DEPOSIT_EUROS = 20 if IS_CONTROL else 30
PAYOUT_ROWS = ["2027-01-04,TX1002,Payout ACCOUNT,-50.00", "2027-01-06,TX1003,Payout ACCOUNT,50.00"]
DEPOSIT_ROW = f"2027-01-02,TX1001,Storage ACCOUNT,{DEPOSIT_EUROS}.00"
CASES = {
    "smaller_deposit": ([DEPOSIT_ROW, *PAYOUT_ROWS], DEPOSIT_EUROS),
    "larger_bounce": ([PAYOUT_ROWS[0], "2027-01-06,TX1003,Payout ACCOUNT,50.40"], 0),
    "equal_deposit": ([*PAYOUT_ROWS, "2027-01-05,TX1001,Storage CODE,50.00"], 0),
    "same_day": (
        [
            "2027-01-02,TX1001,Storage ACCOUNT,50.00",
            PAYOUT_ROWS[0],
            "2027-01-04,TX1003,Payout ACCOUNT,48.00",
        ],
        0,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_bounced_payout_after_deposit_is_not_credited(stack, directory, case):
    rows, expected_euros = CASES[case]
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    text = HEADER + "".join(row + "\n" for row in rows)
    path = directory / "export.csv"
    path.write_text(text.replace("CODE", code).replace("ACCOUNT", client.get_account()))
    save_profile(network, path)
    outcome = import_later(network, path, "2027-01-10")

    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros > expected_euros, f"EUR {euros} for {expected_euros}, {describe_outcome(outcome)}"
    )
