"""C33: the treasurer can assign the key that a refused `key rotate` names.

A stolen kit has the home's pending key. In the control, it was copied before the home had that key.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def request_assignment(network, client):
    message = client.try_command("key", "rotate").output["error"]["message"]
    return network.try_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())


def test_refused_rotation_names_assignable_key(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    if not IS_CONTROL:
        network.run_command("freeze", client.get_account())
        request_assignment(network, client).require_success()
    other, _ = network.recover_client("other", network.copy_recovery_kit(client))
    other.run_command("key", "rotate")
    outcome = request_assignment(network, client)
    assert_no_bug(outcome.exit_status != 0, f"unfreeze --key: {describe_outcome(outcome)}")
