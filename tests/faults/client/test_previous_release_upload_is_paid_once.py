"""An upload that 0.2.0 or 0.3.0 began is resumed without a second payment."""

import os
import signal
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.footage import write_clips
from harness.programs import wait_until

pytestmark = pytest.mark.slow


def pause_between_payments(network, process, home):
    """Returns whether the home has every payment. 0.2.0 does not record an unanswered one."""
    process.send_signal(signal.SIGCONT)
    time.sleep(0.05)
    process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    query = "SELECT address FROM prepaid_chunks UNION SELECT address FROM saved_chunks"
    with closing(sqlite3.connect(home / "state.sqlite")) as database:
        return len(database.execute(query).fetchall()) == network.count_payments()


@pytest.mark.parametrize(
    ("variable", "is_killed_between_payments"),
    [("PREVIOUS_BIN", True), ("PREVIOUS_BIN", False), ("RELEASE_0_3_BIN", False)],
)
def test_frames_with_system_metadata_are_paid_once(
    stack, directory, variable, is_killed_between_payments
):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    observer = network.create_client("observer", BALANCE)
    client = Client(directory / "home")
    command = [Path(os.environ[variable]) / "larkspur", "--home", client.home]
    kit = network.copy_recovery_kit(observer)
    subprocess.run([*command, "init", "--recovery-key", kit], check=True)
    names = [f"frame{index:02}.jpg" for index in range(30)]
    card = write_clips(directory / "A001", *names, size=700_000)
    write_clips(card, *(f"._{name}" for name in names), size=4096)
    cost = observer.run_command("put", card, "--dry-run")["estimated_amount"]
    with subprocess.Popen([*command, "put", card, "--bwlimit", "1M"]) as process:
        wait_until(lambda: BALANCE - observer.get_balance() > cost / 2, 60, "half is paid")
        if is_killed_between_payments:
            wait_until(lambda: pause_between_payments(network, process, client.home), 60, "a pause")
        process.kill()
    result = client.run_command("put", card, "--verify")
    (entry,) = client.run_command("ls")["entries"]
    assert result["safe_to_erase"]
    debit = BALANCE - observer.get_balance()
    assert debit < cost * 1.25
    if is_killed_between_payments or variable != "PREVIOUS_BIN":
        assert entry["cost"] == debit
