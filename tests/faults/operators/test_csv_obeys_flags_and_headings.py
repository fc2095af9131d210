"""The import credits no row that a flag, a heading or its type marks as not a completed deposit.

In the control, the same cells mark a completed deposit.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

COLUMNS = "Date,Transaction ID,Amount,Description"
# Each has a name, an export, the mark and the control's mark.
TEMPLATES = [
    ("debit flag", COLUMNS + ",Debit\n2027-01-05,T1,50.00,CODE,{}\n", "true", ""),
    ("pending flag", COLUMNS + ",Pending\n2027-01-05,T2,50.00,CODE,{}\n", "1", ""),
    ("heading", COLUMNS + "\n{} transactions,,,\n2027-01-05,T3,50.00,CODE\n", "Pending", "Posted"),
    ("title", "{} transactions\n" + COLUMNS + "\n2027-01-05,T4,50.00,CODE\n", "Pending", "Posted"),
    (
        "returned payout",
        COLUMNS + ",Type\n2027-01-05,T5,-50.00,CODE,Transfer\n2027-01-06,T6,50.00,CODE,{}\n",
        "Reversal",
        "Transfer",
    ),
]


def test_csv_obeys_flags_and_headings(directory):
    cases = [
        ImportCase(
            name,
            (text.format(control if IS_CONTROL else mark),),
            50 if IS_CONTROL else 0,
            arguments=("--all-settled",),
            sample=text.format(control),
        )
        for name, text, mark, control in TEMPLATES
    ]
    check_imports(directory, cases)
