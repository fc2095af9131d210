"""A camt.053 statement whose entries agree with its balances is imported.

A multi-currency account has one pair of balances for each currency in one statement. Some banks
state the net amount as the sum of all entries. The control has one currency and the gross sum.
"""

from harness.bank_statements import (
    describe_results,
    format_camt,
    format_camt_balance,
    format_camt_entry,
    import_statements,
)
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = format_camt_entry(1, "50.00", "CRDT", "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>")
DOLLAR_BALANCES = [format_camt_balance(kind, "20.00", "USD") for kind in ("OPBD", "CLBD")]
SUMMARY = (
    "<TxsSummry><TtlNtries><NbOfNtries>2</NbOfNtries>"
    f"<Sum>{'70.00' if IS_CONTROL else '30.00'}</Sum></TtlNtries>"
    "<TtlCdtNtries><NbOfNtries>1</NbOfNtries><Sum>50.00</Sum></TtlCdtNtries>"
    "<TtlDbtNtries><NbOfNtries>1</NbOfNtries><Sum>-20.00</Sum></TtlDbtNtries></TxsSummry>"
)

STATEMENTS = {
    "two currencies": format_camt(
        format_camt_balance("OPBD", "1000.00"),
        format_camt_balance("CLBD", "1050.00"),
        *([] if IS_CONTROL else DOLLAR_BALANCES),
        DEPOSIT,
    ),
    "net sum": format_camt(
        format_camt_balance("OPBD", "1000.00"),
        format_camt_balance("CLBD", "1030.00"),
        SUMMARY,
        DEPOSIT,
        format_camt_entry(2, "20.00", "DBIT", ""),
    ),
}


def test_camt_with_consistent_balances_is_imported(directory):
    results = import_statements(directory, STATEMENTS)
    assert_no_bug(any(result.euros != 50 for result in results.values()), describe_results(results))
