"""Regression: a mistyped deposit is reversed, and the bank's export credits the right amount. After
a restore, the repeated reversal takes the right deposit back. In the control the backup has the
mistyped deposit.
"""

from harness.administration import restore_in_place
from harness.bank_exports import save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network


def test_replayed_reversal_keeps_corrected_deposit(directory):
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        client = network.create_client("client")
        code = client.run_command("wallet", "balance")["payment_code"]
        export = directory / "export.csv"
        export.write_text(f"Reference,Amount,Text\nbank-1,50.00,{code}\n")
        save_profile(network, export)
        import_export, reverse = ("deposit", "--csv", export), ("reverse", "--reference", "bank-1")
        network.run_command("backup", directory / "before")
        network.run_command("deposit", code, "EUR 500", "--reference", "bank-1")
        network.run_command("backup", directory / "after")
        network.run_command(*reverse)
        network.run_command(*import_export)
        expected = client.get_balance()
        restore_in_place(network, directory / ("after" if IS_CONTROL else "before"))
        commands = (import_export, reverse, import_export)
        statuses = [network.try_command(*command).exit_status for command in commands]
        balance = client.get_balance()
        assert_no_bug(
            balance != expected and not any(statuses),
            f"balance {balance}, expected {expected}; statuses {statuses}",
        )
