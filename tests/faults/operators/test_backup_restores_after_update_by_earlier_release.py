"""A backup of a 0.4.0 ledger can be restored after both releases have run `backup` on it.

The current program writes the backup, or is refused an update of it. That of 0.4.0 (in
RELEASE_0_4_BIN) then updates it. In the control, the current program runs only `restore`.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_json_command


@pytest.mark.slow
@pytest.mark.parametrize("case", ["new_backup", "refused_update"])
def test_backup_restores_after_update_by_earlier_release(stack, directory, case):
    earlier_programs = programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])
    network = start_network(stack, directory, 0)
    network.create_client("first", BALANCE)
    backup = directory / "backup"
    if IS_CONTROL or case == "refused_update":
        network.create_backup()
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
        network.try_command("backup", *(["--update"] if backup.exists() else []), backup)
        programs.PROGRAM_DIRECTORY = earlier_programs
    network.create_client("second", BALANCE)
    network.run_command("backup", "--update", backup)

    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    command = build_command("larkspur-ledger", "--dir", directory / "restored", "restore", backup)
    restore = run_json_command(command)
    assert_no_bug(restore.exit_status != 0, f"restore prints {restore.output}")
