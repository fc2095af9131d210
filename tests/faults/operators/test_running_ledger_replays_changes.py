"""M15: a running ledger whose database goes back must replay the change log before it serves.

The lagging copy lacks a deposit, or a second freeze. In the control, the ledger is restarted.
"""

import pytest

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("change", ["deposit", "freeze"])
def test_running_ledger_replays_changes(stack, directory, change):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    arguments = ("--database", primary.get_url())
    network = start_network(stack, directory, 5, arguments)
    client = network.create_client("client", 0 if change == "deposit" else BALANCE)
    account = client.get_account()
    network.run_command("freeze", account)
    network.run_command("unfreeze", account)
    copy.copy_cluster(primary)
    options = (BALANCE, "--reference", "bank-1") if change == "deposit" else ()
    network.run_command(change, account, *options)

    primary.stop_server()
    copy.port = primary.port
    copy.start_server()
    if IS_CONTROL:
        network.start_ledgers(*arguments)
    outcome = client.try_command("put", write_random_file(directory / "clip", 10 * MIB))
    balance = client.get_balance()
    assert_no_bug(
        outcome.exit_status != 0 if change == "deposit" else balance != BALANCE,
        f"put after the lost {change}: {describe_outcome(outcome)}; balance {balance} of {BALANCE}",
    )
