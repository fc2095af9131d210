"""The ledger replays the confirmed payments that its database has lost.

In the control, the ledger process keeps running while the lagging copy replaces the database.
"""

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_lost_commits_are_replayed_after_restart(stack, directory):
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
    forgotten_amount = client.get_balance() - expected_balance
    assert_no_bug(forgotten_amount != 0, f"{forgotten_amount} units of payments are forgotten")
    network.run_command("check")
