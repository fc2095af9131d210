"""A transfer that was ordered as USD 55, booked as EUR 50 and reversed is not credited.

In the control, the statements state no original amount.
"""

from harness.bank_statements import (
    describe_results,
    format_camt,
    format_camt_entry,
    format_mt940,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

INSTRUCTED = "" if IS_CONTROL else '<AmtDtls><InstdAmt><Amt Ccy="USD">55</Amt></InstdAmt></AmtDtls>'
ORIGINAL_LINES = [] if IS_CONTROL else ["/OCMT/USD55,00/"]
REMITTANCE = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
RETURN = "<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>"
CREDIT = format_camt_entry(1, "50.00", "CRDT", INSTRUCTED + REMITTANCE)
STATEMENTS = {
    "camt": format_camt(CREDIT, format_camt_entry(2, "50.00", "DBIT", INSTRUCTED + RETURN, day=5)),
    "camt_with_second_deposit": format_camt(
        CREDIT,
        format_camt_entry(2, "55.00", "CRDT", REMITTANCE),
        format_camt_entry(3, "50.00", "DBIT", INSTRUCTED + REMITTANCE + RETURN, day=5),
    ),
    "mt940": format_mt940(
        [
            *(":61:2701040104C50,00NTRFNONREF//BANKREF1", *ORIGINAL_LINES, ":86:PAYCODE"),
            *(":61:2701050105RC50,00NTRFNONREF//BANKREF2", *ORIGINAL_LINES, ":86:STORNO"),
        ],
        "1000,00",
    ),
}
EXPECTED_EUROS = {"camt": 0, "camt_with_second_deposit": 55, "mt940": 0}


def test_foreign_original_amount_hides_no_return(directory):
    results = import_statements(directory, STATEMENTS)
    euros = {name: result.euros for name, result in results.items()}
    assert_no_bug(euros != EXPECTED_EUROS, describe_results(results))
