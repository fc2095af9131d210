"""The nodes guard a payout that reuses the number of one which `reconcile` has discarded.

After the payout, the ledger's directory and the log replicas return to a snapshot from before it.
All nodes run throughout. In the control, no payout has been discarded before.
"""

import shutil

from harness.administration import erase_log, restore_on_empty_disk
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.log_faults import get_replica_directory, replace_directory, start_replicas


def discard_payout(network):
    """Loses a payout that the bank has never seen, with the ledger's disk and the log."""
    backup = network.create_backup()
    network.run_command("payout", "--reference", "unsent")
    erase_log(network)
    restore_on_empty_disk(network, backup)
    network.run_command("reconcile", "--no-payouts", "--discard-missing-payouts")


def test_nodes_remember_payout_after_discard(stack, directory):
    network = start_earning_network(stack, directory)
    accrue_earnings(network)
    if not IS_CONTROL:
        discard_payout(network)
    replicas = network.log_replicas.daemons
    paths = [network.ledger_directory, *map(get_replica_directory, replicas)]

    def restart_host(copy_directory):
        for daemon in [*network.ledgers, *replicas]:
            daemon.stop()
        for path in paths:
            copy_directory(path, path.with_suffix(".snapshot"))
        start_replicas(replicas)
        network.start_ledgers()

    restart_host(shutil.copytree)
    first_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    require_condition(first_amount > 0, "the first payout has paid the earnings")
    restart_host(lambda path, snapshot: replace_directory(snapshot, path))
    second = network.try_command("payout", "--reference", "february", "--timeout", "30s")
    assert_no_bug(
        second.output.get("total_amount", 0) > 0,
        f"the first payout is {first_amount}, and the second prints {second.output}",
    )
