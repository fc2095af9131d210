"""O3: a replay or repetition of `freeze` and `unfreeze --key` leaves the account unfrozen.

The owner has rotated the assigned key once more. In the control, the owner has not.
"""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


@pytest.mark.parametrize("procedure", ["replay", "replay_and_repeat", "lose_log_and_repeat"])
def test_restore_keeps_key_assignment(stack, directory, procedure):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    account = client.get_account()
    backup = network.create_backup()
    network.run_command("freeze", account)
    message = client.try_command("key", "rotate").output["error"]["message"]
    unfreeze = message.split("`larkspur-ledger ")[1].split("`")[0].split()
    network.run_command(*unfreeze)
    client.run_command("key", "rotate")
    if not IS_CONTROL:
        # The output of the previous command advises this.
        client.run_command("key", "rotate")

    if procedure == "lose_log_and_repeat":
        erase_log(network)
    restore_in_place(network, backup)
    if procedure != "replay":
        # This request returns once the ledger has caught up.
        client.get_balance()
        network.run_command("freeze", account)
        repetition = network.try_command(*unfreeze)
    if procedure == "replay_and_repeat" and not IS_CONTROL:
        # After a complete replay the freeze is a new one, and the rotation may be an attack.
        assert_no_bug(repetition.exit_status == 0, "unfreeze with a replaced key is not refused")
        network.run_command("unfreeze", account)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    assert_no_bug(
        outcome.exit_status != 0,
        f"put: {describe_outcome(outcome)}",
    )
