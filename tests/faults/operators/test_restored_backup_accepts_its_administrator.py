"""If `restore` accepts a backup, the restored ledger accepts the backup's admin.key.

One digit of a key file decays in the backup. In the control it stays intact.
"""

import shutil
import subprocess

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command


def test_backup_without_admin_key_is_verified(stack, directory):
    network = start_network(stack, directory, 0)
    backup = network.create_backup()
    (backup / "admin.key").unlink()
    command = build_command("larkspur-ledger", "check", "--offline", "--dir", backup)
    run_json_command(command).require_success()
    (backup / "admin.pub").write_text("0" * 64)
    assert_no_bug(run_json_command(command).exit_status == 0, "a damaged admin.pub passes")


@pytest.mark.parametrize("file_name", ["admin.pub", "admin.key"])
def test_restored_backup_accepts_its_administrator(stack, directory, file_name):
    network = start_network(stack, directory, 0)
    backup = network.create_backup()
    if not IS_CONTROL:
        text = (backup / file_name).read_text()
        digits = max(text.split(), key=len)
        damaged_digits = ("1" if digits[0] == "0" else "0") + digits[1:]
        (backup / file_name).write_text(text.replace(digits, damaged_digits))

    command = build_command("larkspur-ledger", "check", "--offline", "--dir", backup)
    check = run_json_command(command)
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    if network.try_command("restore", backup).exit_status != 0:
        assert not IS_CONTROL
        return
    command = build_command("larkspur-ledger", "--dir", network.ledger_directory, "serve")
    server = stack.enter_context(subprocess.Popen(command))
    stack.callback(server.kill)
    status = network.try_command("status", "--timeout", "15s")
    assert_no_bug(
        status.exit_status != 0,
        f"check --offline ends with {describe_outcome(check)}, and restore with 0; status prints "
        f"{status.output}",
    )
