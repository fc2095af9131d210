"""A standby keeps a confirmed deposit of which its database has the only copy.

The writer and all log replicas lose their disks, and an older backup is restored beside it.
"""

import signal
import sqlite3
import time
from contextlib import ExitStack, closing
from pathlib import Path

from harness.administration import erase_log
from harness.daemon import Daemon
from harness.fault_test import assert_no_bug
from harness.ledger import LedgerNetwork
from harness.programs import build_command, run_program, wait_until

AMOUNT = 4200


def test_standby_keeps_changes_that_a_restore_lost(stack: ExitStack, directory: Path) -> None:
    network = LedgerNetwork(directory, stack, 2, {})
    network.start_ledgers()
    network.ledgers.pop().stop()
    network.run_command("backup", directory / "backup")
    option = ("--dir", directory / "standby")
    run_program("larkspur-ledger", "restore", directory / "backup", *option)
    serve = build_command("larkspur-ledger", "serve", "--standby", *option)
    standby = Daemon([*serve, "--listen", network.endpoints[1]], directory / "standby.log")
    stack.callback(standby.kill)
    network.create_client("client", AMOUNT)

    def get_standby_status(name: str) -> object:
        return network.run_command("status", "--connect", network.endpoints[1])[name]

    wait_until(lambda: get_standby_status("deposits") == AMOUNT, 30, "the standby has the deposit")
    standby.send_signal(signal.SIGSTOP)
    erase_log(network)
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", directory / "backup")
    network.ledgers[0].start()
    wait_until(lambda: network.run_command("status")["is_restore_pending"], 60, "a restore")
    standby.send_signal(signal.SIGCONT)
    time.sleep(10)

    state = (get_standby_status("log_state"), get_standby_status("deposits"))
    assert_no_bug(state != ("no_quorum", AMOUNT), f"the standby's log_state and deposits: {state}")
    run_program("larkspur-ledger", "backup", directory / "kept", *option)
    with closing(sqlite3.connect(directory / "kept/ledger.sqlite")) as database:
        balances = [row[0] for row in database.execute("SELECT balance FROM accounts")]
    assert_no_bug(AMOUNT not in balances, f"the balances in the standby's backup: {balances}")
