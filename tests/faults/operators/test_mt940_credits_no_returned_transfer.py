"""A return in an MT940 statement is no deposit, and holds back the transfer that it returns.

Dutch banks mark a return with the code word /RTRN/ in field 86, and German banks mark a returned
direct debit with the transaction code 109. Both keep the plain mark C or D, and use a numeric type.
In the control, each return has the type NRTI.
"""

from harness.bank_statements import describe_results, format_mt940, import_statements
from harness.fault_test import IS_CONTROL, assert_no_bug


def get_return_type(numeric_type: str) -> str:
    return "NRTI" if IS_CONTROL else numeric_type


STATEMENTS = {
    "returned outgoing transfer": [
        ":61:2701040104D40,00N658NONREF",
        ":86:/TRTP/SEPA OVERBOEKING/NAME/PAYEE/REMI/REFUND PAYCODE",
        f":61:2701050105C40,00{get_return_type('N657')}NONREF",
        ":86:/TRTP/SEPA TERUGBOEKING/NAME/PAYEE/RTRN/AC04",
        "/REMI/REFUND PAYCODE",
    ],
    "incoming transfer returned with /RTRN/": [
        ":61:2701040104C50,00N247NONREF",
        ":86:/TRTP/SEPA INCASSO/NAME/PAYER/REMI/PAYCODE",
        f":61:2701060106D50,00{get_return_type('N245')}NONREF",
        ":86:/RTRN/AM04/NAME/PAYER/REMI/PAYCODE",
    ],
    "incoming transfer returned with code 109": [
        ":61:2701040104CR50,00N062NONREF",
        ":86:171?00EINZUG?20SVWZ+PAYCODE",
        f":61:2701060106DR50,00{get_return_type('N011')}NONREF",
        ":86:109?00RUECKLASTSCHRIFT?20SVWZ+PAYCODE",
    ],
}


def test_mt940_credits_no_returned_transfer(directory):
    results = import_statements(
        directory, {name: format_mt940(lines, "1000,00") for name, lines in STATEMENTS.items()}
    )
    assert_no_bug(
        any(result.euros != 0 for result in results.values()),
        f"the bank's balance is unchanged; {describe_results(results)}",
    )
