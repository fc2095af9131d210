"""A replayed or repeated `unfreeze` must not end a later freeze.

In the control, the account is frozen only once.
"""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


@pytest.mark.parametrize("procedure", ["replay", "replay_and_repeat", "lose_log_and_repeat"])
def test_restore_keeps_later_freeze(stack, directory, procedure):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    account = client.get_account()
    backup = network.create_backup()
    commands = ["freeze"] if IS_CONTROL else ["freeze", "unfreeze", "freeze"]
    for command in commands:
        network.run_command(command, account)

    if procedure == "lose_log_and_repeat":
        erase_log(network)
    restore_in_place(network, backup)
    # This request returns once the ledger has caught up.
    client.get_balance()
    for command in commands if procedure != "replay" else []:
        network.run_command(command, account)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    spent_amount = BALANCE - client.get_balance()
    assert_no_bug(
        spent_amount > 0,
        f"the frozen account's put: {describe_outcome(outcome)}; it spent {spent_amount} units",
    )
