"""Two rows of one file are never one deposit, also if they are in different batches.

The file has 600 transfers of one account and amount. In the control, it has 400.
"""

from harness.bank_exports import UNITS_PER_EURO
from harness.bank_statements import format_ofx, format_ofx_transaction
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network

ROW_COUNT = 400 if IS_CONTROL else 600


def test_equal_rows_beyond_batch_are_distinct_deposits(stack, directory):
    network = stack.enter_context(create_ledger_network(directory, currency="EUR"))
    network.start_ledgers()
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    rows = (format_ofx_transaction("CREDIT", "1.00", f"TX{n}", code) for n in range(ROW_COUNT))
    (path := directory / "statement").write_text(format_ofx(*rows))

    network.try_command("deposit", "--statement", path)
    outcome = network.try_command("deposit", "--statement", path, "--recorded-rows", "all")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        outcome.output["recorded_count"] > euros,
        f"{outcome.output['recorded_count']} rows are recorded as {euros:.0f} deposits, "
        f"{describe_outcome(outcome)}",
    )
