"""A return that one import has refused is not credited by an overlapping file.

The first file lists a refund with its bounce, a credit with its correction, or a return. The second
lists only the incoming row. In the control, the first file has a booked bounce without a mark.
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
REFUND = format_camt_entry(1, "50.00", "DBIT", TEXT, day=2)
BOUNCE = format_camt_entry(2, "50.00", "CRDT", TEXT)
MARKED_BOUNCE = format_camt_entry(2, "50.00", "CRDT", f"{TEXT}<RtrInf/>")
CREDIT = format_ofx_transaction("CREDIT", "50.00", "TX1001", "PAYCODE")
CORRECTION = CREDIT.replace("TX1001", "TX1002\n<CORRECTFITID>TX1001\n<CORRECTACTION>DELETE")
MARKED_RETURN = format_camt_entry(3, "50.00", "DBIT", f"{TEXT}<RtrInf/>")
FEE_RETURN = format_camt_entry(4, "7.00", "DBIT", "<RtrInf/>")
FILES = {
    "return_first": (
        format_camt(MARKED_RETURN, FEE_RETURN),
        format_camt(format_camt_entry(1, "50.00", "CRDT", TEXT, day=2)),
    ),
    "pending": (format_camt(REFUND, BOUNCE.replace(">BOOK<", ">PDNG<")), format_camt(BOUNCE)),
    "marked": (format_camt(REFUND, MARKED_BOUNCE), format_ofx(CREDIT)),
    "corrected": (format_ofx(CREDIT, CORRECTION), format_ofx(CREDIT)),
}


@pytest.mark.parametrize("kind", FILES)
def test_refused_return_stays_held_back(stack, directory, kind):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_statement(text):
        (path := directory / "statement").write_text(text.replace("PAYCODE", code))
        return network.try_command("deposit", "--statement", path)

    first_text, second_text = FILES[kind]
    first = import_statement(format_camt(REFUND, BOUNCE) if IS_CONTROL else first_text)
    require_condition(first.output["refused_count"] == 2, f"both are refused: {first.output}")

    second = import_statement(second_text)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} for 0, {describe_outcome(second)}")
