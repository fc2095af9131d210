"""M11: a deposit that was entered by hand is not taken for a transfer of two months later.

The bank reuses the id: it numbers the rows of each download, or gives a standing order one
reference. In the control, the first transfer has the payment code and is imported.
"""

import datetime

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Reference,Description,Amount\n"
BANK_IDS = {"row_number": "2", "standing_order": "SO-4471-0093"}


@pytest.mark.parametrize("case", BANK_IDS)
def test_manual_deposit_hides_no_later_transfer(stack, directory, case):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    export, bank_id = directory / "export.csv", BANK_IDS[case]
    first_date = datetime.date.today()
    later_date = first_date + datetime.timedelta(days=59)

    export.write_text(f"{HEADER}{first_date},{bank_id},Storage {code},50.00\n")
    save_profile(network, export)
    if not IS_CONTROL:
        export.write_text(f"{HEADER}{first_date},{bank_id},Storage,50.00\n")
    if import_later(network, export).exit_status != 0:
        network.run_command("deposit", code, "EUR 50", "--reference", bank_id)
    require_condition(client.get_balance() == 50 * UNITS_PER_EURO, "the first one is credited")

    export.write_text(f"{HEADER}{later_date},{bank_id},Storage {code},50.00\n")
    outcome = import_later(network, export)
    euros = client.get_balance() / UNITS_PER_EURO
    statuses = [row["status"] for row in outcome.output["deposits"]]
    assert_no_bug(
        euros < 100 and outcome.exit_status == 0,
        f"EUR {euros} for 100, {describe_outcome(outcome)}, rows {statuses}",
    )
