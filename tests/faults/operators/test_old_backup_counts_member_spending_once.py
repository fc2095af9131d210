"""The restore of a backup that is over 32 days old counts a team member's spending once.

The log is intact. All clocks advance by 33 days, or in the control by 30.
"""

import os
import time
from pathlib import Path
from unittest import mock

from harness.administration import restore_in_place
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 4000
# Each new entry makes a replica remove a few expired ones.
DEPOSIT_COUNT = 40


def test_old_backup_counts_member_spending_once(stack, directory):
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
    backup = network.create_backup()
    for name in ("A001", "A002", "A003"):
        production.add_card(writer, name, "Film")

    network.stop_ledgers()
    network.stop_nodes()
    (new_file := directory / "clock-offset.new").write_text("+30d\n" if IS_CONTROL else "+33d\n")
    new_file.replace(clock_file)
    time.sleep(2)
    network.start_nodes()
    network.start_ledgers()
    production.add_card(writer, "B001", "Film")
    for index in range(DEPOSIT_COUNT):
        network.run_command("deposit", production.account, 1, "--reference", f"cash-{index}")

    def get_spent_amount():
        members = production.owner.run_command("team", "list", TEAM_NAME)["members"]
        return next(member["spent"] for member in members if member["role"] == "writer")

    expected_amount = get_spent_amount()
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    spent_amount = get_spent_amount()
    outcome = writer.try_command("put", production.write_card("C001"), "--into", "Film", *TEAM)
    assert_no_bug(
        spent_amount > expected_amount,
        f"spent {spent_amount} for {expected_amount}, and put has {describe_outcome(outcome)}",
    )
