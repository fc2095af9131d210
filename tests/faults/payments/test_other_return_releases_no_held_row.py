"""A held row stays held back in a file that also lists another return of its account and amount.

In the control, the second file lacks that other return.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import (
    format_camt,
    format_camt_entry,
    format_ofx,
    format_ofx_transaction,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
MARKED_TEXT = f"{TEXT}<RtrInf/>"
CREDIT = format_ofx_transaction("CREDIT", "50.00", "TX1001", "PAYCODE")
DEBIT = format_ofx_transaction("DEBIT", "-50.00", "TX1002", "PAYCODE").replace("0104", "0105")
MARKED_BOUNCE = format_camt_entry(1, "50.00", "CRDT", MARKED_TEXT, day=3)
RETURNED_CREDIT = format_camt_entry(3, "50.00", "CRDT", TEXT, day=2)
EARLY_RETURN = format_camt_entry(4, "50.00", "DBIT", MARKED_TEXT, day=3)
FILES = {
    # The bank takes the credit of day 4 back on day 5. A refund has bounced on day 3.
    "marked_bounce": (
        format_ofx(CREDIT, DEBIT),
        format_camt(
            "" if IS_CONTROL else MARKED_BOUNCE, format_camt_entry(2, "50.00", "CRDT", TEXT)
        ),
    ),
    # The credits of days 1 and 2 are returned on days 8 and 3.
    "two_returns": (
        format_camt(format_camt_entry(5, "50.00", "DBIT", MARKED_TEXT, day=8)),
        format_camt(
            format_camt_entry(2, "50.00", "CRDT", TEXT, day=1),
            "" if IS_CONTROL else RETURNED_CREDIT + EARLY_RETURN,
        ),
    ),
}


@pytest.mark.parametrize("kind", FILES)
def test_other_return_releases_no_held_row(stack, directory, kind):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_statement(text):
        (path := directory / "statement").write_text(text.replace("PAYCODE", code))
        return network.try_command("deposit", "--statement", path)

    first_text, second_text = FILES[kind]
    import_statement(first_text)
    require_condition(client.get_balance() == 0, "the first file credits nothing")

    outcome = import_statement(second_text)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
