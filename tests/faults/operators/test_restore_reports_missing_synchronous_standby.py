"""`restore --database` ends, or says what it waits for, if no synchronous standby confirms it.

The only standby is asynchronous. In the control, it is synchronous.
"""

import contextlib
import shutil
import subprocess

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.postgresql import query_database
from harness.programs import build_command

TIMEOUT_S = 45


def test_restore_reports_missing_synchronous_standby(stack, directory):
    network = start_network(stack, directory, 0)
    network.create_client("client", BALANCE)
    backup = network.create_backup()
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    primary, standby = (DatabaseServer(stack, directory / "database", n) for n in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    standby.copy_cluster(primary, "--write-recovery-conf", "--create-slot", "--slot=standby")
    standby.start_server()
    url = primary.get_url()
    if IS_CONTROL:
        query_database(url, "ALTER SYSTEM SET synchronous_standby_names = '*'")
        query_database(url, "SELECT pg_reload_conf()")

    command = build_command("larkspur-ledger", "--dir", network.ledger_directory, "restore", backup)
    log_path = directory / "restore.log"
    log = stack.enter_context(log_path.open("w"))
    process = subprocess.Popen([*command, "--database", url], stdout=log, stderr=log)
    stack.callback(process.kill)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(TIMEOUT_S)
    output = log_path.read_text()
    assert_no_bug(
        process.returncode is None and "standby" not in output,
        f"after {TIMEOUT_S} s, the status is {process.returncode} and the output {output!r}",
    )
