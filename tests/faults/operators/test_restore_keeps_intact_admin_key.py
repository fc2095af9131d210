"""A backup with a damaged `admin.pub` must not replace the ledger's intact one.

The ledger's host has no `admin.key`, as the guide allows. In `repaired`, the file was damaged while
the backup was made, and has been repaired since. In `release_0_4`, the backup is of that release,
which has no key checksum, and is damaged later. In the control, nothing is damaged.
"""

import os
import shutil
from pathlib import Path

import pytest

from harness import programs
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message


def change_last_digit(path):
    text = path.read_text().rstrip()
    if not IS_CONTROL:
        path.write_text(text[:-1] + ("1" if text[-1] == "0" else "0") + "\n")


@pytest.mark.parametrize("case", ["repaired", pytest.param("release_0_4", marks=pytest.mark.slow)])
def test_restore_keeps_intact_admin_key(stack, directory, case, monkeypatch):
    if case == "release_0_4":
        current_directory = programs.PROGRAM_DIRECTORY
        monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ["RELEASE_0_4_BIN"]))
    network = start_network(stack, directory, 0)
    path = network.ledger_directory / "admin.pub"
    intact_text = path.read_text()
    shutil.move(network.ledger_directory / "admin.key", directory)
    if case == "repaired":
        change_last_digit(path)
    backup = network.create_backup()
    path.write_text(intact_text)
    if case == "release_0_4":
        change_last_digit(backup / "admin.pub")
        monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", current_directory)
    else:
        shutil.copytree(backup, directory / "second-backup")
        log_message(network.try_command("backup", "--update", directory / "second-backup").output)

    network.stop_ledgers()
    for database_path in network.ledger_directory.glob("ledger.sqlite*"):
        database_path.unlink()
    outcome = network.try_command("restore", backup)
    log_message(outcome.exit_status, outcome.output, outcome.stderr)
    shutil.move(directory / "admin.key", network.ledger_directory)
    try:
        network.start_ledgers()
    except RuntimeError as error:
        log_message("the administrator's command fails:", error)
    assert_no_bug(
        path.read_text() != intact_text, f"admin.pub is {path.read_text()} for {intact_text}"
    )
