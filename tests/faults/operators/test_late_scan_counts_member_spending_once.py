"""After the restore of a backup that is over 32 days old, nodes that return after `reconcile`
add nothing to a team member's spending.

The log is intact, and all clocks advance by 33 days. Only three of five nodes have the member's
cards. In the control, they run at the restore.
"""

import os
import time
from pathlib import Path
from unittest import mock

import pytest

from harness.administration import restore_in_place
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 4000
HOLDER_INDEXES = (2, 3, 4)
# Each new entry makes a replica remove a few expired ones.
DEPOSIT_COUNT = 40


@pytest.mark.slow
def test_late_scan_counts_member_spending_once(stack, directory):
    (clock_file := directory / "clock-offset").write_text("+0\n")
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(clock_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    stack.enter_context(mock.patch.dict(os.environ, environment))
    production = Production(stack, directory, 5)
    network = production.network
    writer = production.add_member("writer", "writer", "--budget", BUDGET)
    backup = network.create_backup()
    network.stop_nodes((0, 1))
    for name in ("A001", "A002", "A003"):
        production.add_card(writer, name, "Film")

    network.stop_ledgers()
    network.stop_nodes(HOLDER_INDEXES)
    (new_file := directory / "clock-offset.new").write_text("+33d\n")
    new_file.replace(clock_file)
    time.sleep(2)
    for index in range(5 if IS_CONTROL else 2):
        network.nodes[index].start()
    network.start_ledgers()
    for index in range(DEPOSIT_COUNT):
        network.run_command("deposit", production.account, 1, "--reference", f"cash-{index}")

    def get_spent_amount():
        members = production.owner.run_command("team", "list", TEAM_NAME)["members"]
        return next(member["spent"] for member in members if member["role"] == "writer")

    expected_amount = get_spent_amount()
    restore_in_place(network, backup)
    time.sleep(8)
    network.run_command("reconcile", "--no-payouts", "--ignore-absent-nodes")
    for index in () if IS_CONTROL else HOLDER_INDEXES:
        network.nodes[index].start()
    network.wait_for_nodes()
    time.sleep(10)
    network.run_command("reconcile", "--no-payouts")
    spent_amount = get_spent_amount()
    outcome = writer.try_command("put", production.write_card("C001"), "--into", "Film", *TEAM)
    assert_no_bug(
        spent_amount > expected_amount,
        f"spent {spent_amount} for {expected_amount}, and put has {describe_outcome(outcome)}",
    )
