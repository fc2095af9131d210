"""A deposit that was entered under the bank's id holds back no other row of its export.

The export lists the newest transfer first. In the control, it lists the oldest first.
"""

import datetime

from harness.bank_exports import import_later, save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import create_ledger_network


def test_manual_deposit_holds_no_other_row(directory):
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        client = network.create_client("client")
        code = client.run_command("wallet", "balance")["payment_code"]
        network.run_command("deposit", code, "EUR 50", "--reference", "TX1001")
        dates = [datetime.date.today() + datetime.timedelta(days) for days in (0, 7)]
        rows = [f"{date},TX{1001 + index},50.00,EUR,{code}\n" for index, date in enumerate(dates)]
        path = directory / "export.csv"
        header = "Date,Transaction ID,Amount,Currency,Description\n"
        path.write_text(header + "".join(rows if IS_CONTROL else reversed(rows)))
        save_profile(network, path)
        outcome = import_later(network, path)
        assert_no_bug(
            client.get_balance() != 10**9,
            f"{describe_outcome(outcome)}: {outcome.output.get('deposits')}",
        )
