"""After a restore, the transfers and deposits since the backup can be repeated in their order.

In the control, the source account uploads nothing after the backup.
"""

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_replayed_transfer_is_accepted(stack, directory):
    network = start_network(stack, directory)
    source, target = network.create_client("source", BALANCE), network.create_client("target")
    transfer = ("transfer", source.get_account(), target.get_account(), BALANCE, "--reference=t1")
    deposit = ("deposit", source.get_account(), BALANCE, "--reference=bank-2")
    backup = network.create_backup()
    network.run_command(*transfer)
    network.run_command(*deposit)
    if not IS_CONTROL:
        source.run_command("put", write_random_file(directory / "clip"))

    restore_in_place(network, backup)
    # This request returns once the ledger has caught up.
    source.get_balance()
    outcome = network.try_command(*transfer)
    network.run_command(*deposit)
    network.run_command("reconcile", "--no-payouts")
    balance = target.get_balance()
    assert_no_bug(
        balance != BALANCE,
        f"the repeated transfer: {describe_outcome(outcome)}; its target has {balance} units",
    )
