"""M24: a return holds back its own payer's transfer, although another payer has used its id too.

In the control, the end-to-end ids differ.
"""

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_camt, format_camt_entry
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

RETURN_INFORMATION = "<RtrInf><Rsn><Cd>FOCR</Cd></Rsn></RtrInf>"


def format_details(client, end_to_end_id):
    code = client.run_command("wallet", "balance")["payment_code"]
    references = f"<Refs><EndToEndId>{end_to_end_id}</EndToEndId></Refs>"
    return f"{references}<RmtInf><Ustrd>{code}</Ustrd></RmtInf>"


def test_shared_end_to_end_id_hides_no_return(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    returned_payer, other_payer = network.create_client("first"), network.create_client("second")
    returned_details = format_details(returned_payer, "2027-01")
    other_details = format_details(other_payer, "INV-88" if IS_CONTROL else "2027-01")
    statement = directory / "january.xml"
    statement.write_text(
        format_camt(
            format_camt_entry(1, "50.00", "CRDT", returned_details, day=4),
            format_camt_entry(2, "50.00", "CRDT", other_details, day=5),
            format_camt_entry(3, "50.00", "DBIT", returned_details + RETURN_INFORMATION, day=6),
        )
    )
    outcome = network.try_command("deposit", "--statement", statement)

    euros = [client.get_balance() / UNITS_PER_EURO for client in (returned_payer, other_payer)]
    assert_no_bug(euros[0] > 0, f"EUR {euros} for [0, 50], {describe_outcome(outcome)}")
