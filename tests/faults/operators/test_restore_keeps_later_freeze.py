"""A restore replays an `unfreeze`, which must not end a later freeze.

In the control, the account is frozen only once.
"""

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_restore_keeps_later_freeze(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    account = client.get_account()
    backup = network.create_backup()
    if not IS_CONTROL:
        network.run_command("freeze", account)
        network.run_command("unfreeze", account)
    network.run_command("freeze", account)

    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    spent_amount = BALANCE - client.get_balance()
    assert_no_bug(
        spent_amount > 0,
        f"the frozen account's put: {describe_outcome(outcome)}; it spent {spent_amount} units",
    )
