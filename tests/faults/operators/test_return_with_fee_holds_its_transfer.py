"""A transfer that the same statement takes back is not credited, also if the return has a fee.

The return names the original amount, the end-to-end id and the payment code. In the control, it
has no fee.
"""

from harness.bank_statements import (
    describe_results,
    format_camt,
    format_camt_balance,
    format_camt_entry,
    format_mt940,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

FEE_EUROS = 0 if IS_CONTROL else 3
REFERENCES = "<Refs><EndToEndId>ORDER-1</EndToEndId></Refs>"
ORIGINAL_AMOUNT = '<AmtDtls><InstdAmt><Amt Ccy="EUR">50.00</Amt></InstdAmt></AmtDtls>'
REMITTANCE = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
RETURN_REASON = "<RtrInf><Rsn><Cd>AM04</Cd></Rsn></RtrInf>"
RETURN_DETAILS = REFERENCES + ORIGINAL_AMOUNT + REMITTANCE + RETURN_REASON

STATEMENTS = {
    "camt.053": format_camt(
        format_camt_balance("OPBD", "1000.00"),
        format_camt_balance("CLBD", f"{1000 - FEE_EUROS}.00", day=6),
        format_camt_entry(1, "50.00", "CRDT", REFERENCES + REMITTANCE),
        format_camt_entry(2, f"{50 + FEE_EUROS}.00", "DBIT", RETURN_DETAILS, day=6),
    ),
    "MT940": format_mt940(
        [
            ":61:2701040104C50,00NDDTNONREF",
            ":86:171?00EINZUG?20EREF+ORDER-1?21SVWZ+PAYCODE",
            f":61:2701060106D{50 + FEE_EUROS},00NRTINONREF",
            f"/OCMT/EUR50,00//CHGS/EUR{FEE_EUROS},00/",
            ":86:109?00RETOURE?20EREF+ORDER-1?21OAMT+50,00",
            "?22SVWZ+PAYCODE",
        ],
        f"{1000 - FEE_EUROS},00",
    ),
}


def test_return_with_fee_holds_its_transfer(directory):
    results = import_statements(directory, STATEMENTS)
    assert_no_bug(any(result.euros != 0 for result in results.values()), describe_results(results))
