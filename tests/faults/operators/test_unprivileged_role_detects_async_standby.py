"""With only an asynchronous standby the ledger signs nothing, whatever its role may read.

In the control, the role is a member of pg_read_all_stats.
"""

import time

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, BrokenPromiseError, describe_outcome, log_message
from harness.footage import write_random_file
from harness.postgresql import query_database
from harness.programs import wait_until


def test_unprivileged_role_detects_async_standby(stack, directory):
    primary, standby = (
        DatabaseServer(stack, directory / "database", port) for port in (5433, 5434)
    )
    primary.create_cluster()
    primary.start_server()
    url = primary.get_url()
    query_database(url, "CREATE ROLE larkspur LOGIN" + (" IN ROLE pg_read_all_stats" * IS_CONTROL))
    query_database(url, "CREATE DATABASE larkspur OWNER larkspur")
    try:
        network = start_network(stack, directory, 7, ("--database", primary.get_url("larkspur")))
    except RuntimeError:
        if not IS_CONTROL and "pg_read_all_stats" in (directory / "ledger0.log").read_text():
            log_message("the ledger refuses a role without pg_read_all_stats")
            return
        raise
    client = network.create_client("client", BALANCE)
    standby.copy_cluster(primary, "--write-recovery-conf")
    standby.start_server()
    statement = (
        "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'async' AND replay_lsn IS NOT NULL"
    )
    wait_until(lambda: query_database(url, statement), 60, "the asynchronous standby streams")
    outcome = client.try_command(
        "put", write_random_file(directory / "first"), "--retry-for", "15s"
    )
    summary = f"put with only an asynchronous standby: {describe_outcome(outcome)}"
    if outcome.exit_status != 0:
        log_message(summary)
        return

    standby.stop_server()
    client.run_command("put", write_random_file(directory / "second"))
    expected_balance = client.get_balance()
    primary.stop_server()
    standby.port = primary.port
    standby.start_server()
    standby.run_tool("pg_ctl", "-D", standby.name, "promote")
    time.sleep(2)
    raise BrokenPromiseError(
        f"{summary}; a failover then lost {client.get_balance() - expected_balance} paid units"
    )
