"""M7: the cost of a project in `ls` is what was paid for it.

Two homes of one account add the same clip at the same time. In the control, they run in sequence.
"""

import contextlib
import sqlite3

import pytest

from harness.fault_network import BALANCE, FaultNetwork, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_second_home_counts_project_cost_once(stack, directory):
    network = start_network(stack, directory, 5)
    first = network.create_client("first", BALANCE)
    second, _ = network.recover_client("second", network.copy_recovery_kit(first))
    clip = write_random_file(directory / "clip.mov", 20 * MIB)
    processes = []
    for client in (first, second):
        arguments = ("put", clip, "--into", "Film", "--bwlimit", "5M")
        processes.append(network.start_command(client, *arguments))
        if IS_CONTROL:
            processes[-1].wait(120)
    for process in processes:
        network.wait_for_outcome(process).require_success()
    debit = BALANCE - first.get_balance()
    cost = sum(entry["cost"] for entry in first.run_command("ls")["entries"])
    assert_no_bug(cost != debit, f"the debit is {debit}, and ls has the cost {cost}")


@pytest.mark.parametrize("is_request_lost", [False, True])
def test_unanswered_payment_counts_once_across_homes(stack, directory, is_request_lost):
    """The first home has an unanswered request, and the second the charge or the receipts."""
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5)
    network.wait_for_nodes()
    first = network.create_client("first", BALANCE)
    second, _ = network.recover_client("second", network.copy_recovery_kit(first))
    arguments = ("put", write_random_file(directory / "clip.mov", 3 * MIB), "--into", "Film")
    network.proxy.hold_replies = lambda: network.count_payments() > 0
    process = (second if is_request_lost else first).start_command(*arguments)
    wait_until(network.count_payments, 60, "a payment is made")
    process.kill()
    process.communicate()
    network.proxy.hold_replies = lambda: False
    if is_request_lost:
        # These are the rows that a kill between their commit and the request leaves.
        with contextlib.closing(sqlite3.connect(first.home / "state.sqlite")) as state, state:
            state.execute("ATTACH ? AS other", [str(second.home / "state.sqlite")])
            state.execute(
                "INSERT INTO unanswered_payments"
                " SELECT address, randomblob(32) FROM other.unanswered_payments"
            )
    for client in (first, second) if is_request_lost else (second, first):
        client.run_command(*arguments)
    assert first.run_command("ls")["entries"][0]["cost"] == BALANCE - first.get_balance()
