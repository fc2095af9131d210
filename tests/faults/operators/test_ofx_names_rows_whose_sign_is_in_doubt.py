"""An OFX row is neither credited nor skipped on a sign that the file itself contradicts.

Some banks write every amount without a sign, and others invert the signs. In the control, the
signs follow the standard.
"""

from harness.bank_statements import (
    describe_results,
    format_ofx,
    format_ofx_transaction,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

OUTGOING_SIGN = "-" if IS_CONTROL else ""
INCOMING_SIGN = "" if IS_CONTROL else "-"
STATEMENTS = {
    "unsigned": format_ofx(
        format_ofx_transaction("DEBIT", f"{OUTGOING_SIGN}5.00", "BANKREF000001", "ACCOUNT FEE"),
        format_ofx_transaction(
            "PAYMENT", f"{OUTGOING_SIGN}20.00", "BANKREF000002", "REFUND PAYCODE"
        ),
    ),
    "inverted": format_ofx(
        format_ofx_transaction("CREDIT", f"{INCOMING_SIGN}50.00", "BANKREF000001", "PAYCODE")
    ),
}


def test_ofx_names_rows_whose_sign_is_in_doubt(directory):
    results = import_statements(directory, STATEMENTS)
    is_refund_credited = results["unsigned"].euros != 0
    is_deposit_skipped = results["inverted"].euros != 50 and results["inverted"].exit_status == 0
    assert_no_bug(is_refund_credited or is_deposit_skipped, describe_results(results))
