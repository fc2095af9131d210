"""M11: the proposed profile for DD-MM-YY dates tells a standing order's months apart.

Such a date also has the form of a sort code. In the control, the years have four digits.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Reference,Description,Amount\n"
YEAR = "2027" if IS_CONTROL else "27"
# Each has February's reference, the date of its import, and the expected total.
CASES = {
    "standing_order": ("SO-4471-0093", "2027-02-28", 100),
    "future": ("SO-4471-0094", "2027-01-31", 50),
}


@pytest.mark.parametrize("case", CASES)
def test_proposed_profile_drops_no_standing_order(stack, directory, case):
    reference, import_date, expected_euros = CASES[case]
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    export = directory / "export.csv"
    export.write_text(f"{HEADER}15-01-{YEAR},SO-4471-0093,Storage {code},50.00\n")
    save_profile(network, export)
    import_later(network, export, "2027-01-31").require_success()
    require_condition(client.get_balance() == 50 * UNITS_PER_EURO, "January is credited")

    export.write_text(f"{HEADER}15-02-{YEAR},{reference},Storage {code},50.00\n")
    outcome = import_later(network, export, import_date)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros != expected_euros and outcome.exit_status == 0,
        f"EUR {euros} for {expected_euros}, {describe_outcome(outcome)}",
    )
