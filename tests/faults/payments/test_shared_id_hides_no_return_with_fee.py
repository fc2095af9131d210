"""M24: a return without an account holds back each credit with its id, within a factor of 2.

EUR 50 is returned less a fee of 5, and another payer has sent 45 with the same end-to-end id.
In the control, that payer has sent 40.
"""

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network


def format_details(text):
    return f"<Refs><EndToEndId>2027-01</EndToEndId></Refs><RmtInf><Ustrd>{text}</Ustrd></RmtInf>"


def test_shared_id_hides_no_return_with_fee(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    payers = [network.create_client(name) for name in ("returned", "other")]
    codes = [payer.run_command("wallet", "balance")["payment_code"] for payer in payers]
    other_amount = "40.00" if IS_CONTROL else "45.00"
    statement = directory / "january.xml"
    statement.write_text(
        format_camt(
            format_camt_entry(1, "50.00", "CRDT", format_details(codes[0]), day=4),
            format_camt_entry(2, other_amount, "CRDT", format_details(codes[1]), day=5),
            format_camt_entry(3, "45.00", "DBIT", format_details("Return") + "<RtrInf/>", day=6),
        )
    )
    outcome = network.try_command("deposit", "--statement", statement)
    euros = payers[0].get_balance() / UNITS_PER_EURO
    assert_no_bug(euros > 0, f"EUR {euros} of a returned transfer, {describe_outcome(outcome)}")
