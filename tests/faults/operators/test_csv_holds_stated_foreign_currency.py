"""The import holds back amounts whose currency the export states outside a currency column.

In the control, the stated currency is the network's.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

CURRENCY = "EUR" if IS_CONTROL else "HUF"
HEADER = "Date,Transaction ID,Amount,Description\n"
EXPORTS = {
    "title row and a column for the original currency": (
        f"Account currency: {CURRENCY}\n"
        "Date,Transaction ID,Amount,Original amount,Original currency,Description\n"
        "2027-01-05,T1,20000.00,,,CODE\n"
    ),
    "second account in one file": (
        f"Account,EUR\n{HEADER}2027-01-05,T2,-5.00,fee\n\n"
        f"Account,{CURRENCY}\n{HEADER}2027-01-05,T3,20000.00,CODE\n"
    ),
    "balance column": (
        "Date,Transaction ID,Amount,Balance,Description\n"
        f"2027-01-05,T4,20000.00,20000.00 {CURRENCY},CODE\n"
    ),
    "account column": (
        f"Date,Transaction ID,Account,Amount,Description\n2027-01-05,T5,{CURRENCY},20000.00,CODE\n"
    ),
}


def test_csv_holds_stated_foreign_currency(directory):
    euros = 20000 if IS_CONTROL else 0
    check_imports(directory, [ImportCase(name, (text,), euros) for name, text in EXPORTS.items()])
