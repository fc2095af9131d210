"""A pending return that two overlapping files list holds back no more than its own transfer.

The last file books the credit, its return, and the payer's second transfer. In the control, only
one file lists the pending rows.
"""

import re

import pytest

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"


def format_pending_entry(entry):
    return re.sub(r"<(BookgDt|AcctSvcrRef)>.*?</\1>", "", entry).replace(">BOOK<", ">PDNG<")


@pytest.mark.known_bug
def test_reimported_pending_return_holds_no_new_transfer(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_rows(*rows):
        text = format_camt(*rows).replace("PAYCODE", code).replace("2027-01", "2026-12")
        (path := directory / "file").write_text(text)
        outcome = network.try_command("deposit", "--statement", path)
        require_condition("deposits" in outcome.output, "the file is read")
        return outcome.output["deposits"]

    fees = [format_camt_entry(day, "3.00", "DBIT", "", day=day) for day in (4, 5)]
    credit = format_camt_entry(6, "50.00", "CRDT", TEXT, day=6)
    debit = format_camt_entry(7, "50.00", "DBIT", TEXT, day=7)
    for fee_count in (2,) if IS_CONTROL else (1, 2):
        import_rows(*fees[:fee_count], format_pending_entry(credit), format_pending_entry(debit))
    rows = import_rows(*fees, credit, debit, format_camt_entry(9, "50.00", "CRDT", TEXT, day=9))
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"EUR {euros} instead of 50; {rows[-1]}")
