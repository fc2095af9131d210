"""O3: a restore replays `freeze` and `unfreeze --key`, and leaves the account unfrozen.

The owner has rotated the assigned key once more. In the control, the owner has not.
"""

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_restore_keeps_key_assignment(stack, directory):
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

    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    assert_no_bug(
        outcome.exit_status != 0,
        f"put: {describe_outcome(outcome)}",
    )
