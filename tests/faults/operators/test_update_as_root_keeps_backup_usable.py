"""After `backup --update` as root, the backup's owner can still update and restore it.

The backup is on another disk, outside the ledger's directory. In the control its owner updates it.
"""

import shutil
import subprocess

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import build_command

USER_ID = 65534


def test_update_as_root_keeps_backup_usable(stack, directory):
    network = start_network(stack, directory, 3)
    network.stop_ledgers()
    disk = directory / "disk"
    disk.mkdir()
    program = shutil.copy(build_command("larkspur-ledger")[0], directory)
    owner = f"{USER_ID}:{USER_ID}"
    subprocess.run(["chown", "-R", owner, network.ledger_directory, disk], check=True)

    def run_as_user(user_id, *arguments):
        command = [program, "--dir", network.ledger_directory, *arguments, disk / "backup"]
        return subprocess.run(
            command, user=user_id, group=user_id, cwd=directory, capture_output=True, text=True
        )

    require_condition(run_as_user(USER_ID, "backup").returncode == 0, "the backup succeeds")
    first_update = run_as_user(USER_ID if IS_CONTROL else 0, "backup", "--update")
    second_update = run_as_user(USER_ID, "backup", "--update")
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    restore = run_as_user(USER_ID, "restore")
    assert_no_bug(
        second_update.returncode != 0 or restore.returncode != 0,
        f"the first update exits with {first_update.returncode}; the owner's next one with "
        f"{second_update.returncode}, and restore with {restore.returncode}: {restore.stderr}",
    )
