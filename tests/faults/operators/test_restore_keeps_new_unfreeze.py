"""M15: an `unfreeze` that restored accounts have confirmed must outlast the nodes' older freeze.

The nodes return after step 3 of "Restore" and a new `unfreeze`. In the control, they stay up.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_restore_keeps_new_unfreeze(stack, directory, restore_ledger):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    account, backup = client.get_account(), network.create_backup()
    network.run_command("freeze", account)
    if not IS_CONTROL:
        network.stop_nodes()
    restore_ledger(network, backup)
    network.run_command("freeze", account)
    network.run_command("unfreeze", account)
    if not IS_CONTROL:
        network.start_nodes()
    network.run_command("reconcile", "--no-payouts")
    outcome = client.try_command("put", write_random_file(directory / "clip"))
    assert_no_bug(outcome.exit_status != 0, f"put after `unfreeze`: {describe_outcome(outcome)}")
