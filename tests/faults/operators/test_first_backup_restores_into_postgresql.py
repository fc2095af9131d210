"""O2: a backup that precedes the log replicas restores into PostgreSQL.

Such a backup has `captured_rows` of SQLite, to which `restore` adds those of PostgreSQL.
In the control, the backup follows the start of the replicas.
"""

import pytest

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.postgresql import query_database, run_postgresql


@pytest.mark.parametrize("source", ["sqlite", "postgresql"])
def test_first_backup_restores_into_postgresql(stack, directory, source):
    url = stack.enter_context(run_postgresql())
    query_database(url, "CREATE DATABASE restored")
    network = FaultNetwork(directory, stack)
    network.replica_node_count = 3
    network.start_ledgers(*(("--database", url) if source == "postgresql" else ()))
    if not IS_CONTROL:
        network.create_backup()
    network.add_nodes(5)
    network.wait_for_replicas()
    if IS_CONTROL:
        network.create_backup()
    client = network.create_client("client", BALANCE)

    network.stop_ledgers()
    restored_url = url.replace("/postgres?", "/restored?")
    network.run_command("restore", directory / "backup", "--database", restored_url)
    try:
        network.start_ledgers()
    except RuntimeError as error:
        assert_no_bug("ON CONFLICT" in str(error), f"the ledger serves nothing: {error}")
        raise
    balance = client.get_balance()
    assert_no_bug(balance != BALANCE, f"the balance is {balance}, expected {BALANCE}")
