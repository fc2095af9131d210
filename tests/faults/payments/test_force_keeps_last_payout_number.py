"""The nodes still guard a payout after a `replica force` that only nodes without it have seen.

The bootstrap nodes are off during the payout. The ledger then loses its disk and its log, and is
restored while only they run. In the control, all nodes run during the force.
"""

import time

import pytest

from harness.administration import erase_log, restore_on_empty_disk
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.programs import wait_until

NODE_COUNT = 9
BOOTSTRAP_INDEXES = range(3)
OTHER_INDEXES = range(3, NODE_COUNT)


@pytest.mark.slow
def test_force_keeps_last_payout_number(stack, directory):
    network = start_earning_network(stack, directory, NODE_COUNT)
    accrue_earnings(network)
    backup = network.create_backup()
    network.stop_nodes(BOOTSTRAP_INDEXES)
    first_amount = network.run_command("payout", "--reference", "january")["total_amount"]
    require_condition(first_amount > 0, "the first payout has paid the earnings")

    erase_log(network)
    if not IS_CONTROL:
        network.stop_nodes(OTHER_INDEXES)
    restore_on_empty_disk(network, backup)
    for index in BOOTSTRAP_INDEXES:
        network.nodes[index].start()
    for replica in network.log_replicas.daemons:
        replica.kill()
    force = ("replica", "force", *map(network.get_node_endpoint, BOOTSTRAP_INDEXES))
    wait_until(lambda: network.try_command(*force).exit_status == 0, 60, "the set is forced")
    # The ledger publishes the forced set in the background.
    time.sleep(15)
    network.start_nodes(() if IS_CONTROL else OTHER_INDEXES)

    reconciliation = network.try_command("reconcile", "--no-payouts")
    log_message("reconcile prints", reconciliation.output)
    second = network.try_command("payout", "--reference", "february", "--timeout", "20s")
    assert_no_bug(
        second.output.get("total_amount", 0) > 0,
        f"the first payout is {first_amount}, and the second prints {second.output}",
    )
