"""O3: step 3 of "Restore" can repeat the `unfreeze` of an account that is frozen in the backup.

The nodes return only after step 3. In the control, they stay up.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_replayed_unfreeze_is_accepted(stack, directory, restore_ledger):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    account = client.get_account()
    network.run_command("freeze", account)
    backup = network.create_backup()
    network.run_command("unfreeze", account)
    if not IS_CONTROL:
        network.stop_nodes()
    restore_ledger(network, backup)
    unfreeze = network.try_command("unfreeze", account)
    if not IS_CONTROL:
        network.start_nodes()
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    assert_no_bug(
        outcome.exit_status != 0,
        f"unfreeze: {describe_outcome(unfreeze)}; put: {describe_outcome(outcome)}",
    )
