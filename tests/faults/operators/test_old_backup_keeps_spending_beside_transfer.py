"""The restore of a backup that is over 32 days old keeps a team member's spending.

The member's last upload has failed midway. The log is intact, and
all clocks advance by 33 days. Before the backup, the owner has transferred
some of the team's money. In the control, there is no such transfer.
"""

import os
import time
from pathlib import Path
from unittest import mock

from harness.administration import restore_in_place
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 2000
# Each new entry makes a replica remove a few expired ones.
DEPOSIT_COUNT = 40


def test_old_backup_keeps_spending_beside_transfer(stack, directory):
    (clock_file := directory / "clock-offset").write_text("+0\n")
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    stack.enter_context(mock.patch.dict(os.environ, environment))
    production = Production(stack, directory)
    network = production.network
    writer = production.add_member("writer", "writer", "--budget", BUDGET)
    if not IS_CONTROL:
        arguments = (production.owner.get_account(), 10 * BUDGET, "--reference", "refund", *TEAM)
        production.owner.run_command("wallet", "transfer", *arguments)
    backup = network.create_backup()
    # This upload pays, but adds no record to the catalog.
    command = ("sh", "-c", "head -c 20M /dev/urandom; sleep 8; exit 1")
    writer.try_command("put", *TEAM, "--name", "take.mov", "--stdin-from-command", "--", *command)

    network.stop_ledgers()
    network.stop_nodes()
    (new_file := directory / "clock-offset.new").write_text("+33d\n")
    new_file.replace(clock_file)
    time.sleep(2)
    network.start_nodes()
    network.start_ledgers()
    for index in range(DEPOSIT_COUNT):
        network.run_command("deposit", production.account, 1, "--reference", f"cash-{index}")

    def get_spent_amount():
        members = production.owner.run_command("team", "list", TEAM_NAME)["members"]
        return next(member["spent"] for member in members if member["role"] == "writer")

    expected_amount = get_spent_amount()
    require_condition(expected_amount > 0, "the writer has paid")
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    spent_amount = get_spent_amount()
    outcome = writer.try_command("put", production.write_card("C001"), "--into", "Film", *TEAM)
    assert_no_bug(
        spent_amount < expected_amount,
        f"spent {spent_amount} for {expected_amount}, and put has {describe_outcome(outcome)}",
    )
