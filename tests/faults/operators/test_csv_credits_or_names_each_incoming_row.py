"""Regression: `deposit --csv` exits with 0 although it has neither credited nor named incoming
money.

The export has the bank's unique "ID" and the payer's "Reference"; the profile names the latter.
In the control the id column is named explicitly, and the quotation marks are escaped.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "Date,ID,Description,Reference,Amount\n"


def test_csv_credits_or_names_each_incoming_row(directory):
    arguments = ("--reference-column", "ID" if IS_CONTROL else "Reference")
    standing_order = (
        HEADER + "2027-01-01,TX1001,CODE,Member 1042,50.00\n",
        HEADER + "2027-02-01,TX2001,CODE,Member 1042,50.00\n",
        HEADER + "2027-03-01,TX3001,CODE,Member 1042,50.00\n",
    )
    mistyped_code = (HEADER + "2027-01-01,TX1002,Storage RF900123456789AC,,50.00\n",)
    texts = ('"""Dune"" CODE"', '"CODE ""Dune"""') if IS_CONTROL else ('"Dune" CODE', 'CODE "Dune"')
    quoted_titles = (
        "Date;Transaction ID;Description;Amount\n"
        f"2027-01-01;TX1003;{texts[0]};50.00\n2027-01-03;TX1004;{texts[1]};70.00\n",
    )
    cases = [
        ImportCase("three months of a standing order", standing_order, 150, arguments=arguments),
        ImportCase("mistyped code and empty reference", mistyped_code, 50, arguments=arguments),
        ImportCase(
            "quotation marks in an unquoted export",
            quoted_titles,
            120,
            sample="Date;Transaction ID;Description;Amount\n2027-01-01;S1;CODE;50.00\n",
        ),
    ]
    check_imports(directory, cases)
