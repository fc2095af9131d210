"""M24: two refunds of one amount bounce with their end-to-end ids, and neither bounce is credited.

The first refund's debit lacks the payment code.
In the control, both debits have the code.
"""

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network


def format_refund_entry(number, direction, text, end_to_end_id):
    references = f"<Refs><EndToEndId>{end_to_end_id}</EndToEndId></Refs>"
    details = f"{references}<RmtInf><Ustrd>{text}</Ustrd></RmtInf>"
    return format_camt_entry(number, "50.00", direction, details, day=number)


def test_bounce_uses_up_only_its_own_refund(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    statement = directory / "january.xml"
    statement.write_text(
        format_camt(
            format_refund_entry(1, "DBIT", code if IS_CONTROL else "Refund", "RF-1"),
            format_refund_entry(2, "DBIT", code, "RF-2"),
            format_refund_entry(3, "CRDT", code, "RF-1"),
            format_refund_entry(4, "CRDT", code, "RF-2"),
        )
    )
    outcome = network.try_command("deposit", "--statement", statement)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a bounced refund, {describe_outcome(outcome)}")
