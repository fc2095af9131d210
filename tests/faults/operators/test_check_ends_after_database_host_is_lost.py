"""`check` and `backup` must end if the primary's host is lost during one of their statements.

A table lock stands in for the duration of that statement on a large database. A firewall then drops
all packets of the primary, as after a power loss. In the control only its processes end, so its
kernel closes their connections.
"""

import contextlib
import subprocess
import time

import psycopg2

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.postgresql import query_database
from harness.programs import build_command, wait_until

FAILOVER_TIMEOUT_S = 120
WAITER_QUERY = "SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'relation'"


def drop_packets(port):
    rules = f"""table ip lost_host {{ chain input {{
        type filter hook input priority 0
        tcp sport {port} drop
        tcp dport {port} drop
    }}; }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def test_check_ends_after_database_host_is_lost(stack, directory):
    primary, standby = (
        DatabaseServer(stack, directory / "database", port) for port in (5433, 5434)
    )
    primary.create_cluster()
    primary.start_server()
    standby.copy_cluster(primary, "--write-recovery-conf")
    standby.start_server()
    query_database(primary.get_url(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
    query_database(primary.get_url(), "SELECT pg_reload_conf()")
    url = "postgresql://postgres@127.0.0.1:5433,127.0.0.1:5434/postgres"
    network = start_network(stack, directory, 5, ("--database", url))
    client = network.create_client("client", BALANCE)

    def start_command(*arguments):
        command = build_command("larkspur-ledger", "--dir", network.ledger_directory, *arguments)
        process = subprocess.Popen(command)
        stack.callback(process.kill)
        return process

    connection = stack.enter_context(contextlib.closing(psycopg2.connect(primary.get_url())))
    connection.cursor().execute("LOCK TABLE payouts")
    processes = {
        "interrupted check": start_command("check"),
        "interrupted backup": start_command("backup", directory / "backup"),
    }
    wait_until(
        lambda: len(query_database(primary.get_url(), WAITER_QUERY)) == len(processes),
        60,
        "both commands wait for a statement",
    )
    time.sleep(1)
    if not IS_CONTROL:
        drop_packets(primary.port)
    primary.stop_server()
    standby.run_tool("pg_ctl", "-D", standby.name, "promote")
    client.run_command("put", write_random_file(directory / "clip"))

    processes["later check"] = start_command("check", "--max-duration", "10s", "--timeout", "10s")

    def list_running_commands():
        return [name for name, process in processes.items() if process.poll() is None]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_running_commands(), FAILOVER_TIMEOUT_S, "all commands end")
    assert_no_bug(
        list_running_commands(),
        f"commands that still run {FAILOVER_TIMEOUT_S} s after uploads have resumed on the new "
        f"primary: {list_running_commands()}",
    )
