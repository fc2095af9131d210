"""A ledger host that freezes during a large payout must not block the other ledger process.

The benchmark registers 30,000 volunteers and gives them earnings. The first process is paused while
the server sends it the changed rows. In the control it is paused earlier in that transaction.
"""

import contextlib
import signal
import subprocess
import time

import psycopg2
import pytest

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork
from harness.postgresql import query_database
from harness.programs import build_command, wait_until

FAILOVER_TIMEOUT_S = 100
WRITER_QUERY = """
    SELECT state, wait_event, left(query, 40) FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE locktype = 'advisory' AND granted AND xact_start < now() - interval '0.5 s'"""


@pytest.mark.slow
def test_process_paused_in_large_write_blocks_no_other(stack, directory):
    server = DatabaseServer(stack, directory / "postgresql", 5544)
    server.create_cluster()
    server.start_server()
    url = server.get_url()
    network = LedgerNetwork(directory, stack, 2, {})
    network.start_ledgers("--database", url)
    network.add_nodes(5, "--positions", 16)
    payer = network.create_client("payer", BALANCE)
    options = ("--dir", network.ledger_directory)
    for step in ("register", "epoch"):
        subprocess.run(build_command("ledger_benchmark", *options, step), check=True)

    observer = stack.enter_context(contextlib.closing(psycopg2.connect(url)))
    observer.autocommit = True
    cursor = observer.cursor()

    def has_reached_statement():
        cursor.execute(WRITER_QUERY)
        prefix = "INSERT INTO" if IS_CONTROL else "DELETE FROM captured_rows"
        return any(row[0] == "active" and row[2].startswith(prefix) for row in cursor)

    arguments = ("--reference", "first", "--ignore-absent-nodes", "--connect", network.endpoints[0])
    command = build_command("larkspur-ledger", *options, "payout", *arguments)
    stack.callback(subprocess.Popen(command, stdout=subprocess.DEVNULL).kill)
    wait_until(has_reached_statement, 120, "the payout runs the statement", interval_s=0.002)
    network.ledgers[0].send_signal(signal.SIGSTOP)

    start_time = time.monotonic()
    clip = write_random_file(directory / "clip")
    outcome = payer.try_command("put", clip, "--retry-for", f"{FAILOVER_TIMEOUT_S}s")
    log_message("holder of the write lock:", query_database(url, WRITER_QUERY))
    assert_no_bug(
        outcome.exit_status != 0,
        f"put ends after {time.monotonic() - start_time:.0f} s with {describe_outcome(outcome)}: "
        f"{outcome.output.get('error')}",
    )
