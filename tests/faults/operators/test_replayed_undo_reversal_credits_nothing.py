"""Regression: repeating, after a restore, the commands of a deposit that was reversed, credited
again and reversed again leaves it credited. In the control the history ends with the first
reversal.
"""

from harness.administration import restore_in_place
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network


def test_replayed_undo_reversal_credits_nothing(directory):
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        client = network.create_client("client")
        deposit = ("deposit", client.get_account(), "EUR 50", "--reference", "bank-1")
        reverse = ("reverse", "--reference", "bank-1")
        history = [deposit, reverse, (*deposit, "--undo-reversal"), (*reverse, "--number", 2)]
        commands = history[:2] if IS_CONTROL else history
        for command in commands:
            network.run_command(*command)
        expected = client.get_balance()
        network.run_command("backup", directory / "backup")
        restore_in_place(network, directory / "backup")
        statuses = [network.try_command(*command).exit_status for command in commands]
        balance = client.get_balance()
        assert_no_bug(
            balance != expected, f"balance {balance}, expected {expected}; statuses {statuses}"
        )
