"""Deposits and transfers work while six of seven nodes, and all five log replicas, run.

The ledger's restart discards its last poll, as ten minutes would. In the control all nodes run.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_one_absent_node_blocks_no_deposit(stack, directory):
    network = start_network(stack, directory, node_count=7, replica_node_count=5)
    payer = network.create_client("payer", BALANCE)
    account = network.create_client("payee").get_account()
    if not IS_CONTROL:
        network.nodes[6].stop()
    network.start_ledgers()

    deposit = network.try_command(
        "deposit", account, 5, "--reference", "bank-1", "--timeout", "20s"
    )
    arguments = (account, 5, "--reference", "invoice-1", "--retry-for", "10s")
    transfer = payer.try_command("wallet", "transfer", *arguments)
    assert_no_bug(
        deposit.exit_status != 0 or transfer.exit_status != 0,
        f"transfer: {describe_outcome(transfer)}; deposit: {deposit.output}",
    )
