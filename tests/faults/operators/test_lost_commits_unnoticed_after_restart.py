"""The ledger freezes payouts when the database has lost confirmed payments.

In the control, the ledger process keeps running while the lagging copy replaces the database.
"""

import time

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_lost_commits_unnoticed_after_restart(stack, directory):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    arguments = ("--database", primary.get_url())
    network = start_network(stack, directory, 7, arguments)
    client = network.create_client("client", BALANCE)
    copy.copy_cluster(primary)
    for index in range(5):
        client.run_command("put", write_random_file(directory / f"clip{index}"))
    expected_balance = client.get_balance()
    if not IS_CONTROL:
        network.ledgers[0].kill()
    primary.stop_server()
    copy.port = primary.port
    copy.start_server()
    if not IS_CONTROL:
        network.start_ledgers(*arguments)
    network.run_command("label", client.get_account(), "Ada")
    time.sleep(20)
    is_pending = network.run_command("status")["is_restore_pending"]
    outcome = network.try_command("reconcile", "--no-payouts")
    forgotten_amount = client.get_balance() - expected_balance
    assert_no_bug(
        not is_pending,
        f"is_restore_pending={is_pending}; reconcile: {describe_outcome(outcome)}; "
        f"{forgotten_amount} units of confirmed payments stay forgotten",
    )
