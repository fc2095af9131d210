"""M11: a heading that says "Pending" holds back its rows, whatever its other cells contain.

In the control, each heading has only the label, in its first cell.
"""

import pytest

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "id,text,amount\n"
BETWEEN_ROWS = HEADER + "A1,CODE,5.00\n{}\nB1,CODE,7.00\n"
ABOVE_HEADER = "{}\n" + HEADER + "B1,CODE,7.00\nBooked\n" + HEADER + "A1,CODE,5.00\n"
EXPORTS = {
    "Today,Pending,": BETWEEN_ROWS,
    "Page 2 of 2,Pending transactions,": BETWEEN_ROWS,
    "Pending transactions,Total,7.00": BETWEEN_ROWS,
    "Pending transactions,7.00": ABOVE_HEADER,
}


@pytest.mark.parametrize("heading", EXPORTS)
def test_csv_holds_rows_below_pending_heading(directory, heading):
    export = EXPORTS[heading].format("Pending transactions,," if IS_CONTROL else heading)
    check_imports(directory, [ImportCase(heading, (export,), 5)])
