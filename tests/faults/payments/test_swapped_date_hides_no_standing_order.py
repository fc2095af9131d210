"""M11, M26: with a day-first profile, a standing order of 01/04/2027 is not that of 04/01/2027.

In the control, January's transfer is booked on 05/01/2027.
"""

from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

HEADER = "Date,Reference,Description,Amount\n"
# The order is due on each first day. 4 January is the first business day of 2027.
JANUARY_DATE = "05/01/2027" if IS_CONTROL else "04/01/2027"


def test_swapped_date_hides_no_standing_order(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    export = directory / "export.csv"
    transfer = f"SO-4471-0093,Storage {code},50.00\n"
    export.write_text(f"{HEADER}{JANUARY_DATE},{transfer}29/01/2027,FEE-0127,Bank fee,-4.00\n")
    save_profile(network, export, "--date-order", "day-first")
    import_later(network, export).require_success()
    require_condition(client.get_balance() == 50 * UNITS_PER_EURO, "January is credited")

    export.write_text(f"{HEADER}01/04/2027,{transfer}")
    outcome = import_later(network, export)
    euros = client.get_balance() / UNITS_PER_EURO
    statuses = [row["status"] for row in outcome.output["deposits"]]
    assert_no_bug(
        euros < 100 and outcome.exit_status == 0,
        f"EUR {euros} for 100, {describe_outcome(outcome)}, rows {statuses}",
    )
