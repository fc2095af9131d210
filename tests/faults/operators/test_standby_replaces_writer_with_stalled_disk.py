"""A standby takes over if the writer's disk stalls without an error.

`fsfreeze` blocks all writes to the writer's file system, while its process keeps running.
"""

import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness.daemon import Daemon
from harness.fault_network import BALANCE
from harness.fault_test import assert_no_bug, describe_outcome
from harness.faulty_disk import mount_small_disk
from harness.ledger import LedgerNetwork
from harness.programs import build_command, wait_until

MAX_TAKEOVER_S = 15


def test_standby_replaces_writer_with_stalled_disk(stack: ExitStack, directory: Path) -> None:
    network = LedgerNetwork(directory, stack, 2, {})
    mount_small_disk(disk := directory / "disk")
    network.start_ledgers()
    account = network.create_client("client", BALANCE).get_account()
    network.run_command("backup", directory / "backup")
    network.ledgers[0].stop()
    restore = build_command("larkspur-ledger", "restore", directory / "backup", "--dir")
    subprocess.run([*restore, disk / "ledger"], check=True)
    command = list(network.ledgers[0].command)
    command[command.index("--dir") + 1] = str(disk / "ledger")
    stack.callback(Daemon(command, directory / "writer.log").kill)
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk], capture_output=True)
    writer_option = ("--connect", network.endpoints[0])
    network.run_command("deposit", account, 1, "--reference", "before", *writer_option)

    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    start_time = time.monotonic()
    outcome = network.try_command("deposit", account, 10, "--reference", "during")
    elapsed_s = time.monotonic() - start_time
    assert_no_bug(
        outcome.exit_status != 0 or elapsed_s > MAX_TAKEOVER_S,
        f"deposit: {describe_outcome(outcome)} after {elapsed_s:.1f} s",
    )

    subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)
    wait_until(
        lambda: network.run_command("replica", "list", *writer_option)["state"] == "fenced",
        30,
        "the old writer follows",
    )
    rows = network.run_command("accounts")["accounts"]
    balances = [row["balance"] for row in rows if row["account"] == account]
    assert_no_bug(balances != [BALANCE + 11], f"balances: {balances}")
