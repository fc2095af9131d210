"""Regression: the import credits rows below a heading that marks them as not completed.

In the control, the heading is "Pending transactions" alone.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "Posted Date,Transaction ID,Amount,Description\n"
CONTROL_HEADING = "Pending transactions,,,\n"
HEADINGS = {
    "dated heading": "Pending transactions,as of 2027-01-06,,\n",
    "negated heading": "Not yet booked,,,\n",
    "German negated heading": "Noch nicht gebuchte Umsätze,,,\n",
}


def test_csv_holds_pending_section(directory):
    cases = []
    for index, (name, heading) in enumerate(HEADINGS.items()):
        text = HEADER + f"2027-01-05,B{index},20.00,CODE\n"
        text += (CONTROL_HEADING if IS_CONTROL else heading) + f"2027-01-06,P{index},50.00,CODE\n"
        cases.append(ImportCase(name, (text,), 20))
    check_imports(directory, cases)
