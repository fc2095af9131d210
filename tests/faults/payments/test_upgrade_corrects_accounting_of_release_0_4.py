"""An upgrade corrects the costs and budgets that 0.4.0 (in RELEASE_0_4_BIN) has recorded wrongly.

In the control, the current programs run from the start.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY, stop_for_upgrade
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.team_network import TEAM, TEAM_NAME, Production

BUDGET = 1200

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0"),
]


def select_initial_programs():
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = Path(os.environ["RELEASE_0_4_BIN"])


@pytest.mark.known_bug
def test_upgrade_restores_dropped_cost(stack, directory):
    """A `put` is killed before its payment's answer, and repeated for a changed source."""
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5)
    select_initial_programs()
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "A001/clip.mov", 3 * MIB)
    network.proxy.hold_replies = lambda: network.count_payments() > 0
    process = network.start_command(client, "put", clip.parent)
    wait_until(network.count_payments, 60, "a payment is made")
    process.kill()
    process.wait()
    network.proxy.hold_replies = lambda: False
    write_random_file(clip, 3 * MIB)
    client.run_command("put", clip.parent)

    programs.PROGRAM_DIRECTORY = CURRENT_PROGRAM_DIRECTORY
    cost = sum(entry["cost"] for entry in client.run_command("ls")["entries"])
    debit = BALANCE - client.get_balance()
    assert_no_bug(cost != debit, f"the debit is {debit}, and ls has the cost {cost}")


def test_upgrade_counts_exempted_spending(stack, directory):
    """A member has spent its budget, and is added again after a restore without the log."""
    select_initial_programs()
    production = Production(stack, directory, 5)
    network = production.network
    backup = network.create_backup()
    writer = production.add_member("writer", "writer", "--budget", BUDGET)
    for name in ("A001", "A002"):
        production.add_card(writer, name, "Film")
    arguments = ("put", production.write_card("A003"), "--into", "Film", *TEAM)
    error_code = writer.try_command(*arguments).get_error_code()
    require_condition(error_code == "spending_limit", "the budget is spent")
    production.owner.run_command("team", "remove", TEAM_NAME, writer.get_account())
    production.restore_without_log(backup)
    options = ("--role", "writer", "--budget", BUDGET)
    production.owner.run_command("team", "add", TEAM_NAME, writer.get_account(), *options)

    stop_for_upgrade(network)
    network.start_ledgers()
    network.start_nodes()
    outcome = writer.try_command(*arguments)
    assert_no_bug(outcome.exit_status == 0, f"put beyond the budget: {describe_outcome(outcome)}")
    require_condition(outcome.get_error_code() == "spending_limit", f"refusal: {outcome.output}")
