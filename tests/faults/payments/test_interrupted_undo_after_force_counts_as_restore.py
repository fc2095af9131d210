"""A database that undoes confirmed entries to follow a forced set must count as restored.

That must also hold if the ledger is restarted during the replay that follows the undo.
"""

import shutil

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.log_faults import replace_directory, start_replicas, wait_for_log_state
from harness.programs import wait_until

DEPOSIT_QUERY = "SELECT count(*) FROM journal WHERE reference = 'bank-2'"


def force_new_set(network):
    """Returns after the forced set has enough entries for a replay of many batches."""
    for replica in network.log_replicas.daemons:
        replica.kill()
    force = ("replica", "force", *map(network.get_node_endpoint, range(3)))
    wait_until(lambda: network.try_command(*force).exit_status == 0, 60, "the set is forced")
    network.run_command("reconcile", "--no-payouts")
    for _ in range(100):
        network.run_command("invite", "--count", 1000, "--note", "n" * 200)


@pytest.mark.parametrize("options", [(), ("--ignore-absent-nodes",)], ids=["plain", "waived"])
def test_interrupted_undo_after_force_counts_as_restore(stack, directory, options):
    network = start_network(stack, directory)
    payer = network.create_client("payer", BALANCE)
    account = payer.get_account()
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    force_new_set(network)

    # The older database reaches only the dropped replicas, which confirm a deposit.
    network.stop_ledgers()
    network.stop_nodes()
    replace_directory(snapshot, network.ledger_directory)
    start_replicas(network.log_replicas.daemons)
    network.start_ledgers()
    deposit = network.try_command("deposit", account, 777, "--reference", "bank-2", *options)
    if deposit.exit_status != 0:
        require_condition(not options, "the waiver permits the deposit")
        log_message("the older database has refused the deposit:", deposit.output)
        return

    network.stop_ledgers()
    network.start_nodes()
    network.ledgers[0].start()
    wait_until(lambda: network.query_database(DEPOSIT_QUERY) == [(0,)], 90, "the undo", 0.002)
    if not IS_CONTROL:
        network.ledgers[0].kill()
        network.ledgers[0].start()
    require_condition(wait_for_log_state(network, "writing", 60), "the replay ends")

    balance = payer.get_balance()
    is_restore_pending = network.run_command("status")["is_restore_pending"]
    assert_no_bug(
        balance != BALANCE + 777 and not is_restore_pending,
        f"the balance is {balance} after a confirmed deposit made it {BALANCE + 777}; "
        f"is_restore_pending is {is_restore_pending}",
    )
