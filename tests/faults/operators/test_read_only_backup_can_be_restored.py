"""Regression: `restore` fails if the backup is on a read-only mount.

In the control, the mount is writable.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import create_ledger_network
from harness.programs import build_command, run_json_command


def test_read_only_backup_can_be_restored(directory):
    backup = directory / "backup"
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.run_command("backup", backup)
    script = f'mount --bind -o {"rw" if IS_CONTROL else "ro"} "$0" "$0" && exec "$@"'
    restore = build_command("larkspur-ledger", "restore", backup, "--dir", directory / "restored")
    outcome = run_json_command(["unshare", "--mount", "sh", "-c", script, str(backup), *restore])
    if not outcome.output:
        raise RuntimeError(f"cannot mount '{backup}': {outcome.stderr}")
    assert_no_bug(outcome.exit_status != 0, f"exit status {outcome.exit_status}: {outcome.output}")
