"""Nodes that were off during `replica force` must not let an older database repeat a payout.

No command gets --ignore-absent-nodes unless the ledger asks for it, and then the test ends.
"""

import shutil
import time

import pytest

from harness.administration import restore_on_empty_disk
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import write_random_file
from harness.log_faults import start_replicas
from harness.programs import wait_until

NODE_COUNT = 10
ABSENT_INDEXES = range(6, NODE_COUNT)
PRICE = 10**6


def wait_for_census(network, expected_count):
    wait_until(
        lambda: network.run_command("status")["reachable_node_count"] == expected_count,
        60,
        f"a census reaches {expected_count} nodes",
    )


@pytest.mark.slow
def test_nodes_absent_at_force_confirm_no_payout(stack, directory):
    network = start_network(
        stack,
        directory,
        node_count=NODE_COUNT,
        serve_arguments=("--audit-interval", "0.1s"),
        price_floor=PRICE,
        price_ceiling=10 * PRICE,
        epoch_s=3,
    )
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(Client(directory / "operator0").get_balance, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    wait_for_census(network, NODE_COUNT)
    backup = network.create_backup()

    if not IS_CONTROL:
        network.stop_nodes(ABSENT_INDEXES)
        wait_for_census(network, NODE_COUNT - len(ABSENT_INDEXES))
    # The nodes have failed before the last logged change.
    time.sleep(2)
    network.create_client("other", BALANCE)
    for replica in network.log_replicas.daemons:
        replica.kill()
    force = ("replica", "force", *map(network.get_node_endpoint, range(3)))
    wait_until(lambda: network.try_command(*force).exit_status == 0, 60, "the set is forced")
    try:
        wait_until(
            lambda: network.try_command("reconcile", "--no-payouts").exit_status == 0,
            120,
            "`reconcile` succeeds",
            interval_s=2,
        )
    except TimeoutError:
        require_condition(not IS_CONTROL, "`reconcile` succeeds with all nodes")
        log_message("the ledger waits for the absent nodes")
        return
    first = network.try_command("payout", "--reference", "january", "--timeout", "30s")
    first_amount = first.output.get("total_amount", 0)

    network.stop_ledgers()
    network.stop_nodes()
    # The file in the ledger's directory would tell the nodes of the force.
    network_file = shutil.copy(backup / "network.json", directory)
    for index in ABSENT_INDEXES:
        node = network.nodes[index]
        node.command[node.command.index("--network") + 1] = str(network_file)
        node.start()
    start_replicas(network.log_replicas.daemons)
    try:
        restore_on_empty_disk(network, backup)
    except RuntimeError as error:
        log_message("the restored ledger refuses requests:", error)
    second = network.try_command("payout", "--reference", "february", "--timeout", "40s")
    second_amount = second.output.get("total_amount", 0)
    assert_no_bug(
        first_amount > 0 and second_amount > 0,
        f"the payouts have the totals {first_amount} and {second_amount}: {second.output}",
    )
