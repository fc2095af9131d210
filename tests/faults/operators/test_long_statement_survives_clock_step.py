"""A statement lists every entry of its period, also after the ledger's clock has stepped back.

A bank import fills one page of the journal while the clock is 3 days behind. In the control the
clock stays right.
"""

import datetime

from harness.bank_statements import format_ofx, format_ofx_transaction
from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock

PAGE_ENTRY_COUNT = 10_000
FIRST_REFERENCE = "before-clock-step"


def test_long_statement_survives_clock_step(stack, directory):
    network = FaultNetwork(directory, stack, currency="EUR")
    start_ledger_with_clock(network)
    client = network.create_client("client")
    wallet = client.run_command("wallet", "balance")
    first_day = datetime.date.today()
    network.run_command("deposit", wallet["account"], "EUR 5000", "--reference", FIRST_REFERENCE)

    set_clock_offset(network, "+0" if IS_CONTROL else "-3d")
    rows = [
        format_ofx_transaction("CREDIT", f"{cents / 100:.2f}", f"B{cents}", wallet["payment_code"])
        for cents in range(1, PAGE_ENTRY_COUNT + 1)
    ]
    (directory / "bank.ofx").write_text(format_ofx(*rows))
    network.run_command("deposit", "--statement", directory / "bank.ofx")
    set_clock_offset(network, "+0")

    statement = client.run_command("wallet", "statement", "--since", first_day)
    is_listed = FIRST_REFERENCE in str(statement)
    assert_no_bug(
        not is_listed,
        f"the statement since {first_day} lists that day's deposit: {is_listed}; "
        f"{str(statement)[:300]}",
    )
