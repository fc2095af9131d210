"""Replicas that lack a payout form no quorum for a database that lacks it too.

In the control, the database is not rolled back.
"""

import shutil

import pytest

from harness.earnings import accrue_earnings, start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def start_network_with_earnings(stack, directory, replica_node_count):
    network = start_earning_network(stack, directory, 7, replica_node_count)
    _, volunteer = accrue_earnings(network)
    earnings = volunteer.get_balance()
    network.stop_ledgers()
    shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    return network, earnings


def pay_out_and_roll_back(network, earnings):
    assert network.run_command("payout", "--reference", "january")["total_amount"] == earnings
    network.stop_ledgers()
    network.stop_nodes()
    if not IS_CONTROL:
        shutil.rmtree(network.ledger_directory)
        (network.directory / "snapshot").rename(network.ledger_directory)


def check_second_payout(network, returning_count):
    """Starts the first `returning_count` nodes, and the others after the refusal."""
    for node in network.nodes[:returning_count]:
        node.start()
    network.ledgers[0].start()
    outcome = network.try_command("payout", "--reference", "february", "--timeout", "10s")
    assert_no_bug(outcome.exit_status != 75, f"payout without quorum: {describe_outcome(outcome)}")
    assert network.get_node_endpoint(returning_count) in outcome.output["error"]["message"]
    network.start_nodes(range(returning_count, len(network.nodes)))
    amount = network.run_command("payout", "--reference", "february")["total_amount"]
    assert_no_bug(amount != 0, f"{amount} of the earnings were paid out again")
    network.run_command("check")


@pytest.mark.parametrize("disk", ["absent", "empty", "old"])
def test_replicas_that_lack_a_payout_form_no_quorum(stack, directory, disk):
    """Replicas 0 and 1 of five miss the payout. `disk` is that of replica 2, which had it."""
    network, earnings = start_network_with_earnings(stack, directory, 5)
    data_directory = network.get_data_directory(2)
    network.stop_nodes([2])
    old_files = {path: path.read_bytes() for path in data_directory.glob("ledger_log.sqlite*")}
    assert old_files
    network.start_nodes([2])
    network.wait_for_replicas()
    network.stop_nodes(range(2))
    pay_out_and_roll_back(network, earnings)
    if disk != "absent":
        for path in data_directory.glob("ledger_log.sqlite*"):
            path.unlink()
    if disk == "old":
        for path, content in old_files.items():
            path.write_bytes(content)
    check_second_payout(network, 2 if disk == "absent" else 3)


def test_replaced_replicas_form_no_quorum(stack, directory):
    """Replicas 0 and 1 of three stop one by one and are replaced. Only they return."""
    network, earnings = start_network_with_earnings(stack, directory, 3)
    for index in range(2):
        network.stop_nodes([index])
        network.run_command("replica", "add", network.get_node_endpoint(index + 3))
        network.run_command("replica", "remove", network.get_node_endpoint(index))
        network.start_ledgers()
    pay_out_and_roll_back(network, earnings)
    check_second_payout(network, 2)
