"""An unmarked return whose row names an account is paired with its transfer in the same file.

In the control, each payout returns on the next day without a fee, and the payer quotes the
payment code instead of the account.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

HEADER = "Date,Transaction ID,Description,Amount\n"
PAYOUT = "2027-01-04,TX1001,Payout {account},-50.00\n"
NEXT_DAY_RETURN = PAYOUT + "2027-01-05,TX1002,Returned payout {account},50.00\n"
DEPOSIT_RETURN = "2027-01-04,TX1001,Storage {0},50.00\n2027-01-05,TX1002,Return {0},-50.00\n"
# The rows with the trigger, and those of the control.
EXPORTS = {
    "payout_on_same_day": (NEXT_DAY_RETURN.replace("01-05", "01-04"), NEXT_DAY_RETURN),
    "payout_with_fee": (NEXT_DAY_RETURN.replace(",50.00", ",47.00"), NEXT_DAY_RETURN),
    "deposit_by_account": (DEPOSIT_RETURN.format("{account}"), DEPOSIT_RETURN.format("{code}")),
}


@pytest.mark.parametrize("case", EXPORTS)
def test_return_pairs_by_account_in_any_form(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    rows = EXPORTS[case][IS_CONTROL].format(account=client.get_account(), code=code)
    (path := directory / "export.csv").write_text(HEADER + rows)
    save_profile(network, path)
    outcome = network.try_command("deposit", "--csv", path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 0, f"EUR {euros} for 0, {describe_outcome(outcome)}")
