"""A backup from before `replica force` must not repeat a payout of the forced set.

The dropped replicas are storage nodes, so they also answer the payout's poll of the nodes. They
return while every node that knows of the force is down.
"""

import shutil

import pytest

from harness.administration import restore_on_empty_disk
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

pytestmark = pytest.mark.slow

DROPPED_INDEXES = range(3)
FORCED_INDEXES = range(3, 6)
PRICE = 10**6


def create_backup_after_census(network):
    node_count = len(network.nodes)
    wait_until(
        lambda: network.run_command("status")["reachable_node_count"] == node_count,
        60,
        "a census reaches all nodes",
    )
    return network.create_backup()


def credit_earnings(network):
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(network.directory / "clip"))
    volunteer = Client(network.directory / f"operator{FORCED_INDEXES[0]}")
    wait_until(volunteer.get_balance, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")


def pay_out_with_forced_set(network):
    network.stop_nodes(DROPPED_INDEXES)
    force = ("replica", "force", *map(network.get_node_endpoint, FORCED_INDEXES))
    wait_until(lambda: network.try_command(*force).exit_status == 0, 60, "the set is forced")
    network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    payout = network.run_command("payout", "--reference", "january")
    require_condition(payout["total_amount"] > 0, "the forced set has paid the earnings")


def restore_with_dropped_replicas(network, backup):
    network.stop_ledgers()
    network.stop_nodes()
    # The file in the ledger's directory would tell the nodes of the force.
    network_file = shutil.copy(backup / "network.json", network.directory)
    for node in network.nodes:
        node.command[node.command.index("--network") + 1] = str(network_file)
    for index in DROPPED_INDEXES:
        network.nodes[index].start()
    restore_on_empty_disk(network, backup)
    network.wait_for_replicas()


@pytest.mark.parametrize("case", ["backup_precedes_nodes", "small_network", "later_publication"])
def test_dropped_replica_nodes_repeat_no_payout(stack, directory, case):
    network = start_network(
        stack,
        directory,
        node_count=len(DROPPED_INDEXES),
        serve_arguments=("--audit-interval", "0.1s"),
        replica_node_count=len(DROPPED_INDEXES),
        price_floor=PRICE,
        price_ceiling=10 * PRICE,
        epoch_s=3,
    )
    backup = create_backup_after_census(network) if case == "backup_precedes_nodes" else None
    network.add_nodes(5 if case == "small_network" else 9, "--positions", 16)
    credit_earnings(network)
    backup = backup or create_backup_after_census(network)
    pay_out_with_forced_set(network)
    restore_with_dropped_replicas(network, backup)
    if case == "later_publication":
        for price in (PRICE + 1, PRICE + 2):
            network.try_command("publish", "--param", f"price_floor={price}", "--timeout", "15s")
        network.start_nodes(range(FORCED_INDEXES[0], len(network.nodes)))

    outcome = network.try_command("payout", "--reference", "february", "--timeout", "30s")
    amount = outcome.output.get("total_amount", 0)
    assert_no_bug(amount > 0, f"the second payout has the total_amount {amount}")
    require_condition(
        outcome.get_error_code() in (None, "ledger_unavailable", "permission_denied"),
        f"the payout is empty or refused: {outcome.output}",
    )
