"""A balanced MT940 statement is imported although its bank writes one field 61 differently.

Each statement has a deposit of EUR 50 in the standard form, and a fee in a form that a bank uses.
In the control, the fee has the standard form too.
"""

from harness.bank_statements import describe_results, format_mt940, import_statements
from harness.fault_test import IS_CONTROL, assert_no_bug

DEPOSIT = [":61:2701040104CR50,00NTRFNONREF//BANKREF000001", ":86:166?20SVWZ+PAYCODE"]
STANDARD_FEE = [":61:2701040104DR2,00NCHGNONREF"]
FEES = {
    "line break before the amount": [":61:2701040104DR", "2,00NCHGNONREF"],
    "space after the amount": [":61:2701040104D2,00 NCHGNONREF"],
    "no transaction type": [":61:2701040104DR2,00//BANKREF000002"],
}


def test_mt940_reads_variants_of_field_61(directory):
    statements = {
        name: format_mt940([*DEPOSIT, *(STANDARD_FEE if IS_CONTROL else fee), ":86:FEE"], "1048,00")
        for name, fee in FEES.items()
    }
    results = import_statements(directory, statements)
    assert_no_bug(any(result.euros != 50 for result in results.values()), describe_results(results))
