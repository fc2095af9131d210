"""A bounce that one file has listed as pending is not credited once it is booked.

The pending entry lacks the id or the date that the bank assigns at the booking, or has a
provisional id. In the control, it has the id and the date of the booked entry.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
REFUND = format_camt_entry(1, "50.00", "DBIT", TEXT, day=2)
BOUNCE = format_camt_entry(2, "50.00", "CRDT", TEXT)
PENDING_BOUNCE = BOUNCE.replace(">BOOK<", ">PDNG<")
REPLACEMENTS = {
    "no_id": ("<AcctSvcrRef>BANKREF000002</AcctSvcrRef>", ""),
    "provisional_id": ("BANKREF000002", "PENDING000077"),
    "no_date": ("<BookgDt><Dt>2027-01-04</Dt></BookgDt>", ""),
}
FILES = {
    kind: (
        format_camt(REFUND, PENDING_BOUNCE if IS_CONTROL else PENDING_BOUNCE.replace(old, new)),
        format_camt(BOUNCE),
    )
    for kind, (old, new) in REPLACEMENTS.items()
}


@pytest.mark.parametrize("kind", FILES)
def test_pending_bounce_stays_held_back(stack, directory, kind):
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
