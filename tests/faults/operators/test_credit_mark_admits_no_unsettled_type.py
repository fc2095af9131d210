"""Regression: a credit mark makes the import accept a row whose type says that it has not arrived.

In the control, the type is "Pending".
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "Date,Transaction ID,Amount,Credit/Debit,Type,Description\n"
SAMPLE = HEADER + "2027-01-04,S1,50.00,Credit,Transfer,CODE\n"
TYPES = ["Authorization", "Payment Hold", "Scheduled transfer", "Vormerkung"]


def test_credit_mark_admits_no_unsettled_type(directory):
    cases = []
    for index, name in enumerate(TYPES):
        row = f"2027-01-05,T{index},50.00,Credit,{'Pending' if IS_CONTROL else name},CODE\n"
        cases.append(ImportCase(name, (HEADER + row,), 0, sample=SAMPLE))
    check_imports(directory, cases)
