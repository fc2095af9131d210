"""An older backup must find the log on the bootstrap nodes after all first replicas are replaced.

The removed replicas keep running as nodes, and their operators have deleted the unused log.
"""

import shutil

import pytest

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.log_faults import wait_for_log_state
from harness.programs import wait_until

DEPOSIT_AMOUNT = 777


class BootstrapReplicaNetwork(FaultNetwork):
    """Passes `--replica` only if a test does. Nodes 0 to 2 are the first bootstrap nodes."""

    def _prepare_replica_arguments(self):
        return ()


@pytest.mark.parametrize("case", ["replica_option", "new_bootstrap_nodes"])
def test_backup_finds_log_on_bootstrap_nodes(stack, directory, case):
    network = BootstrapReplicaNetwork(directory, stack)
    old_indexes, new_indexes = range(3), range(3, 6)
    serve_arguments = []
    if case == "replica_option":
        old_indexes, new_indexes = new_indexes, old_indexes
        serve_arguments = ["--replica", *map(network.get_node_endpoint, old_indexes)]
    network.start_ledgers(*serve_arguments)
    network.add_nodes(7, "--positions", 16)
    network.wait_for_replicas()
    payer = network.create_client("payer", BALANCE)
    backup = network.create_backup()

    for old_index, new_index in zip(old_indexes, new_indexes, strict=True):
        network.run_command("replica", "add", network.get_node_endpoint(new_index))
        network.run_command("replica", "remove", network.get_node_endpoint(old_index))
    network.run_command("publish", "--bootstrap", *map(network.get_node_endpoint, new_indexes))
    wait_until(
        lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "nodes have the file"
    )
    for index in old_indexes:
        network.nodes[index].stop()
        for path in network.get_data_directory(index).glob("ledger_log.sqlite*"):
            if not IS_CONTROL:
                path.unlink()
        network.start_nodes([index])
    network.run_command("deposit", payer.get_account(), DEPOSIT_AMOUNT, "--reference", "bank-2")

    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    restore_in_place(network, backup, *serve_arguments)
    wait_for_log_state(network, "writing", 30)
    balance = payer.try_command("wallet", "balance", "--retry-for", "60s").output.get("balance")
    replicas = [row["address"] for row in network.run_command("replica", "list")["replicas"]]
    assert_no_bug(
        balance != BALANCE + DEPOSIT_AMOUNT,
        f"the balance is {balance}, expected {BALANCE + DEPOSIT_AMOUNT}; the ledger writes to "
        f"{replicas}, and the log is on {list(map(network.get_node_endpoint, new_indexes))}",
    )
