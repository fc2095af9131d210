"""Regression: `--amounts-in units` is ignored for a whole number in a spreadsheet's "Number"
format, so 10,000,000 times the amount is credited. In the control the cell has no ".00".
"""

from harness.bank_exports import ImportCase, check_imports
from harness.fault_test import IS_CONTROL


def test_csv_units_are_not_read_as_euros(directory):
    cell = "50000000" if IS_CONTROL else "50000000.00"
    export = f"reference,account,amount\nT1,CODE,{cell}\n"
    case = ImportCase(f"{cell} units", (export,), 5, arguments=("--amounts-in", "units"))
    check_imports(directory, [case])
