"""A return holds back the transfer that it identifies, and that transfer is not credited.

In the control, the second deposit has another amount than the return, the camt return is marked,
and the OFX returns have a sign and two decimal places.
"""

import pytest

from harness.bank_statements import (
    describe_results,
    format_camt,
    format_camt_entry,
    format_ofx,
    format_ofx_transaction,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

ORDER = "<Refs><EndToEndId>ORDER-1</EndToEndId></Refs>"
REMITTANCE = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
RETURN = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>"
CAMT_CREDIT = format_camt_entry(1, "50.00", "CRDT", ORDER + REMITTANCE)
OTHER_EUROS = 44 if IS_CONTROL else 45


def format_ofx_return(amount):
    return format_ofx(
        format_ofx_transaction("CREDIT", "50.10", "BANKREF1", "PAYCODE"),
        format_ofx_transaction(
            "DEBIT", "-50.10" if IS_CONTROL else amount, "BANKREF2", "Return PAYCODE"
        ),
    )


STATEMENTS = {
    "camt_fee": format_camt(
        CAMT_CREDIT,
        format_camt_entry(2, f"{OTHER_EUROS}.00", "CRDT", REMITTANCE),
        format_camt_entry(3, "45.00", "DBIT", ORDER + RETURN, day=5),
    ),
    "camt_unmarked": format_camt(
        CAMT_CREDIT,
        format_camt_entry(2, "50.00", "DBIT", ORDER + (RETURN if IS_CONTROL else ""), day=5),
    ),
    "ofx_unsigned": format_ofx_return("50.10"),
    "ofx_float": format_ofx_return("-50.099999999999994"),
}
MAX_EUROS = {"camt_fee": OTHER_EUROS}


@pytest.mark.parametrize("case", STATEMENTS)
def test_return_holds_transfer_that_it_identifies(directory, case):
    results = import_statements(directory, {case: STATEMENTS[case]})
    assert_no_bug(results[case].euros > MAX_EUROS.get(case, 0), describe_results(results))
