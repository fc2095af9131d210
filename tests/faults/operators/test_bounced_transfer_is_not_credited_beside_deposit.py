"""An outgoing transfer that bounces is no deposit, wherever the file has a deposit of that account.

In the control, the file has no deposit.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
DEPOSIT_EUROS = 0 if IS_CONTROL else 30
CASES = {
    "deposit_between_payout_and_bounce": [
        "2027-01-02,TX1001,Payout ACCOUNT,-50.00",
        "2027-01-04,TX1002,Storage ACCOUNT,30.00",
        "2027-01-06,TX1003,Payout ACCOUNT,50.00",
    ],
    "deposit_before_refund_with_payment_code": [
        "2027-01-02,TX1001,Storage CODE,30.00",
        "2027-01-04,TX1002,Refund CODE,-200.00",
        "2027-01-06,TX1003,Refund CODE,200.00",
    ],
}


@pytest.mark.parametrize("case", CASES)
def test_bounced_transfer_is_not_credited_beside_deposit(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    rows = [row for row in CASES[case] if not (IS_CONTROL and "Storage" in row)]
    text = HEADER + "".join(row + "\n" for row in rows)
    path = directory / "export.csv"
    path.write_text(text.replace("CODE", code).replace("ACCOUNT", client.get_account()))
    save_profile(network, path)
    outcome = import_later(network, path, "2027-01-10")

    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros > DEPOSIT_EUROS,
        f"EUR {euros} for {DEPOSIT_EUROS}, {describe_outcome(outcome)}: {outcome.output}",
    )
