"""A payer's second returned pending credit is not credited from the next file.

Pending rows have no date or id, so both have one hash.
In the control, the earlier return is not imported.
"""

import re

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
CREDIT = format_camt_entry(2, "50.00", "CRDT", TEXT, day=6)
FEE = format_camt_entry(1, "3.00", "DBIT", "")


def format_pending_entry(entry):
    return re.sub(r"<(BookgDt|AcctSvcrRef)>.*?</\1>", "", entry).replace(">BOOK<", ">PDNG<")


@pytest.mark.parametrize("marker", ["", "<RtrInf/>"], ids=["unmarked", "marked"])
def test_repeated_pending_return_stays_held(stack, directory, marker):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_rows(month, *rows):
        text = format_camt(*rows).replace("PAYCODE", code).replace("2027-01", month)
        (path := directory / "file").write_text(text.replace("BANKREF", f"B{month}X"))
        outcome = network.try_command("deposit", "--statement", path)
        require_condition("deposits" in outcome.output, "the file is read")
        return outcome

    debit = format_camt_entry(3, "50.00", "DBIT", TEXT + marker)
    for month in ("2026-12",) if IS_CONTROL else ("2026-10", "2026-12"):
        import_rows(month, FEE, format_pending_entry(CREDIT), format_pending_entry(debit))
    require_condition(client.get_balance() == 0, "the pending rows credit nothing")

    outcome = import_rows("2026-12", CREDIT)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
