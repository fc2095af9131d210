"""Regression: a `backup` that SIGHUP stops, as when its terminal closes, leaves a partial copy of
the accounts that no later backup removes. In the control the signal is SIGTERM.
"""

import signal
import subprocess
import time

from harness.bank_exports import save_profile
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import build_command

DEPOSIT_COUNT = 30_000


def test_backup_hangup_leaves_no_partial_copy(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        account = network.create_client("client").get_account()
        rows = "".join(f"t{index},{account},1\n" for index in range(DEPOSIT_COUNT))
        (directory / "export.csv").write_text("id,account,amount\n" + rows)
        save_profile(network, directory / "export.csv", "--amounts-in", "units")
        network.run_command("deposit", "--csv", directory / "export.csv")
        backups = directory / "backups"
        arguments = ("--dir", network.ledger_directory, "backup", backups / "first")
        with subprocess.Popen(build_command("larkspur-ledger", *arguments)) as process:
            while not any(backups.glob("*/ledger.sqlite*")) and process.poll() is None:
                time.sleep(0.002)
            process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
        if process.returncode == 0:
            raise RuntimeError("the backup has ended before the signal")
        network.run_command("backup", backups / "first")
        names = [path.name for path in backups.iterdir() if path.name != "first"]
        assert_no_bug(names, f"left behind: {names}")
