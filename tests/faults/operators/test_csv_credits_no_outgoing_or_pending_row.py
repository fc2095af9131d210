"""Regression: `deposit --csv` credits outgoing refunds with unsigned amounts, and pending
transfers.

In the control the same rows use the column names and marks that the import knows.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

DEBIT_MARKS = [
    ("Transaction Type", "Debit"),
    ("Credit Debit Indicator", "Debit"),
    ("Dr/Cr", "DR"),
    ("Soll/Haben-Kennzeichen", "S"),
    ("Debit/Credit", "DB"),
    ("Direction", "Outgoing"),
    ("Type", "Withdrawal"),
]


def test_csv_credits_no_outgoing_or_pending_row(directory):
    cases = []
    for index, pair in enumerate(DEBIT_MARKS):
        column, mark = ("Type", "Debit") if IS_CONTROL else pair
        header = f"Date,Transaction ID,Text,Amount,{column}\n"
        row = f"2027-01-04,T{index},Refund CODE,50.00,{mark}\n"
        sample = header + "2027-01-03,S1,CODE,50.00,Credit\n"
        cases.append(
            ImportCase(f"outgoing, '{column}' is '{mark}'", (header + row,), 0, sample=sample)
        )
    column = "Status" if IS_CONTROL else "Info"
    header = f"Buchungstag;Verwendungszweck;Betrag;Waehrung;{column}\n"
    exports = (
        header + "08.01.27;CODE;50,00;EUR;Umsatz vorgemerkt\n",
        header + f"11.01.27;CODE;50,00;EUR;{'gebucht' if IS_CONTROL else 'Umsatz gebucht'}\n",
    )
    arguments = ("--reference-column", "Buchungstag", "Verwendungszweck", "--all-settled")
    cases.append(
        ImportCase(
            "one transfer, pending and then booked", exports, 50, "utf-8", arguments, exports[1]
        )
    )
    check_imports(directory, cases)
