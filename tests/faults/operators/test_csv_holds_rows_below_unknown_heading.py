"""M11: an unknown heading holds back its rows, also with a number in it or above the header.

"Katevaraukset" means pending transfers. In the control, the heading is that word alone.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "id,text,amount\n"
EXPORTS = {
    "count": f"{HEADER}A1,CODE,5.00\nKatevaraukset (1),,\nA2,CODE,7.00\n",
    "date": f"{HEADER}B1,CODE,5.00\nIn progress as of 2027-01-08,,\nB2,CODE,7.00\n",
    "first section": f"Katevaraukset\n{HEADER}C2,CODE,7.00\nBooked\n{HEADER}C1,CODE,5.00\n",
}
CONTROL_EXPORTS = {"word": f"{HEADER}D1,CODE,5.00\nKatevaraukset,,\nD2,CODE,7.00\n"}


def test_csv_holds_rows_below_unknown_heading(directory):
    exports = CONTROL_EXPORTS if IS_CONTROL else EXPORTS
    check_imports(directory, [ImportCase(name, (text,), 5) for name, text in exports.items()])
