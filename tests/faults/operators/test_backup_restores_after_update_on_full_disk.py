"""A backup that could be restored still can after `backup --update` has failed on its full disk."""

import os

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command, run_tool


@pytest.mark.known_bug
def test_backup_restores_after_update_on_full_disk(stack, directory):
    network = start_network(stack, directory, 0)
    (disk := directory / "disk").mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk)
    network.create_client("first", BALANCE)
    backup = disk / "backup"
    network.run_command("backup", backup)
    network.create_client("second", BALANCE)
    status = os.statvfs(disk)
    (disk / "other-files").write_bytes(bytes(status.f_bavail * status.f_frsize))
    if not IS_CONTROL:
        network.try_command("backup", "--update", backup)

    command = build_command("larkspur-ledger", "--dir", directory / "restored", "restore", backup)
    outcome = run_json_command(command)
    assert_no_bug(
        outcome.exit_status != 0,
        f"restore ends with {describe_outcome(outcome)}: {outcome.stderr} "
        f"The backup has {sorted(path.name for path in backup.glob('ledger.sqlite*'))}",
    )
