"""M11: a deposit that was entered by hand for one month is not taken for the next month's transfer.

The treasurer imports each month's file early in the next month. A standing order has one id; its
first transfer lacks the payment code, and is entered by hand two days after the second is booked.
In the control, the ids differ.
"""

import datetime

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Reference,Description,Amount\n"
BANK_IDS = {"row_number": "2", "standing_order": "SO-4471-0093"}


@pytest.mark.known_bug
@pytest.mark.parametrize("case", BANK_IDS)
def test_late_manual_deposit_hides_no_standing_order(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    export, bank_id = directory / "export.csv", BANK_IDS[case]
    second_date = datetime.date.today() - datetime.timedelta(days=2)
    first_date = second_date - datetime.timedelta(days=31)

    export.write_text(f"{HEADER}{first_date},{bank_id},Storage {code},50.00\n")
    save_profile(network, export)
    export.write_text(f"{HEADER}{first_date},{bank_id},Storage,50.00\n")
    outcome = network.try_command("deposit", "--csv", export)
    require_condition(outcome.exit_status == 1, "the row without a payment code is named")
    network.run_command("deposit", code, "EUR 50", "--reference", bank_id)

    second_id = f"{bank_id}1" if IS_CONTROL else bank_id
    export.write_text(f"{HEADER}{second_date},{second_id},Storage {code},50.00\n")
    outcome = network.try_command("deposit", "--csv", export)
    euros = client.get_balance() / UNITS_PER_EURO
    statuses = [row["status"] for row in outcome.output["deposits"]]
    assert_no_bug(
        euros < 100 and outcome.exit_status == 0,
        f"EUR {euros} for 100, {describe_outcome(outcome)}, rows {statuses}",
    )
