"""A credit is held back if the file with its marked return or its correction is imported first.

In the control, the return is alone in its file and has no fee, and the correction is 2 days later.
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
CREDIT = format_camt_entry(1, "50.00", "CRDT", TEXT, day=2)
SMALLER_CREDIT = format_camt_entry(2, "20.00", "CRDT", TEXT, day=3)
RETURN = format_camt_entry(3, "50.00", "DBIT", MARKED_TEXT)
ORIGINAL_AMOUNT = '<AmtDtls><InstdAmt><Amt Ccy="EUR">50.00</Amt></InstdAmt></AmtDtls>'
RETURN_WITH_FEE = format_camt_entry(3, "53.00", "DBIT", ORIGINAL_AMOUNT + MARKED_TEXT)
OFX_CREDIT = format_ofx_transaction("CREDIT", "50.00", "TX1001", "PAYCODE").replace("0104", "0102")
CORRECTION = OFX_CREDIT.replace("TX1001", "TX1002\n<CORRECTFITID>TX1001\n<CORRECTACTION>DELETE")
FILES = {
    "smaller_credit": (
        format_camt("" if IS_CONTROL else SMALLER_CREDIT, RETURN),
        format_camt(CREDIT),
    ),
    "fee": (format_camt(RETURN if IS_CONTROL else RETURN_WITH_FEE), format_camt(CREDIT)),
    "correction": (
        format_ofx(CORRECTION.replace("0102", "0104" if IS_CONTROL else "0109")),
        format_ofx(OFX_CREDIT),
    ),
}


@pytest.mark.parametrize("kind", FILES)
def test_earlier_import_of_return_holds_its_credit(stack, directory, kind):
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
