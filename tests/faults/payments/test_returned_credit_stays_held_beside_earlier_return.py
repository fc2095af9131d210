"""A credit that one file has shown as returned is not credited from another file.

other_format: a CSV export of days 4 to 8 precedes an MT940 statement of days 1 to 4. In the
control, that statement lacks the payer's earlier attempt.
pending: a credit and its marked return are both pending, without dates, and the credit is booked
first. In the control, the pending return has a date.
"""

import pytest

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.bank_statements import format_camt, format_camt_entry, format_mt940
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

EXPORT = (
    "Date,ID,Amount,Text\n2027-01-04,TX000003,50.00,PAYCODE\n2027-01-06,TX000004,-50.00,PAYCODE\n"
)
EARLIER_ATTEMPT = [
    *(":61:2701010101C50,00NTRFNONREF//REF000001", ":86:PAYCODE"),
    *(":61:2701020102D50,00NTRFNONREF//REF000002", ":86:PAYCODE"),
]
CREDIT_LINES = [":61:2701040104C50,00NTRFNONREF//REF000003", ":86:PAYCODE"]
TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
FEE = format_camt_entry(1, "5.00", "DBIT", "", day=3)
CREDIT = format_camt_entry(2, "50.00", "CRDT", TEXT)
RETURN = format_camt_entry(3, "50.00", "DBIT", f"{TEXT}<RtrInf/>")


def mark_pending(entry, has_date=False):
    entry = entry.replace(">BOOK<", ">PDNG<")
    return entry if has_date else entry.replace("<BookgDt><Dt>2027-01-04</Dt></BookgDt>", "")


FILES = {
    "other_format": (
        EXPORT,
        format_mt940(([] if IS_CONTROL else EARLIER_ATTEMPT) + CREDIT_LINES, "1050,00"),
    ),
    "pending": (
        format_camt(FEE, mark_pending(CREDIT), mark_pending(RETURN, IS_CONTROL)),
        format_camt(CREDIT),
    ),
}


@pytest.mark.parametrize("kind", FILES)
def test_returned_credit_stays_held_beside_earlier_return(stack, directory, kind):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_file(text):
        (path := directory / "file").write_text(text.replace("PAYCODE", code))
        if text != EXPORT:
            return network.try_command("deposit", "--statement", path)
        columns = ["--amount-column", "Amount", "--reference-column", "ID", "--date-column", "Date"]
        save_profile(network, path, *columns, "--all-settled")
        return network.try_command("deposit", "--csv", path)

    first_text, second_text = FILES[kind]
    require_condition("deposits" in import_file(first_text).output, "the first file is read")
    require_condition(client.get_balance() == 0, "the first file credits nothing")

    outcome = import_file(second_text)
    require_condition("deposits" in outcome.output, "the second file is read")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
