"""M11: rows below a heading that marks them as unsettled must not be credited.

In the control, each heading is only "Pending transactions".
"""

import pytest

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

HEADER = "id,text,amount\n"
BETWEEN_ROWS = HEADER + "A1,CODE,5.00\n{}\nB1,CODE,7.00\n"
ABOVE_HEADER = "{}\n" + HEADER + "B1,CODE,7.00\nYesterday,Booked\n" + HEADER + "A1,CODE,5.00\n"
EXPORTS = {
    # A negation elsewhere in the label.
    "Pending - not yet booked,,": BETWEEN_ROWS,
    "Pending (not included in balance),,": BETWEEN_ROWS,
    "Vorgemerkte Umsätze (nicht im Saldo enthalten),,": BETWEEN_ROWS,
    "Pending transactions for account no. 1234,,": BETWEEN_ROWS,
    # A total in the amount column.
    "Not yet booked,Total,7.00": BETWEEN_ROWS,
    "In progress,Total,7.00": BETWEEN_ROWS,
    "Pending transactions (1),Total,7.00": BETWEEN_ROWS,
    "08.01.2027,Pending total,7.00": BETWEEN_ROWS,
    # The status is not in the first cell.
    "Incoming transfers,Pending,": BETWEEN_ROWS,
    "Total,Pending,7.00": BETWEEN_ROWS,
    "Today,In progress,": BETWEEN_ROWS,
    "Status,Pending": ABOVE_HEADER,
    "Pending transactions,7.00": ABOVE_HEADER,
}


@pytest.mark.parametrize("heading", EXPORTS)
def test_csv_holds_rows_below_explained_pending_heading(directory, heading):
    export = EXPORTS[heading].format("Pending transactions,," if IS_CONTROL else heading)
    check_imports(directory, [ImportCase(heading, (export,), 5)])
