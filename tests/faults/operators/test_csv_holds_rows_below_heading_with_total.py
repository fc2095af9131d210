"""M11: an unknown heading holds back its rows, even if its second cell names a total or balance.

In the control, the second cell has other words.
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL

NOTES = ("1 item",) if IS_CONTROL else ("not included in balance", "Total: 7.00")


def test_csv_holds_rows_below_heading_with_total(directory):
    export = "id,text,amount\nA{0},CODE,5.00\nIn progress,{1},\nB{0},CODE,7.00\n"
    cases = [ImportCase(note, (export.format(index, note),), 5) for index, note in enumerate(NOTES)]
    check_imports(directory, cases)
