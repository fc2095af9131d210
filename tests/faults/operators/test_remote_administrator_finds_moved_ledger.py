"""The administrator's commands on another machine find a ledger that has moved.

In the control, that machine gets its copy of the directory after the move.
"""

import shutil

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until


def test_remote_administrator_finds_moved_ledger(stack, directory):
    network = start_network(stack, directory, 5)

    def copy_directory(name):
        ignored = shutil.ignore_patterns("ledger.*")
        return shutil.copytree(network.ledger_directory, directory / name, ignore=ignored)

    old_copy = copy_directory("before")
    network.endpoints = ["127.0.0.9:17300"]
    network.start_ledgers()
    network.run_command(
        "publish", "--connect", *network.endpoints, "--endpoint", *network.endpoints
    )
    wait_until(
        lambda: network.run_command("status")["outdated_node_count"] == 0,
        120,
        "all nodes have the published file",
    )
    network.ledger_directory = copy_directory("after") if IS_CONTROL else old_copy
    outcome = network.try_command("invitations", "--timeout", "10s")
    assert_no_bug(outcome.exit_status != 0, f"invitations: {describe_outcome(outcome)}")
