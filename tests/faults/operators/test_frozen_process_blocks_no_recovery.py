"""A ledger host that freezes during a recovery must not block the other processes on PostgreSQL.

A table lock stands in for the duration of that transaction on a large database.
"""

import contextlib
import signal

import psycopg2
import pytest

from harness.administration import erase_log
from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import LedgerNetwork
from harness.postgresql import query_database
from harness.programs import wait_until

FAILOVER_TIMEOUT_S = 100
WAITER_QUERY = "SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'relation'"


@pytest.mark.slow
def test_frozen_process_blocks_no_recovery(stack, directory):
    server = DatabaseServer(stack, directory / "postgresql", 5544)
    server.create_cluster()
    server.start_server()
    url = server.get_url()
    network = LedgerNetwork(directory, stack, 2, {})
    network.start_ledgers("--database", url)
    network.add_nodes(5, "--positions", 16)
    payer = network.create_client("payer", BALANCE)
    frozen_process, other_process = network.ledgers

    erase_log(network)
    with contextlib.closing(psycopg2.connect(url)) as connection:
        connection.cursor().execute("LOCK TABLE recovered_entries IN EXCLUSIVE MODE")
        frozen_process.start()
        wait_until(lambda: query_database(url, WAITER_QUERY), 60, "the recovery has begun")
        frozen_process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    other_process.start()

    outcome = payer.try_command("wallet", "balance", "--retry-for", f"{FAILOVER_TIMEOUT_S}s")
    assert_no_bug(
        outcome.exit_status != 0,
        f"`wallet balance` for up to {FAILOVER_TIMEOUT_S} s: {describe_outcome(outcome)}: "
        f"{outcome.output}",
    )
