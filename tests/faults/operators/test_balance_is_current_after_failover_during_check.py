"""A confirmed read must see each confirmed deposit, also while a replaced primary still runs.

A `check` spans the failover. A table lock stands in for the duration of its page on a large
database. In the control, that `check` is left out. Each round has one failover.
"""

import contextlib
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest
from nacl.signing import SigningKey

from harness.database_server import DatabaseServer
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.postgresql import query_database
from harness.programs import build_command, wait_until
from harness.rpc import RpcConnection, create_context_from_seed, decode_fields, format_account

ROUND_COUNT = 8
READER_COUNT = 24
FIRST_PORT = 5433
DEPOSIT_AMOUNT = 1000
OPEN_ACCOUNT_METHOD = 64
WAITER_QUERY = "SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'relation'"
SYNCHRONOUS_QUERY = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"


def fetch_balance(connection):
    """Sends the request of `wallet balance`, and returns None for an error."""
    status, body, _ = connection.call_method(OPEN_ACCOUNT_METHOD)
    return decode_fields(body).get(1, [0])[0] if status == 0 else None


def read_balances(connection, stop_event):
    balances = []
    while not stop_event.is_set():
        balances.append(fetch_balance(connection))
    return [balance for balance in balances if balance is not None]


def start_synchronous_standby(primary, standby):
    standby.copy_cluster(primary, "--write-recovery-conf")
    standby.start_server()
    query_database(primary.get_url(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
    query_database(primary.get_url(), "SELECT pg_reload_conf()")
    wait_until(lambda: query_database(primary.get_url(), SYNCHRONOUS_QUERY), 60, "it streams")


@pytest.mark.slow
def test_balance_is_current_after_failover_during_check(stack, directory):
    ports = range(FIRST_PORT, FIRST_PORT + ROUND_COUNT + 1)
    servers = [DatabaseServer(stack, directory / "database", port) for port in ports]
    servers[0].create_cluster()
    servers[0].start_server()
    url = "postgresql://postgres@" + ",".join(f"127.0.0.1:{port}" for port in ports) + "/postgres"
    network = start_network(stack, directory, 5, ("--database", url))
    key = SigningKey.generate()
    account = format_account(bytes(key.verify_key))
    context = create_context_from_seed(directory / "key.pem", bytes(key))
    fetch_balance(RpcConnection(context, network.network_file, network.endpoints[0]))
    check_command = build_command("larkspur-ledger", "--dir", network.ledger_directory, "check")

    for index, (primary, standby) in enumerate(itertools.pairwise(servers)):
        start_synchronous_standby(primary, standby)
        lock_connection = psycopg2.connect(primary.get_url())
        lock_connection.cursor().execute("LOCK TABLE payouts IN ACCESS EXCLUSIVE MODE")
        if not IS_CONTROL:
            stack.callback(subprocess.Popen(check_command).kill)
            wait_until(lambda: query_database(primary.get_url(), WAITER_QUERY), 60, "check waits")  # noqa: B023
        standby.run_tool("pg_ctl", "-D", standby.name, "promote")
        deposit = network.run_command("deposit", account, DEPOSIT_AMOUNT, "--reference", index)

        stop_event = threading.Event()
        with contextlib.closing(lock_connection), ThreadPoolExecutor(READER_COUNT) as executor:
            connections = [
                RpcConnection(context, network.network_file, network.endpoints[0])
                for _ in range(READER_COUNT)
            ]
            readers = [executor.submit(read_balances, item, stop_event) for item in connections]
            time.sleep(0.5)
            lock_connection.rollback()
            time.sleep(2)
            stop_event.set()
        balances = [balance for reader in readers for balance in reader.result()]
        stale_balances = [balance for balance in balances if balance != deposit["balance"]]
        assert_no_bug(
            stale_balances,
            f"after a confirmed deposit with balance {deposit['balance']}, {len(stale_balances)} "
            f"of {len(balances)} successful reads gave another one: {set(stale_balances)}",
        )
        primary.stop_server()
        log_message(network.run_command("label", account, f"round {index}"))
