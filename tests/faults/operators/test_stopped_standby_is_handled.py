"""The operator's commands while the only standby of a PostgreSQL server is stopped."""

import signal
import subprocess

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.postgresql import query_database
from harness.programs import build_command, wait_until


def create_servers(stack, directory):
    """Returns a running primary, and its stopped standby."""
    primary, standby = (DatabaseServer(stack, directory / "database", n) for n in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    standby.copy_cluster(primary, "--write-recovery-conf", "--create-slot", "--slot=standby")
    return primary, standby


def set_standby_names(primary, names):
    query_database(primary.get_url(), f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    query_database(primary.get_url(), "SELECT pg_reload_conf()")


def test_repeated_restore_finishes_move_to_postgresql(stack, directory):
    """A restore is interrupted while it waits for the standby. In the control, that one runs."""
    network = start_network(stack, directory, 0)
    network.create_client("client", BALANCE)
    network.stop_ledgers()
    backup = network.create_backup()
    primary, standby = create_servers(stack, directory)
    set_standby_names(primary, "*")
    restore = ("restore", backup, "--database", primary.get_url())
    if not IS_CONTROL:
        process = subprocess.Popen(
            build_command("larkspur-ledger", "--dir", network.ledger_directory, *restore)
        )
        stack.callback(process.kill)
        query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        wait_until(lambda: query_database(primary.get_url(), query), 60, "the commit waits")
        process.send_signal(signal.SIGINT)
        process.wait()
    standby.start_server()

    outcome = network.try_command(*restore)
    url = (network.ledger_directory / "database.url").read_text().strip()
    assert_no_bug(
        url != primary.get_url(), f"restore prints {outcome.output}, and `serve` opens {url}"
    )


def test_ledger_names_stopped_synchronous_standby(stack, directory):
    """In the control, the stopped standby is asynchronous."""
    primary, standby = create_servers(stack, directory)
    set_standby_names(primary, "*")
    standby.start_server()
    network = start_network(stack, directory, 0, ("--database", primary.get_url()))
    account = network.create_client("client", BALANCE).get_account()
    if IS_CONTROL:
        set_standby_names(primary, "")
    standby.stop_server()

    outcome = network.try_command("deposit", account, 5, "--reference", "cash", "--timeout", "25s")
    require_condition(outcome.exit_status != 0, "the deposit is not confirmed")
    log_text = (directory / "ledger0.log").read_text()
    log_state = network.run_command("status")["log_state"]
    assert_no_bug(
        "standby" not in log_text,
        f"log_state is {log_state}, and the log ends with {log_text.splitlines()[-1]!r}",
    )
