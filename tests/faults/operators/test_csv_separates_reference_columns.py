"""Regression: two reference columns with the cells `1`, `11` and `11`, `1` have the same reference
key.
"""

import pytest

from harness.bank_exports import ImportCase, check_imports


@pytest.mark.parametrize("column", ["Entry", "ID", "Transaction ID"])
def test_csv_separates_reference_columns(directory, column):
    header = f"Date,Statement,{column},Description,Amount\n"
    exports = (header + "2027-01-11,1,11,CODE,50.00\n", header + "2027-11-01,11,1,CODE,50.00\n")
    arguments = ("--reference-column", "Statement", column)
    check_imports(directory, [ImportCase("equal joined keys", exports, 100, arguments=arguments)])
