"""`backup --update` leaves a backup that balances, also after the ledger has recovered payments."""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import restore_in_place, stop_for_upgrade
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import build_command, run_json_command


@pytest.mark.slow
def test_updated_backup_passes_check_after_recovery(stack, directory):
    programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_3_BIN"])
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    old_backup, new_backup = directory / "old", directory / "new"
    network.run_command("backup", old_backup)
    client.run_command("put", write_random_file(directory / "clip", 3000))
    stop_for_upgrade(network)
    network.start_nodes()
    network.start_ledgers()
    client.get_balance()
    network.run_command("backup", new_backup)

    # The log lacks the payments since old_backup, as it does for a backup of over 32 days.
    restore_in_place(network, new_backup if IS_CONTROL else old_backup)
    network.run_command("reconcile", "--no-payouts")
    network.run_command("check")
    update = network.try_command("backup", "--update", new_backup)
    is_refused = not IS_CONTROL and "cannot update the backup" in str(update.output.get("error"))
    assert update.exit_status == 0 or is_refused, update.output
    command = build_command("larkspur-ledger", "check", "--offline", "--dir", new_backup)
    outcome = run_json_command(command)
    assert_no_bug(
        outcome.exit_status != 0,
        f"after the update, check --offline ends with {describe_outcome(outcome)}: "
        f"{outcome.stderr}",
    )
