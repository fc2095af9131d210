"""A restore keeps the freeze of an account that was opened after the backup.

In the control, the account is opened before the backup.
"""

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_restore_keeps_freeze_of_new_account(stack, directory):
    network = start_network(stack, directory)
    backup = None if IS_CONTROL else network.create_backup()
    client = network.create_client("client", BALANCE)
    backup = backup or network.create_backup()
    account = client.get_account()
    client.run_command("put", write_random_file(directory / "first"))
    network.run_command("freeze", account)
    expected_balance = client.get_balance()

    restore_in_place(network, backup)
    client.get_balance()
    network.run_command("deposit", account, BALANCE, "--reference", "client")
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "second"))
    spent_amount = expected_balance - client.get_balance()
    assert_no_bug(
        spent_amount > 0,
        f"the frozen account's put: {describe_outcome(outcome)}; it spent {spent_amount} units",
    )
