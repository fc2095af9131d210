"""A pending credit and its return lack dates and ids, and the next file credits the former.

The first file has only these two rows. In the control, it also has an unrelated booked row.
"""

import re

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
CREDIT = format_camt_entry(2, "50.00", "CRDT", TEXT, day=6)
OTHER_ROWS = [format_camt_entry(1, "3.00", "DBIT", "")] if IS_CONTROL else []


def format_pending_entry(entry):
    return re.sub(r"<(BookgDt|AcctSvcrRef)>.*?</\1>", "", entry).replace(">BOOK<", ">PDNG<")


@pytest.mark.parametrize("marker", ["", "<RtrInf/>"], ids=["unmarked", "marked"])
def test_undated_pending_credit_stays_held(stack, directory, marker):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_rows(*rows):
        (path := directory / "file").write_text(format_camt(*rows).replace("PAYCODE", code))
        outcome = network.try_command("deposit", "--statement", path)
        require_condition("deposits" in outcome.output, "the file is read")
        return outcome

    debit = format_camt_entry(3, "50.00", "DBIT", TEXT + marker)
    import_rows(*OTHER_ROWS, format_pending_entry(CREDIT), format_pending_entry(debit))
    require_condition(client.get_balance() == 0, "the first file credits nothing")

    outcome = import_rows(CREDIT)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
