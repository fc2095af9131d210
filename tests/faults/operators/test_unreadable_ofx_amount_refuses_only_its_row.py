"""An OFX row whose amount is unreadable is named, and the other rows are credited.

In the control, that row has an amount with two decimal places.
"""

from harness.bank_statements import (
    describe_results,
    format_ofx,
    format_ofx_transaction,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = format_ofx_transaction("CREDIT", "50.00", "BANKREF000001", "PAYCODE")
# Each is the type, the amount, the amount in the control, and the text.
OTHER_ROWS = {
    "balance row without digits": ("CREDIT", "     .  ", "0.00", "BALANCE OF THE DAY"),
    "debit with three decimal places": ("DEBIT", "-12.500", "-12.50", "FEE"),
    "debit printed from a float": ("DEBIT", "-12.300000000000001", "-12.30", "FEE"),
}


def test_unreadable_ofx_amount_refuses_only_its_row(directory):
    statements = {
        name: format_ofx(
            DEPOSIT, format_ofx_transaction(kind, plain if IS_CONTROL else amount, "0", text)
        )
        for name, (kind, amount, plain, text) in OTHER_ROWS.items()
    }
    results = import_statements(directory, statements)
    assert_no_bug(any(result.euros != 50 for result in results.values()), describe_results(results))
