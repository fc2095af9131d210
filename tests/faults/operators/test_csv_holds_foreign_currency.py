"""Regression: `deposit --csv` credits a row in another currency as that many euros, with status 0.

In the control the same rows are in UTF-8, under a column name that the import knows.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL


def test_csv_holds_foreign_currency(directory):
    encoding = "utf-8" if IS_CONTROL else "cp1252"
    german = (
        "Datum;Referenz;Verwendungszweck;Betrag;Währung\r\n04.01.2027;T1;CODE;20.000,00;HUF\r\n"
    )
    british = "Date,Transaction ID,Text,Amount (£)\r\n2027-01-04,T2,CODE,50.00\r\n"
    cases = [
        ImportCase(f"'Währung' is HUF, in {encoding}", (german,), 0, encoding),
        ImportCase(f"'Amount (£)', in {encoding}", (british,), 0, encoding),
    ]
    for index, name in enumerate(("Payment currency", "Currency code", "Ccy", "Divisa")):
        column = "Currency" if IS_CONTROL else name
        text = f"Date,Transaction ID,Text,Amount,{column}\n2027-01-04,U{index},CODE,500.00,SEK\n"
        cases.append(ImportCase(f"'{column}' is SEK", (text,), 0))
    column = "Amount ($)" if IS_CONTROL else "Amount $"
    text = f"Date,Transaction ID,Text,{column}\n2027-01-04,T3,CODE,50.00\n"
    check_imports(directory, [*cases, ImportCase(f"'{column}'", (text,), 0)])
