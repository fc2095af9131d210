"""A backup that passes `check --offline` can be restored.

One digit of the backup's ledger.key decays. In the control it stays intact.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command


def test_checked_backup_can_be_restored(stack, directory):
    network = start_network(stack, directory, 3)
    network.create_client("payer", BALANCE)
    backup = network.create_backup()
    if not IS_CONTROL:
        key_file = backup / "ledger.key"
        text = key_file.read_text()
        seed = text.split()[2]
        key_file.write_text(text.replace(seed, ("1" if seed[0] == "0" else "0") + seed[1:]))

    command = build_command("larkspur-ledger", "check", "--offline", "--dir", backup)
    check = run_json_command(command)
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    restore = network.try_command("restore", backup)
    assert_no_bug(
        check.exit_status == 0 and restore.exit_status != 0,
        f"check --offline ends with {describe_outcome(check)}, and restore with "
        f"{describe_outcome(restore)}: {restore.stderr}",
    )
