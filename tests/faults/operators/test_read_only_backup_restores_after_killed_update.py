"""A backup whose update was killed can be restored from a read-only mount.

The update is killed at its first sync after a write of the database's -wal file. In the control it
ends normally.
"""

import subprocess

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.programs import build_command, run_json_command


def test_read_only_backup_restores_after_killed_update(stack, directory):
    network = start_network(stack, directory, 0)
    network.create_client("first", BALANCE)
    backup = network.create_backup()
    network.create_client("second", BALANCE)
    network.stop_ledgers()

    wal_file = backup / "ledger.sqlite-wal"
    killer = ["strace", "-f", "-o", "/dev/null", "-P", wal_file]
    killer += ["-e", "inject=fsync,fdatasync:signal=KILL"]
    update = build_command("larkspur-ledger", "--dir", network.ledger_directory, "backup")
    subprocess.run([*([] if IS_CONTROL else killer), *update, "--update", backup], check=False)
    log_message({path.name: path.stat().st_size for path in backup.iterdir()})
    require_condition(IS_CONTROL or wal_file.exists(), "the update has left its -wal file")

    subprocess.run(["mount", "--bind", "-o", "ro", backup, backup], check=True)
    stack.callback(subprocess.run, ["umount", backup], check=False)
    check = run_json_command(
        build_command("larkspur-ledger", "check", "--offline", "--dir", backup)
    )
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    restore = network.try_command("restore", backup)
    assert_no_bug(
        check.exit_status != 0 or restore.exit_status != 0,
        f"check --offline prints {check.output}, and restore {restore.output}",
    )
