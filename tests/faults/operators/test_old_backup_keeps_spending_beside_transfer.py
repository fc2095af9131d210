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
from harness.programs import wait_until
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 2000
# Each new entry makes a replica remove a few expired ones.
DEPOSIT_COUNT = 40
CHUNK_COUNT = 20


def run_failing_upload(network, writer, exit_path):
    """Pays for chunks and stores them, but adds no record to the catalog."""
    script = f'head -c {CHUNK_COUNT}M /dev/urandom; until [ -e "$0" ]; do sleep 0.1; done; exit 1'
    source = ("--stdin-from-command", "--", "sh", "-c", script, exit_path)
    process = writer.start_command("put", *TEAM, "--name", "take.mov", *source)

    def are_chunks_stored():
        paid = {row[0].hex() for row in network.query_database("SELECT address FROM payments")}
        stored = set().union(*map(network.list_chunks, range(len(network.nodes))))
        return len(paid) == CHUNK_COUNT and paid <= stored

    # The payment of a chunk that reaches no node cannot be recovered.
    wait_until(are_chunks_stored, 120, "the paid chunks are stored")
    exit_path.touch()
    process.communicate(timeout=120)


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
    run_failing_upload(network, writer, directory / "exit")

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
