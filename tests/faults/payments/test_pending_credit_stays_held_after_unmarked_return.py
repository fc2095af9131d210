"""A pending credit that one file shows with its unmarked return is credited from the next file.

Both rows are pending in the first file. The second has only the credit, now booked.

In the control, the return is marked.
"""

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.ledger import create_ledger_network

TEXT = "<RmtInf><Ustrd>PAYCODE</Ustrd></RmtInf>"
CREDIT = format_camt_entry(2, "50.00", "CRDT", TEXT)
RETURN = format_camt_entry(3, "50.00", "DBIT", TEXT + ("<RtrInf/>" if IS_CONTROL else ""))


def test_pending_credit_stays_held_after_unmarked_return(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_file(text):
        (path := directory / "file").write_text(text.replace("PAYCODE", code))
        outcome = network.try_command("deposit", "--statement", path)
        require_condition("deposits" in outcome.output, "the file is read")
        return outcome

    import_file(format_camt(CREDIT, RETURN).replace(">BOOK<", ">PDNG<"))
    require_condition(client.get_balance() == 0, "the first file credits nothing")

    outcome = import_file(format_camt(CREDIT))
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
