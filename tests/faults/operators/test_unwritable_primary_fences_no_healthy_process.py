"""A ledger process that reaches only a replaced primary must not fence the one on the new primary.

The first process and the primary are cut off from the standby, which is then promoted. Both
processes still reach the log replicas. In the control the replaced primary is stopped.
"""

import subprocess
import time

from harness.daemon import Daemon
from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork
from harness.postgresql import query_database
from harness.programs import wait_until

FAILOVER_TIMEOUT_S = 100
ISOLATED_GROUP_ID = 61000
SYNCHRONOUS_QUERY = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"


def partition_hosts(primary_port, standby_port):
    rules = f"""table ip partition {{ chain output {{
        type filter hook output priority 0
        meta skgid {ISOLATED_GROUP_ID} tcp dport {standby_port} drop
        meta skgid != {ISOLATED_GROUP_ID} tcp dport {primary_port} drop
    }}; }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def test_unwritable_primary_fences_no_healthy_process(stack, directory):
    primary, standby = (
        DatabaseServer(stack, directory / "database", port) for port in (5433, 5434)
    )
    primary.create_cluster()
    primary.start_server()
    standby.copy_cluster(primary, "--write-recovery-conf")
    standby.start_server()
    query_database(primary.get_url(), "ALTER SYSTEM SET synchronous_standby_names = '*'")
    query_database(primary.get_url(), "SELECT pg_reload_conf()")
    wait_until(lambda: query_database(primary.get_url(), SYNCHRONOUS_QUERY), 60, "it streams")
    url = "postgresql://postgres@127.0.0.1:5433,127.0.0.1:5434/postgres"
    network = LedgerNetwork(directory, stack, 2, {})
    network.start_ledgers("--database", url)
    network.ledgers[0].stop()
    isolated_process = Daemon(
        network.ledgers[0].command, directory / "isolated.log", group=ISOLATED_GROUP_ID
    )
    stack.callback(isolated_process.kill)
    network.add_nodes(5, "--positions", 16)
    payer = network.create_client("payer", BALANCE)
    payer.run_command("put", write_random_file(directory / "first"))

    partition_hosts(primary.port, standby.port)
    if IS_CONTROL:
        primary.stop_server()
    standby.run_tool("pg_ctl", "-D", standby.name, "promote")
    time.sleep(30)
    network.try_command("invite", "--connect", network.endpoints[1])
    time.sleep(5)

    clip = write_random_file(directory / "second")
    outcome = payer.try_command("put", clip, "--retry-for", f"{FAILOVER_TIMEOUT_S}s")
    for name in ("isolated.log", "ledger1.log"):
        log_message(name, (directory / name).read_text()[-2000:])
    status = network.run_command("status", "--connect", network.endpoints[1])
    assert_no_bug(
        outcome.exit_status != 0,
        f"put for up to {FAILOVER_TIMEOUT_S} s: {describe_outcome(outcome)}; log_state of the "
        f"process on the new primary: {status['log_state']}",
    )
