"""Regression: `backup` writes into the ledger's directory as root. The service's user can then
neither restore that backup nor write another one. In the control the first backup is the user's
too.
"""

import shutil
import subprocess

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import build_command

USER_ID = 65534


def test_backup_as_root_blocks_no_later_backup(directory):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.stop_ledgers()
    directory.chmod(0o755)
    program = shutil.copy(build_command("larkspur-ledger")[0], directory)
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", network.ledger_directory], check=True)

    def run_backup(name: str, user_id: int) -> int:
        destination = network.ledger_directory / "backups" / name
        command = [program, "--dir", network.ledger_directory, "backup", destination]
        return subprocess.run(command, user=user_id, group=user_id, cwd=directory).returncode

    first_status = run_backup("2027-01-01", USER_ID if IS_CONTROL else 0)
    second_status = run_backup("2027-01-02", USER_ID)
    assert_no_bug(
        second_status != 0,
        f"the first backup exits with {first_status}, the next one with {second_status}",
    )
