"""A confirmed `publish` after a `replica force` still holds when the nodes with a payout return.

The bootstrap nodes are off during the payout. The ledger then loses its disk and its log, and is
restored while only they run. In the control, all nodes run during the force.
"""

import json
import shutil
import time

import pytest

from harness.administration import erase_log, restore_on_empty_disk
from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.programs import wait_until

NODE_COUNT = 9
BOOTSTRAP_INDEXES = range(3)
OTHER_INDEXES = range(3, NODE_COUNT)
PRICE_CEILING = 5 * 10**8


@pytest.mark.slow
def test_publication_after_force_survives_payout_file(stack, directory):
    network = start_earning_network(stack, directory, NODE_COUNT)
    accrue_earnings(network)
    backup = network.create_backup()
    network.stop_nodes(BOOTSTRAP_INDEXES)
    payout = network.run_command("payout", "--reference", "january")
    payout_file = shutil.copy(payout["file"], directory)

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
    publish = ("publish", "--param", f"price_ceiling={PRICE_CEILING}")
    outcome = network.try_command(*publish, "--timeout", "10s")
    log_message("publish prints", outcome.output)
    network.start_nodes(() if IS_CONTROL else OTHER_INDEXES)
    if outcome.exit_status != 0:
        require_condition("sampled nodes answer" in outcome.stderr, "the absent nodes are named")
        network.run_command(*publish)
    network.run_command("reconcile", "--last-payout", "january", payout_file)
    time.sleep(10)

    file = json.loads(network.network_file.read_text())
    ceiling = file["parameters"]["price_ceiling"]
    assert_no_bug(ceiling != PRICE_CEILING, f"file {file['sequence']} has the ceiling {ceiling}")
